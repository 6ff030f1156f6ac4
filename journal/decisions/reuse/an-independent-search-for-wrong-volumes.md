---
summary: An independent check by a model, with its own samples, found faint features moved by up to 68% under the defaults; after the fixes its worst was 6.4%
status: stands
release: 0.6.0
---
# An independent search for wrong volumes

A model that wrote none of nearhit looked for scans on which the default cache breaks [promise 5](../../../docs/promises.md).

**Method.** Plates and cubes of 128 to 320 pixels held beads, pads, vias, rings, foils, pockets or a pin on the axis. Most had those parts as dense as the default allows with the cache on.
Only solves that rounded or hit count. A first pair of solves bounds the change of a feature of 300 millionths at every plain spot.
Where that bound was over 5 to 7%, hundreds of features were put on the worst spots, and their change was measured against the exact solve.
Solves in one process ignored the rule on a grid's least width. The commands ran on one machine, whose teams used sockets.

| Code | Solves in one process | Over 10% | Commands | Over 10% | Worst | Where |
|---|---|---|---|---|---|---|
| 282395f5 | 719 | 31 | 2 | 2 | 68% | Resumes, early ends, tilts of 55° to 70°, and offloaded codes beside dense parts |
| 102366c3, 4dd2b67c | 570 | 5 | 22 | 5 | 68% | Offloaded codes, fast links' first codes, and the set-up's rounding on slow links |
| 39d9f3ef, e0e4df23: teams and offloaded | 94 | 0 | 32 | 0 | 6.4% | |
| The same: half floats | 81 | 3 | 2 | 1 | 11.9% | A thin pin on the axis, at 20° and 45° |
| The refreshes of 636b00e9: one machine | 71 | 0 | 1 | 0 | Under 5.4% | |

Four of the 32 commands had 1024 pixels and 24 slices. No drift was over 0.003%, so drift found none of this.
Every case that failed has since passed or is solved exactly, but for a few that were not run again.

**What it teaches.** Each of the first three rounds of fixes left a cause that the next search found, so more may remain. Samples at the edge of the rules reach over half of the limit.
The hardest have dense parts in under 1% of the volume: the 99th percentile is then the light plate's, and a ray's sum hides how dense they are.
No solve in one process rounds the set-up, so only the command showed that cause.

## Other wrong answers and losses, at 282395f5

| Tried | Result |
|---|---|
| 400 solvers of the tester's own, with light parts and `detail=`; 229 had hits | Light parts' contrast changed by at most 2.3% of the detail, and any voxel by 9.5% |
| A lost disk, and in every pack that was left a garbled format number, a burst or up to four bad pages; or a lost data term | All 6 resumed to the exact volume's bits. Nine bad pages in the state gave an error |
| 8 collects that were interrupted, paused or killed | Each of the 3 jobs wrote its own volume, and the other file stayed |
| 9 scans, each with 16 faults of spots, zingers, darks, references, phase, stuck columns, the source or the dose | Nearly all were mended or stopped. The rest follow |

- Three faint zingers of 3×3 pixels in a lone flat raised one scan's error from 0.176 to 0.206.
- One of nine wrapped scans with ramps had an error of 0.364, against 0.289 for its clean phase. Its mass was right.
- At 8 photons, one mass was 7.5% low. The other eight, at 8 or 20 photons, were within 2.1%.
- A false dark of ones is believed, and the volume is too light.
