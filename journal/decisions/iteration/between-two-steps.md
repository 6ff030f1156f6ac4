---
summary: Even out the misses among the planes' owners
status: stands
release: 0.1.0
replaced: Its verdict on pipelines, by [deciding-early](deciding-early.md)
---

# Between one step and the next

## The problem

On 64 machines, 0.65 s of each 1.1 s iteration passed between the end of TV and the next gradient step, with
the cores mostly idle. On 8 imitation machines at 512²×128 it was 86 of 111 ms. We took it for waiting on the
network, and traced both jobs.

- **At 2048³, 0.11 s passed before any plane was made.** Making the keys was one matrix product on one thread,
  which took 71 ms at that size on another machine. The z transform's FFT now does it. We had blamed the votes.
- **A node's link carries both its pieces and its answers.** That is 0.2 s of the best iterations' 0.25 s in
  the exchange, so no order of sending can gain much there. [Fewer bits](near-misses.md#fewer-bits) can.
- **The imitation job waits for convolutions, not links.** With all 32 cores busy, a plane took 6 ms of processor
  time against 2 ms alone. Four threads take planes in rounds of about 10 ms, and all wait for the busiest owner.

## Evening out the owners

`python -m experiments.iteration.even_misses 384 6`, on the chip. A plane is normally due at a load of 1.

| An idle owner refreshes from | A busy one waits until | Mean misses | The busiest's | Rounds | Drift |
|---|---|---|---|---|---|
| 1 | 1 | 6.18 | 8.29 | 2.43 | 0.18% |
| 0.7 | 1 | 6.30 | 7.33 | 2.19 | 0.16% |
| 1 | 1.3 | 6.15 | 6.77 | 2.11 | 0.19% |
| **0.7** | **1.3** | 6.30 | 6.86 | 2.09 | 0.18% |
| 0.6 | 1.6 | 6.23 | 6.77 | 2.09 | 0.17% |

Tissue and a 30° tilt agreed. Waiting alone is as even, but only adds error, so we kept both. With four planes an
owner it costs two points of hits. Over 47 other scans at 128 pixels the worst drift was 0.38%, and 0.42% without.

## Smaller changes that were kept

None was timed by itself in a whole job.

- **Hits are verified while misses travel**, and share the vote on damage. Network threads can then make a check
  late, and a late hit would cost a second exchange. So the early check only works ahead: what it has not
  verified in time is looked up after the exchange, under the usual deadline.
- **The first differences travel while the held inputs are first touched**, and the link is timed on 8 MB a node.
  Those had taken 1.5 s and 0.6 s of the second iteration on 64 machines.
- **Four groups are under way if memory is left over.** An owner's third group used to wait until its first had
  been answered. At first we counted that memory before the near misses', which turned them off on small nodes.
- **Small differences use the 16-bit work array.** A 2048² convolution took 54 ms against 60; 512² gained under 5%.

## Pipelines, fewer sums and bound threads

Seconds for 384²×48 on two imitation machines of 4 cores, in turns on a shared host (`experiments/iteration/overlaps`):

| Design | Runs | Median | Range |
|---|---|---|---|
| **Groups of planes, threads not bound** | 6 | 7.4 | 5.8–8.2 |
| The same, each thread bound to a core | 6 | 6.8 | 6.4–7.8 |
| Half of the rows sent while the rest are made, and answers added as they arrive; not bound | 4 | 7.4 | 6.0–7.9 |
| The same, bound | 4 | 7.6 | 7.2–7.9 |
| No vote before the exchange, and the closing sum sent with the keys; bound | 4 | 7.0 | 6.4–7.3 |

No difference is outside the noise. The pipeline moves its waiting into the z transform, and a sum takes only
about 2 ms on 8 machines and 3 ms on 64. Neither was worth its risks, though neither was timed on more machines.
Binding had gained much on one machine, so we expected it to here. On 8 imitation machines, traced, it took 11.0
and 12.0 s against 10.8 and 12.0, though on a host that was busier just then. It was not kept.
When other programs used the same cores, bound runs took 12 to 13 s against 9 to 11, and once 16 and 26 against
15 and 16. Those runs are not in the table.

## A slow link

With one of four links at a quarter of 0.25 Gbit/s, a 256²×64 job took 13.2 s. Giving that node no planes made it
12.5 s, in single runs, since the others then have a third more. It was told which link was slow, and was not kept.

## Where it stands

One pair of runs at 512²×128 on 8 imitation machines, with bound threads: 10.4 s against 28.3 s without the cache,
which is 2.7 times, with 6.9% of the bytes. A plane still takes 7 ms of processor time there.

## Not built

Several threads on one plane, and a width for each plane.
