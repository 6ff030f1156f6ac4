"""The least standard error of the tilt that the moving part of a varied scan allows.

    python -m experiments.scans.tilt_bound [SEED ...]

This is the Cramér-Rao bound for photon noise if the sample were known, so no method that compares
views can reach it. Another tilt is the same as views stretched along their columns.
"""

import math
import sys

import numpy as np

from benchmarks import varied_scans
from nearhit.lamino.simulation import projector

SEEDS = [2, 8, 11, 19, 22, 39, 80, 97, 126, 136, 177, 181]


def bound(seed: int) -> float:
    scan = varied_scans.make(seed)
    _, height, width = scan.data.shape
    tilt = math.radians(scan.tilt)
    lines = projector.project(scan.shapes, np.radians(scan.degrees), tilt, height, width, scan.axis)
    rows = np.arange(height)[:, None] - height // 2
    change = np.gradient(lines - lines.mean(axis=0), axis=1) * rows / math.tan(tilt)
    photons = next(int(kind.split()[0]) for kind in scan.kinds if "photons" in kind)
    return math.degrees(np.sum(photons * np.exp(-lines) * change**2) ** -0.5)


if __name__ == "__main__":
    for seed in map(int, sys.argv[1:] or SEEDS):
        print(seed, f"{bound(seed):.2f}")
