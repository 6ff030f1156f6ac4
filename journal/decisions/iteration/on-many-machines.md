---
summary: On 16 to 441 machines, send fewer bytes and drop slow machines together
status: stands
release: 0.4.0
---

# The new engine on many machines

Each question was written down before its machines were started. [Later runs](final-figures-on-machines.md) repeated the slab on the finished engine.

## The first question: 16 machines

The new engine, its reuse rule and the encrypted wire had only run as processes on one machine. There, links are free, cores are equal, and the command
shares its files with the nodes. Is the slab faster than in 3bf9bc0 when none of that holds, in which phases do cores idle, and what does a killed node cost?
Sixteen machines of 4 cores are the fewest that give each node the load of the cube on 64, and the fewest for which the cost of a loss is promised.

| The slab, in turn | a9d1fed6 | 3bf9bc0 |
|---|---|---|
| In memory, s | 184, 174 (with a profiler on two nodes), 161 | 162, 180, 146 |
| `--memory 2G`, s | 357 | 272 |
| GB sent | 233 | 139 |
| Waiting for planes in the third run, s | 53 | 33 |

**It was slower.** The rule's wider codes had cost nothing on one machine. Here a link carries about 200 MB/s, so they took half of the iterations' time.

### Fewer bytes for the planes

Mean bits a value, from a sample of a 1024-pixel chip's real codes:

| | Inputs | Answers | Outcome |
|---|---|---|---|
| As they were | 7.0 | 5.6 | |
| Zstandard | 7.0 | 5.6 | no gain |
| The levels' entropy | 6.6 | 5.3 | not built: by our estimate coding costs more than 6% of the bytes do |
| The entropy of neighbours' differences | 6.2 | 5.0 | not built |
| A width for each plane, at the same total error | 6.5 | 4.7 | |
| **A width for each piece** | 5.9 | 4.4 | built; it also ends the rounding up to a few widths |

Pieces keep their full stride in memory, and `team/packing.py` leaves the slack out of each message. So stacks, ports and relays stayed as they were, for one more copy at each end.

### Fresh pages

Clearing and mapping pages took about a twelfth of a worker's time in the iterations, since streamed arrays of over 32 MB went back to the kernel each time.
`team/recycling.py` keeps them where memory is ample. Its gain was not timed by itself.

## The second question: 1,000 machines against 256

A job on 192 processes survived a kill and gave the right volume, but four cores can't say how long anything takes. Is the cube on 1,000 one-core machines twice as fast as on
256, what does a killed one cost, and do a worker's connections and the registry's traffic stay flat? No smaller cluster answers that. It starts as 256, and grows only if those work.
While it grows, they answer another: does the cache keep its deadline, and gain, on a real network?

The 256 worked, but no cluster of over 500 machines was to be had, so the ratio for 1,000 stays unmeasured. The rest of the question needs only a team of over 256, which relays everything
as 1,000 would: is that route faster than 256 direct nodes, and what do a kill, the connections and the registry cost there? On 441 the busiest node has 5 rows and 3 planes, as on 499.

With 1.72 times the machines the job was 1.34 times as fast. In both, 21 s pass before the data term is begun. On 441 the median node's step took 0.36 s, and each iteration's slowest 0.93.
With processes on one machine, a job with a recovery drew 103 calls and 46 KB a node from etcd on 64 nodes, and 165 and 42 on 192, where it lasted five times as long.

### Thinner halos

The longest wait for a halo was 0.6 s in each iteration, and by our count halos were half of the bytes on 256. Twice the planes' bits used to mean 8, and now meant 16 or 32.
Twelve small scans of eight families, on 4 and 16 nodes. *Seam* is the error beside a boundary over that three rows further in.

| Width | Mean bits | Worst drift over the sample | Seam |
|---|---|---|---|
| Twice the planes' | 17 to 25 | 0.073% | up to 1.3 |
| **Two more than the planes', at least 8** | 8 to 13 | 0.076% | up to 1.2, and 1.7 on an untilted scan that drifts 0.001% |
| The planes', at least 6 | 6 to 10 | 0.075%, but a faint plate's more than doubled | up to 5.0 |

That change was counted, and not timed by itself.

## The third question: 64 machines

With widths for each piece and thinner halos, four local nodes send as much as 3bf9bc0 does (2.02 GB against 1.97). The targets are set on 64 machines of 4 cores, where the ends are half of the slab's time and
the cube fits. How do the slab and the cube, in memory and with `--memory 2G`, compare with 3bf9bc0 there, and how far is the slab from its exact volume?

### Slow machines hid each other

On the first 64, the slab took 153 s against 152, with 71% of the cores idle. Four machines lost 23 to 56% of their time to their hosts. None was dropped, because a straggler is
measured against the next latest node. We gave those machines back, and mended that before asking again.

Up to an eighth of the team now goes at once, if each one's own step takes twice the median's and the rest of the job repays it. Replayed on seven traces, the rule fires only on that one,
at iteration 11, where it expects iterations of 0.63 s in place of 1.17. A job on 16 processes dropped its two slowed nodes. It has not yet fired on real machines, so its gain there is unmeasured.

### The answer

On the second 64, the slab took 114 s against 123, and the cube 165 against 163. **Both miss the aim of 1.5 times.** The limit is the slowest machine: two lost 26 and 34% to their hosts,
and the leader spent 56 of the cube's 114 s of iterations waiting in the sums. The slab also has 29 s before its first iteration and 22 after its last, which alone exceed the aim of 45.
Its end took 4 s longer than 3bf9bc0's on both clusters, on the second with the command's machine two thirds idle. We have not found why.

The offloaded pair was spoilt by our own time limits. They ended the commands at iteration 67 after 400 s, and for 3bf9bc0 at 68 after 450 s, and the first job went on beside the second for 80 s.
That gives no ratio, but it is far from the aim of 2. No time was left for the exact slab.

## A slow link behind relays

It has since been [mended](slow-machines.md#a-slow-link-behind-relays).
Nine imitation machines at 500 Mbit/s, one of them at 8. The job takes 11 s undisturbed, 59 s on the direct route, which drops the node, and 105 to 111 s in three groups, which never do.
There two other nodes seem as late as the slow one, so none stands out.
On the direct route the node was dropped twice in a row, which we did not look into.

## Single runs that were not repeated on the finished engine

### Hundreds of machines of one core

The cube. These runs had wider codes and boundary rows than the final version sends.

| Machines | Planes travel | Seconds | An iteration | Cores idle | A worker's sockets, at most | etcd calls and KB, for each node |
|---|---|---|---|---|---|---|
| 256 | mostly directly | 226 | 1.79 | 45% | 433 | 154, 107 |
| 441 | through relays | 169 | 1.31 | 55% | 103 | 88, 100 |
| 441, one killed | through relays | 228 | 1.28 | 55% | 91 | 119, 111 |

The three volumes agree to 0.05%. No job has run on 1,000 machines.

### Failures

| Job | A node is killed at | It goes back to iteration | Time over the undisturbed job's |
|---|---|---|---|
| The slab on 16 machines of 4 cores, also with wider codes | 48% | 17 | 1.24 of the median of three, and 1.17 to 1.34 of each |
| The cube on 441 | 52% | 0 | 1.35 |

Each took one recovery, which named the right machine, and its volume was within 0.05% of an undisturbed one.
A crash costs the work since the last save, the loading, a few iterations in which everything misses, and the lost machine's share of the speed.

### The cache, with failing nodes

`benchmarks/cache/large.py` on 64 machines of one core, each with a cache-only node and a client, of which 4 failed. It is one run, beside other light programs.
Half of the machines recorded their lookups under [other priorities](../cache-sharing/chores-on-one-core.md).

| Measure | Result |
|---|---|
| Right hits, isolation | Held in 107,520 lookups |
| Calls within 5 ms | **99.46%** on the other half, and 99.25% in all. Half of the slow ones had lost the core to another program or the host |
| The checker's rule on the deadline | **Failed** at one client, where 1.1% of calls took over 6 ms |
| Hits that reached the caller after 5 ms | 12 |
| `wrap`'s time over no cache, useless inputs | 0.97 |
| The same, drifting chunks of 5 ms | 0.70, with 72% hits |
| The same, eight skewed jobs with results of 2 ms and up to 4 MB | 0.87, with 36% hits, of which 0.1% were remote. Private caches gave 0.77 |

## Not tried

- Sending the first half of a node's rows while it transforms the second. The trace leaves about 0.1 s of 1.1 for that.
