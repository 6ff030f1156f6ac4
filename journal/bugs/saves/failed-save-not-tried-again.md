---
summary: A failed save was not tried again until the next was due, so a crash could repeat twice what the manual promises
status: fixed
release: 0.3.0
---

# A failed save was not tried again until the next was due, so a crash could repeat twice what the manual promises

Found by a model that read the schedule against the manual.

**Cause.** The gap that the schedule judges ran from the start of the last save that was *tried*. A save that failed, as when
the registry or the disks didn't answer for a moment, therefore counted as made. In the test, a failure at iteration 41 left
nothing saved between 21 and 61.

**Fix.** The leader tries again after 2 s, and doubles that pause until a save commits. A fixed pause would have the solver
stage its state every 2 s for as long as a disk stays full.
`--save-every N` at first still waited for the next multiple of N, as an independent retest by a model found. It now tries again in the
same way, and makes up for a save that it had to skip because the one before was overdue or only one disk was up.

**Cost.** A few more stagings while saves fail, and none otherwise.

**Test.** `tests/jobs/test_work_a_crash_repeats.py`, with a stand-in for the disks.

**Still open.** The schedule never adds a save to spare under 5 s of work, and leaves half a save's time between saves. So on several
machines a job of under 12 s, or one whose save takes over a sixth of its time, can repeat more than two fifths. Closer saves
would work against the promise that saving takes at most 5%. The same file has the expected failure.
