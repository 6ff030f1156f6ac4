---
topic: Bugs
summary: A resumed 0.2.0 job kept the errors that its cache had made beside a dense bead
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
