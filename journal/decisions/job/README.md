# The start and the end of a job

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-command-that-only-watches](a-command-that-only-watches.md) | What still ties a job to its command, and why the screening stays there | 0.6.0 | stands |
| [automatic-settings](automatic-settings.md) | A solve has settled when its step has shrunk to 45% of the 20th, and the TV weight is a multiple of the one that predicts a small copy's held-out views best | 0.6.0 | stands |
| [batch](batch.md) | A batch overlaps whole jobs, each on nodes of its own, and keeps no workers or kernels | 0.4.0 | stands |
| [comparing-requests](comparing-requests.md) | What a reader finds counts in a job's identity by default, and a volume names the digests that its release took | 0.7.0 | stands |
| [converting-stored-jobs](converting-stored-jobs.md) | An earlier release's job is converted once and judged by a table of faults on its stored fields; its scan is never examined again | 0.6.0 | stands |
| [demo](demo.md) | A flat scan, sized to the machine | 0.2.0 | stands |
| [digest-on-the-nodes](digest-on-the-nodes.md) | The nodes digest the scan, and the command doesn't read it all | 0.1.0 | stands |
| [doubtful-volumes](doubtful-volumes.md) | A doubted volume is written under another name, and a misfit near 1 beyond the flats' noise is a doubt | 0.4.0 | stands |
| [fbp-and-try](fbp-and-try.md) | A native ramp filter, only the chosen slices in `fbp`, and one read of each column for all of a trial's axes | 0.4.0 | stands |
| [fencing-the-output](fencing-the-output.md) | Each epoch writes a volume of its own | 0.2.0 | stands |
| [publishing](publishing.md) | Publishers withdraw each other's claims by renames, so that one wins on any file system and none holds a lock | 0.7.0 | stands |
| [reading-the-scan-once](reading-the-scan-once.md) | The command still screens the whole scan; a pass on the nodes was tried, and is not built | 0.4.0 | Replaced: By [screening-with-idle-nodes](screening-with-idle-nodes.md) |
| [refilling-during-one-solve](refilling-during-one-solve.md) | A gap's two refills are made during one rough solve of 20 iterations, after a coarse solve of half the views | 0.4.0 | stands |
| [rounding-the-set-up](rounding-the-set-up.md) | Between machines a cached job's spectra and backprojected planes travel in about 22 bits a float, which moves the volume about as much as float32's own rounding | 0.6.0 | stands |
| [rounding-the-volume-for-the-link](rounding-the-volume-for-the-link.md) | A cached job's rows cross the command's link in 15 bits a voxel in place of 23, rounded to a few millionths of its high density | 0.6.0 | stands |
| [screening-with-idle-nodes](screening-with-idle-nodes.md) | Workers that stand by measure a large scan for the command's screening, or are sent its frames meanwhile, and the command waits for none of them | 0.4.0 | stands |
| [set-up-between-machines](set-up-between-machines.md) | Overlap the set-up's work with its sending | 0.1.0 | stands |
| [smaller-volumes](smaller-volumes.md) | Sixteen-bit voxels get their scale from the finished volume's range, and a whole draft is compressed before it takes its name | 0.6.0 | stands |
| [solving-on-a-guess](solving-on-a-guess.md) | Start to solve while the scan is examined, and smaller savings | 0.1.0 | Replaced: The guess, by [one-path](../iteration/one-path.md) |
| [steering](steering.md) | A job's length is a durable request that its leader votes in, and a cached solve that is cut short goes on for 12 iterations as a short solve | 0.6.0 | stands |
| [the-checks-own-loops](the-checks-own-loops.md) | Screening's pass and the small solves are native, in place of overlapping them with other work | 0.4.0 | stands |
| [the-commands-link](the-commands-link.md) | Frames and voxels pass the command packed, and are written directly | 0.2.0 | stands |
| [the-ends-of-a-job](the-ends-of-a-job.md) | Where the time outside the iterations goes, the small savings that were made, and the command's link as the limit | 0.4.0 | stands |
| [touching-memory-ahead](touching-memory-ahead.md) | Workers touch their job's memory while the command still screens, frames no longer wait for answers, and kernels are made beside the examination | 0.6.0 | stands |
| [writing-by-offset](writing-by-offset.md) | Each node writes its rows into one file | 0.1.0 | Replaced: Its way of writing large volumes, by [the-commands-link](the-commands-link.md) |
| [zarr-pyramid](zarr-pyramid.md) | Coarse levels that don't depend on the number of nodes | 0.1.0 | stands |
