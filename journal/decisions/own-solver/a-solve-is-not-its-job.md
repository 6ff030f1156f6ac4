---
summary: Clients claim their locations every 16 calls to show that one solve has the job's name, and no life begins on a path fast enough to be taken for swinging
status: stands
release: 0.7.0
---

# A solve is not its job

## Whose note is it?

[Two solves under one job](../../bugs/own-solver/solves-under-one-job-mixed-results.md) took each other's notes.

| Option | Why not |
|---|---|
| An argument that names the solve | `job` is that already, and programs that share one would stay wrong |
| Compare the stored input with the new one, value by value | A difference below one step's is a lasting bias, and passes |
| Refuse where two notes of one call are found | A solve leaves none where it has stepped aside, so the only note may be the other's |
| Claim each location once, at the start | A lost node or a killed solve would end remote hits for good |
| **Claim every 16 calls** | Chosen |

Claims are made whether or not chunks move, and come in the same request as the notes. A note needs exactly one claim, and after any double claim a client takes none until the next roll call has looked clean for 8 calls.
At first one double claim was final, but a killed launch's claims then cost its relaunch all remote hits, with a false warning. It leaves two roll calls' claims, so now three in a row are final. Ages can't tell the dead from the slow, which may be caught up with.
 In a solve from 0, the first hit comes ten calls after the first look.
Our first version counted the 16 calls from each solve's own start. An independent review, which a model ran, showed that a resumed solve then evaded it. They now count from 0, and a resumed solve takes no notes before its first roll call.
What is left needs faults: the own solve's claims are lost while the other's arrive, wherever this client looks; or a finished solve's note was never removed, and is of the very call.

## False errors

A solve whose path after its first life is over 1.3 norms long ends in an error. Nearly all false alarms had begun their lives at a pace of 4 to 15% of the norm in a step, and had under 4% of hits.
So a life now begins only if the path would stay within that limit at its present pace. It adds no constant, and an error then means that the solver has sped up since.

| Rule | Errors in 800 heavy balls of 0.9 | In 600 mixed solves | Hits of FISTA with L1 |
|---|---|---|---|
| None | 27 | 7 | 23% |
| The pace falls as `1/t` | 0 | 6 | 20% |
| **The pace stays** | 0 | 3 | 20% |

Both rules include the measured norms. Two of the last three restart, which is forbidden. One solve that had been 21% off, with an error, now gets no hits and is exact.
With a momentum of 0.99, errors fell from 108 to 5 of 800, and were 6 in a later run. None of 3,900 solves was off course in silence.
