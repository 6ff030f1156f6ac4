---
summary: A large roster passes from agent to agent, and workers far back in line seldom read the registry
status: stands
release: 0.4.0
---

# The registry on a thousand nodes

## The problem

1,000 joining nodes drew 415 MB from etcd, since each read every other's row. Each spare made five calls a second.
A commit sent the names of all packs to every disk, and a scrub all their checksums.

## The roster

With more than 64 nodes, etcd only tells a process the latest cursor and the number of nodes. The rows come from an agent. Agents ask only those with earlier
names, in a tree of 16 branches, and the first reads etcd. A newcomer reads the first 16 rows to find someone to ask.

An answer counts only if it reaches etcd's cursor, so a view is as fresh as before. One from further on is checked with etcd, since that agent may be in a history
that a restore has lost. After two agents have failed it, a process reads etcd itself.

`benchmarks/cluster_scale.py --cache-nodes N --etcd URL` on three busy cores, one run each. KB that etcd sends for each node that joins:

| Nodes | 64 | 256 | 1,000 |
|---|---|---|---|
| All read etcd | 31 | 100 | 415 |
| Agents are asked, with limits of 1 s to connect and 4 s to answer | 32 | 20 | over 940 |
| **An agent that lacks over 16 rows waits 20 times as long** | 32 | not run | 14 |

**A wrong guess** was that falling back to etcd is harmless. When all start together they are slow, so all fell back, and etcd's answers then timed out and were asked for again.

It costs time on one machine: 1,000 nodes were up after 103 s, at the lowest priority, against 43 s on another day. Each node still gets every row, now from Python.
The busiest agent took 1,800 connections meanwhile, against a mean of 20. Afterwards 25 killed nodes were found in 3 s, and 24 paused ones in 7 s.

**A newcomer also reads the verdicts** on those first 16, in two more calls than were counted above. At first it took them all to be up. With 80 nodes, of which
the first 16 hung and had been found dead, a node then took 42 s to join, and `connect` warned that the registry didn't answer. Now it asks none that is known to be gone.
While all 16 are, newcomers read etcd. One that hangs and has yet to be found dead cost a newcomer 20 s, and two 40 s. It now tries five
agents, waiting 1, 2, 4, 8 and 16 s to connect: about as patient in all when every agent is slow, and 1 s for one that hangs.

An etcd watch was not built: it would still send every row to every node. A registry in a folder is still read whole by each node, from its summaries.

## Elections and spares

An invitation wakes a worker anyway, so polling only finds a missed one, or its turn to propose. A worker now naps a tenth of a second for each place in line, from 0.5 to 4 s.
That is within the 7 s that it has to join an epoch. A spare far back makes 1 call a second in place of 5, by count of the code.
A draining node reads a large team once, and not at each look.

On 64 nodes, a job of 60 s made 142 calls and drew 43 KB a node, and one of 92 s with a recovery 214 calls and 64 KB. 144 full nodes on three cores starved each other,
so the same count on 1,000 is left to `benchmarks/many_machines.py`.

## Commits

The leader lists every disk's packs before it commits. It now sends each branch of the tree only what its own disks listed and should delete or verify.
Sending each disk the packs to *keep* would be as small, but a copy that arrived after the listing would then be deleted.

## What still grows with N

- Every node holds the whole roster, and every worker the whole team. The first agent reads every row from etcd.
- A worker that loads a save gets the whole manifest from its parent. That grows with the volume's rows.
- Between machines, each iteration's sum has three numbers for each node, to find slow ones.
