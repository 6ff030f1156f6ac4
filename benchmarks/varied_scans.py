"""Small simulated scans of many kinds, each with a known geometry and the faults of real data.

    scan = make(7)        # the same scan every time; there are COUNT of them
    scan.attenuation()    # or scan.data, scan.flats and scan.darks, in counts

    python benchmarks/varied_scans.py            list them
    python benchmarks/varied_scans.py 7 out.h5   write one as Data Exchange

No frame of these scans is bad, and nothing saturates, so no check may stop on one.
"""

import math
import sys
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np
from scipy import ndimage

from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.phantoms import PHANTOMS, make_phantom
from nearhit.lamino.simulation.projector import CENTRE, DENSITY, HALF, Kind, shapes

COUNT = 200

_REFERENCES = 10
_DARK = 100
_FAULTS = {"rings": 0.4, "fringes": 0.3, "hardening": 0.3, "plate": 0.25}  # the chance of each


@dataclass(frozen=True)
class VariedScan:
    """Counts `[angle, row, col]`, and the truth about them. Angles are in degrees."""

    data: np.ndarray
    flats: np.ndarray
    darks: np.ndarray
    degrees: np.ndarray
    tilt: float
    axis: float
    roll: float
    depth: tuple[float, float]
    """The lowest and the highest Z of the sample."""
    shapes: np.ndarray
    kinds: tuple[str, ...]

    def attenuation(self) -> np.ndarray:
        flat, dark = self.flats.mean(axis=0), self.darks.mean(axis=0)
        return np.log(np.maximum(flat - dark, 0.5) / np.maximum(self.data - dark, 0.5)).astype("f4")

    def write(self, path: str | Path) -> None:
        with h5py.File(path, "w") as file:
            file["exchange/data"] = self.data
            file["exchange/data_white"] = self.flats
            file["exchange/data_dark"] = self.darks
            file["exchange/theta"] = self.degrees
            file["exchange/theta"].attrs["units"] = "deg"


def make(seed: int, roll: float = 0.0, scale: int = 1) -> VariedScan:
    """Scan `seed`, with its axis leaning by `roll` degrees, on a detector `scale` times as fine."""
    rng = np.random.default_rng([11, seed])
    width = scale * int(rng.choice([64, 80, 96, 127, 128, 160]))
    tilt = 0.0 if rng.random() < 0.12 else round(rng.uniform(10, 45) * rng.choice([1, 1, -1]), 2)
    sample = str(rng.choice([*PHANTOMS, "cells", "balls"]))
    order = str(rng.choice(["turn", "interlaced", "golden", "half"], p=[0.5, 0.2, 0.1, 0.2]))
    degrees = angles(order, int(width * rng.uniform(0.8, 1.6)), rng)
    near_edge = order != "half" and rng.random() < 0.12
    shift = rng.uniform(0.25, 0.38) * rng.choice([-1, 1]) if near_edge else rng.normal(0, 0.05)
    axis = round(width * (0.5 + shift), 2)
    wide = rng.random() < 0.45
    seen = max(axis, width - axis) if near_edge else min(axis, width - 1 - axis)
    radius = width * rng.uniform(0.9, 1.6) if wide else seen * rng.uniform(0.7, 0.95)
    thickness = width * rng.uniform(0.08, 0.25)
    lift = width * rng.uniform(-0.05, 0.05) * (rng.random() < 0.5)
    sin, cos = abs(math.sin(math.radians(tilt))), math.cos(math.radians(tilt))
    height = math.ceil(2 * radius * sin + (thickness + 2 * abs(lift)) * cos + 4)
    if wide and tilt:
        height = int(width * rng.uniform(0.5, 1))

    table = _sample(sample, width, thickness, radius, seed, rng)
    table[:, 3] += lift
    lines = _project(table, degrees, tilt, height, width, axis, roll)
    strength = rng.uniform(0.4, 1.5) / np.quantile(lines, 0.99)
    table[:, DENSITY] *= strength
    faults = [name for name, chance in _FAULTS.items() if rng.random() < chance]
    dose = int(rng.choice([25, 300, 3000, 20000]))
    data, flats, darks = detect(lines * strength, degrees, faults, dose, rng)
    depth = (table[:, 3] - table[:, HALF][:, 2]).min(), (table[:, 3] + table[:, HALF][:, 2]).max()
    kinds = [sample, order, "wide" if wide else "contained", f"{dose} photons", *faults]
    kinds += ["axis near the edge"] * near_edge + ["untilted"] * (not tilt)
    tilt, axis = float(tilt), float(axis)
    return VariedScan(data, flats, darks, degrees, tilt, axis, roll, depth, table, tuple(kinds))


def angles(order: str, count: int, rng: np.random.Generator) -> np.ndarray:
    start, index = rng.choice([0, 0, -90, 17.3]), np.arange(count)
    if order == "golden":
        return start + index * 137.50776 % 360
    if order == "interlaced":
        index = index[np.argsort(index % 4, kind="stable")]
    return start + index * (180 if order == "half" else 360) / count


def _sample(
    name: str, width: int, thickness: float, radius: float, seed: int, rng: np.random.Generator
) -> np.ndarray:
    if name in PHANTOMS:
        return make_phantom(name, width, thickness, radius, seed).shapes.copy()
    unit = math.sqrt(width / 96)
    if name == "balls":
        count = int(radius**2 / (8 * unit**2))
        centres = rng.uniform(-1, 1, (count, 3)) * [radius, radius, thickness / 2]
        sizes = unit * rng.uniform(1.5, 4, (count, 1))
        table = shapes(Kind.ELLIPSOID, centres, sizes, rng.uniform(0.6, 1.4, count))
        return table[np.hypot(*centres[:, :2].T) + sizes[:, 0] < radius]
    # A chip of aligned cells: two layers of boxes on one lattice, a few of them missing.
    pitch = unit * rng.uniform(6, 10)
    along = np.arange(-radius, radius, pitch)
    sites = np.stack(np.meshgrid(along, along, [-0.3 * thickness, 0.3 * thickness]), -1)
    half = [0.35 * pitch, 0.2 * pitch, 0.15 * thickness]
    cells = shapes(Kind.BOX, sites.reshape(-1, 3), half, 4.0)
    inside = np.hypot(*cells[:, CENTRE][:, :2].T) + pitch / 2 < radius
    base = shapes(Kind.CYLINDER, [0, 0, 0], [radius, radius, thickness / 2], 1.0)
    return np.concatenate([base, cells[inside & (rng.random(len(cells)) < 0.9)]])


def _project(
    table: np.ndarray,
    degrees: np.ndarray,
    tilt: float,
    height: int,
    width: int,
    axis: float,
    roll: float,
) -> np.ndarray:
    rim = width // 4 if roll else 0
    size = height + 2 * rim, width + 2 * rim
    lines = projector.project(table, np.radians(degrees), math.radians(tilt), *size, axis + rim)
    if not roll:
        return lines
    points = np.add.outer(1j * (np.arange(height) - height // 2), np.arange(width) - axis)
    points = points * np.exp(-1j * math.radians(roll)) + axis + rim + 1j * (height // 2 + rim)
    return np.array([ndimage.map_coordinates(line, [points.imag, points.real]) for line in lines])


def detect(
    lines: np.ndarray, degrees: np.ndarray, faults: list[str], dose: int, rng: np.random.Generator
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    _, height, width = lines.shape
    if "plate" in faults:  # a window or a holder, which the beam crosses at a changing slant
        slant = 0.85 * np.sin(np.radians(degrees) + rng.uniform(0, np.pi))
        lines = lines + (rng.uniform(0.1, 0.5) / np.sqrt(1 - slant**2))[:, None, None]
    passed = np.exp(-lines)
    if "hardening" in faults:
        passed = (passed**0.5 + passed**1.8) / 2
    if "fringes" in faults:
        bend = ndimage.gaussian_laplace(lines, 0.8, axes=(1, 2))
        passed = passed * np.clip(1 + rng.uniform(1, 4) * bend, 0.3, 1.8)
    v, u = np.linspace(-1, 1, height)[:, None], np.linspace(-1, 1, width)
    beam = dose * np.exp(-0.1 * u**2 - 0.2 * v**2) * rng.uniform(0.97, 1.03, (height, width))
    if "rings" in faults:  # pixels and columns whose gain the flats don't match
        passed = passed * (1 + rng.normal(0, 0.02, (height, width)) + rng.normal(0, 0.01, width))

    def counts(photons: np.ndarray) -> np.ndarray:
        gain = max(1, 1000 // dose)
        return (gain * rng.poisson(photons) + rng.normal(_DARK, 2, photons.shape)).astype(np.uint16)

    references = np.broadcast_to(beam, (_REFERENCES, height, width))
    return counts(beam * passed), counts(references), counts(0 * references)


if __name__ == "__main__":
    if len(sys.argv) == 3:
        make(int(sys.argv[1])).write(sys.argv[2])
    for seed in [int(sys.argv[1])] if len(sys.argv) == 3 else range(COUNT):
        scan = make(seed)
        geometry = f"--lamino-angle {scan.tilt} --rotation-axis {scan.axis}"
        print(seed, scan.data.shape, geometry, ", ".join(scan.kinds))
