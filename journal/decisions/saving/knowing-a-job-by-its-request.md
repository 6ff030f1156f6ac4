---
summary: A job is known by its options and its raw scan, keeps what it began with, and older jobs are migrated in one module
status: stands
release: 0.4.0
---
# Knowing a job by its request

## The problem

A job's id was a digest of whole structs, and of what the command had made of the scan: its corrections, the survey's edges and the grid.
With one unused field added to `Problem`, a saved job started again from zero. So would any job whose scan a later release screened
differently, and several such changes were about to come. The nodes stored only the axis, roll and slab, and chose the grid again in every
epoch, so another rule for grids would have met saves of the wrong shape. `JobSpec` had gained 12 fields and kept format 2, and an empty
field meant "old".

## Options

| Option | Why not |
|---|---|
| Leave default values out of the digest | Mends only new fields. A changed default would make two different requests alike, and corrections would still count |
| Keep each release's screening, to work out its ids | Thousands of lines for each release |
| Turn an old specification back into options | It holds prepared pixels, which several commands can give, and no digest of the raw scan |
| **Compare what was asked, and keep what was worked out** | Chosen |

## The design

- The identity is the options that count, each left out at the value that means what happened before it existed; digests of the raw scan; and the outputs.
  A test fails for an option that is in no table, and another pins two ids.
- The scan's digests have names, and a stored job is compared only in those that it has. So a release may read more from the files.
- A command that finds its job takes the stored specification. It still screens a small scan first, because that overlaps the nodes' start and shares
  one pass with the digest. A refusal then waits until it is known that no job is stored.
- The settled geometry holds the grid. Every receipt holds the specification without its angles, since the id no longer proves that a specification
  made again would fit the save.
- An old job opens at once, and waits for its command. `migration.py` works out the old digest again, from the command's options, the raw scan and the
  job's *stored* survey and corrections. That needs about 60 frozen lines of 0.3.0's rules for grids, and none of its screening.

## Checks

0.3.0 stored 243 jobs from random commands: four tilts, five axes, three arcs, binning, flips, chosen rows, backprojections, small and large scans.
All were found, with the same problem and volumes. The tests resume an archive of six jobs of 0.3.0, with screening and the choice of grid disabled.

## What it costs

- `--beam steady` is now part of the request, even where it changes nothing.
- 0.3.0 started a job of 0.2.0 afresh if it corrected the scan differently. Such a job now goes on with its own corrections, and says so.
  In the archived case the two volumes differ by 0.24%. The faults that the stored job itself shows, no TV and false layers, still keep it from resuming.
- 0.3.0 stopped such a job if its geometry failed the newer checks. It now goes on, and its volume is [doubtful](../job/doubtful-volumes.md).
