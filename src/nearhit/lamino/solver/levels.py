"""Smooth fields that take the mass of the floor at zero out of a solved volume.

The floor keeps only the positive half of the noise and the streaks in air. With the volume's detail
held fixed, these fields are fitted to the data by plain least squares. They change only what the
data contradicts, so what the floor has settled in the unmeasured cone stays.

A field is linear between **knots**, and is given by its float64 values `[y, z, x]` at them.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.spectra import plane_scales, row_frequencies
from nearhit.lamino.solver.shades import Shades

_LEAST_SPACING = 8  # voxels; closer knots begin to fit the noise
_MOST_SPANS = 32  # between the knots of one side
_HARMLESS_EXCESS = 0.02  # of the volume's mass
_STREAKS_EXCESS = 0.0025  # beside a dense part, so little can be a fifth of a light body
_DENSE_PART = 30  # times the faintest shade
_STEPS = 10
_STEPS_IF_WIDE = 1  # further ones move mass to suit the filled margin, which nothing measured
_WINDOW_WAVES = 4  # over the slab


class Knots:
    """The fields of one grid. Their weights have few bits, so that sums over nodes are exact."""

    def __init__(self, geometry: Geometry) -> None:
        g = geometry
        self.across, self.down = _tents(g.n), _tents(g.nz)
        """`[voxel, knot]` along y or x, and along z."""
        self.shape = len(self.across.T), len(self.down.T), len(self.across.T)
        self._turns, self._scales = row_frequencies(g) * math.cos(g.tilt), plane_scales(g)
        period = g.period / math.cos(g.tilt)  # in slices
        self.first_planes = min(math.ceil(_WINDOW_WAVES * period / g.nz) + 1, g.planes)
        """How many planes hold nearly all of the field with which `excess` weighs."""
        waves = math.ceil(period / _spacing(g.nz))
        self.smooth_planes = min(max(waves, self.first_planes), g.planes)
        """How many hold nearly all of any field."""
        middles = np.arange(g.nz) @ self.down / self.down.sum(axis=0)
        self._window = np.sin(np.pi * (middles + 0.5) / g.nz)[:, None] ** 2

    def plane_of(self, field: np.ndarray, plane: int) -> np.ndarray:
        """One float32 plane `[y, 2, x]` of a field."""
        at_knots = self._to_plane(plane) @ field.astype(np.float32)
        lines = (at_knots @ self.across.T).reshape(len(field), -1)
        return np.asarray(self.across @ lines).reshape(len(self.across), 2, -1)

    def sums_of_plane(self, values: np.ndarray, plane: int) -> np.ndarray:
        """The adjoint of `plane_of`, as float32."""
        lines = (self.across.T @ values.reshape(len(values), -1)).reshape(self.shape[0], 2, -1)
        return np.asarray(self._to_plane(plane).T @ (lines @ self.across))

    def add_row(self, sums: np.ndarray, values: np.ndarray, y: int) -> None:
        """Add one row `[z, x]` of a volume to its weighted `sums` about each knot."""
        near, summed = np.flatnonzero(self.across[y]), self.down.T @ (values @ self.across)
        sums[near] += self.across[y, near, None, None] * summed.astype(np.float64)

    def excess(self, residual: np.ndarray, data: np.ndarray) -> float:
        """The share by which a volume is too heavy, from the sums of its gradient and data term."""
        mass = float(np.sum(data * self._window))
        return float(np.sum(residual * self._window)) / mass if mass > 0 else 0.0

    def _to_plane(self, plane: int) -> np.ndarray:
        """`[real or imaginary, knot]`: the transform along z."""
        phases = self._turns[plane] * (np.arange(len(self.down)) - len(self.down) // 2)
        waves = self._scales[plane] * np.stack([np.cos(phases), -np.sin(phases)])
        return np.asarray(waves.astype(np.float32) @ self.down)


class Levels(NamedTuple):
    """What the floor has done to a volume, and the field that is added to it as it is written."""

    knots: Knots
    field: np.ndarray | None
    """None if the floor has added too little."""
    excess: float
    """The share of the data's mass that the floor had added."""

    def notice(self, shades: Shades) -> str:
        """No field mends a dense part's streaks: the scan doesn't contradict most of their mass."""
        notices = []
        if self.field is not None:
            notices.append(
                f"the floor at zero had made the volume {self.excess:.0%} too heavy, so its smooth "
                "levels were fitted to the scan again. Some voxels of air are now negative"
            )
        if self.excess > _STREAKS_EXCESS and shades.densest > _DENSE_PART * shades.faintest > 0:
            notices.append(
                "the densest parts cast streaks, of which the floor at zero keeps only the bright "
                "half. A body that is hundreds of times lighter may read 20% too dense or more: "
                "compare it with a solve under --allow-negative"
            )
        return "; ".join(notices)

    def added_to(self, block: np.ndarray, rows: slice, slices: slice, columns: slice) -> np.ndarray:
        """This `[y, z, x]` block of the grid with the field, alike for any blocks."""
        if self.field is None:
            return block
        values = self.field.astype(np.float32)
        sides = self.knots.across[rows], self.knots.down[slices], self.knots.across[columns]
        for axis, weights in enumerate(sides):
            values = _between_knots(values, weights, axis)
        return np.asarray(block + values)


def share_to_remove(excess: float) -> float:
    """It rises gradually, so that volumes which hardly differ get nearly the same levels."""
    return min(max(excess / _HARMLESS_EXCESS - 1, 0.0), 1.0)


def fit_field(
    normal: Callable[[np.ndarray], np.ndarray], gradient: np.ndarray, is_wide: bool
) -> np.ndarray:
    """A few conjugate gradients. `normal` gives the sums of the normal operator on a field."""
    field, left = np.zeros_like(gradient), -gradient
    direction, squares = left, float(np.vdot(left, left))
    for _ in range(_STEPS_IF_WIDE if is_wide else _STEPS):
        change = normal(direction)
        if not (stiffness := float(np.vdot(direction, change))) > 0:
            break
        field, left = field + squares / stiffness * direction, left - squares / stiffness * change
        before, squares = squares, float(np.vdot(left, left))
        direction = left + squares / before * direction
    return field


def _spacing(voxels: int) -> int:
    return max(_LEAST_SPACING, 1 << (math.ceil(voxels / _MOST_SPANS) - 1).bit_length())


def _tents(voxels: int) -> np.ndarray:
    spacing = _spacing(voxels)
    spans = max(math.ceil((voxels - 1) / spacing), 1)
    knots = np.arange(spans + 1) * spacing - (spans * spacing - voxels + 1) // 2
    distances = np.abs(np.subtract.outer(np.arange(voxels), knots))
    return np.asarray(np.maximum(1 - distances / spacing, 0), np.float32)


def _between_knots(values: np.ndarray, weights: np.ndarray, axis: int) -> np.ndarray:
    """Without a matrix product, whose rounding would depend on the block's size."""
    first = np.minimum((weights > 0).argmax(axis=1), weights.shape[1] - 2)
    share = np.expand_dims(weights[np.arange(len(first)), first], tuple(range(1, 3 - axis)))
    return np.asarray(values.take(first, axis) * share + values.take(first + 1, axis) * (1 - share))
