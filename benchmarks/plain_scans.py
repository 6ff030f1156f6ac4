"""Sound scans of plain shapes without any texture, whose outlines may mislead the checks.

    python -m benchmarks.plain_scans FIRST STOP    those that stop, given their right geometry

The shapes are balls, lenses, cones, steps, cups, bars and the like, on or beside the axis. A
quarter are wider than the detector, and two thirds are scanned over less than a turn.
"""

import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import varied_scans
from benchmarks.geometry_checks import right_geometry, verdict
from nearhit.lamino.simulation.projector import CENTRE, HALF, Kind, shapes


def samples(rng: np.random.Generator, radius: float, thickness: float) -> dict[str, list]:
    """Each sample's tables of shapes."""

    def disc(share=1.0, middle=0.0, depth=1.0, density=1.0):
        half = [share * radius, share * radius, depth * thickness / 2]
        return shapes(Kind.CYLINDER, [0, 0, middle * thickness], half, density)

    def box(long, broad, centre=(0, 0), depth=1.0, density=1.0, turn=0.0):
        half = [long * radius, broad * radius, depth * thickness / 2]
        return shapes(Kind.BOX, [centre[0] * radius, 0, centre[1] * thickness], half, density, turn)

    levels, bevel = np.arange(-0.45, 0.5, 0.1), min(0.7 * thickness / radius, 0.9)
    share, density, turn = rng.uniform([0.25, 0.3, 0], [0.9, 3, np.pi])
    lens = radius * np.array([1, rng.uniform(0.5, 1), rng.uniform(0.05, 1)])
    return {
        "ball": [shapes(Kind.ELLIPSOID, [0, 0, 0], radius, 1)],
        "lens": [shapes(Kind.ELLIPSOID, [0, 0, 0], lens, 1)],
        "cone": [disc(0.55 - z, z, 0.1) for z in levels],
        "bevel": [disc(1 - bevel * (z + 0.45), z, 0.1) for z in levels],
        "step": [disc(1, -0.4, 0.2), box(0.7 * share, 0.7 * share, (0, 0.1), 0.8, density)],
        "bar": [box(1, share / 2, turn=turn)],
        "square": [box(0.7, 0.7, turn=turn)],
        "two discs": [disc(1, -0.45, 0.1), disc(share, 0.45, 0.1, density)],
        "tube": [disc(), disc(0.8, density=-1)],
        "disc": [disc()],
        "skin": [disc(density=0.01), disc(1, 0.47, 0.06)],
        "cup": [disc(), disc(0.8, 0.1, 0.8, -1)],
        "ramp": [box(0.07, 0.7, (1.4 * z, z), 0.1) for z in levels],
    }


def make(seed: int) -> varied_scans.VariedScan:
    rng = np.random.default_rng([5, seed])
    width, tilt = int(rng.choice([64, 96, 128, 160, 300])), rng.uniform(8, 50) * rng.choice([1, -1])
    radius = width * (rng.uniform(0.15, 0.4) if seed % 4 else rng.uniform(0.45, 1.3))
    every = samples(rng, radius, width * rng.choice(rng.uniform([0.01, 0.05], [0.05, 0.3])))
    table = np.concatenate(every[name := str(rng.choice(list(every)))])
    beside = width * rng.choice([0, 0, *rng.uniform(0, [0.05, 0.25])])
    place = beside * np.exp(1j * rng.uniform(0, 2 * np.pi))
    table[:, CENTRE] += [place.real, place.imag, width * rng.uniform(-0.05, 0.05)]
    z, half = table[:, CENTRE][:, 2], table[:, HALF][:, 2]
    depth = (z - half).min(), (z + half).max()
    arc = rng.choice([360, 180, rng.uniform(120, 330)])
    count = int(min(width, 130) * rng.uniform(0.8, 1.5))
    degrees = rng.uniform(0, 360) + np.arange(count) * arc / count
    tall = 2 * (radius + beside) * abs(math.sin(math.radians(tilt))) + 2 * max(-depth[0], depth[1])
    height = min(int(tall * rng.uniform(0.7, 1.3)) + 10, width)
    axis = width * rng.normal(0.5, 0.03)
    roll = float(rng.choice([0, 0, 0, rng.uniform(-4, 4)]))
    lines = varied_scans._project(table, degrees, tilt, height, width, axis, roll)
    faults = [name for name, chance in varied_scans._FAULTS.items() if rng.random() < chance]
    dose = int(rng.choice([25, 300, 3000, 20000]))
    lines *= rng.uniform(0.3, 3) / (lines.max() or 1)  # a shape may lie outside every view
    counts = varied_scans.detect(lines, degrees, faults, dose, rng)
    kinds = name, f"{arc:.0f} degrees", f"{dose} photons", *faults
    return varied_scans.VariedScan(*counts, degrees, float(tilt), axis, roll, depth, table, kinds)


def stop(seed: int) -> str | None:
    scan = make(seed)
    found = verdict(scan.attenuation(), scan.degrees, right_geometry(scan)).finding
    return found and f"scan {seed} stopped for its {found.cause}: {', '.join(scan.kinds)}"


if __name__ == "__main__":
    threadpool_limits(1)
    seeds = range(*map(int, sys.argv[1:]))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        stops = list(filter(None, pool.map(stop, seeds)))
    print(*stops, f"{len(stops)} of {len(seeds)} scans stopped", sep="\n")
