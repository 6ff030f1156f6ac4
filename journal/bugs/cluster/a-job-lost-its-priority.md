---
summary: A job that had been sent back or had failed lost its priority, and an aged job blocked high ones
status: fixed
release: 0.7.0
---

# A job that had been sent back or had failed lost its priority, and an aged job blocked high ones

**Found by** three independent tests, which a model ran.

| How it showed | Cause | Fix |
|---|---|---|
| A high job that had been stuck stayed behind a low one, though its command or its holders were back, and `--priority high` changed nothing | Going behind is a negative age, which only starting cleared | A command that joins, a new priority, or any change of the nodes clears it |
| While a job that had risen to the top didn't fit, high jobs suspended nothing | Only the head of the queue could suspend | The first high job behind it can, and the room goes to the job for which it was made |
| A failed job resumed as normal | Only its ticket held the priority | The run keeps it |

Letting the demotion expire was rejected: a job that is still stuck would suspend the others again and again. Giving the freed room to the aged head was rejected too, since that job would then suspend others by proxy. It can't starve, because a high job passes it only by suspending a lower one.

**Test.** `tests/jobs/test_queue_order.py`.
