---
summary: `stepped_aside` stands until a trial hits
status: fixed
release: 0.5.0
---

# The reason for stepping aside flickered

**Found by.** A failure of `test_lsqr_gets_its_exact_answer_and_a_reason`, once, on a busy machine.

**How it showed.** 84% of the calls had bypassed the cache, and `stepped_aside` was `None`.

**Cause.** It described the last round alone, and that solve ended within a trial.

**Fix.** The reason stands until a round has a hit.

**Test.** `test_the_reason_stands_through_trials_until_one_hits`.
