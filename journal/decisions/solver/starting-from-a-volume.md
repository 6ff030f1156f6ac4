---
summary: A warm start keeps FISTA's own schedule and a narrow state, and the initial volume counts by its content
status: stands
release: 0.4.0
---

# Starting from a volume

Every new TV weight began from zero. The aim was that 15 iterations from the last volume come within 1.02 times the error of 80 from zero.

They do if the weight falls. If it doubles, 256-column scans gave these ratios of the error against the truth:

| Way | Chip | Wide board | Wide chip | Particles | Wide, untilted |
|---|---|---|---|---|---|
| FISTA's schedule from its start (taken) | 1.09 | 1.03 | 1.04 | 0.91 | 1.11 |
| Momentum as at iteration 5 | 1.11 | 1.08 | 1.09 | 0.92 | 1.11 |
| As at iteration 40 | 1.25 | 1.32 | 1.36 | 1.06 | 1.23 |
| No momentum for 6 iterations | 1.11 | 1.02 | 1.03 | 0.94 | 1.11 |
| 5 steps that keep only TV's dual and the rim, then 10 | 1.11 | 1.02 | 1.03 | 0.94 | 1.06 |
| 10 such steps, then 15 | 1.09 | 1.02 | 1.02 | 0.93 | 1.05 |

The guess was that the lost momentum or the lost dual was to blame. Neither is. Stronger TV fills a chip's missing cone faster, and 15 iterations travel a twentieth as far there as 80.
No schedule was better on all, so there is only one.

## A second attempt at a doubled weight

Other scans of 256 columns, mostly with `experiments/solver/warm_starts.py`:

| Way | Chip | Particles | Wide board | Wide chip | Untilted tissue | Wide, untilted |
|---|---|---|---|---|---|---|
| As it is | 1.13 | 0.93 | 1.01 | 1.06 | 1.01 | 1.12 |
| A step 1.3 times as long | 1.13 | 0.92 | 1.03 | 1.08 | 1.01 | 1.12 |
| 4 times the weight, falling over 10 iterations | 1.20 | 0.94 | 1.12 | 1.23 | 1.03 | 1.18 |
| 16 times | 1.60 | 1.05 | 1.54 | 1.86 | 1.06 | 1.43 |
| 3 dual steps an iteration | 1.10 | 0.95 | 0.99 | 1.02 | 1.00 | 1.08 |
| 8 | 1.10 | 0.95 | 0.99 | 1.02 | 1.00 | 1.07 |
| 8, with a momentum of 0.9 throughout | 1.04 | 0.93 | 0.99 | 1.01 | 1.00 | 1.09 |
| 8, with the longer step and momentum as at iteration 5 | 1.05 | 0.93 | 0.98 | 1.01 | 1.00 | 1.05 |
| A jump of 5 times what iterations 4 to 8 moved in the missing cone | 1.10 | 0.92 | 1.07 | 1.11 | 1.01 | 1.12 |
| The start's missing cone times 1.1 | 1.07 | 0.97 | 0.98 | 0.96 | 1.01 | 1.12 |
| Times 1.2 | 1.04 | 1.03 | 0.98 | 0.91 | 1.01 | 1.12 |
| The cold solve's own cone put into the result | 1.01 | 1.00 | 1.00 | 1.00 | 1.01 | 1.12 |

The last row shows the limit: under a tilt, the whole shortfall lies in the cone. The data has no gradient there, and TV moves a voxel by at most a few times its threshold in a step.
A stronger weight at first was meant to buy that distance, but the iterations that remain don't undo what it flattens.

No way reached 1.02 on all six. More dual steps let the solve bear more momentum, and come closest. But each is another pass over the state and another exchange of halos,
so 15 such iterations make 120 passes, and 40 plain ones already give 1.00 to 1.04. Scaling the cone is a guess at what the data can't show, and it harms particles.
The solver stays as it is, and the manual advises 40 iterations.

## Placing and reading the start

A wide sample's grid has a rim that the volume lacks. Repeating the volume's edge there is as good as the true rim under a tilt, but not without one (1.11 against 1.03).
Repeating a small region's edge over the whole grid ended at 1.11 after 80 iterations, and zeros at 1.00. So only a volume that covers the output is continued.

A start used to widen the state. Rounding it to the narrow state's 16 bits left drift under 0.17%, so a warm job has a cold one's memory and plan.

The start is not saved. A save of iteration 0 holds only the data term, and a restart for the step size needs the start at any time, so the nodes read the file again.
They use their own view of it only while its inode, size and date are those that the command digested, and otherwise ask the command.
That alone let through a file that was rewritten with its date put back. The inode's change time would show it, but not on every file system, and a `chmod` would end the job.
The identity's digests are of whole slices, of which a node reads only some rows. So the command's one pass now also keeps 8 bytes for each row (32 MB for 2048³), and a node asks it
to vouch for each block of 1 MB. Nothing new is stored, so stored jobs keep their identity.
A large scan had the same hole on resuming. There a changed change time only makes the command compare the content, as it does for a copy, so a `chmod` costs one reading.
A job whose result has replaced its own start is recognised by the run that the file names, or a command that was killed at the very end would iterate twice.
