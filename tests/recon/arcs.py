"""A small tilted scan over part of a turn."""

import numpy as np

from benchmarks import varied_scans
from nearhit.lamino.simulation.projector import Kind, shapes

AXIS = 33.3


def write(folder, arc, roll=0.0):
    rng, degrees = np.random.default_rng(1), np.arange(100) * arc / 100
    sample = shapes(Kind.ELLIPSOID, rng.uniform(-1, 1, (30, 3)) * [17, 17, 4], 3, 0.03)
    lines = varied_scans._project(sample, degrees, 25, 44, 64, AXIS, roll)
    counts = varied_scans.detect(lines, degrees, [], 20_000, rng)
    varied_scans.VariedScan(*counts, degrees, 25, AXIS, roll, (0, 0), sample, ()).write(
        path := folder / "scan.h5"
    )
    return path
