"""The simulated samples and scans of the reuse benchmarks."""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from os import environ
from pathlib import Path

import numpy as np

from benchmarks.layered_scans import project_voxels
from nearhit.lamino.simulation import phantoms, projector
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import survey

_MARKERS_ATTENUATION = 2.5


@dataclass(frozen=True)
class Case:
    """A sample, its scan and the settings of its solve."""

    phantom: str = "chip"  # `simulate`'s, or any other that `simulator_of` knows
    size: int = 128
    tilt: float = 20.0
    weighting: float = survey.DEFAULT_WEIGHTING
    tv: float = 1.0  # times the default weight
    dose: float = 1e4
    width: float | None = None  # of the sample, in detector widths
    contrast: float = 1.0  # of the structure, against the plate that holds it
    plate: float = 1.0  # the plate's thickness, in that of the structure; 1.25 fills the slab
    bright: float = 0.0  # the density of a few markers, in that of the plate
    markers: int = 1
    marker_radius: float = 0.03  # in detector widths
    substrate: float = 0.0  # the density of a patterned layer at the bottom, likewise
    angles: int = 0
    arc: float = 360.0
    slices: int = 0
    voxels: bool = False  # whether it is projected from voxels, and not by tracing rays
    blur: float = 0.0  # of a scintillator, in pixels
    axis: float = 0.5  # in detector widths
    iterations: int = 80
    nonnegative: bool = True
    seed: int = 0

    def __str__(self) -> str:
        usual = vars(Case())
        odd = [f"{k}={v:g}" for k, v in vars(self).items() if k != "phantom" and v != usual[k]]
        return " ".join([self.phantom, *odd])


def head_file() -> Path | None:
    folder = environ.get("NEARHIT_TEST_DATA")
    return Path(folder) / "head.mha" if folder else None


def _head(size: int) -> phantoms.Phantom:
    volume = np.fromfile(head_file(), "<u2", offset=332).reshape(93, 64, 64)
    across = 0.7 * size / 64
    spacing = (across, across, 0.2 * size / 93)
    return phantoms.volume_phantom(projector.voxel_shapes(volume, spacing=spacing))


def _matrix(plate: phantoms.Phantom, rng: np.random.Generator) -> list[np.ndarray]:
    """A plain plate with a few inclusions."""
    return [plate.shapes, _balls(plate, rng, 0.01, rng.uniform(0.3, 3))]


def _cells(plate: phantoms.Phantom, rng: np.random.Generator) -> list[np.ndarray]:
    """A chip of identical cells, each with a track and a via."""
    pitch, depth = rng.uniform(1.2, 2) * math.sqrt(plate.radius), plate.thickness
    line = np.arange(-plate.radius, plate.radius, pitch)
    sites = np.stack(np.meshgrid(line, line, 0.2 * depth), axis=-1).reshape(-1, 3)
    track, via = [0.3 * pitch, 0.1 * pitch, depth / 16], [0.1 * pitch, 0.1 * pitch, depth / 4]
    tracks = projector.shapes(projector.Kind.BOX, sites, track, 10)
    beside = np.array([0.4 * pitch, 0.4 * pitch, -0.25 * depth])
    vias = projector.shapes(projector.Kind.CYLINDER, sites + beside, via, 15)
    return [plate.shapes, _admitted(plate, tracks), _admitted(plate, vias)]


def _grains(plate: phantoms.Phantom, rng: np.random.Generator) -> list[np.ndarray]:
    """Sparse grains in air. Each faint feature lies in one."""
    centres, radii = plate.faint[:, :3], 2.2 * plate.faint[:, 3:]
    hosts = projector.shapes(projector.Kind.ELLIPSOID, centres, radii, 1)
    return [hosts, plate.shapes[1:], *(_balls(plate, rng, 0.015, each) for each in (0.5, 1.5, 3))]


def _board(plate: phantoms.Phantom, rng: np.random.Generator) -> list[np.ndarray]:
    """A circuit board with two layers of tracks, and balls of solder."""
    parts, count = [plate.shapes, _balls(plate, rng, 0.003, 30)], round(plate.radius)
    for side, turn in (-1, 0), (1, np.pi / 2):
        depths = np.full(count, 0.35 * side * plate.thickness)
        centres = np.c_[plate.radius * rng.uniform(-1, 1, (count, 2)), depths]
        half = rng.uniform([0.2, 0.03, 0.03], [1, 0.08, 0.04], (count, 3)) * plate.thickness
        parts.append(
            _admitted(plate, projector.shapes(projector.Kind.BOX, centres, half, 12, turn))
        )
    return parts


PLAIN_SAMPLES = {"matrix": _matrix, "cells": _cells, "grains": _grains, "board": _board}
"""Samples without the texture that fills `simulate`'s phantoms."""


HIDDEN_SAMPLES = ("layers", "shell")
"""Samples whose faintest part lies behind a dense, textured one in every view."""


def _hidden(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """A square slab with a textured floor, and four features above that.

    `contrast` is that of the features in a plain layer, or the density of a shell's contents.
    """
    rng, side, half = np.random.default_rng([case.seed, 4]), 0.65 * disc.radius, disc.thickness / 2
    box, ball, count = projector.Kind.BOX, projector.Kind.ELLIPSOID, 130
    centres = np.c_[side * rng.uniform(-0.85, 0.85, (count, 2)), np.full(count, -0.82 * half)]
    radii, densities = half * rng.uniform(0.08, 0.17, (count, 1)), rng.choice([-0.3, 1.5], count)
    parts = [projector.shapes(box, [0, 0, 0], [side, side, half], 1)]
    parts.append(projector.shapes(ball, centres, radii, densities))
    contrast = case.contrast
    if case.phantom == "shell":
        inside = [0.83 * side, 0.83 * side, 0.65 * half]
        parts.append(projector.shapes(box, [0, 0, 0], inside, contrast - 1))
        contrast *= phantoms.FAINT_CONTRAST
    places = 0.4 * side * np.array([(-1, -1), (-1, 1), (1, -1), (1, 1)]) + rng.random((4, 2))
    faint = np.c_[places, np.full(4, 0.2 * half), np.full(4, math.sqrt(case.size) / 4)]
    parts.append(projector.shapes(ball, faint[:, :3], faint[:, 3:], contrast))
    return replace(disc, shapes=np.concatenate(parts), faint=faint)


def _beads(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """A plain plate with markers of a few voxels, each on a line of voxels with faint features."""
    rng, ball = np.random.default_rng([case.seed, 5]), projector.Kind.ELLIPSOID
    steps = np.rint(np.linspace(-0.65, 0.65, 12) * disc.radius)
    sites = np.stack(np.meshgrid(steps, steps, 0.0), axis=-1).reshape(12, 12, 3)
    sites[..., 2] = np.rint(rng.uniform(-0.25, 0.25, (12, 1)) * disc.thickness)
    is_marker, plate = rng.permutation(np.eye(12, dtype=bool)), disc.shapes[:1]
    density, faint = plate[0, projector.DENSITY], np.insert(sites[~is_marker], 3, 2, axis=1)
    markers = projector.shapes(ball, sites[is_marker], 3, case.bright * density)
    features = projector.shapes(ball, faint[:, :3], faint[:, 3:], case.contrast * density)
    return replace(disc, shapes=np.concatenate([plate, markers, features]), faint=faint)


def _halves(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """A dense block beside one with `contrast` of its density, which holds features of 0.5%."""
    rng, side, half = np.random.default_rng([case.seed, 6]), 0.65 * disc.radius, disc.thickness / 2
    centres, size = [[side / 2, 0, 0], [-side / 2, 0, 0]], [side / 2, side, half]
    blocks = projector.shapes(projector.Kind.BOX, centres, size, np.array([1, case.contrast]))
    seen = min(side, 0.4 * case.size)
    places = np.meshgrid(seen * np.linspace(-0.85, -0.2, 4), seen * np.linspace(-0.85, 0.85, 9))
    faint = np.c_[np.reshape(places, (2, -1)).T, half * rng.uniform(-0.5, 0.5, 36), np.full(36, 2)]
    ball, density = projector.Kind.ELLIPSOID, 0.005 * case.contrast
    features = projector.shapes(ball, faint[:, :3], faint[:, 3:], density)
    return replace(disc, shapes=np.concatenate([blocks, features]), faint=faint)


def _pocket(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """A dense frame around a part with `contrast` of its density, which holds features of 0.5%."""
    rng, side, half = np.random.default_rng([case.seed, 7]), 0.65 * disc.radius, disc.thickness / 2
    sizes, densities = [[side, side, half], [0.7 * side, 0.7 * side, half]], [1, case.contrast - 1]
    frame = projector.shapes(projector.Kind.BOX, np.zeros((2, 3)), sizes, np.array(densities))
    places = np.meshgrid(*[side * np.linspace(-0.55, 0.55, 6)] * 2)
    faint = np.c_[np.reshape(places, (2, -1)).T, half * rng.uniform(-0.5, 0.5, 36), np.full(36, 2)]
    ball, density = projector.Kind.ELLIPSOID, 0.005 * case.contrast
    features = projector.shapes(ball, faint[:, :3], faint[:, 3:], density)
    return replace(disc, shapes=np.concatenate([frame, features]), faint=faint)


def _wires(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """A plain plate with features of `contrast`, between two layers of `bright` wires."""
    rng, depth, plate = np.random.default_rng([case.seed, 8]), disc.thickness, disc.shapes[:1]
    places = np.meshgrid(*[min(disc.radius, case.size / 2) * np.linspace(-0.55, 0.55, 7)] * 2)
    faint = np.c_[np.reshape(places, (2, -1)).T, depth * rng.uniform(-0.1, 0.1, 49), np.full(49, 2)]
    density, count = plate[0, projector.DENSITY], round(disc.radius)
    features = projector.shapes(projector.Kind.ELLIPSOID, faint[:, :3], 2, case.contrast * density)
    parts = [plate, features]
    for side, turn in (-1, 0), (1, np.pi / 2):
        depths = np.full(count, 0.35 * side * depth)
        centres = np.c_[disc.radius * rng.uniform(-0.62, 0.62, (count, 2)), depths]
        half = rng.uniform([4, 0.5, 0.5], [0.1 * disc.radius + 4, 1.5, 1], (count, 3))
        parts.append(
            projector.shapes(projector.Kind.BOX, centres, half, case.bright * density, turn)
        )
    return replace(disc, shapes=np.concatenate(parts), faint=faint)


def _well(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """A round pocket with `contrast` of its plate's density. Its rim focuses errors on the axis."""
    pocket = disc.shapes[:1].copy()
    pocket[0, projector.HALF][:2] *= np.random.default_rng([case.seed, 9]).uniform(0.3, 0.8)
    pocket[0, projector.DENSITY] *= case.contrast - 1
    return replace(disc, shapes=np.concatenate([disc.shapes[:1], pocket]), faint=np.empty((0, 4)))


def _wall(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """A plain plate with one `bright` wall along x, which fills just under 1% of the volume."""
    y = np.rint(np.random.default_rng([case.seed, 10]).uniform(-0.4, 0.4) * disc.radius)
    half = [0.9 * disc.radius, 0.004 * case.size, disc.thickness / 2]
    density = case.bright * disc.shapes[0, projector.DENSITY]
    wall = projector.shapes(projector.Kind.BOX, [0, y + 0.5, 0], half, density)
    shapes = np.concatenate([disc.shapes[:1], wall])
    shapes[:, projector.DENSITY] *= 3 / case.bright
    return replace(disc, shapes=shapes, faint=np.empty((0, 4)))


def _pins(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """A plain plate with upright wires, which are `bright`, and crowd its middle `contrast`."""
    rng, plate = np.random.default_rng([case.seed, 11]), disc.shapes[:1]
    reach, radius = 0.65 * min(disc.radius, case.size / 2), case.marker_radius * case.size
    centres = np.c_[rng.uniform(-1, 1, (case.markers, 2)), np.zeros(case.markers)]
    half = [radius, radius, disc.thickness / 2]
    kind, density = projector.Kind.CYLINDER, case.bright * plate[0, projector.DENSITY]
    pins = projector.shapes(kind, case.contrast * reach * centres, half, density)
    return _thinned(disc, np.concatenate([plate, pins]), 4 * radius * density)


def _specks(case: Case, disc: phantoms.Phantom) -> phantoms.Phantom:
    """The same with tiny grains."""
    rng, plate = np.random.default_rng([case.seed, 12]), disc.shapes[:1]
    reach, radius = 0.65 * min(disc.radius, case.size / 2), case.marker_radius * case.size
    extent = [case.contrast * reach, case.contrast * reach, 0.4 * disc.thickness]
    centres = rng.uniform(-1, 1, (case.markers, 3)) * extent
    density = case.bright * plate[0, projector.DENSITY]
    grains = projector.shapes(projector.Kind.ELLIPSOID, centres, radius, density)
    return _thinned(disc, np.concatenate([plate, grains]), 4 * radius * density)


def _thinned(disc: phantoms.Phantom, shapes: np.ndarray, deepest: float) -> phantoms.Phantom:
    """Until the beam gets through the `deepest` shade."""
    shapes[:, projector.DENSITY] *= min(_MARKERS_ATTENUATION / deepest, 1.0)
    return replace(disc, shapes=shapes, faint=np.empty((0, 4)))


_OWN_FEATURES = {"beads": _beads, "halves": _halves, "pocket": _pocket, "wires": _wires}
_OWN_FEATURES |= {"well": _well, "wall": _wall, "pins": _pins, "specks": _specks}
_OWN_FEATURES |= dict.fromkeys(HIDDEN_SAMPLES, _hidden)


def _balls(
    plate: phantoms.Phantom, rng: np.random.Generator, share: float, density: float
) -> np.ndarray:
    """Balls that fill about this share of the plate."""
    radius, extent = 0.7 * math.sqrt(plate.thickness), [*[plate.radius] * 2, plate.thickness / 2]
    count = math.ceil(2 * share * math.prod(extent) / radius**3)
    centres, radii = rng.uniform(-1, 1, (count, 3)) * extent, rng.uniform(0.5, 1.5, (count, 1))
    balls = projector.shapes(projector.Kind.ELLIPSOID, centres, radius * radii, density)
    return _admitted(plate, balls)


def _admitted(plate: phantoms.Phantom, shapes: np.ndarray) -> np.ndarray:
    """Those that lie within the plate, and clear of its faint features."""
    centres, half = shapes[:, projector.CENTRE], shapes[:, projector.HALF]
    reach = half.max(axis=1)
    inside = np.hypot(*centres[:, :2].T) + reach < plate.radius
    inside &= np.abs(centres[:, 2]) + half[:, 2] <= plate.thickness / 2
    gaps = np.linalg.norm(centres[:, None] - plate.faint[:, :3], axis=2) - 2 * plate.faint[:, 3]
    return shapes[inside & (gaps > reach[:, None]).all(axis=1)]


class _FromVoxels(Simulator):
    """Turns the sample's voxels by interpolation, and sums them along the beam."""

    def line_integrals(self, index: int) -> np.ndarray:
        return self._views[index].copy()

    @cached_property
    def _views(self) -> np.ndarray:
        n, tilt = 2 * math.ceil(self.phantom.radius + 1), self.simulation.tilt
        volume = self.truth_rows(n=n)[::-1].swapaxes(0, 1)
        views = project_voxels(volume, self.degrees, tilt, self.height, self.width, self.axis)
        return views.astype(np.float32)


def simulator_of(case: Case) -> Simulator:
    simulation = Simulation(
        phantom=case.phantom if case.phantom in phantoms.PHANTOMS else "chip",
        size=case.size,
        tilt=case.tilt,
        dose=case.dose,
        sample_width=case.width,
        angles=case.angles,
        arc=case.arc,
        slices=case.slices,
        seed=case.seed,
        detector_blur=case.blur,
        axis=None if case.axis == 0.5 else case.axis * case.size,
    )
    if case.phantom == "head":
        return Simulator(simulation, _head(case.size))
    phantom = Simulator(simulation).phantom
    kind = _FromVoxels if case.voxels else Simulator
    if case.phantom in _OWN_FEATURES:
        return kind(simulation, _OWN_FEATURES[case.phantom](case, phantom))
    shapes = phantom.shapes.copy()
    if case.phantom in PLAIN_SAMPLES:
        shapes[:, projector.DENSITY] /= shapes[0, projector.DENSITY]
        plate = replace(phantom, shapes=shapes[: 1 + len(phantom.faint)])
        rng = np.random.default_rng([case.seed, 3])
        shapes = np.concatenate(PLAIN_SAMPLES[case.phantom](plate, rng))
    shapes[1:, projector.DENSITY] *= case.contrast
    shapes[0, projector.HALF][2] *= case.plate
    simulator = kind(simulation, replace(phantom, shapes=shapes))
    if case.phantom == "grains":  # densities are scaled for a sample that fills its disc
        simulator.phantom.shapes[:, projector.DENSITY] /= 5
    if case.bright:
        simulator.phantom = _with_markers(simulator.phantom, case)
    if case.substrate:
        simulator.phantom = _on_a_substrate(simulator.phantom, case)
    return simulator


def _on_a_substrate(phantom: phantoms.Phantom, case: Case) -> phantoms.Phantom:
    rng, half = np.random.default_rng([case.seed, 2]), phantom.thickness / 9
    density, z = case.substrate * phantom.shapes[0, projector.DENSITY], half - phantom.thickness / 2
    size = [phantom.radius, phantom.radius, half]
    layer = projector.shapes(projector.Kind.CYLINDER, [0, 0, z], size, density)
    centres = np.c_[phantom.radius * rng.uniform(-0.67, 0.67, (200, 2)), np.full(200, z)]
    sizes = np.c_[rng.uniform(1, 2.5, (200, 2)), np.full(200, 0.75 * half)]
    densities = density * rng.uniform(-0.5, 0.7, 200)
    pattern = projector.shapes(projector.Kind.BOX, centres, sizes, densities)
    shapes = np.concatenate([phantom.shapes, layer, pattern])
    shapes[:, projector.DENSITY] *= 3 / case.substrate
    return replace(phantom, shapes=shapes)


def _with_markers(phantom: phantoms.Phantom, case: Case) -> phantoms.Phantom:
    """Dense balls clear of the faint features. All is then thinned until the beam gets through."""
    radius, reach = case.marker_radius * case.size, min(phantom.radius, case.size / 2)
    rng, taken = np.random.default_rng([case.seed, 1]), phantom.faint * [1, 1, 1, 2]
    for centre in rng.uniform(-1, 1, (5000, 3)) * [reach, reach, phantom.thickness / 2 - radius]:
        gaps = np.linalg.norm(taken[:, :3] - centre, axis=1) - taken[:, 3]
        if np.hypot(*centre[:2]) < reach - radius and (gaps > radius + 1).all():
            taken = np.vstack([taken, [*centre, radius]])
    centres = taken[len(phantom.faint) :][: case.markers, :3]
    density = case.bright * phantom.shapes[0, projector.DENSITY]
    markers = projector.shapes(projector.Kind.ELLIPSOID, centres, radius, density)
    shapes = np.concatenate([phantom.shapes, markers])
    thickest = 2 * radius * density * case.markers ** (1 / 3)
    shapes[:, projector.DENSITY] *= min(_MARKERS_ATTENUATION / thickest, 1.0)
    return replace(phantom, shapes=shapes)
