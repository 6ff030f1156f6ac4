"""Scans of plates that don't hold still, and of samples with an opaque part.

python -m benchmarks.awkward_scans plate|opaque FIRST STOP    what is found, given only the tilt
"""

import math
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from scipy import ndimage
from threadpoolctl import threadpool_limits

from benchmarks import varied_scans
from benchmarks.geometry_checks import verdict
from benchmarks.varied_scans import VariedScan
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation.projector import Kind, shapes

_DOSES = [300, 3000, 20000]


def plate(seed: int, roll: float = 0.0) -> VariedScan:
    """An untilted one that moves up and down by up to a row, or whose rows have uneven levels."""
    rng = np.random.default_rng([2, seed])
    width, arc = int(rng.choice([96, 128, 160])), rng.choice([180, 360])
    count = int(width * 1.2)
    degrees, time = np.arange(count) * arc / count, np.linspace(-1, 1, count)
    radius, thickness = width * rng.choice([0.4, 0.9]), width * rng.uniform(0.08, 0.3)
    height, axis = int(thickness + rng.uniform(10, 40)), width / 2 + rng.uniform(-4, 4)
    grains = int(rng.choice([10, 40, 200]))
    kind, half = (Kind.BOX, 0.7 * radius) if rng.random() < 0.4 else (Kind.CYLINDER, radius)
    body = shapes(kind, [0, 0, 0], [half, half, thickness / 2], 0.5 / radius)
    table = np.r_[body, _grains(rng, grains, radius, thickness, 0.05)]
    lines = varied_scans._project(table, degrees, 0, height, width, axis, roll)
    fault = rng.choice(["bob", "jitter", "drift", "flicker", "stripes", "creep", "none"])
    size = float(rng.choice([0.2, 0.5, 1]))
    lifts = {
        "bob": np.sin(np.radians(degrees) * rng.choice([1, 2, 3]) + rng.uniform(0, 7)),
        "jitter": rng.normal(0, 0.5, count),
        "drift": time,
    }
    if fault in lifts:
        moves = zip(lines, size * lifts[fault], strict=True)
        lines = np.array([ndimage.shift(at, (by, 0), order=1, mode="nearest") for at, by in moves])
    elif fault != "none":
        levels = size * rng.normal(0, 1, (count if fault == "flicker" else 1, height, 1))
        scale = {"flicker": 0.03, "stripes": 0.05, "creep": 0.03 * time[:, None, None]}[fault]
        lines = lines + scale * levels
    counts = varied_scans.detect(lines, degrees, [], int(rng.choice(_DOSES)), rng)
    depth = -thickness / 2, thickness / 2
    return VariedScan(*counts, degrees, 0.0, axis, roll, depth, table, (str(fault), f"{arc}°"))


def opaque(seed: int) -> VariedScan:
    """A light disc with a part that passes little or no beam, and that may leave the view."""
    rng = np.random.default_rng([4, seed])
    width, tilt = int(rng.choice([96, 128, 160])), float(rng.choice([0, 0, 0, 20, 35]))
    arc, count = rng.choice([160, 180, 180, 360]), int(width * 1.2)
    degrees = np.arange(count) * arc / count + rng.uniform(0, 360)
    radius, thickness = width * rng.uniform(0.15, 0.4), width * (0.15 if tilt else 0.4)
    tall = 2 * radius * math.sin(math.radians(tilt)) + thickness
    height, axis = int(min(tall + rng.uniform(-10, 20), width)), width / 2 + rng.uniform(-4, 4)
    grains, face = int(rng.choice([0, 0, 10, 100])), thickness / 2
    table = shapes(Kind.CYLINDER, [0, 0, 0], [radius] * 2 + [face], rng.uniform(0.05, 0.4) / radius)
    if grains:
        table = np.r_[table, _grains(rng, grains, radius, thickness, 0.03)]
    place = rng.uniform(0.02, 0.5) * width * np.exp(1j * rng.uniform(0, 7))
    x, y = place.real, place.imag
    part = str(rng.choice(["ball", "pin", "bar", "rod", "foil", "base", "none"]))
    r, density, z = rng.uniform(0.02, 0.1) * width, rng.choice([0.3, 1, 5]), rng.uniform(-1, 1)
    parts = {
        "ball": (Kind.ELLIPSOID, [x, y, z * max(face - r, 0)], min(r, face), 0),
        "pin": (Kind.CYLINDER, [x, y, 0], [r, r, face], 0),
        "bar": (Kind.BOX, [x, y, z * (face - 3)], [2 * r, r / 2, 3], rng.uniform(0, 3)),
        "rod": (Kind.CYLINDER, [x, y, 0], [r, r, width], 0),
        "foil": (Kind.BOX, [x / 2, y / 2, 0], [2 * r, 1, face], rng.uniform(0, 3)),
        "base": (Kind.CYLINDER, [x / 4, y / 4, 8 - face - width / 2], [3 * r, 3 * r, width / 2], 0),
    }
    if part in parts:
        *shape, turn = parts[part]
        table = np.r_[table, shapes(*shape, density, turn)]
    lines = varied_scans._project(table, degrees, tilt, height, width, axis, 0)
    counts = varied_scans.detect(lines, degrees, [], int(rng.choice(_DOSES)), rng)
    return VariedScan(*counts, degrees, tilt, axis, 0.0, (-face, face), table, (part, f"{arc}°"))


def _grains(
    rng: np.random.Generator, count: int, radius: float, thickness: float, densest: float
) -> np.ndarray:
    centres = rng.uniform(-1, 1, (count, 3)) * [0.65 * radius, 0.65 * radius, thickness / 2 - 3]
    sizes = rng.uniform(1.5, 3, (count, 1))
    return shapes(Kind.ELLIPSOID, centres, sizes, rng.uniform(0.005, densest))


def outcome(scan: VariedScan) -> str:
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    if found.finding:
        return found.finding.cause
    if abs(found.axis - scan.axis) > 0.7:
        return "wrong axis"
    return "wrong roll" if abs(found.roll - scan.roll) > 0.4 else "right"


def _run(seed: int) -> str:
    return outcome({"plate": plate, "opaque": opaque}[sys.argv[1]](seed))


if __name__ == "__main__":
    threadpool_limits(1)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        print(dict(Counter(pool.map(_run, range(*map(int, sys.argv[2:]))))))
