---
summary: Check the promises again with only what a user has
status: stands
release: 0.1.0
---

# Checking the promises from outside

**Problem.** The fault tests passed on 0.1.0, which had a deadlock in the socket exchange. They hook
the product's modules by name and hold a small job at a gate, so they must change with the code, and
they take only the paths that their author thought of. `tests/promises/` uses only what a user has.

| Question | Option | Verdict |
|---|---|---|
| How does a job outlast its faults? | A gate inside the leader | Needs a hook |
| | Many iterations | The drift limit is for the default 80, and every speed-up would shorten the job again |
| | **Users submit one job after another** | Chosen. Faults also fall in starting, queueing and writing |
| How are two copies shown? | Read the packs | Tied to the format |
| | **Kill all nodes as a save is announced, and wipe one** | Chosen. Progress comes every 0.2 s, so a shorter gap between announcing and copying can be missed |
| How is a hang seen? | The job doesn't finish | Not enough: a job leaves a stuck worker out, or has it replaced |
| | **Also the size of the next team, and the agents' count of dead workers** | Chosen |

**The first version missed the deadlock too.** Its large scan had 256 columns, which we took for
several groups of planes. But groups are per node, and each node's planes fitted one. On 0.1.0 it
found only the rollback after a pause of all processes (seeds 8 and 23). Ten more kills a run did not
help (0 of 2 seeds). With 384 columns on three nodes, both of those seeds (35 and 47) hung.

**Other wrong guesses.**

- The wrapped solves had no hit in 39 solves, as the cost rule stepped aside for a 3 ms function. They
  now run without that rule, and a run without hits fails.
- A job that left the queue after 67 s was taken for one that had stood still for that long.

**Found in today's code.** A worker that finished its job before its agent had seen the job end was
counted as dead (seeds 19 and 23).
