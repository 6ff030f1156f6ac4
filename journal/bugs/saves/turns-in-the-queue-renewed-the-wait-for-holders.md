---
summary: A command's wait for a save's holders pauses in the queue, and no longer starts again
status: fixed
release: 0.5.0
---

# Turns in the queue renewed the wait for holders

**Found by.** An independent test of saves under faults, which a model ran.

**How it showed.** Two jobs lacked their holders, on nodes with memory for one. Neither command had ended after 11.5 minutes, though the limit is 10.

**Cause.** They took turns every 30 s, and being queued reset the command's clock.

**Fix.** The clock only pauses in the queue, where the job's notice may be out of date. So two such commands end after about 20 minutes. The test drives that clock; the real run was not repeated.

**Test.** `test_turns_in_the_queue_do_not_renew_the_wait_for_holders`.
