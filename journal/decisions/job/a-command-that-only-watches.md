---
summary: What still ties a job to its command, and why the screening stays there
status: stands
release: 0.6.0
---
# A command that only watches

This is a design. Of it, only the source and the sinks, [parking](../failures/parking-a-solved-job.md) and [the collect](../../bugs/commands/a-signalled-collect-kept-its-output.md) are built. [The last section](#why-the-screening-stays-in-the-command) says why the rest was not.

## What the command still does inside a job

| Step | Why it is there | If the command is lost then |
|---|---|---|
| Screens and surveys the scan | The grid, and so the queue's reservation, follow from the survey | Nothing is stored yet |
| Serves the mean flat and dark | It has measured them | The leader measures them, if it sees the scan |
| Serves frames, and vouches for the files' stamp | Nodes may not see the scan | The job waits |
| Vouches for every row of `--initial` | Its digest is in the job's identity | The job waits, even if the nodes see the file |
| Makes the drafts' folder | That the nodes see it proves a shared disk | Nothing: it is made at submission |
| Takes the rows | Nodes may not see the output | The job is parked |
| Writes the report and the found shifts | They are its own outputs | The same command writes them later |

## The design

**Submit the request, and not the screened job.** The stored job is then the source, the options, the identity and the outputs. Screening and the survey become a finding, as the settled geometry is.
The identity needs nothing that screening finds, so a command can already find its job without screening.

**Screening is the first step of the first epoch.** [That was refused once](screening-with-idle-nodes.md), for two reasons that have since weakened:

- *Every refusal would become a failed job.* The examination's questions already reach the command as values, and a run that fails without a save is cancelled.
- *The check for room follows from the survey.* `Sizing` is asked again as a run finds things out, and `Queue.renew` moves a reservation. So admit a request for the memory of screening, and renew it for the solve.
  A job that then doesn't fit beside the others must go back to the head of the queue, not to its end. That is the one new rule.

Screening's passes are already lists of pieces with a pluggable reader. The leader would run the command's present code, with the team as its readers and each piece at the rank that will backproject those frames.
The two modules of early reading, their invitation and the worker's head start then go, which is about 400 lines.

**The source and the sinks are objects.** `recon/start/inputs.py` gives raw frames and references, from the file or from a command. `recon/worker/sinks.py` has files, written directly or through a command, and parts on the nodes.
Only where the command alone sees the scan does it read, and then it only sends frames, each once, which the nodes keep for both screening and backprojection.

**Overlap.** A view's transform needs its final correction, which needs all views' statistics. But the beam's gains are a constant for each view after the logarithm, and leaving a view out changes only weights.
So spectra could be made as frames arrive, and mended afterwards. Repairs of pixels and shifts can't be, and [solving on a guess](solving-on-a-guess.md) has figures on starting before the geometry is known.

## The order

1. The request as the stored job, with a new format. Earlier jobs convert by moving their corrections and survey into the finding.
2. Screening in the epoch, and the deletion of early reading. A private cluster of one machine now screens while its nodes start, which this would lose: time it first.
3. Overlap, only if a trace on many machines still shows the reading outside the budget.

## Why the screening stays in the command

We measured before taking step 2, and it would make no job quicker.

| Job | Today | With the screening in the first epoch |
|---|---|---|
| The slab on 16 machines, of which only the command sees the scan | The command screens and surveys in 4.6 s, and the nodes examine in 3.4, both while the frames cross its link for 12 s | The screening needs every frame, so it could end only after those 12 s, and the examination would follow it |
| A large scan that the nodes see | They already measure their own frames, and the command judges | The same |
| One machine of 32 cores, 512²×128 | Screening takes 0.8 s, the survey 0.3 and the examination 0.8. On four cores they take about as long, since each is a chain of short steps | The same chain, begun 0.2 s later, after an election |
| A recipe of 2048³ on 64 machines | The command made about 80 frames and 48 flats and darks, for 24 s. It no longer looks for fringes in a recipe that asks for none, which halves that: 26 core-seconds in place of 48 | The nodes would make them at once. But no real scan has that cost |

So the idle nodes were given [other work](touching-memory-ahead.md) for that time. The command is needed until the scan has been read in any case, unless the nodes see it.

On one machine, only running the three chains side by side would halve the ends. The examination and the survey would have to guess that screening corrects nothing, which holds for simulated scans and few real ones.
[An earlier guess](solving-on-a-guess.md) was retired for that reason.

The move would delete about 400 lines, and `recon` has 12,000. We looked for the rest in its largest parts: recognising a job and its lost runs, converting earlier releases' jobs, the memory plan, batches, regions and parts on the nodes.
Each is a documented feature with little that is written twice, so `recon` gets much smaller only if some of them are given up.

## Why 25 s outside the iterations are out of reach

One run of the slab at ff877b83, on 16 machines whose hosts supplied fresh memory slowly:

| Seconds | Took | Least, by bytes at the rates that were seen |
|---|---|---|
| Imports, screening, survey, submission and election | 9.3 | 8: 5.4 GB of frames at 700 MB/s |
| Kernels, with the examination beside them | 15.5 | 0, if they were made during the screening |
| Reading and backprojection | 12.0 | 6: 1.2 GB a node at 200 MB/s |
| Levels, misfit and writing | 16.5 | 13: 8.6 GB at the 650 MB/s of the command's disk |

So the least is 27 s with float32 voxels, and the disk has half of it. `--dtype uint16` halves the disk's bytes.

The largest gain that is left is to make the kernels during the screening. They need only the angles, the tilt and the grid. But they cross the links, and workers have a team only once a job is stored.
That takes step 1 of the order above, which was not built. A speculative backprojection would gain nothing more, since it needs the same links.
