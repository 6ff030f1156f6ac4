---
summary: With a virtual dataset, `info` and `recon` did their work and then died of a segmentation fault
status: fixed
release: 0.3.0
---

# With a virtual dataset, `info` and `recon` did their work and then died of a segmentation fault

- **Found by:** rerunning the scripts of an earlier independent test of files, which models wrote. The whole suite had passed: no test ran the command on such a scan.
- **Cause:** HDF5 crashes in its own exit handler if a virtual dataset's property list is still open. The command skipped Python's last collection to save 0.1 s, so whatever
  lay in a reference cycle stayed open. That was harmless until the search for outages made such a cycle.
- **Fix:** The last collection runs. Breaking that one cycle would have left the trap for the next.
- **Cost:** Up to 0.1 s for each command.
- **Test:** `tests/cli/test_clean_exit.py`.
