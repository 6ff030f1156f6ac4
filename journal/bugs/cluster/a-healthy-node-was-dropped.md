---
summary: Undisturbed jobs dropped a healthy node
status: fixed
release: 0.3.0
---

# Undisturbed jobs dropped a healthy node

**Found by** the independent test of jobs, run by a model: a pause of 3 s and a later hiccup of 0.3 s did it in 5 of 11 jobs. With frequent saves on busy cores, each leader in turn was dropped.

**Cause.** The evidence was the plain sum of a node's delays, so one pause, or the noise of forty iterations, paid for it. Three iterations were "lasting", however short.
And the leader's work for a save counted as its lateness.

**Fix.** Only iterations that the node held up count, each for no more than its usual delay, and they must add up to a second. The leader is not judged in an iteration
in which a save ran, unless that save is overdue.

**Not shown.** The whole fault campaign has not been run again on an overloaded machine, where four seeds had failed this way.

**Cost.** A slow node is kept in jobs whose forty iterations take under a second.

**A slow leader** was then kept for as long as saves never paused, as with `--save-every 1`; a model found that by reading. Now, if the leader is late through three
saves without a pause, the team waits for each save before it goes on, until the leader is cleared or dropped. A leader that ran a tenth of the time was
dropped after 41 s, and before not at all. A threshold on its lateness was rejected, since nobody knows how much a save may add.

**Tests.** The last three of `tests/recon/room/test_stragglers.py`.

**One second was too short.** With the machine's load at over twice its cores, seed 348 of the fault campaign again left a healthy node behind, for 0.1 s an iteration over about a second. Slowness must now last 3 s, and a quick job remembers as many iterations as that takes. A truly slow node costs at most 2 s more. Test: `test_a_quick_job_drops_a_node_only_for_seconds_of_slowness`.

**The leader's neighbour took its blame.** In the next campaign seed 352 failed in the same way, and again it was node 1, with a save in every iteration. While it saves the leader is excused, but node 1, which waits for its halos, was not. It is now excused as much as the leader. The logs don't hold the lateness, so that this caused both failures is an inference. Test: `test_waiting_for_a_saving_leader_is_not_held_against_its_neighbour`.

**Equal links that were full** cost one node after another, as an independent test by a model found on four imitation machines at 300 Mbit/s. Every node is then late by most of an iteration,
and which is latest changes every few iterations. The rule took that node's whole lateness for its own, so dropping it seemed to remove nearly all of the iteration.
A node must now be 8 times as late as the median of the others over 5 iterations, or 3 times over 15. In eight traces of equal links on 3 to 6 nodes the old rule dropped a node in seven, and the new one in none.
Of six traces in which one link had a half to a tenth of the others' rate, it finds five, up to 8 iterations later than before. The sixth had three nodes and ended after 20 iterations; two longer such jobs dropped the right node.
The factors were chosen on those traces. Test: `test_where_links_set_the_pace_only_a_slower_one_costs_its_node`.

**The measure itself was wrong,** and all of the above had tuned the rule around it. Six of seven undisturbed `--no-cache` jobs on four equal machines regrouped,
for delays of up to 1.0 s in iterations of 0.3 s. Each trip added how long after the median a node's messages came, and an exact iteration has dozens of trips, four at a time.

| Measure | A node 12% slower in a model of 60 trips, which costs the exchange 0.036 s of 0.336 |
|---|---|
| The sum over trips | Several times the whole exchange |
| The union of those intervals (rejected on paper) | Nearly the whole exchange, since work queues at the slowest node, by however little it is slower |
| **Only while every open trip has heard from most nodes** | 0.036 s |

For a single trip the new measure is the old one. On four imitation machines, exact jobs, medians of one run each:

| Node 2 | Iteration, s | Its lateness | The others' at most | Dropped |
|---|---|---|---|---|
| Equal, 25 Gbit/s | 0.455 | 0.015 | 0.023 | No |
| A fifth of its core | 0.919 | 0.485 | 0.062 | At iteration 7 |
| Equal, full links of 100 Mbit/s | 0.139 | 0.002 | 0.008 | No |
| Half that rate | 0.278 | 0.117 | 0.013 | At 16 |
| A third | 0.408 | 0.204 | 0.037 | At 13 |

So lateness is now close to what the node adds to an iteration. On equal full links it used to be most of an iteration for every node. "Dropped" is the rule's verdict on
the trace, for a long job. The rule is unchanged. Tests: `tests/jobs/test_lateness.py`.
