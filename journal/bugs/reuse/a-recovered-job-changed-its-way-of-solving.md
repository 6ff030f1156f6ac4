---
summary: A job whose registry was lost could go on exactly from a state that only the cache can use
status: fixed
release: 0.3.0
---

# A job whose registry was lost could go on exactly from a state that only the cache can use

**Found by** a lead of an independent review, run by a model.

**Cause.** The command stored its own specification for a run that it found on the disks. Whether a job is solved exactly is not in its id, and depends on the nodes and on `--tolerance`.
An exact solve never checks whether a narrow state has become too coarse.

**Fix.** The choice is one of the run's findings, so its receipts carry it. The recovered job goes on as it began.

**Cost.** One small write to the registry for each job.

**Test.** `test_so_does_one_whose_registry_was_lost` in `tests/recon/command/test_exact_choice.py`.
