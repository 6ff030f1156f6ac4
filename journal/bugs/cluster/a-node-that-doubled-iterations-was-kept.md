---
summary: A node that doubled every iteration stayed in the team, though it is promised to go within a few
status: fixed
release: 0.5.0
---

# A node that doubled iterations was kept

- **Found by:** a model, while it tried to mend the [rule for slow machines](../../decisions/iteration/slow-machines.md) for milder ones.
- **How it showed:** In a model of 16 nodes, one that made iterations 2 to 2.4 times as long stayed to the end of 80, and for at least 49 of 240.
- **Cause:** A node counted as faulty from 0.6 of each iteration, which is 2.5 times its length.
- **Fix:** It does from 0.47. Such a node now goes after 4 to 6 iterations.
- **Test:** `test_one_that_doubles_an_iteration_goes_within_a_few`.

**Cost, and what failed.** These are the shares of jobs that drop a machine in `experiments/cluster/busy_hosts.py`, and their mean time over that of never dropping one:

| Faulty from | A milder node must repay | 80 iterations | 240 | 1,000 | At half speed for all of 240 | For 150 of 1,000 |
|---|---|---|---|---|---|---|
| 0.6 | twice | 0, 1.000 | 0, 1.000 | 23%, 0.999 | kept | dropped |
| **0.47** | **twice** | 5%, 1.007 | 14%, 1.000 | 53%, 1.000 | kept | dropped |
| 0.6 | once | 0, 1.000 | 21%, 1.000 | 63%, 1.019 | dropped | dropped |
| 0.6 | four times | 0, 1.000 | 0, 1.000 | 0, 1.000 | kept | kept |

No setting gets both of the last columns right, and no rule can. Until a spell ends, its timings are those of a node that stays slow. So a rule that drops that node
after some iteration also drops one whose spell ends there, and a rule that keeps the second keeps the first. Those two tests are still expected to fail.
