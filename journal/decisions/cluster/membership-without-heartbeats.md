---
summary: A row for each node, and neighbours that watch each other
status: stands
release: 0.1.0
---

# Membership: rows in a roster, and neighbours that watch each other

## The problem

A thousand nodes must know who is up, and no node's messages or registry calls may grow faster than
log N. The registry may be a folder, which has no leases and no watches.

## Who is in the cluster

| Design | Calls a node when 16 / 64 / 256 join at once | Time for 256, folder / etcd |
|---|---|---|
| One record that each node swaps itself into | 6.5 / 12.7 / 19.9 | 3.1 s / 4.9 s |
| **A row for each node, followed by a cursor** | 2 / 2 / 2 | 0.14 s / 0.53 s |

`experiments/cluster/membership_record.py`, three cores; calls are etcd's. With random back-off the single
record did better than expected: its calls grow about as log N. But each one moves the whole list,
joins go through one at a time, and every change makes everyone read everything again.

Rows need no compare-and-swap because only the node writes its own. A verdict is a separate row that
names one *life* of the node, so a late verdict cannot hurt a node that has returned. Active jobs are
rows of the same table, which makes a node's whole poll one call.

Heartbeats in the registry were not built: N writes a second, and someone has to read them all.

## Who is dead

Each node pings the next two on a hash ring over a lasting connection. A killed process closes it,
so kills are found within the benchmark's 0.05 s.

The trap is a node that is cut off from its peers but not from the registry, which is the normal
case with a shared folder. It sees its neighbours go silent and can say so.

| One of five cut off for 30 s | Healthy nodes found dead | Cut-off node came back | Pause found, of two nodes |
|---|---|---|---|
| A watcher's timeout is the verdict | 20 times | 11 times | 2.1 s |
| **Three witnesses are asked first** | 0 | 0 | 6.6 s |

`experiments/cluster/no_witnesses.py`. Witnesses cost time: about 4 s to find a pause, and more when there
is no third node. That is acceptable because nothing urgent waits for it. Lookups have their own
breaker and workers their own timeouts. A node that is marked down accuses only processes that are
certainly gone, and returns only when most witnesses reach it.

## What 1,000 nodes showed

256 nodes had been clean. Both first runs with 1,000 on three cores failed.

- **Folder.** The launcher released all agents at once, and each spent about 9 ms reading,
  sorting and hashing the roster. Nodes stopped answering probes. Agents no longer sort,
  and their first reads are spread at 100 a second. `up` also fell from 13.9 s to 7.7 s; that run
  was the first with compiled bytecode, so not all of it is due to the change.
- **etcd.** It stopped answering within the client's 10 s. The client gave up on an attempt after 2 s
  and sent it again at once, which can only deepen an overload. Timeouts now double, retries back
  off, a join makes one read fewer, and a new node keeps trying for three minutes.
- **A wrong alarm.** Idle memory read 62 and 68 MB against a limit of 60. The benchmark forked its
  nodes from itself, and had grown during the sizes before. With a process for each size it reads
  50 to 52 MB, and it now also measures a real `nearhit node`.

Polls slow down with the cluster, to N/100 seconds, so the idle registry sees at most 100 a second.
The price is that a node that resumes may take that long to learn that it was marked down.

## What is left

Each node still reads every member's row once, so a simultaneous start costs etcd N² bytes. Agents
could read only their stretch of the ring. Cache clients need the whole list anyway, to find a shard
in one hop, so that would at best halve it, and it was not built. With other work competing for the
same three cores, etcd once went unanswered for 10 s with only 256 nodes: give it its own.
