---
summary: A crash while the volume was written repeated the last iterations, and the fault test had been changed to hide that
status: fixed
release: 0.3.0
---

# A crash while the volume was written repeated the last iterations, and the fault test had been changed to hide that

**Found by** the review of weakened tests, run by a model.

**How it showed.** "Killed while writing" had left its four machines, and passed only because a trap told the schedule to expect a long write.

**Cause.** The last iteration was saved only if a guess said that writing would be long: a tenth of a save for each machine. The guess
knew nothing of the output's disk, and on a slow one a crash repeated more than the two fifths that the manual allows.

**Fix.** The guess is gone. A job that gathers its volume from several machines saves its last iteration, unless its last save is under 5 s old.
The test has its four machines again, and no trap.

**Cost.** One more save, beside the writing; the job does not wait for it. On one machine nothing changes.

**Test.** "killed while writing" in `tests/faults/test_faults.py`, and `tests/jobs/test_saving.py`.
