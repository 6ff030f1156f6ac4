"""Seeded samples: a disc that holds a chip, soft tissue or particles, and a few faint spheres.

Larger samples have both larger and more features: their size in pixels grows as the square root
of the sample's, as when a better detector looks at a larger specimen.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from nearhit.errors import NearhitError
from nearhit.lamino.simulation.projector import CENTRE, COS, HALF, SIN, Kind, shapes

FAINT_FEATURES = 8
FAINT_CONTRAST = 0.15  # of the density around them
_CLEARANCE = 2.0  # radii of plain background around the centre of a faint feature
_BOARD_LAYERS = 8
_COPPER, _SOLDER = 5.5, 160.0  # densities on top of the resin's


@dataclass(frozen=True)
class Phantom:
    """Shapes (see `projector`), the disc that holds them, and faint spheres (X, Y, Z, radius)."""

    shapes: np.ndarray
    radius: float
    thickness: float
    faint: np.ndarray

    def contrasts(self, volume: np.ndarray) -> np.ndarray:
        """Each faint feature's mean less that of the shell around it, in a `volume[z, y, x]`.

        Only small blocks are read, so `volume` may be a dataset in a file.
        """
        nz, ny, nx = volume.shape
        result = []
        for x, y, z, radius in self.faint:
            centre = np.array([z + nz // 2, ny - 1 - ny // 2 - y, x + nx // 2])
            first = np.maximum(centre - _CLEARANCE * radius, 0).astype(int)
            end = np.minimum(centre + _CLEARANCE * radius + 1, volume.shape).astype(int)
            block = tuple(map(slice, first, end))
            distance = np.linalg.norm(np.moveaxis(np.mgrid[block], 0, -1) - centre, axis=-1)
            shell = (distance > 1.3 * radius) & (distance < _CLEARANCE * radius)
            values = volume[block]
            result.append(values[distance < 0.9 * radius].mean() - values[shell].mean())
        return np.array(result)


@dataclass(frozen=True)
class _Disc:
    """The space that a phantom fills. Its own density is 1; `unit` is the feature scale."""

    radius: float
    half: float
    unit: float
    faint: np.ndarray
    rng: np.random.Generator

    def sites(self, spacing: float) -> np.ndarray:
        """A cubic lattice over the disc, so that what stays within its cell overlaps nothing."""
        counts = np.maximum(2 * np.array([self.radius, self.radius, self.half]) // spacing, 1)
        axes = [(np.arange(count) - (count - 1) / 2) * spacing for count in counts]
        return np.stack(np.meshgrid(*axes), axis=-1).reshape(-1, 3)

    def scatter(self, count: int) -> np.ndarray:
        return self.rng.uniform(-1, 1, (count, 3)) * [self.radius, self.radius, self.half]

    def turns(self, count: int) -> np.ndarray:
        return self.rng.uniform(0, np.pi, count)

    def inside(self, table: np.ndarray) -> np.ndarray:
        (x, y, z), (hx, hy, hz) = table[:, CENTRE].T, table[:, HALF].T
        along, across = _turned(x, y, table)
        corner = np.hypot(abs(along) + hx, abs(across) + hy)
        reach = np.minimum(corner, np.hypot(x, y) + np.maximum(hx, hy))
        reach = np.where(table[:, 0] == Kind.BOX, corner, reach)
        return table[(reach <= self.radius) & (abs(z) + hz <= self.half)]

    def admit(self, table: np.ndarray) -> np.ndarray:
        """Those shapes that lie in the disc and leave the faint features clear."""
        table = self.inside(table)
        for *centre, radius in self.faint:
            x, y, z = (table[:, CENTRE] - centre).T
            offset = np.abs([*_turned(x, y, table), z]).T
            gap = np.linalg.norm(np.maximum(offset - table[:, HALF], 0), axis=1)
            table = table[gap > _CLEARANCE * radius]
        return table


def _turned(x: np.ndarray, y: np.ndarray, table: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    return x * table[:, COS] + y * table[:, SIN], y * table[:, COS] - x * table[:, SIN]


def _chip(disc: _Disc) -> list[np.ndarray]:
    """Layers of metal tracks that run in alternate directions, coarser upwards, joined by vias."""
    rng, parts = disc.rng, []
    layers = max(round(2 * disc.half / (6 * disc.unit)), 1)
    spacing, die_turn = 2 * disc.half / layers, rng.uniform(0, np.pi / 2)
    for layer in range(layers):
        pitch = disc.unit * (6 + 6 * layer / layers)
        across = np.arange(-disc.radius, disc.radius, pitch) + rng.uniform(0, pitch)
        lengths = pitch * rng.integers(2, 8, (len(across), int(disc.radius / pitch) + 1))
        along = np.cumsum(lengths, axis=1) - lengths / 2 - disc.radius
        used = rng.random(lengths.shape) < 0.75
        along, lengths, across = along[used], lengths[used], across[np.nonzero(used)[0]]
        turn, ones = die_turn + layer * np.pi / 2, np.ones(len(along))
        direction = np.array([np.cos(turn), np.sin(turn), 0])
        centres = np.outer(along, direction) + np.outer(across, [-direction[1], direction[0], 0])
        centres[:, 2] = (layer + 0.5) * spacing - disc.half
        half = np.stack([(lengths - pitch) / 2, ones * pitch / 4, ones * spacing * 0.22], axis=1)
        parts.append(shapes(Kind.BOX, centres, half, rng.uniform(4, 6), turn))
        ends = centres + np.outer(half[:, 0] - pitch / 4, direction) + [0, 0, spacing / 2]
        via = [pitch / 5, pitch / 5, spacing * 0.28]
        parts.append(shapes(Kind.CYLINDER, ends[rng.random(len(ends)) < 0.6], via, 8.0))
    return [disc.admit(part) for part in parts]


def _tissue(disc: _Disc) -> list[np.ndarray]:
    """Cells with nuclei, cavities and fibres of low contrast, over smooth changes of density."""
    rng, spacing = disc.rng, min(11 * disc.unit, 2 * disc.half)
    sites = disc.sites(spacing)
    count = len(sites)
    half = spacing * rng.uniform(0.22, 0.48, (count, 3))
    slack = spacing / 2 - np.maximum(half, half[:, [1, 0, 2]])
    density = np.where(rng.random(count) < 0.15, -0.8, rng.uniform(0.15, 0.5, count))
    centres = sites + slack * rng.uniform(-1, 1, (count, 3))
    cells = disc.admit(shapes(Kind.ELLIPSOID, centres, half, density, disc.turns(count)))
    live = cells[cells[:, -1] > 0]
    offsets = live[:, HALF] * rng.uniform(-0.25, 0.25, (len(live), 3))
    nuclei = shapes(Kind.ELLIPSOID, live[:, CENTRE] + offsets, 0.4 * live[:, HALF], 0.7)
    few = count // 4 + 1
    half = disc.unit * rng.uniform([10, 1, 1], [30, 2, 2], (few, 3))
    fibres = shapes(Kind.ELLIPSOID, disc.scatter(few), half, 0.5, disc.turns(few))
    half = np.minimum(disc.unit * rng.uniform(5, 20, (few, 3)), [np.inf, np.inf, 0.7 * disc.half])
    haze = shapes(Kind.BLOB, disc.scatter(few), half, rng.uniform(0.1, 0.5, few), disc.turns(few))
    return [cells, nuclei, disc.admit(fibres), disc.inside(haze)]


def _particles(disc: _Disc) -> list[np.ndarray]:
    """Dense grains of many sizes in a light binder; the larger ones have a pore."""
    rng = disc.rng
    count = int(8 * disc.radius**2 * disc.half / (9 * disc.unit) ** 3) + 1
    radii = disc.unit * np.minimum(rng.lognormal(0.9, 0.45, (count, 1)), 9)
    half = np.minimum(radii * rng.uniform(0.75, 1.25, (count, 3)), 0.8 * disc.half)
    density = rng.choice([3.0, 5.0, 8.0], count)
    grains = shapes(Kind.ELLIPSOID, disc.scatter(count), half, density, disc.turns(count))
    grains = disc.admit(grains)
    pores = grains[grains[:, HALF].min(axis=1) > 3.5 * disc.unit]
    pores[:, HALF] *= 0.4
    pores[:, -1] *= -1
    return [grains, pores]


def _board(disc: _Disc) -> list[np.ndarray]:
    """Eight layers of resin: three with copper tracks, vias between those, and pores outside."""
    rng, parts, pitch = disc.rng, [], 10 * disc.unit
    line = np.arange(-disc.radius, disc.radius, pitch)
    sites = np.stack(np.meshgrid(line, line), axis=-1).reshape(-1, 2)
    for layer in range(_BOARD_LAYERS):
        has_tracks, has_vias = layer in (1, 3, 5), layer in (2, 4)
        places = sites[rng.random(len(sites)) < (0.22 if has_tracks else 0.18)]
        count = len(places)
        centres, half = np.empty((2, count, 3))
        centres[:, :2] = places + pitch * rng.uniform(-0.14, 0.14, (count, 2)) * (1 + has_tracks)
        centres[:, 2] = ((2 * layer + 1) / _BOARD_LAYERS - 1) * disc.half
        half[:, :2] = disc.unit * rng.uniform(1.3, 3.5, (count, 1))
        half[:, 2] = 0.999 * disc.half / _BOARD_LAYERS
        if has_tracks:
            half[:, :2] = disc.unit * rng.uniform([5, 0.9], [22, 2.2], (count, 2))
        turns = (rng.random(count) < 0.35) * np.pi / 2
        density = _COPPER if has_tracks or has_vias else -1.0
        parts.append(disc.admit(shapes(Kind.BOX, centres, half, density, turns)))
    return parts


def _solder(disc: _Disc) -> list[np.ndarray]:
    """A board with balls of solder in its last three layers, which pass almost no photons."""
    radius = 2.99 * disc.half / _BOARD_LAYERS
    line = np.arange(-disc.radius, disc.radius, 9 * radius) + disc.rng.uniform(0, 9 * radius)
    centres = np.stack(np.meshgrid(line, line, [disc.half - 1.001 * radius]), -1).reshape(-1, 3)
    balls = shapes(Kind.ELLIPSOID, centres, radius, _SOLDER)
    return [*_board(disc), disc.admit(balls)]


PHANTOMS: dict[str, Callable[[_Disc], list[np.ndarray]]] = {
    "chip": _chip,
    "tissue": _tissue,
    "particles": _particles,
}
BOARDS = {"board": _board, "solder": _solder}
"""Samples with the sharp edges and the metal that show an instrument's faults."""


def make_phantom(name: str, size: int, thickness: float, radius: float, seed: int) -> Phantom:
    """A disc for a detector `size` pixels wide, with faint features where it is always in view."""
    if name not in (known := PHANTOMS | BOARDS):
        raise NearhitError(f"there is no phantom {name!r}; choose from {', '.join(known)}")
    rng = np.random.default_rng(seed)
    unit = max((size**2 * thickness / (128**2 * 26)) ** (1 / 6), 0.75)
    bearing = (np.arange(FAINT_FEATURES) + rng.uniform(0, 0.3, FAINT_FEATURES)) / FAINT_FEATURES
    place = min(radius, size / 2) * rng.uniform(0.35, 0.7, FAINT_FEATURES)
    place = place * np.exp(2j * np.pi * bearing)
    radii = unit * rng.uniform(2, 3, FAINT_FEATURES)
    depth = np.maximum(thickness / 2 - _CLEARANCE * radii, 0) * rng.uniform(-1, 1, FAINT_FEATURES)
    faint = np.stack([place.real, place.imag, depth, radii], axis=1)
    faint = faint[radii <= min(thickness / 2, radius / 4)]
    parts = [
        shapes(Kind.CYLINDER, [0, 0, 0], [radius, radius, thickness / 2], 1.0),
        shapes(Kind.ELLIPSOID, faint[:, :3], faint[:, 3:], FAINT_CONTRAST),
        *known[name](_Disc(radius, thickness / 2, unit, faint, rng)),
    ]
    return Phantom(np.concatenate(parts), radius, thickness, faint)


def volume_phantom(shapes_of_volume: np.ndarray) -> Phantom:
    """A phantom made of any table of shapes, such as `projector.voxel_shapes` returns."""
    extent = np.abs(shapes_of_volume[:, CENTRE]) + shapes_of_volume[:, HALF]
    radius, half = np.hypot(extent[:, 0], extent[:, 1]).max(), extent[:, 2].max()
    return Phantom(shapes_of_volume, float(radius), 2 * float(half), np.empty((0, 4)))
