---
summary: The command crashed or hung after its summary, in three runs of one fault campaign
status: fixed
release: 0.3.0
---

# The command crashed or hung after its summary, in three runs of one fault campaign

**Found by** an [independent fault campaign](../../decisions/failures/fault-testing.md), run by a model, with seeds 165, 204 and 338 on `263d4d9`.

**Cause.** Not proven. We suspect a watcher thread that read other threads' frames while Python collected garbage or ended. It now turns the collector off meanwhile, and the command waits for it before it exits.

**Repeated since,** by a model, on a loaded machine: those three seeds twice each among 30 campaign runs, and 113 short commands of 2 to 300 iterations, three at a time. All ended in order.
At the first rate, about 1 in 100, that many clean runs prove little alone; the earlier 527 count for more.

**Test.** None of its own. The fault tests check each command's exit.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
