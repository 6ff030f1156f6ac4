---
summary: A suspended command held its job up for four minutes, though the same command had been run again
status: fixed
release: 0.3.0
---

# A suspended command held its job up for four minutes, though the same command had been run again

**Found by** the independent test of the cluster, run by a model.

**Cause.** Workers first asked the command that had answered last, and gave it two minutes, since its disk may be slow.

**Fix.** While an answer is due, the worker calls the command on a new connection every 5 s, and turns to the next if that gets none. Preferring the newest command
would not have covered one that is paused in mid-request.

**Cost.** A command that is paused for over 10 s is sent its request again. `Begin` did not bear that, so
[beats have replaced those calls](a-slow-command-was-taken-for-a-lost-one.md).

**Test.** `test_a_paused_command_is_given_up_for_one_that_answers` in `tests/recon/recovery/test_outside_waits.py`.

A retest by a model still waited 21 s. Five of those went on calling the silent command before any other, so it is now called last. Test: `test_the_successor_of_a_paused_command_is_called_before_it`.
