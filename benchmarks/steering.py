"""What `jobs finish` and `jobs set` cost, and how close the steered volume is to the exact one.

    python -m benchmarks.steering FOLDER SIZE

A default job of 80 iterations is steered once it has made 30. Its volume is compared with that of
`--no-cache`, given the final length from the start. The exit status is 1 if it drifts too far.
"""

import sys
import time
from functools import partial
from pathlib import Path

import nearhit
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes import drift
from nearhit.scans.volumes.reading import open_volume

TILT, STEERED_AT = 20.0, 30
REQUESTS = {"finish": nearhit.finish_job, "set 120": partial(nearhit.set_job, iterations=120)}


def steered(solve, request, work_dir):
    """The job's report, the iteration at which it was asked, and the seconds from then on."""
    asked = []

    def steer(progress):
        if not asked and progress.iteration >= STEERED_AT:
            asked.extend([progress.iteration, time.monotonic()])
            request(work_dir, progress.id)

    report = solve(work_dir=work_dir, progress=steer)
    return report, asked[0], time.monotonic() - asked[1]


def main(folder: str, size: str) -> None:
    scan, out, exact = (Path(folder, f"{name}.h5") for name in ("scan", "steered", "exact"))
    scan.unlink(missing_ok=True)
    write_scan(simulator := Simulator(Simulation(size=int(size), tilt=TILT, seed=63)), scan)
    options = {"lamino_angle": TILT, "slices": simulator.slices, "overwrite": True}
    solve = partial(nearhit.reconstruct, scan, out=out, **options)
    for name, request in REQUESTS.items():
        report, asked_at, seconds = steered(solve, request, Path(folder, "work"))
        planned = solve(iterations=report.iterations, out=exact)
        solve(iterations=report.iterations, out=exact, no_cache=True)
        with open_volume(out) as volume, open_volume(exact) as reference:
            found = drift.measure_drift(volume, reference)
        print(
            f"{name}: asked at {asked_at}, ended at {report.iterations}, {seconds:.1f} s later;",
            f"{report.seconds:.1f} s in all, {planned.seconds:.1f} if given that length at first;",
            f"drift {found.whole:.4%}",
        )
        if found.whole > drift.DRIFT_LIMIT or found.sample > drift.SAMPLE_DRIFT_LIMIT:
            sys.exit("the drift is over its limit")


if __name__ == "__main__":
    main(*sys.argv[1:])
