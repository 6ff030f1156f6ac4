---
summary: Waiting workers and recoveries can take memory that another job holds
status: open
release: 0.7.0
---

# The queue miscounts memory between jobs

**Found by** independent tests, which a model ran. None gave a wrong volume.

| How it showed | Cause |
|---|---|
| A job filled two nodes of `--memory 600M`, and five small jobs ran elsewhere. The full nodes took 883 MiB | Every job has a waiting worker on every node, but `Placing` checks only the new job's own team |
| Two jobs filled four such nodes, and one node died. Another then took about 700 MiB | An election ignores other jobs' reservations, and `Queue.renew` grants the least memory even if none is left |
| On four nodes of 400M, the second of two jobs with `--nodes 2` queued beside two idle nodes | The first job's waiting workers count there, and the second won't offload to make room for them. The queue alone shows this for a job within 64 MiB of the limit. The need depends on the cores, and on six both jobs ran |

**Why they are open.** No fix was built. The first and the third pull against each other: counting waiting workers on every node would make more jobs queue beside idle ones.
Both would go if a node started a worker only for a job that needs it. The second needs an election that can send its job back to the queue, or two jobs could wait for each other.

**Tests:** the expected failures in `tests/recon/room/test_open_limits.py`.
