---
summary: What the changes of 0.2.0, 0.3.0 and 0.5.0 gained and cost together, where their entries were not timed one by one
status: stands
release: 0.6.0
---

# What each release cost

Many fixes were timed only together, at their release. These figures and names are each release's own, and stood in the changelog.

## 0.5.0

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Hits of ordinary tilted scans | 48 to 63% | 14 to 28% |
| Hits of untilted scans | about 30% | none: solved exactly |
| Hits at a `--tv-weight` over 1 | as at 1 | none: solved exactly |
| Hits under 10° of tilt, or at a `--tv-weight` under 0.3 | | 3 to 10%; none on one machine |
| Bytes between nodes, of `--no-cache`'s | 7 to 10% | 18 to 27% |
| The 1024²×256 chip on one machine | 25 to 31 s | 45 to 52 s, as with `--no-cache` |
| Hits in your own FISTA, ISTA, ADMM and primal-dual solver | 29, 43, 29 and 34% | 9, 26, 15 and 4% |

Your own FISTA hits only in its last 50 iterations, and one whose bound holds values at zero gets few hits or none.

## 0.3.0

- On one machine, from 256 to 768 pixels, a job takes 1.3 to 4.8 s longer, timed in turn with 0.2.0: 39 to 67% if cached, and 15 to 55% if exact. Most of that comes
  before the first iteration, where the scan is screened whole and small solves check its geometry. Those raise a small job's least `--memory` by up to about 15 MiB, or 32 for under a full turn.
- Undeclared solvers get no near hits. Declared FISTA gets 33 to 39% of hits where it got 50%, and almost none on a bright background. Under 60 iterations it gets about 25%,
  and over 400 without `iterations=` about 21%. Through a split operator those are 7% and 3%, and a sample whose structure is under 12% of its values loses up to two thirds of its hits.
- Under `"plain-fista"`, an input with a faint or nearly empty channel or slice gets few hits or none, if it has up to 16. Looking for those takes 0.25 ms, at first in every call and later in one of eight.
  A volume with plain slices that are not air, or a real image with a little complex noise, usually gets no hits, where 0.2.0 got about 35%. Near misses with air take about three more bits.
- A split operator's results travel in full, so an 8-bit near miss moves 63% of the bytes, not 25%.
- `recon` gets no hits beside a dense part, or in what looks the same: sparse particles in air (which got 37 to 45%), and small samples that are untilted or have very low noise.
  It starts again without the cache if that shows within 40 iterations, and `RUN.json` then has `left_cache`. Behind a scintillator it gets about 5 points fewer hits.
  A roll that reaches the sample takes 40 more iterations. Angles in sectors take 11 to 40 more iterations, to measure the step.
- Results of 32 MB or more no longer hit, since they can't be delivered in 5 ms. A client follows about 16,000 locations for each GB of `memory`.
- Offloaded solves take about 1.4 times as long (512²×128 on two nodes of 300M: 56 s instead of 39). Their pages are now verified.
- A node's cache gives way to jobs that need its memory.
- Signing takes about a core for each 1.7 GB/s between machines, so links above about 10 Gbit/s are no longer filled.
- A job on several machines makes one more save, beside the writing, and a short one two. A slow link is dropped up to 8 iterations later.
  With saves on local disks, an error appears only after the last save has been copied to the work folder. Each commit reads the data term's copies.
- Under `--binning`, the least `--memory` rises by up to nine unbinned frames (180 MiB at 2048 × 2560). Compressed chunks over 4 MiB raise it by three times their size.
- An off-centre half turn's volume is up to twice as wide. About 2 in 100 changes of the beam beside a large moving sample are no longer followed.
  With no air in view, a beam that sags as a leaning plate would is no longer followed, and 7% of leaning plates are asked for `--beam`. About 2% of scans with lit darks, or 17% under a wandering beam, are asked about.
- About 1% more untilted half turns are asked for their axis, and 15% of ranges of scans with a decaying beam for `--beam`. About 2% of such half turns' true rolls are no longer found.
- A new job's command reads every projection once, on one machine: 3.5 s for 1.2 GB on 15 busy cores, or 11 s under gzip, and by extrapolation a minute for a 2048³ scan.
  Resuming an untouched scan of over 1 GiB skips that. `info` and `plan SCAN` read it all too. A larger scan's flats and darks are read twice.

## 0.2.0

### Faster

Against the development version that preceded this release, in alternating runs:

- On 64 machines, a 2048²×512 slab goes from file to volume in 68 to 89 s instead of 187, and a 2048³ cube takes 142 s instead of 183 on the same machines (146 s on others).
- With `--memory`, the slab on 16 machines takes 250 s instead of 660, and 768²×192 on one 99 s instead of 123.
- 1024²×256 on one machine takes 25 s instead of 31.
- Nodes that can't see the command's files write a cached volume 2.4 times as fast, and set up 1.4 times as fast.
- The job of a 7.5 GB scan starts after 1.5 s instead of 3.6 s.
- An exact iteration over sockets on 8 nodes takes a quarter less time.
- In your own solver, `wrap` gains 1.15 to 1.17 times on 4 MB results that take 2 ms, where it got no hits, and 1.41 instead of 1.06 on 16 clients' small ones.
  Where MPI chunks change node, a cluster gains 1.8 times over private caches, instead of 1.1.

### Slower or dearer

- Without `--slices` the whole depth is solved, which takes longer than a guessed slab.
- Small jobs take up to 1.14 times as long as with `--no-cache`, since `recon` no longer steps aside.
- A damaged cache entry sends a job back to its last save.
- A job on several machines saves its state two to four times instead of once. Each save costs up to 4% of its time.
- Clients hardly use one another's results, unless their chunks move.
- Faint and noisy scans get fewer hits. An off-centre axis under a tilt takes longer than in 0.1.0, for a sharp rim.
