# Seven faults of the beam, the exposure or the references give a wrong volume that no screening can find

Listed by the manual, and still open.

| Fault | The sound scan with the same frames |
|---|---|
| Without air: a wrong exposure, a false step of the monitor, or flats from the end | Another thickness of sheet: an absorber thins Poisson counts just as a weaker beam does |
| A beam that changes as a turning plate would | That plate |
| Counts of an even beam, scaled to 0–1 | The sample in a sheet |
| Transmission of a sheet, given as attenuation | A sheet with voids for grains. Only the noise's slope differs, which read noise shifts |
| An even light in every dark | A detector with more dark current, which the flats and projections have too |

Tests build the pairs of the first two rows from different samples, and find the same counts in every pixel. To mend or stop the one is to alter or stop the other.

**Tests.** tests/scans/test_screening_limits.py, where all seven are expected to fail.

**Cost.** None, since nothing was changed.
