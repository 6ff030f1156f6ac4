---
summary: After a node is lost, its copies can be restored onto a disk that the job has found slow, and saves wait for that
status: fixed
release: 0.6.0
---

# Lost copies are restored onto a slow disk

An independent tester, a model, ran four nodes with one disk at 1 MB/s, and lost another node in iteration 21. In two of two runs the job restored 74 MB onto the slow disk, though two sound ones were up, and saved nothing in the other 59 iterations. The volumes were right.

## The cause

Only a save's own writes watched a disk's rate, and each epoch forgot what they had seen.

| Who waited for the slow disk | Now |
|---|---|
| Any restoring of a copy: by the leader, a commit, a draining node or an idle job's agents | The disk reports its rate after each block. Under 30 MB/s, with over 2 s left, another is tried. It is kept if there is none, or if it is within ten times of the fastest |
| A new epoch's first restoring, for that one block of every pack | Workers remember slow disks across epochs, and tell the new leader |
| The check of all copies after a failure, which commits wait for | Packs with a slow holder are left to the scrub |
| An offloaded node that staged on its own slow disk again in every epoch | It remembers too |

`tests/state/test_slow_disks.py` has each case. Five of them failed before.
