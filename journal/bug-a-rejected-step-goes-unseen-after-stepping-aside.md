# A falsely declared FISTA gets no closing error if a split operator steps aside just after the hit that harms it.

**Open.** We found it in rerunning a retest's case with the cost rule on. Of 12 runs on a loaded machine, 8 had no hit, 3 got the error, and one ended 29% off in silence.

**Cause.** A split operator that has stepped aside makes no keys, so it doesn't see the solver reject its step. We did not check `wrap`.

**Not tried yet.** It could go on watching for some calls after its last approximate result, while giving no more.

**Test.** `test_a_step_may_be_rejected_after_a_split_operator_has_stepped_aside`, an expected failure.
