---
summary: The command still screens the whole scan; a pass on the nodes was tried, and is not built
status: replaced
release: 0.4.0
replaced: By [screening-with-idle-nodes](screening-with-idle-nodes.md)
---

# Reading the scan once

## The problem

Screening looks at every pixel, so the command reads the whole scan and the nodes then read it again. For
2048³ that is 17 GB through one machine's link: 14 s at 10 Gbit/s, by count, in which the nodes idle.
On one machine the second reading comes from the page cache, and there is little to gain.

## What was tried

The pass gives two things for each frame, its line sums and its levels. Both depend only on that frame and on
what a few frames have shown before. `experiments/job_ends/screening_on_the_nodes.py` (at commit a9d1fed) has three other
processes measure them, and judges their figures with the product's code.

| Scan | The command reads today | With the pass elsewhere | It receives | Mends |
|---|---|---|---|---|
| 1024 frames of 1024×592 | 1,419 MB | 178 MB | 24 MB | The same |
| 512 frames of 512×296, with a gap | 210 MB | 55 MB | 22 MB | The same |

What is left are the flats, the darks and some dozens of single frames. So the verdicts can stay in the command.

## The design

1. The command looks at a few frames, and sends the nodes the dark, the gain and the usable pixels.
2. Each node reads its share of the frames, keeps them raw, and answers with their figures and their part of the digest.
3. The command judges, and submits the job. A suspected outage needs `sweep`, which becomes a second request to the nodes.
4. The workers take the kept frames in place of the file's.

## Why it is not built

- The job's specification holds the mends, so step 2 comes before there is a job. It would have no team, no place in a
  standing cluster's queue, no budget of memory and no recovery. The other way is to screen inside the first epoch, as the
  examination does. Then the survey, the grid and the check for room must all move there too, since they follow from the mends.
- A frame that is left out shifts every node's share, so some kept frames are on the wrong node.
- Nodes that don't see the file get their frames from the command, and gain nothing.

Steps 1 to 3 alone would remove the wait, and a node's page cache would usually do step 4. A lost answer could be
made good by reading that share in the command. That is the part to build first. Nothing here was timed between machines.
