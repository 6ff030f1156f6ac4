---
summary: A resumed 0.2.0 job kept the errors that its cache had made beside a dense bead
status: fixed
release: 0.3.0
---

# A resumed 0.2.0 job kept the errors that its cache had made beside a dense bead

- **Found by:** a lead of an independent test of the operator's tools, run by a model, which we then reproduced.
- **How it showed:** Resumed at iteration 20 or 60 of 80, faint features' contrast was 11 to 98% from that of `--no-cache`, without a note.
- **Cause:** Nothing damps such errors, so the mended cache only stopped adding to them.
- **Fix:** The command notes which iteration an earlier release saved. After loading it, the nodes judge the state as they would in any iteration. If it has a dense
  part, or today's rules would have widened it, reused nothing or measured the step, they begin again from the saved data term, and the report says so.
  Starting every cached job afresh would have thrown away sound work, and the command can't see a dense part.
- **A hole in that,** found by an independent retest, run by a model: without a tilt, crowded markers show only in the first few iterations, so the loaded state looked
  even, and contrast ended 211 to 473% off. Under 5° of tilt, an earlier release's cached iterations are now always done again.
- **Cost:** Those iterations are done again, with a wide state. Other inherited saves get no second look at their earlier iterations.
- **Test:** `test_iterations_that_were_cached_beside_a_dense_bead_are_done_again`.

## The same with 0.4.0's jobs

We stopped two cached jobs of 0.4.0 and resumed them. The worst faint feature's contrast, against `--no-cache`:

| Sample | 0.4.0 to the end | Resumed near 30 of 80 | Near 57 | Iterated again from the start |
|---|---|---|---|---|
| A plate with a light half | 75% | 12% | 24% | under 1% |
| Beside dense beads | 11% | 21% | 24% | under 1% |

So today's stricter cache doesn't mend them, and only iterating again does. But 0.4.0's errors arose in plain parts that [no view or iterate tells from others](../../decisions/reuse/errors-in-plain-parts.md), so every cached job would have to begin again, or stop and ask.
That breaks the promise that a job resumes from its last save, for sound jobs too. The job therefore goes on, with a note that names `--restart`. `tests/recon/upgrade/test_released_0_4_0.py` has the expected failure.

**Since 0.6.0.** Under [the table of faults](../../decisions/job/converting-stored-jobs.md), every cached job of 0.5.0 or earlier iterates again, exactly, from its saved data term. A right answer outranks the saved iterations. The expected failure passes: the archived job ends within 50 millionths of the exact volume.

**A hole in that:** a sweep that had named some of its volumes kept them, since a run never writes a volume twice. The volumes of a job that iterates again now have the label `iterated_again`.
One of the same run without it counts as unwritten, and is replaced. Test: `test_a_volume_that_a_cached_sweep_had_named_is_replaced_once`.
