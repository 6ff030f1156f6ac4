---
summary: An earlier release's job is converted once and judged by a table of faults on its stored fields; its scan is never examined again
status: stands
release: 0.6.0
---
# Converting stored jobs

## The problem

Version 0.5.0 screened the scan again whenever a job's release differed from its own, and ran old algorithms beside new ones to compare them.
A model's review of the design showed what that cost:

- Each mended bug grew a detector of itself: about 450 lines in five modules, and switches in the preparer, the engine and the margin's fill.
- Cures were refused because they would change stored jobs' frames. [The logarithm's bias](../../bugs/solver/noise-turns-into-mass.md) was one.
- A fitted beam was read back from the percentages in a notice, so rewording a sentence changed behaviour.
- It still missed faults. A resumed job kept [its cache's errors](../../bugs/upgrades/a-resumed-job-kept-an-earlier-caches-errors.md) (12 to 24% of a faint feature), and [a joined blur](../../bugs/upgrades/a-harmless-blur-stopped-an-upgrade.md) (2.5%).

## Options

| Option | Against it |
|---|---|
| Compare more finely | Every change to screening must keep its predecessor alive. Three rounds of this each left holes |
| Prepare every earlier job again from its scan | It loses sound work, needs the scan, and may stop at new questions |
| Doubt every earlier job | A doubt that every job gets tells nothing |
| **A table of faults on stored fields** | Some sound jobs are doubted, and faults that only the frames show pass with a note |

## The table

`recon/upgrade/faults.py` has a row for each fault: the last release that had it, a test on stored fields, and a remedy.
The tests read the stored JSON, so today's structures may drop a field without blinding them.

- **Iterate again**, where the data term is sound. All cached jobs up to 0.5.0 do, exactly, since their surveys lack what today's rule needs. It costs at most the job's own iterations, and no reading.
  So the narrow states of 0.4.0 are never loaded, and the code that widened them has gone.
- **Doubt**, where the data term or the geometry is at fault. The job still finishes, so nothing is lost.

Whether a save's state may be used is noted in its manifest. Storing the last inherited iteration in the job, as before, fails when a late disk brings a further save of the earlier release.

## Real jobs of 0.4.0

That release was built again, and its jobs on simulated chips of 128 and 160 pixels were stopped and then resumed by this one:

| Job | 0.4.0 to the end | Resumed |
|---|---|---|
| Started from another sample's volume | 2.5% from a new job's volume | The same as a new job's |
| Cached | | The same as that release's exact volume |
| Untilted, with `--detector-blur` | | Written as doubtful |

Nodes of 0.5.0 still spoke today's protocol, though their workers can't read today's jobs. Its version was raised, so that a command names them.

## What was given up

- A job of 0.4.0 or earlier whose frames today's screening would correct otherwise, or whose survey missed an outer part, used to stop. It now goes on with a note, like a finished volume of that release.
- All wide samples of 0.2.0 and earlier are doubted, and all untilted blurs of 0.4.0, although five of the nine that were measured were within 0.3%.
- A collect no longer takes the pixel size from the scan.

## One prepared job

`JobSpec.settle` used to return another `JobSpec`, so its `problem` was the expected geometry in some functions and the solved one in others, and nothing told which.
The specification is now only what the command stored. `PreparedJob` joins it with the geometry that the nodes stored, and has all that follows from both: the iterated problem, the crop, the volumes' labels.
Reading, solving and delivering take that type, so the type checker refuses an unexamined job there. The queue sizes a job before its examination by `PreparedJob.expected`.

Nothing stored changed for this. Storing the crop and the labels too was considered, but they are arithmetic on stored numbers, and a later command may change the paths and the pixel size.
