---
summary: Seven checks of the fault tests had been weakened by changes that they had to follow, and are strict again
status: fixed
release: 0.4.0
---
# Fault checks that had gone slack

A model that had written none of the changes compared the fault tests with those of 3bf9bc0.

| Check | What it had stopped seeing | Now |
|---|---|---|
| A flipped bit in an order to collect | The order once named the packs to keep, so a damaged name deleted a needed pack. It now names the unneeded ones, so a damaged name only spares a pack, which breaks no rule | Each name that a disk obeys must be one that a leader gave. A planted bug, `skipped_message_checksum`, shows that this is caught |
| The total of the results | A step that postponed its writes was not compared with what was computed. After a save, a limit of 0.001 stood in for a checksum | Each band is compared as the step has used it, and the checksum is taken again once postponed steps are written |
| No new epoch after a harmless fault | Any epoch that the job itself called planned, even one that dropped a sound node | Only one whose team grew, unless the fault is a drain |
| Every copy of a tile is away | Iterations meanwhile | Forbidden again |
| A paused shard is asked once | Any number of requests from other threads | At most one from each |

**Paths that no fault reached.** The rig gave an offloaded solve's stack all the room for streams, so such a solve never streamed.
Its arrays were too small to be recycled, and nothing damaged scratch files under a running team. It now has `offload="streams"` and
`flip_scratch`, and under `wide_planes` it recycles every array and overwrites each as it comes back. None of these found a wrong volume.

**What fails.** Seed 349 of the long campaign, whose set-up five more seeds share, flips bits in a total that is on disk, and allows no rollback.
Since [the total is read once](../../decisions/offloading/band-pipeline.md), that damage is a recovery. The seeds are unchanged, and an `xfail` test stands for them.

## Two more, in 0.6.0

Again a model that had written none of the changes found them.

| Check | What it had stopped seeing | Now |
|---|---|---|
| No new epoch after a harmless fault | To excuse a preview's first epoch, it ignored every epoch of a job that began during the fault | Only that job's first |
| An offloaded solve took the path of bands | It noted that path whether there were several bands or one | Only with several, and a short test asserts it |
