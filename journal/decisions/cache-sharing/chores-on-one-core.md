---
summary: Chores stay in threads of low priority; short turns and idle priority help only if a lookup never sleeps
status: stands
release: 0.4.0
---
# Chores on a machine with one core

## The problem

On 64 machines of one core, 1% of lookups took over 5 ms, and four fifths of those had waited for the core. The client's threads and the node's cache process run there at a niceness of 10.

## What was tried

`experiments/cache_designs/chore_priorities.py` gives one core chores for 8% of its time, which is several times the real load. Half of the lookups wait 2 ms for the network.
Shares of late lookups, in three runs on a shared machine:

| Chores | The lookup sleeps | It spins | It never waits | The slowest chore, if the solver never sleeps |
|---|---|---|---|---|
| **Niceness 10** | 2.4–2.5% | 2.3–2.5% | 0 | 60 ms |
| The same, in turns of 0.1 ms | 4.3–4.7% | 0.55–0.65% | 0–0.15% | 64 ms |
| Idle priority | 1.3–2.5% | 0.1–0.25% | 0–0.1% | 2.3 s |

We had guessed that a waking lookup takes the core back at once from a chore at idle priority. Often it does not, so no priority helps by itself.

On four imitation machines, of which one failed, the product answered 97.9 to 100% of calls within 5 ms in four runs. Nearly all the others were held up by another program or by the host.
The cache's own threads and process caused at most 0.07% in any run, which is too little to rank the designs there.

## On 64 machines

`experiments/cache_designs/chores_on_machines.py` gave each machine one of the designs, in one run in which four nodes failed. Each machine also ran an idle second node and a sampler.

| Chores | Calls | Over 5 ms | Hits from other clients, for each call |
|---|---|---|---|
| **Niceness 10** | 31,672 | 0.54% | 0.26 |
| Short turns, and lookups spin | 16,939 | 1.30% | 0.26 |
| Idle priority, and lookups spin | 17,041 | 0.31% | 0.25 |

A few machines that lost their cores to the host weigh heavily, so this does not rank the designs. Of all 471 slow calls, the cache's process and threads caused 32, another program or the host 242, and the network 28.
Another 168 spent 5 to 8 ms as their own processor time. Two thirds of them came at the start of a second's lookups. We guess that this is a first send after a pause, but did not trace it. So moving the chores can't reach 99.9% there.

## Why nothing changed

- Idle priority starves publishing and fetches for as long as the solver runs.
- A lookup that spins keeps its own machine's cache process from answering the others, which in lockstep ask at the same moment.
- A process of its own for the client's chores would free the interpreter, but not the core. One slow call of about 70,000 had waited for the interpreter.
