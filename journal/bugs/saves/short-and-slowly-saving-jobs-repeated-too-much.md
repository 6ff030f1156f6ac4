---
summary: On several machines, a crash repeated over two fifths of a short job, or of one whose saves are slow
status: fixed
release: 0.3.0
---

# On several machines, a crash repeated over two fifths of a short job, or of one whose saves are slow

**Found by** the independent review of the manual, run by a model.

**Cause.** The schedule made three exceptions to its own bound: 5 s of work were never worth a save, the links rested for half a save's length between saves,
and no save began that would outlast the iterations.

**Fix.** On several machines the first two are gone. So is the third if the volume is gathered, since such a save then runs beside the writing.

**What no schedule can do.** A crash just before a commit repeats that save's time and the gap before it. So a job whose save takes over a fifth of its time can repeat more, even with saves back to back.

**Cost.** By the schedule's arithmetic, about one more save in those jobs. That is [about 4%](../../decisions/saving/less-to-redo.md) of a job of 80 iterations. It was not timed again.

**Test.** `test_a_crash_repeats_two_fifths_even_of_a_short_or_slowly_saving_job`. Two tests in `test_saving.py` that required the exceptions were changed.
