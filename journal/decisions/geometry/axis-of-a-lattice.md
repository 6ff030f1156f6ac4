---
summary: Play down a lattice's frequencies when looking for the axis
status: stands
release: 0.1.0
replaced: Its search for specks, by [checking-the-tilt](checking-the-tilt.md)
---

# The axis of a lattice, and mistakes that the views agree with

Partly retired. An axis that the scan doesn't show is now [asked for](checking-the-tilt.md), which replaces
"Specks under the noise". That entry also has today's rule for a lattice.

## The problem

Without `--rotation-axis`, regular samples got a false axis and exit code 0. A lattice puts its power in
a few frequencies, and those agree about an axis every half pitch. The peaks' heights then follow the
overlap of the views, not the truth. A search of 631 hard scans found more of the kind. The rim of an
untilted disc agrees with itself, which gave axes 34 to 61 columns off on four scans and had the true
one refused. So does the corner of a plain plate where it leaves the views.

We also didn't know which unnamed mistakes mattered. `geometry_checks volumes` now solves each one.
On scans 600 to 699, 9 of 882 runs had over 1.3 times the error of the right geometry. Most misses were
harmless: where nothing moves above the noise, no geometry is much worse than another.

## Options for the axis

| Option | Result |
|---|---|
| A small solve for each candidate | Not built. It [lost to the agreement](misfit-without-a-solve.md) for the tilt, at 0.1 to 1.5 s a candidate |
| Agreement in a window centred on each candidate | The true axis led by about one standard deviation, and lost near an edge under a tilt |
| Five times as many pairs | The median lead on 78 doubtful scans went from 1.9 standard deviations to 2.1 |
| **Play down the frequencies above three times the median power** | The median lead was 10.1, or 12.1 with the further pairs |

What is left is the lattice's flaws, such as missing cells, and they agree about one axis only. Limits of
1.5 to 6 times the median did about as well. The mean view of a full turn rules candidates out, and
the best of the rest must lead the next by 1.2 standard deviations. Otherwise the job asks for its axis.

On 418 lattices that played no part in this (scans 20000 to 21999), false axes fell from 5 to 0, and
stops for the axis went from 13 to 12.

## What failed

- Trusting the weak frequencies alone. In a smooth, bright plate they hold only the window's leakage, which
  gave an axis 2 columns off at 11 standard deviations. A peak that agrees far less than the noise
  allows now needs a lead of 6, and yields to a mean view that is its own mirror image.
- The ends of an untilted half turn, for a lattice. It looks quite different one step on, so the true axis
  of scan 12419 lay in a trough, and a false one led by 2.6. Such a scan stops unless one peak stands alone.
- The roll from the mean view alone. It finds that of a plain disc, but a lattice's mean view has
  false symmetry, which invented a roll on 3 of 189 scans. The agreement now has a veto.
- Comparing two rolls on views turned by each. The true roll lost, 0.11 to 0.17. The spline halves the
  power at the highest frequencies, where the noise is measured, so noise passed for signal. The same
  fault could refuse a true roll that the user gave. The examination now turns its views by three shears.
- Small steps in the search for a roll. A noisy misfit is jagged, and steps four times as long cut the
  median error on 36 hard scans from 0.33° to 0.14°.

## Units and order

Untilted, a round sample agrees with itself under any angles. So these mistakes are also judged by how alike
neighbouring views are, at four scales. In the right order that was over 4 standard deviations unless
next to nothing moved, and shuffled it never passed 3.6. Frames count as shuffled if the neighbours are
unlike while a few other pairs stand out. Noise and a flickering beam make no pair stand out. A lattice
does, every quarter turn, which stopped one right scan until pairs at multiples of 30° were excused.
An arc of exactly π or 2π degrees is taken for radians, since an untilted half turn may show nothing else.

## Interlaced arcs with a sorted list

An untilted half turn has no opposite views to disagree, and each pass runs smoothly, so this gave 10 times
the clean error. Asking only whether the interlaced order runs smoother would stop a sample that repeats every
quarter turn, whose twin views become neighbours. So the views must also jump just where each pass would
end, and have no such jump in the interlaced order. Requiring every jump to exceed all other steps missed
five passes, whose steps are long; each further jump now excuses 3% of the steps. A lattice that
lined up at mid-scan (scan 610) passed for a jump, so a single jump must also be twice the steps beside it, and
several somewhat less.

A full turn has no jump, and is judged by agreement, for up to four turns. Untilted, an odd number of turns
keeps every view's opposite in place and looks like a symmetric sample. That is not caught.

## Specks under the noise

A full turn in which nothing seemed to move kept the middle column. We had thought that harmless, and on a
varied scan it cost 1%. But a speck of 2.5 standard deviations in each view adds almost no power, and the
solve still recovers it. With the axis 6.3 columns off, and balls faded until the checks lost it
(`python -m experiments.scans.hidden_axes`), four small balls gave 1.6 to 1.8 times the error of the true axis
with 120 views, and up to 3.1 times with 1500 (the script now takes 720). Forty large ones gave 1.03 to 1.5 times.

Stopping every such scan would refuse scan 143, whose volume doesn't depend on the axis. So, only as the
last step, the copy is backprojected about each column of the middle half. The job asks for its axis if a
voxel reaches 6.5 standard deviations about another axis, and leads the middle's best by one.

Small balls must now be about three times as faint to be lost. On the 16 cases, the middle column then
gives 1.0 to 1.37 times the error on 14, most of which have an error over 1 about either axis. A tilted
plate with 720 views still gives 1.7 times (0.060 against 0.035), and we don't know why. Large faint balls gain nothing.
