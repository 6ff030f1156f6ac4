"""Which slabs the checks stop in large scans, by their share of the sample's true thickness.

    python -m benchmarks.thick_slabs SIZE FIRST_SEED END_SEED [PHANTOM ...]

Only the views of the examination's copy are simulated. Odd seeds are wider than the detector.
"""

import math
import os
import sys
from concurrent.futures import Executor, ThreadPoolExecutor

import numpy as np

from nearhit.checks.geometry.examine import Given, examine
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.sampling import Sampling
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.parallel import parallel_map

SHARES = 1.25, 1.0, 0.9, 0.75, 0.5


def causes(simulation: Simulation, shares: tuple[float, ...], pool: Executor | None) -> list[str]:
    """Why a slab of each share stops, or an empty string."""
    scan = Simulator(simulation)
    sampling = Sampling(scan.angles, scan.height, scan.width)
    flat, dark = (np.mean([make(at) for at in range(4)], axis=0) for make in (scan.flat, scan.dark))

    def small(view: int) -> np.ndarray:
        return sampling.shrink(np.log((flat - dark) / np.maximum(scan.frame(view) - dark, 0.5)))

    examiner = Examiner(
        sampling, np.array(parallel_map(small, sampling.views.tolist(), pool)), pool
    )
    slabs = [(math.ceil(share * scan.phantom.thickness), 0) for share in shares]
    verdicts = [examine(sampling, Given(simulation.tilt, slab=slab), examiner.do) for slab in slabs]
    return [each.finding.cause if each.finding else "" for each in verdicts]


def main(size: str, first: str, end: str, *phantoms: str) -> None:
    print("phantom seed width", *SHARES)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for phantom in phantoms or ["chip"]:
            for seed in range(int(first), int(end)):
                width = 2.0 if seed % 2 else None
                made = Simulation(phantom=phantom, size=int(size), seed=seed, sample_width=width)
                found = (cause or "passes" for cause in causes(made, SHARES, pool))
                print(phantom, seed, "wide" if width else "fits", *found, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
