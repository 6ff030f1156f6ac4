"""How often the checks stop a slab that is too thin, and a true one.

    python -m benchmarks.thin_slabs FIRST_SEED STOP_SEED

Each tilted scan gets its true slab, that less 3 slices at each face, and half of it.
"""

import sys
from collections import Counter

import numpy as np

from benchmarks import layered_scans, plain_scans, varied_scans
from benchmarks.geometry_checks import right_geometry, verdict
from benchmarks.reuse.trials import on_each_core
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.projector import Kind, shapes

_SLABS = "true", "less 6", "half"


def cells(seed: int) -> varied_scans.VariedScan:
    """A wide, plain plate whose round cells thin out towards its faces."""
    rng = np.random.default_rng([9, seed])
    tilt, slices = float(rng.choice([6, 10, 15, 20, 25, 30])), int(rng.choice([16, 24, 32]))
    radii = rng.uniform(1.5, 4, 270 * slices)
    depths = rng.uniform(-1, 1, len(radii)) * (slices / 2 - radii) - 0.5
    centres = np.c_[rng.uniform(-260, 260, (len(radii), 2)), depths]
    contrasts = rng.choice([-0.4, 0.6, 1.2], len(radii))
    table = np.r_[
        shapes(Kind.BOX, [0, 0, -0.5], [600, 600, slices / 2], 0.006 * tilt / 25),
        shapes(Kind.ELLIPSOID, centres, radii[:, None], 0.006 * tilt / 25 * contrasts),
    ]
    degrees, axis = np.arange(200) * 1.8, 80 + rng.uniform(-6, 6)
    lines = projector.project(table, np.radians(degrees), np.radians(tilt), 112, 160, axis)
    dose = int(rng.choice([500, 2000, 10000]))
    counts = varied_scans.detect(lines, degrees, [], dose, rng)
    depth, kinds = (-slices / 2 - 0.5, slices / 2 - 0.5), ("cells", f"{dose} photons")
    return varied_scans.VariedScan(*counts, degrees, tilt, axis, 0.0, depth, table, kinds)


_MAKERS = {
    "cells": cells,
    "layered": layered_scans.make,
    "varied": varied_scans.make,
    "plain": plain_scans.make,
}


def _stops(case: tuple[str, int]) -> list[tuple[str, str]]:
    kind, seed = case
    if not (scan := _MAKERS[kind](seed)).tilt:
        return []
    frames, right = scan.attenuation(), right_geometry(scan)
    slices, offset = right.slab
    counted = [(kind, "scans")]
    for name, count in zip(_SLABS, (slices, slices - 6, slices // 2), strict=True):
        if verdict(frames, scan.degrees, right._replace(slab=(max(count, 1), offset))).finding:
            counted.append((kind, name))
            if name == "true":
                print(kind, seed, *scan.kinds, "is stopped", flush=True)
    return counted


if __name__ == "__main__":
    cases = [(kind, seed) for seed in range(*map(int, sys.argv[1:])) for kind in _MAKERS]
    counts = Counter(each for found in on_each_core(_stops, cases) for each in found)
    for kind in _MAKERS:
        print(kind, {name: counts[kind, name] for name in ("scans", *_SLABS)})
