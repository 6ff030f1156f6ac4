# Bugs of the solver and its memory

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-cropped-start-made-a-sample-too-dense](a-cropped-start-made-a-sample-too-dense.md) | A warm start from a crop of the whole depth was judged by the written slices, not the solved ones. | 0.5.0 | fixed |
| [a-cut-off-initial-volume-was-misplaced](a-cut-off-initial-volume-was-misplaced.md) | A volume with fewer slices than it was written with is refused | 0.5.0 | fixed |
| [a-dense-part-spoils-a-wide-untilted-samples-density](a-dense-part-spoils-a-wide-untilted-samples-density.md) | Around a dense pin or core, a light, wide, untilted sample gets a wrong density | 0.3.0 | open |
| [a-dense-pin-hid-a-light-samples-reach](a-dense-pin-hid-a-light-samples-reach.md) | Beside a dense pin, an off-centre scan lost the far part of a light sample | 0.3.0 | Replaced: Its search for a far part, by [asking-about-arcs](../../decisions/geometry/asking-about-arcs.md) |
| [a-faint-wide-sample-passed-for-air](a-faint-wide-sample-passed-for-air.md) | Air that darkens gradually, one side first, in a frame that shows little else may be a wide sample that swings in, so the run asks | 0.4.0 | fixed |
| [a-full-turn-cut-off-a-faint-far-part](a-full-turn-cut-off-a-faint-far-part.md) | A full turn with its axis well off the middle lost a far part that was too faint to show at the nearer edge; it is now always an offset scan | 0.7.0 | fixed |
| [a-generous-limit-doubled-the-time](a-generous-limit-doubled-the-time.md) | Any --memory, however large, sent the planes through sockets and doubled the time of an exact solve on one machine | 0.6.0 | fixed |
| [a-lengthened-region-kept-its-short-coarse-solve](a-lengthened-region-kept-its-short-coarse-solve.md) | An approximate region that was begun with few iterations and lengthened stayed 24% off | 0.7.0 | fixed |
| [a-lone-sweep-started-from-its-result](a-lone-sweep-started-from-its-result.md) | A sweep replaces its initial volume last | 0.5.0 | fixed |
| [a-region-differed-from-the-whole-volume](a-region-differed-from-the-whole-volume.md) | A region is cut from the whole solve, unless an approximation is asked for | 0.5.0 | fixed |
| [a-very-wide-untilted-sample-read-too-dense](a-very-wide-untilted-sample-read-too-dense.md) | An untilted sample of over three detector widths read up to three times too dense, and no run called its density an estimate | 0.6.0 | open |
| [a-warm-start-took-another-samples-volume](a-warm-start-took-another-samples-volume.md) | An initial volume that fits worse than zeros is dropped, and one of a mistaken slab or tilt gives only its detail | 0.5.0 | fixed |
| [an-offset-scans-foreign-start-was-refused](an-offset-scans-foreign-start-was-refused.md) | Another program's volume had to be as wide as the detector, though the output is wider. | 0.5.0 | fixed |
| [backprojection-mis-weighed-uneven-angles](backprojection-mis-weighed-uneven-angles.md) | A backprojection took the steps of a coarsely sampled sector for holes | 0.3.0 | fixed |
| [backprojection-of-a-tilted-arc](backprojection-of-a-tilted-arc.md) | Under any tilt, every view of an arc weighed the same | 0.5.0 | fixed |
| [backprojection-of-part-of-a-turn](backprojection-of-part-of-a-turn.md) | A backprojection off centre assumed that every view has its opposite | 0.3.0 | fixed |
| [binning-overran-the-memory](binning-overran-the-memory.md) | `--binning` took up to three times `--memory` | 0.3.0 | fixed |
| [cache-and-job-together-overran-memory](cache-and-job-together-overran-memory.md) | A standing node's cache and a job could each fill their part of `--memory`, and exceed it together | 0.3.0 | fixed |
| [detector-blur-joined-the-frames-ends](detector-blur-joined-the-frames-ends.md) | An untilted solve with a blur has extra slices at both ends, which are not written | 0.5.0 | fixed |
| [extreme-frames-reached-the-fits](extreme-frames-reached-the-fits.md) | Frames near the top of single precision handed overflows to the fits, and level frames divided by zero; the reported LinAlgError was not reproduced | 0.6.0 | fixed |
| [filtered-noise-passed-for-a-wide-sample](filtered-noise-passed-for-a-wide-sample.md) | Noisy phase-filtered air passes for a wide sample, but mending that left the densities as they were | 0.5.0 | open |
| [gap-filling-overran-memory](gap-filling-overran-memory.md) | Filling a detector's gaps took memory that `plan` and `--memory` didn't count | 0.3.0 | fixed |
| [interlaced-turns-hid-a-wide-sample](interlaced-turns-hid-a-wide-sample.md) | The order in which frames were stored decided whether a sample counted as wide | 0.3.0 | fixed |
| [measuring-the-step-overran-memory](measuring-the-step-overran-memory.md) | Measuring the step size took two volumes that `--memory` didn't count | 0.3.0 | fixed |
| [misfit-of-a-few-slices](misfit-of-a-few-slices.md) | An untilted run of a few slices reported a misfit near 1 | 0.3.0 | fixed |
| [noise-turns-into-mass](noise-turns-into-mass.md) | A noisy scan's volume has a haze in the air and too high a mean | 0.6.0 | fixed |
| [overlapping-solves-left-blas-one-thread](overlapping-solves-left-blas-one-thread.md) | Two overlapping calls of `solve` left the program's BLAS with one thread | 0.4.0 | fixed |
| [plan-refused-its-own-figure](plan-refused-its-own-figure.md) | `plan` refused a small job for a `--memory` that nobody had given | 0.3.0 | fixed |
| [plans-least-memory-was-refused](plans-least-memory-was-refused.md) | `recon` refused the least `--memory` that `plan` had printed | 0.3.0 | fixed |
| [residuals-of-wide-samples](residuals-of-wide-samples.md) | Each view's residual counted a wide sample's filled rows, so neighbouring planes now make a window over the measured ones | 0.4.0 | fixed |
| [solve-copied-its-frames](solve-copied-its-frames.md) | `solve` converts frames as it reads them, and rounds shifts as a job does | 0.5.0 | fixed |
| [spread-noise-passed-for-little-noise](spread-noise-passed-for-little-noise.md) | Behind a scintillator, a noisy scan passed for a clean one, and a faint feature changed by 14% | 0.3.0 | Replaced: Its cap, by [one-rule](../../decisions/reuse/one-rule.md) |
| [survey-missed-an-outer-part](survey-missed-an-outer-part.md) | An offset scan lost a part that none of 16 views had on the edge | 0.5.0 | fixed |
| [the-blurs-rim-was-added-twice](the-blurs-rim-was-added-twice.md) | A job adds the blur's extra slices once, and its checks don't count them | 0.5.0 | fixed |
| [the-floor-empties-a-layer-beside-fringes](the-floor-empties-a-layer-beside-fringes.md) | With the true slices, the floor at zero empties a plain layer beside strong phase fringes | 0.3.0 | open |
| [the-floors-refusal-lost-the-solve](the-floors-refusal-lost-the-solve.md) | When the floor's check stopped a run after its last iteration, the solve was lost | 0.3.0 | Replaced: The take-over, by [doubtful-volumes](../../decisions/job/doubtful-volumes.md) |
| [the-plan-left-out-the-cipher](the-plan-left-out-the-cipher.md) | Between machines a node could exceed `--memory` by the cipher's library | 0.4.0 | fixed |
| [the-projector-aliased-at-steep-tilts](the-projector-aliased-at-steep-tilts.md) | At steep tilts the projector read frequencies beyond the grid's band | 0.4.0 | fixed |
| [the-rim-was-judged-by-the-wrong-noise-and-peak](the-rim-was-judged-by-the-wrong-noise-and-peak.md) | Air passed for a wide sample behind a scintillator, and a light plate passed for air beside dense grains | 0.3.0 | fixed |
| [the-rough-solve-differed-between-jobs](the-rough-solve-differed-between-jobs.md) | The rough solve that refills the data term followed the cache and a sweep's first weight, so it is now exact, at weight 1, with a measured step | 0.5.0 | fixed |
| [the-search-for-a-weight-had-no-budget](the-search-for-a-weight-had-no-budget.md) | nearhit.solve with an automatic weight took three times its memory on a tall, narrow scan | 0.7.0 | fixed |
| [tiny-frames-lost-their-tv](tiny-frames-lost-their-tv.md) | Frames of 1e-22 and less were solved without TV, or not at all, and are now refused | 0.5.0 | fixed |
| [widening-overran-memory](widening-overran-memory.md) | A job that widened its state took 20% more than `--memory` | 0.3.0 | fixed |
