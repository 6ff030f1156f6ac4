---
summary: Seeds 129 and 411 of the fault campaign failed once before 0.5.0, left no record, and have not failed again
status: open
release: 0.6.0
---

# Two seeds of the campaign failed once

At commit 20e53ed3 the campaign failed seeds 129 and 411. Neither the violation nor the history was kept.

| Seed | Faults |
|---|---|
| 129 | Four imitation machines and three cache clients. The leader is made deaf, its successor's agent is killed, and a leader is cut off both ways |
| 411 | A cached job on five nodes over sockets. The leader's worker is killed again and again, and then a node |

While 0.6.0 was being made, each was run seven times, six of them at idle priority on a machine with a load of three to five times its cores. All passed.
A seed fixes the faults but not their timing, so this doesn't show that the cause is gone. Nothing was changed for them.

`python -m tests.faults.campaign --seeds 129 411 --folder DIR` keeps a failed run's history, logs and disks in `DIR`.
