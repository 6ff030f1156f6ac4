---
summary: The nodes digest the scan, and the command doesn't read it all
status: stands
release: 0.1.0
---

# The digest of a large scan

## The problem

A job's id held a digest of every projection, so the command read the whole scan before any node
started. That is 100 GB for real scans, often from a login node, and the nodes then read it again.

The digest had three uses: a changed scan gets another job, a touched or copied one finds its job,
and screening looked at every frame in the same pass.

## Options

Only the last was built and timed.

| Option | Why not, or why |
|---|---|
| The nodes hash first, and the command then submits | Still a pass of its own, and a standing cluster would run it outside its queue |
| The command hashes beside the nodes | Doubles the reading, and a command that is interrupted leaves saves without a digest |
| A digest of sampled rows | A scan that was mended in a few pixels would resume the old job |
| **The id follows from the files' inode, size and date, and the nodes store the digest** | They read every frame anyway. The command reads the scan through only if it finds an unfinished job with the same options and other files |

The digest is a sum of one hash for each frame, seeded by the frame's number, so it is the same on any
number of nodes and costs one small sum. It is stored before the first save, so every save has one.

Screening only ever used about 32 rows of a frame, and now reads only those. Its verdicts are the same.

For a plain HDF5 scan of 2.9 GB (600 frames of 1200×2048), on four cores of a busy machine, two runs each:

| The command's pass | Read from a cold disk | Seconds, cold | Seconds, in the page cache |
|---|---|---|---|
| Hash and screen | 3,028 MB | 1.5, 1.5 | 0.44, 0.41 |
| Screen only | 263 MB | 1.5, 1.2 | 0.82, 0.71 |

We expected a gain in seconds here too. But this disk gives 2 GB/s, and 20,000 short reads mostly wait
for the interpreter's lock. The short reads grow with the number of frames and not with their size, so
the gain is for larger frames and slower file systems, which we did not time. Under 1 GiB the command
hashes as before. Compressed TIFFs, and virtual datasets over compressed files, are still decoded
whole for screening.

## What it gives up

If a large scan's files change between the submission and the nodes' reading, nobody knows what they
held before. The job stops, even after a mere `touch`. It has no save by then.

## Flats and darks

Every node read all flats and darks, twice. For 2048³ that is 40 frames beside the node's own 32, and
2.6 s of four cores each time from a recipe. The command has their mean already. The leader now fetches
it and sends each node a part, which that node sends to the rest, so no node sends more than twice its
43 MB. By count, passing it down the mesh's tree would put 690 MB in a row.
