---
topic: The solver
summary: A warm start keeps FISTA's own schedule and a narrow state, and the initial volume counts by its content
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

A wide sample's grid has a rim that the volume lacks. Repeating the volume's edge there is as good as the true rim under a tilt, but not without one (1.11 against 1.03).
Repeating a small region's edge over the whole grid ended at 1.11 after 80 iterations, and zeros at 1.00. So only a volume that covers the output is continued.

A start used to widen the state. Rounding it to the narrow state's 16 bits left drift under 0.17%, so a warm job has a cold one's memory and plan.

The start is not saved. A save of iteration 0 holds only the data term, and a restart for the step size needs the start at any time, so the nodes read the file again.
They use their own view of it only while its inode, size and date are those that the command digested, and otherwise ask the command.
That alone let through a file that was rewritten with its date put back. The inode's change time would show it, but not on every file system, and a `chmod` would end the job.
The identity's digests are of whole slices, of which a node reads only some rows. So the command's one pass now also keeps 8 bytes for each row (32 MB for 2048³), and a node asks it
to vouch for each block of 1 MB. Nothing new is stored, so stored jobs keep their identity.
A job whose result has replaced its own start is recognised by the run that the file names, or a command that was killed at the very end would iterate twice.
