---
summary: Four unexplained failures, tried again under load
status: fixed
release: 0.5.0
---

# Failures that were never explained

Independent tests, which a model ran, each met one of these once. We tried them again on the code of this release, with each loop held to one shared core.

| Failure | Trial | Result |
|---|---|---|
| [Damaged offloaded state gave a wrong volume](../saves/a-cached-page-was-not-verified.md) | 46 exact jobs on 2 nodes. Twice in each, 1, 8 or 200 bits were flipped in a scratch file, which half of the jobs first had read into the page cache | 88 recoveries. Every volume had the undisturbed one's bits |
| [A drain's save was refused](../../decisions/failures/nodes-that-come-and-go.md) | 69 drains and restarts among 10 nodes | All ended with 0, and no log or command said "no disk holds" |
| [A cluster of two lost a node as it started](../../decisions/failures/checking-0.4.0-from-outside.md) | 64 jobs, 8 at a time beside 16 busy loops | None did |
| The same | One node was stopped at the start | The same report: it was silent for 5 s, and nothing was saved. A longer job took it back, and saved |
| Paused workers ended by SIGHUP | 200 pauses of two workers of a private cluster | None ended |
| The same | The shell that had started a node exited while its worker was paused | The worker ended in 4 of 4, and not in a control without the pause |

So the lost node was most likely starved for 5 s, which counts as a hang. The signal most likely came from a process group that lost its shell while a member was stopped.
We did not find out why the agent outlived it. The first two causes stay inferred. Nothing was changed.
