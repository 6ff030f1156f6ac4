---
summary: A rank that was paused while its job finished waited for ever, and so held its allocation
status: fixed
release: 0.4.0
---
# A paused rank never ended

Four ranks of an imitation `srun` solved a scan of 1.1 GB, and one was paused for 25 s. The other three wrote the right volume, cleared the work folder and exited.
The fourth was still waiting four minutes later. Under Slurm it would have held the whole allocation until the time limit.

Rank 0 posts the end in the work folder, waits 5 s for the nodes that are up, and then clears that folder. The late rank could no longer read the roster, so it kept its last
view, in which the job ran. If another launch had made the folder anew, it ended with a `KeyError` instead.

| Sign of a missed end | Verdict |
|---|---|
| The launch's call is missing | Tried earlier, and taken back: all ranks left while a registry was being restored |
| The same, for 10 s | A shared file system can be away for longer, while the solve goes on |
| Rank 0 leaves a mark behind | Every finished job that lost a rank would leave its work folder |
| **The call is missing, and rank 0's node doesn't answer** | Chosen. If rank 0 was lost earlier, the folder must also hold no cluster |

`tests/cluster/test_ranks.py` has both late cases, which fail without the change, and the folder that is only away.
