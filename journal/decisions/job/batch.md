---
summary: A batch overlaps whole jobs, each on nodes of its own, and keeps no workers or kernels
status: stands
release: 0.4.0
---
# A batch overlaps jobs, and keeps no workers

## The problem

Twenty scans of 512²×128 were to take at most two thirds of a shell loop's time on 32 cores. The plan was to keep workers and kernels from one
scan to the next, and to screen the next scan meanwhile.

A scan of that loop takes 5.7 to 6.3 s, but only 76 to 80 CPU seconds. So 58% of the machine is idle, and the floor is 2.5 s a scan.

| Part of a scan | Seconds |
|---|---|
| Imports, the nodes' start, screening, the survey, the exit | 1.0 to 1.5 |
| The team and the examination | 0.75 |
| Reading and backprojecting | 0.22 |
| Kernels | 0.17 |
| 80 iterations, misfit, writing | 3.3 |

## Options

From `benchmarks/batch.py`, on a 32-core AMD EPYC, one run each. Every way gave the same volumes, bit for bit.

| Way | Seconds a scan | Of the loop |
|---|---|---|
| A shell loop | 6.0 | 1 |
| The next scan is screened and its nodes start meanwhile | 5.1 | 0.84 |
| That, with workers and kernels kept (estimated: not built) | 4.9 | 0.81 |
| Two jobs at once | 3.9 | 0.64 |
| Three | 3.6 | 0.59 |
| Four | 3.3 | 0.55 |

The loop was timed on 11 scans and the second way on 8; the others on 20. Later, three runs in turn on a busy host gave 5.7, 7.7 and 7.5 s a scan
for a loop over nine, and 3.7, 3.3 and 4.4 s for the batch of twenty: 0.66, 0.43 and 0.59.

Nodes that start ahead cost a job 0.02 s of waiting, so kept workers could save only the kernels' 0.17 s. The plan could not have met the target.
With four at once the machine is 79% busy, and kept workers could save their share of its work: on three cores, the kernels took 1.5 and the
workers' imports 1.6 of a job's 62 CPU seconds. That is 5%.

For that, a worker would have to outlive its job. Today its death is what ends every thread, frees the memory and guarantees that no entry crosses jobs.
Kernels would also stay through the next job's set-up, whose memory is planned without them. We kept neither. A batch on `--cluster` does keep its nodes.

With the faster solver this was measured again, in three runs on 3 nodes and 3 busy cores. A job took 30 to 37 CPU seconds. Its kernels took 2% of its time, and a worker's
imports, timed in a fresh interpreter, 0.7 to 1.0 CPU seconds. So keeping both could save at most a tenth, from 0.59 of a loop to about 0.53, and most of that is imports.
That is a bound from the parts: kept workers were still not built.

## The design

- Each scan is `recon`'s own job, in its own work folder. So either command resumes it, and nothing about saves or failures is new.
- The command's side runs in a child process, a lane, which serves scan after scan. On threads, a scan that crashes HDF5 would end the batch, and one whose
  disk stalls would hold HDF5's lock against all others. A lane also gets signals just as `recon` does.
- A lane waits for its turn once it knows its job, and then reads the job again, since it may have waited for hours.
- Private clusters know nothing of each other's memory and disk. Jobs overlap only within a quarter of both, since an axis that is found at the edge
  makes a volume four times as large. Under `--memory` even waiting nodes would break the limit, so scans then follow one another.
- A volume is finished if the job that it names was made from the same content and options. That is recorded before the job begins: a record written afterwards
  could be lost in a crash, and the job's id alone changes when the folder moves.
- Names are claimed in the output folder. Names made from the list of scans alone would change as the list grows, and with `--overwrite` a second
  batch's `b/scan.h5` would replace the volume of the first's `a/scan.h5`.
