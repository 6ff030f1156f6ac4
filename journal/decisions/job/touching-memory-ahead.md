---
summary: Workers touch their job's memory while the command still screens, frames no longer wait for answers, and kernels are made beside the examination
status: stands
release: 0.6.0
---
# The first ten seconds on many machines

**The problem.** The slab on 16 virtual machines took 30 s to reach its first iteration ([the phases](../iteration/where-the-time-goes.md)).
Its counters, second by second and as a mean over the nodes, showed two things that the table of phases had hidden:

| Seconds | A node's four cores |
|---|---|
| 1 to 6 | 96% idle. At about 20 ms of a node's time for each frame, only a tenth of the frames can have come |
| 6 to 10 | 78% idle, during the examination |
| 10 to 30 | **25 core-seconds in the worker's kernel,** against 11 in its own code |

The kernel's time is first touches, at about 3 s a GB. In a virtual machine that keeps its memory they take 0.09 s a GB, so it is the host that is slow: it supplies the pages one by one.
A second job on the same machines was as slow, so the host also takes freed pages back.

## Memory

| Option | Why not, or why |
|---|---|
| Touch each array in the background once it is allocated | It was so already. Nothing is allocated until the geometry is settled, and from then on the cores have other work |
| Let `malloc` keep one large heap | Zeroed arrays would be cleared again, and fragments would raise the peak |
| Keep touched memory in idle nodes | It would belong to no job, and the queue could not count it |
| Mark the reserve with `MADV_FREE`, so that it can never exhaust a machine | Kernels before 5.18 can lose a direct read into such pages |
| **A reserve from the invitation on** | The command already invites idle workers to its screening. It now says how much memory the job is likely to take |

`touched_memory.py` is one mapping, from which `aligned_buffer` carves large buffers. Each is freed by itself. What is left goes back at the end of the set-up, at once if the job's budget is tight,
when the command ends without a job, and after two minutes in any case, since a worker may end up as a spare. The reserve is at most half of the node's free memory, and a node with `--memory` has none.

Half the cores have 18 core-seconds before the set-up begins, which at that rate is about 6 GB. That is reckoned: no machine here has such slow pages.

## Frames

Four senders each read a frame, packed it, sent it, and waited until the node had unpacked it. So four frames at most were under way, for 16 nodes.
Now only reading and packing take turns, every node's connection carries frames all the time, and nothing is acknowledged. Later requests, for frames and for rows,
use three connections a node in place of one: in the same run the nodes' rows trickled in for the last 6 s, at a quarter to two thirds of the link's rate.

## Kernels beside the examination

Repacked planes need two more trips for their kernels. They depend on the grid but not on the axis, so the nodes make them for the expected grid during the examination, on a backend that is then thrown away.

| On 32 AMD EPYC cores, three runs in turn | Examination, and then kernels | Both together |
|---|---|---|
| One machine, 512²×128 | 0.90, 0.91, 1.00 s | 0.96, 1.00, 1.04 |
| One machine, 1024²×256 | 1.46, 1.48, 1.48 | 1.47, 1.50, 1.55 |
| Six imitation machines, 1024²×256 | 2.88, 2.89, 3.35 | 2.59, 2.75, 2.76 |

We had expected to hide all of the kernels' time. On one machine it gained nothing, most likely because the examination is a chain of short rounds, each of which then waits for a core.
So it is done only between machines. There the gain should be larger than in the imitation, since half of 16 nodes don't examine, and real links keep the kernels' cores waiting.

## What the imitation showed

The same runs, with a command's link of 1.6 Gbit/s, from a file of 1.3 GB. Their memory is quick to touch, so the reserve can't show.

| Seconds | Before | After |
|---|---|---|
| Until the team is at work | 3.5, 3.7, 4.3 | 4.2, 4.2, 4.7 |
| Examination and kernels | 2.9, 2.9, 3.4 | 2.6, 2.8, 2.8 |
| Fetching and transforming | 2.5, 2.6, 4.1 | 2.0, 2.1, 2.2 |

So **here the set-up gained nothing:** the senders took from the screening what the reading gained. This link needs 4.9 s for the frames, and so was nearly hidden before.
The slab's needs 12 s, of which 6 were idle.

## What real machines showed

One run of the slab at 3a185796, on 16 machines that were slower than the first time and had 8% of their time stolen. Version 0.5.0 ran on the same ones.

| Seconds | 0.5.0 | With the changes above |
|---|---|---|
| Screening and survey | 6.4 | **11.1** |
| Examination, now with 9.5 s of kernels | | 12.0 |
| Fetching and transforming | 14.7 | 8.3 |
| Backprojection | 9.5 | 7.1 |
| Levels, misfit and writing | 28.6 | 12.6 |
| All outside the iterations | 63 | 54 |

All frames had come after 16 s, and the reserve was full after 10. Three things followed from the counters. None of them has been timed on such machines.

- **The senders slowed the screening, though the command had 3.5 of its 8 cores idle.** So they share something else, most likely the interpreter's lock: 16 threads took it some thousand times a second, and screening is a chain of short steps.
  They now have a process of their own. Not sending until the survey is over would have done as well in this run, but loses where the command's link is the limit.
- **The kernels began 3.4 s after the team,** once the small copy was collected. That step's messages now carry tags, so the kernels begin at once. The examination's rounds were hidden in them.
- **The reserve ran out** before the spectra had their memory, and the nodes spent 2 s on first touches again. It is now 56 bytes a voxel in place of 40.

In the imitation, on a busy host and in turn, the three together cut the screening from 2.8, 3.0 and 7.2 s to 2.4 in all three runs. The examination, the kernels and the reading
took 6.1, 6.9 and 10.0 s before and 5.4, 6.3 and 7.3 after, with the backprojection, which is within that host's noise.

What is left is the four trips between all machines: two for the kernels, the spectra and the backprojected planes. They ran at 130 to 170 MB/s a node, with a third of the cores idle.

## The touchers held up every other thread

A later run had hosts that took 6 s a GB. Its nodes touched memory on two cores until the 24th second, with the other two idle for the first twelve. The kernels, which ran beside that, took 13 s in place of 8.

`MADV_POPULATE_WRITE` holds the lock on the whole address space while the host supplies a huge page. So every new thread, and every large array that came or went, waited for one.
An ordinary fault locks only its own mapping, so `_touch.c` now writes each page's first byte back atomically. On one machine, beside two touchers and in turn:

| Milliseconds to start a thread that maps and unmaps 1 MiB | Three runs |
|---|---|
| `MADV_POPULATE_WRITE` | 4.8, 3.5, 2.0 |
| Faults | 0.2, 0.2, 0.3 |

All cores now touch until the worker has its job or frames to measure, and half of them afterwards. Four took 1.5 to 2.1 s for 5 GiB, and two 2.8 to 9.1.
