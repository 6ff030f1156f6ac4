---
summary: Import once, then fork every node
status: stands
release: 0.1.0
---

# Starting nodes by forking one launcher

## The problem

The cluster's start is part of the time from command to volume, and a whole job may take seconds.
A node is three processes. Importing SciPy and h5py took 0.7 s here, and even an agent's imports 0.1 s.

## Options

`benchmarks/launch_time.py` runs all three, since each is still used somewhere. 32 cores.

| Design | 8 nodes | 64 nodes | CPU for 64 | Used by |
|---|---|---|---|---|
| An interpreter for each agent and worker | 0.85 s | 2.27 s | 72 s | `nearhit node` |
| Agents and caches forked, workers from new interpreters | 0.62 s | 1.24 s | 33 s | `cluster up`, `--memory` |
| **Everything forked after one import** | 0.48 s | 0.60 s | 3.9 s | private clusters |

The guess was that with more cores than nodes, parallel imports would cost nothing. They cost 0.14 s
at 8 nodes, because a worker's interpreter can start only after its agent exists.

A fork server that stays and forks every later worker was considered and not built. Its workers would
not be their agent's children, so exit codes and dying with the agent would need a protocol of their
own, and a dead server a fallback. Instead an agent forks only its *first* cache process and worker,
before it has threads, and uses a new interpreter for every restart. That has one cost: the agent's
resident size then includes NumPy's pages, shared or not, so under `--memory` workers are not forked.

`nearhit node` goes the other way and replaces itself with a fresh interpreter. With the command
line's modules loaded, a cache-only node was 73 MB; without them 51 MB.

The rest of the 0.48 s is imports in one process. When it was measured, 190 ms of them was
`scipy.sparse`, which only wide samples need, and 31 ms the Prometheus client, now loaded at the
first scrape. `launch.starting` lets the caller work meanwhile.

## Dying together

Every child asks the kernel for SIGKILL when its parent dies, which also works on a paused process.
The launcher cannot use that, because the signal follows the parent's *thread*, and a notebook may
start a cluster from a thread that ends. It watches a pipe and its parent's id instead.

SIGTERM was first the way to end a worker. But Slurm sends it to every process of a job at the time
limit, just when workers must stay up to save. So only the command reacts to it, and workers end by
SIGKILL, which a job has to survive anyway.

## Under a real Slurm

Slurm 22.05 on five imitation machines ran `examples/slurm.sh`, cancelled it twice, and resumed it on
other machines with their scratch folders deleted; the volume was the uninterrupted one. It found two
faults that tests with imitation ranks had not. A scratch folder that was in fact shared gave every
machine the same data folder; its name now has the host in it. And when one rank's node could not
start, the others waited two minutes; now the failure is posted and all stop.

Open MPI's `odls_base_sigkill_timeout` looked like the way to buy time for a save. It does, but it
also delays the SIGTERM by the same time (5.0 s when set to 5).
