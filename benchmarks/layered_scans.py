"""Sound scans of samples that have weak parts beside strong ones, made from voxels.

    scan = make(7)    # the same scan every time

    python -m benchmarks.layered_scans 0 20       list some
    python -m benchmarks.layered_scans 7 out.h5   write one as Data Exchange

The samples are metal layers, lattices over wiring, coated foils, tissue and grains. Their weakest
parts have a tenth of the strongest's density. Unlike `varied_scans`, which traces rays through
shapes, these are turned by interpolation and summed along the beam.
"""

import math
import sys
from dataclasses import dataclass

import numpy as np
from scipy import ndimage

from benchmarks import varied_scans
from nearhit.lamino.solver.coarse import Cells, Projector

_FAULTS = {"rings": 0.4, "fringes": 0.2, "hardening": 0.2, "flicker": 0.5}  # the chance of each
_ORDERS = {"turn": 0.5, "interlaced": 0.15, "golden": 0.08, "half": 0.15, "partial": 0.12}


@dataclass(frozen=True)
class LayeredScan(varied_scans.VariedScan):
    """`shapes` is the sample as `[part, Z, Y, X]`, around its middle voxel. Part 0 is plain."""

    def parts(self, n: int, nz: int) -> np.ndarray:
        """`[part, z, y, x]` on the grid of a written volume."""
        _, depth, size, _ = self.shapes.shape
        grow = max(nz - depth, 0), max(n - size, 0) + 1
        padded = np.pad(self.shapes, [(0, 0), *((each, each) for each in (*grow, grow[1]))])
        z, x = (padded.shape[at] // 2 - count // 2 for at, count in ((1, nz), (2, n)))
        return padded[:, z : z + nz, x : x + n, x : x + n][:, :, ::-1]


def make(seed: int, width: int | None = None) -> LayeredScan:
    rng = np.random.default_rng([23, seed])
    width = int(rng.choice([64, 80, 96, 112, 127, 160])) if width is None else width
    tilt = 0.0 if rng.random() < 0.12 else round(rng.uniform(10, 45) * rng.choice([1, 1, -1]), 2)
    sample = str(rng.choice(list(_SAMPLES)))
    order = str(rng.choice(list(_ORDERS), p=list(_ORDERS.values())))
    count = int(width * rng.uniform(0.9, 1.8))
    if order == "partial":
        degrees = np.arange(count) * rng.uniform(200, 330) / count
    else:
        degrees = varied_scans.angles(order, count, rng)
    near_edge = order not in ("half", "partial") and rng.random() < 0.12
    shift = rng.uniform(0.25, 0.38) * rng.choice([-1, 1]) if near_edge else rng.uniform(-0.1, 0.1)
    axis = round(width * (0.5 + shift), 2)
    outline = str(rng.choice(["wide", "disc", "square"], p=[0.5, 0.3, 0.2]))
    seen = max(axis, width - axis) if near_edge else min(axis, width - 1 - axis)
    radius = width * rng.uniform(0.9, 1.5) if outline == "wide" else seen * rng.uniform(0.7, 0.92)
    thickness = 2 * round(width * rng.uniform(0.08, 0.17))
    sin, cos = abs(math.sin(math.radians(tilt))), math.cos(math.radians(tilt))
    height = math.ceil(2 * radius * sin + thickness * cos + rng.uniform(4, 20))
    if outline == "wide" and tilt:
        height = int(width * rng.uniform(0.5, 1))

    y, x = np.ogrid[-int(radius) - 1 : int(radius) + 2, -int(radius) - 1 : int(radius) + 2]
    beyond = np.maximum(abs(x), abs(y)) * math.sqrt(2) if outline == "square" else np.hypot(x, y)
    parts = np.array(_SAMPLES[sample](rng, (thickness, y.size, x.size), width), np.float32)
    parts *= np.clip(radius - beyond, 0, 1)
    lines = project_voxels(parts.sum(axis=0), degrees, tilt, height, width, axis)
    strength = np.float32(rng.uniform(0.3, 1.5) / np.quantile(lines, 0.99))
    lines *= strength
    faults = [name for name, chance in _FAULTS.items() if rng.random() < chance]
    if "flicker" in faults:
        lines += rng.normal(0, 0.003, (count, 1, 1))
    dose = int(rng.choice([25, 300, 3000, 20000]))
    counts = varied_scans.detect(lines, degrees, faults, dose, rng)
    kinds = [sample, order, outline, f"{dose} photons", *faults]
    kinds += ["axis near the edge"] * near_edge + ["untilted"] * (not tilt)
    depth = -thickness / 2 - 0.5, thickness / 2 - 0.5
    geometry = float(tilt), float(axis), 0.0, depth
    return LayeredScan(*counts, degrees, *geometry, parts * strength, tuple(kinds))


def project_voxels(
    volume: np.ndarray, degrees: np.ndarray, tilt: float, height: int, width: int, axis: float
) -> np.ndarray:
    def pixels(count: int, origin: float) -> Cells:
        return Cells(-origin - 0.5, count - origin - 0.5, count)

    nz, n, _ = volume.shape
    grids = pixels(n, n // 2), pixels(nz, nz // 2), pixels(width, axis), pixels(height, height // 2)
    projector = Projector(*grids, math.radians(tilt))
    columns = np.ascontiguousarray(volume.reshape(nz, -1).T)
    views = (projector.forward(projector.turn(np.radians([each])), columns) for each in degrees)
    return np.array([view[0].T for view in views])


def _texture(rng, shape, grain):
    field = ndimage.gaussian_filter(rng.standard_normal(shape, np.float32), grain)
    return field / field.std()


def _wiring(rng, shape, first, slices):
    """Straight tracks along x and y, in these slices."""
    layer, n = np.zeros(shape, np.float32), shape[1]
    for _ in range(n * n // 300):
        (a, b), long, broad = rng.integers(-20, n, 2), rng.integers(12, 50), rng.integers(2, 5)
        track = [slice(max(a, 0), max(a + long, 0)), slice(max(b, 0), max(b + broad, 0))]
        layer[first : first + slices, *track[:: rng.choice([1, -1])]] = 1
    return layer


def _balls(shape, centres, radii):
    volume = np.zeros(shape, np.float32)
    for centre, radius in zip(centres, np.broadcast_to(radii, len(centres)), strict=True):
        near = tuple(slice(max(int(at - radius), 0), int(at + radius) + 2) for at in centre)
        offsets = [np.arange(n)[at] - c for n, at, c in zip(shape, near, centre, strict=True)]
        distance = np.sqrt(sum(each**2 for each in np.ix_(*offsets)))
        volume[near] = np.maximum(volume[near], np.clip(radius + 0.5 - distance, 0, 1))
    return volume


def _layers(rng, shape, _):
    """A thick metal layer at one face, and weaker ones down to the other."""
    firsts = np.linspace(shape[0] - 3, rng.integers(0, 3), min(shape[0] // 4, 4)).astype(int)
    densities = np.geomspace(1, 0.1, len(firsts))
    slices = [3, *rng.integers(1, 3, len(firsts) - 1)]
    wiring = [
        d * _wiring(rng, shape, *at) for d, *at in zip(densities, firsts, slices, strict=True)
    ]
    return [np.full(shape, rng.uniform(0.02, 0.1)), *wiring]


def _lattice(rng, shape, _):
    """Square or hexagonal bumps, perfect or with some missing, often over weak wiring."""
    pitch, turn = rng.uniform(6, 16), rng.choice([0, rng.uniform(0, np.pi)])
    index = np.arange(-shape[1] // pitch, shape[1] // pitch + 1)
    sites = np.add.outer(index, index * rng.choice([1j, 1j, np.exp(1j * np.pi / 3)])).ravel()
    sites = (sites + rng.random() + 1j * rng.random()) * pitch * np.exp(1j * turn)
    sites = sites[rng.random(len(sites)) < rng.choice([1, 1, 0.95])] + shape[1] * (0.5 + 0.5j)
    sites = sites[(np.minimum(sites.real, sites.imag) > 0)]
    radius = min(0.3 * pitch, shape[0] / 4)
    centres = np.c_[np.full(len(sites), shape[0] - radius - 1), sites.imag, sites.real]
    parts = [np.full(shape, rng.uniform(0.01, 0.1)), _balls(shape, centres, radius)]
    return parts + [rng.uniform(0.1, 0.3) * _wiring(rng, shape, 0, 2)] * (rng.random() < 0.6)


def _foil(rng, shape, _):
    """A plain foil with a porous coating, and a faint film on its other side."""
    coating, film = np.zeros((2, *shape), np.float32)
    coating[-shape[0] // 3 :] = _texture(rng, shape, rng.uniform(1, 2))[-shape[0] // 3 :] > 0
    film[:2] = 0.1 * (_texture(rng, shape[1:], 2) > 0.5)
    return [np.full(shape, rng.uniform(0.1, 0.5)), coating, film]


def _tissue(rng, shape, _):
    """Cells of 2% to 30% contrast, fading to a tenth of that in one half."""
    cells = 0.3 ** rng.uniform(1, 3.2) * _texture(rng, shape, rng.uniform(1.2, 3)).clip(-3, 3)
    upper = (np.arange(shape[0]) >= shape[0] // 2)[:, None, None]
    return [np.ones(shape), cells * upper, 0.1 * cells * ~upper]


def _grains(rng, shape, width):
    """A band of dense grains in little or no binder, and a faint grain near each face."""
    nz, n, _ = shape
    count = int(n * n / rng.uniform(100, 500))
    centres = rng.uniform([0.4 * nz, 0, 0], [0.6 * nz, n, n], (count, 3))
    dense = _balls(shape, centres, rng.uniform(1.5, min(4, nz / 4), count))
    places = n / 2 + width * rng.uniform(-0.1, 0.1, (2, 2))
    faint = [
        0.1 * _balls(shape, [[z, *at]], 2.4) for z, at in zip((2, nz - 3), places, strict=True)
    ]
    return [np.full(shape, rng.choice([0, 0.03])), dense, *faint]


_SAMPLES = {each.__name__[1:]: each for each in (_layers, _lattice, _foil, _tissue, _grains)}


if __name__ == "__main__":
    first, second = sys.argv[1:]
    for seed in range(int(first), int(second)) if second.isdigit() else [int(first)]:
        scan = make(seed)
        if not second.isdigit():
            scan.write(second)
        geometry = f"--lamino-angle {scan.tilt} --rotation-axis {scan.axis}"
        print(seed, scan.data.shape, geometry, f"--slices {len(scan.shapes[0])}", *scan.kinds)
