# The solver

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [baseline](baseline.md) | The plain first version, against which the others are timed | 0.1.0 | stands |
| [fbp-and-previews](fbp-and-previews.md) | Filtered backprojection is a job of no iterations | 0.1.0 | stands |
| [fewer-planes](fewer-planes.md) | A short detector period, so that z is a plain FFT | 0.1.0 | stands |
| [gpu-backend](gpu-backend.md) | A GPU's backend shares the host's side with the CPU's, pages what it has no room for, and is tested through a stand-in for CuPy | 0.4.0 | stands |
| [gpu-not-shipped](gpu-not-shipped.md) | The solver stays on the CPU | 0.1.0 | stands |
| [native-fft](native-fft.md) | Our own FFT and gridding for the planes | 0.1.0 | stands |
| [offset-scans](offset-scans.md) | Solve the whole field of a scan whose axis is off the middle | 0.1.0 | stands |
| [phantoms-from-shapes](phantoms-from-shapes.md) | Simulate scans from exact chords, not with the solver's operator | 0.1.0 | stands |
| [projector](projector.md) | The public projector runs the solver's operators at the shortest periods that keep copies off the detector | 0.4.0 | stands |
| [repacked-planes](repacked-planes.md) | A solve convolves nz + 1 planes, made by transforming the detector's planes' lags along z | 0.6.0 | stands |
| [rival-solvers](rival-solvers.md) | FISTA, after a race with uncached solvers | 0.1.0 | stands |
| [samples-wider-than-the-detector](samples-wider-than-the-detector.md) | A slightly wider grid, with a margin from a coarse solve | 0.1.0 | stands |
| [solving-a-region](solving-a-region.md) | A region is solved inside one job, after a coarse solve whose voxels are at most three fine ones wide | 0.4.0 | stands |
| [starting-from-a-volume](starting-from-a-volume.md) | A warm start keeps FISTA's own schedule and a narrow state, and the initial volume counts by its content | 0.4.0 | stands |
| [step-size](step-size.md) | Estimate the operator's norm, and measure it only when in doubt | 0.1.0 | stands |
| [tv-and-momentum](tv-and-momentum.md) | One dual step of TV an iteration | 0.1.0 | stands |
| [weighting-and-tv-weight](weighting-and-tv-weight.md) | The default weights of the misfit and of TV | 0.1.0 | stands |
