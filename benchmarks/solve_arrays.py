"""Seconds for `nearhit.solve`, beside `reconstruct` on the same frames.

    python -m benchmarks.solve_arrays [SIZE...]

The sample is a quarter as thick as it is wide, and there are as many views as columns.
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import nearhit
from nearhit.lamino.simulation.scan import Simulation, Simulator


def timed(call, *arguments, **options):
    began = time.perf_counter()
    return call(*arguments, **options), time.perf_counter() - began


def measure(size: int, folder: Path) -> str:
    simulator = Simulator(Simulation(size=size, tilt=20))
    with ThreadPoolExecutor() as pool:
        frames = simulator.attenuation(pool)
    g = nearhit.Geometry(simulator.degrees, 20, frames.shape[1:], simulator.slices)
    (cached, with_cache), (exact, without) = (
        timed(nearhit.solve, frames, g, no_cache=each) for each in (False, True)
    )
    job = {"lamino_angle": 20, "slices": g.slices, "normalised": "attenuation"}
    _, whole = timed(nearhit.reconstruct, frames, angles=g.angles, out=folder / "volume.h5", **job)
    drift = np.sqrt(np.square(cached - exact).sum(dtype=float) / np.square(exact).sum(dtype=float))
    return (
        f"{size}: solve {with_cache:.2f} s, exact {without:.2f} s, drift {drift:.2%}; "
        f"reconstruct {whole:.2f} s"
    )


if __name__ == "__main__":
    for size in map(int, sys.argv[1:] or (128, 512, 1024)):
        with tempfile.TemporaryDirectory() as folder:
            print(measure(size, Path(folder)), flush=True)
