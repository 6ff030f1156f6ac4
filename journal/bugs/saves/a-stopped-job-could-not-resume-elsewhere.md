---
summary: After SIGTERM or SIGUSR1 the work folder often lacked the save that the record named
status: fixed
release: 0.3.0
---

# After SIGTERM or SIGUSR1 the work folder often lacked the save that the record named

**Found by** the independent tests of saves, of the operator's tools and of deletion, and the review of root causes, all run by models.

**How it showed.** With saves on local disks, the next allocation ended with "no reachable disk holds these parts", sometimes after
"saved; run the command again". It took a slow last save, or a signal during the last iteration, the writing or the start of a resume,
or the loss of rank 0.

**Cause.** The leader made the copy from inside the solver's loop, of the manifest that it happened to hold. Other phases never looked
at the order, only rank 0 could give it, and nothing stopped a later commit, whose collection deleted the copy. A pack that was already
in the folder was trusted by its name. SIGUSR1 was ignored while the nodes started, and killed a late task that waited for its place.

**Fix.** `recon/command/stopping.py` orders a last save, waits for as long as the leader says that it needs, and sets the status
`interrupted`, which refuses commits. It then reads the record and has the agents check or make each copy; if none can, it copies by itself.
Every rank catches the signals from the start, and the lowest whose node is up stands in for rank 0. If an earlier save holds up the last
one, the solve goes on until it can be ordered. While the volume is written the copy comes first, unfenced, so the job may still finish.

**Two gaps, mended later.** A retest by a model found that nobody stood in for a rank whose command was paused while its node lived. The rank in charge
now beats in the registry, and after a signal another takes over once it has heard nothing for 5 s for each lower rank that is up. And a signal during
the command's imports killed it: `__main__.py` now holds the signals until they can be caught. Only the interpreter's own start is left.

**Rejected.** Waiting for the running save without a limit hands off nothing if a disk stays stalled. Raising the epoch is no fence:
the workers would join it.

**Cost.** A data term that an earlier stop handed off is read through again. A job that is still writing 60 s after the signal is stopped,
and repeats the iterations since its last save. A launcher that kills the job during the copy still leaves it bound to its machines.

**Test.** `tests/recon/recovery/test_stop_signal.py`.
