# Real instruments

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [aligning-meshes-and-noise](aligning-meshes-and-noise.md) | A mesh is aligned by what doesn't repeat, against volumes of other views, and unbinned; views that disagree only by their noise stay where they are | 0.4.0 | stands |
| [aligning-the-views](aligning-the-views.md) | Views are aligned by projection matching on copies of at most 256 columns and views, never at full resolution | 0.4.0 | stands |
| [blur-and-starved-rays](blur-and-starved-rays.md) | The detector's blur is a factor in each plane's kernel, and starved rays are refilled from a rough solve, so both keep the convolution and the cache | 0.4.0 | stands |
| [evidence-for-air-and-sound-views](evidence-for-air-and-sound-views.md) | Air must have noise and no moving texture, and the command looks at every view of phase | 0.7.0 | stands |
| [fringes-or-noise](fringes-or-noise.md) | A volume that fits only the dark half of the detail is doubted, and three checks no longer take noise for a fault | 0.4.0 | stands |
| [levelling-phase](levelling-phase.md) | Each node unwraps and levels its own views of phase, on air if it shows and otherwise on the whole view; a sign that nothing shows is asked for | 0.6.0 | stands |
| [mosaics](mosaics.md) | Tiles are solved as a batch, matched by masked correlation near the motors' positions, and blended block by block | 0.6.0 | stands |
| [one-chain-of-stages](one-chain-of-stages.md) | Every reader passes frames through one chain of stages, in which shifts are Fourier phases and Paganin's filter comes before the logarithm | 0.4.0 | stands |
| [propagation-in-the-kernel](propagation-in-the-kernel.md) | Paganin's filter stays before the logarithm; the linearised propagation inside the solver's kernel had up to six times its error | 0.6.0 | stands |
| [stages-without-scipy](stages-without-scipy.md) | Shifts and Paganin's filter use NumPy's transforms in strips, since importing SciPy was most of their cost in a small job | 0.4.0 | stands |
| [what-an-overlap-measures](what-an-overlap-measures.md) | An overlap corrects the motors only in directions in which its scores fall off, and relative tiles get a plane each | 0.7.0 | stands |
