# Fewer rows for slow machines

## The problem

Every iteration ends in a sum, so it lasts as long as its slowest node. In a trace of 2048³ on 64 machines, the
gradient step took 7.7 s on the mean node, but the slowest node of each iteration added up to 14.0 s. The same few
machines were slowest throughout, the worst by 1.6 times.

## Options

We replayed that trace with rows shared out in proportion to several guesses of each node's speed. The figure is
the sum over iterations of the slowest node's gradient step.

| Speed is taken from | Seconds | |
|---|---|---|
| Nothing: equal rows | 14.0 | |
| The processor time of reading the scan | 12.4 | known only after the arrays are made |
| Making the kernels, half a second | 12.2 | the same |
| The first five iterations | 12.3 | rows would have to move |
| The whole run, with hindsight | 11.7 | |

Any short measurement gets most of what hindsight would, so moving rows in mid-job can't pay for itself. The rest
of the gap to 7.7 s is noise from one iteration to the next. A plain loop that adds 1 to an array, run a minute
earlier, did not pick out the same machines, so the probe is TV itself.

## What was built

At the start of an epoch, each node times 30 small TV steps on each core, in the thread's own time. A small job
only counts cores. A node that would take over 1.15 times as long as the median hands tiles to the fastest.
Smaller differences change nothing: four probes on one busy machine differed by as much. A node takes at most a
sixteenth more rows, and only if its memory has room, so an offloaded job keeps equal rows.

Tiles, saves and the exact volume don't depend on who holds which rows.

## What is not known

On 64 slower machines with this change, the slowest node still took 1.5 times the mean, and the per-iteration
slowest added up to 1.8 times the mean, as before. We had no run without it on those machines, and didn't record
the shares. On 8 imitation machines, one with half the cores, the 512²×128 job took 11.2 to 11.6 s before and
11.2 to 11.3 s after, in three runs each. So **no gain is established**, and it should go if none can be shown. The probe may be misled by the set-up that runs beside
it. Planes are still dealt out equally, so a slow node convolves as many as the others.
