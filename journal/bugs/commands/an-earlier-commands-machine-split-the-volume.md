---
summary: A job whose command had once run on another node's machine could never write its volume
status: fixed
release: 0.3.0
---

# A job whose command had once run on another node's machine could never write its volume

- **Found by:** independent testing by a model.
- **How it showed:** `--out` lay on each machine's own disk. The command was begun on one and run again on another. Every attempt solved to the end and failed with "No such file or directory".
- **Cause:** A node took the run's folder beside the output as proof that it shares the command's disk. But each command leaves one, so the nodes wrote to different disks.
- **Fix:** A node writes directly only if it sees this epoch's draft. The leader asks the commands whether they see the draft that it has begun, and if those that answer don't,
  it has one of them begin it. If none answered and a node's rows then find no draft, the epoch ends, and the next begins in the right place.
- **Cost:** One more request to the command for each volume, for which a paused command is given 1 s. The earlier command's hidden folder stays on its machine.
- **Test:** `tests/recon/recovery/test_earlier_commands_machine.py`.
