"""Whether a sample's outline needs more depth than a slab has. Nothing here chooses a slab.

Plain matter has no focus, but its rim shows how thick it is. The median of the views is nearly the
shadow of the sample averaged over a turn, which is made of rings. Two samples are fitted to it:

- any rings within the slab, so that a bevel, a step or a lens is no reason to stop;
- a plate, with one profile along the radius and one in depth, which may pass the slab's faces.

The plate has far fewer unknowns, so it can't win by fitting the flaws of a scan. Only the shadow's
left and right ends tell a thick rim from a thin, bevelled one, so one of them must be in view.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.sampling import is_arc
from nearhit.lamino.solver.coarse import Cells
from nearhit.stages.roll import upright

_COLUMNS, _ROWS, _STEPS = 40, 48, 500
_RADII = np.r_[np.linspace(0, 1, 36), 1.05, 1.15, 1.3, 1.6, 2]  # of the farthest column's distance
_PLATE_RINGS = 38
_INSIDE, _SPARE = 6, 4  # layers in the slab, and beyond each face
_BLUR = 0.5  # rows beyond a face that count as inside
_AIR, _CONTRAST = 0.2, 0.2  # of the median view's range, and of its peak
_FLAT = 1.0  # of the shadow's radius. The layers of a thicker slab are too coarse for a ball
_NEAR_AXIS = 0.1  # of the width. Structure there hardly moves, so it stays in the median
_ROUNDS, _ROUND_STEPS, _RING_STEPS, _PULL = 15, 100, 1000, 0.003
_GAIN = 100.0  # variances of a block's misfit
_LEFT_OUT = 0.2  # of the plate's mass
_UNEXPLAINED = 0.03  # of the median view's variance


class Plate(NamedTuple):
    """The plate whose shadow is most like the median view."""

    unexplained: float
    """The share of that view's variance."""
    blocks: float
    """How many values were fitted."""
    left_out: float
    """The share of its mass that lies outside the slab."""

    @property
    def passes_the_slab(self) -> bool:
        return self.left_out > _LEFT_OUT

    def beats(self, rings: float) -> bool:
        """Whether it fits well, and far better than rings that leave this share."""
        gain = (rings / self.unexplained - 1) * self.blocks
        return self.unexplained < _UNEXPLAINED and gain > _GAIN


class Shadow:
    """The median of `views`, in blocks. Angles are in radians, and `pivot` is as for `Focus`."""

    def __init__(
        self, views: np.ndarray, angles: np.ndarray, tilt: float, roll: float, pivot: complex
    ) -> None:
        _, height, width = views.shape
        self._u, v = np.arange(width) - pivot.real, np.arange(height) - pivot.imag
        cols, self._rows = (
            Cells(at[0] - 0.5, at[-1] + 0.5, min(len(at), most))
            for at, most in ((self._u, _COLUMNS), (v, _ROWS))
        )
        across, down = cols.overlap(self._u, 1).astype("f4"), self._rows.overlap(v, 1).astype("f4")
        blocks = np.array(
            [across @ upright(view[None], pivot.real, roll)[0].T @ down.T for view in views]
        )
        peak = np.median(blocks, axis=0).max()
        blocks -= blocks.mean(axis=(1, 2), keepdims=True)  # a window, or the beam, may change
        median = np.median(blocks, axis=0)
        air, top = np.quantile(median, [0.05, 1])
        in_air = np.quantile(median[[0, -1]], 0.9, axis=1) - air < _AIR * (top - air)
        self.ends = int(in_air.sum()) if top - air > _CONTRAST * peak else 0
        """How many of the shadow's left and right ends are in view."""
        self._has_ends = self.ends > is_arc(angles)
        shaded = np.quantile(median, 0.9, axis=1) - air > _AIR * (top - air)
        self._radius = abs(cols.centres[shaded]).max(initial=0)
        self._sin, self._margin = abs(math.sin(tilt)), _BLUR
        if self._has_ends and is_arc(angles):
            # Over an arc, a sample beside the axis lies higher or lower in most views.
            columns = (np.minimum(blocks, top) - air).sum(axis=2)
            self._margin += self._sin * _swing(columns @ cols.centres / columns.sum(axis=1), angles)
        far = abs(cols.centres) > _NEAR_AXIS * width
        self._across, self._view = across[far], (median[far] - median[far].mean()).ravel()

    def can_judge(self, low: float, high: float) -> bool:
        """Whether it shows enough of its ends, and a slab between these rows is flat beside it."""
        return bool(self._has_ends and high - low < _FLAT * self._radius)

    def rings(self, low: float, high: float) -> float:
        """The share of the variance that any rings between these rows from the pivot's leave."""
        shadows = self._shadows(self._faces(low, high)).reshape(-1, len(self._view))
        density = _nonnegative(shadows @ shadows.T, shadows @ self._view, _RING_STEPS)
        # So many unknowns take up some of the noise.
        return self._unexplained(density @ shadows) / (1 - np.sum(density > 0) / len(self._view))

    def plate(self, low: float, high: float) -> Plate:
        """For a slab between these rows from the pivot's."""
        inner = self._faces(low, high)
        layer, height = inner[1] - inner[0], self._rows.stop - self._rows.start
        beyond = np.geomspace(layer, max(height / 3, _INSIDE * layer), _SPARE)
        faces = np.r_[inner[0] - beyond[::-1], inner, inner[-1] + beyond]
        shadows = self._shadows(faces, _PLATE_RINGS)
        flat = shadows.reshape(-1, len(self._view))
        normal, target = (flat @ flat.T).reshape(2 * shadows.shape[:2]), shadows @ self._view
        depth = np.pad(np.ones(_INSIDE + _SPARE), _SPARE // 2)
        for _ in range(_ROUNDS):
            by_ring = np.tensordot(depth, normal, 1).swapaxes(1, 2) @ depth
            radial = _nonnegative(by_ring, depth @ target, _ROUND_STEPS)
            depth = _nonnegative(radial @ (normal @ radial), target @ radial, _ROUND_STEPS)
        below = np.r_[0, np.cumsum(depth * np.diff(faces))]
        below /= below[-1] or 1
        return Plate(
            self._unexplained(np.outer(depth, radial).ravel() @ flat),
            len(self._view),
            1 - below[-1 - _SPARE] + below[_SPARE],
        )

    def _faces(self, low: float, high: float) -> np.ndarray:
        return np.linspace(low - self._margin, high + self._margin, _INSIDE + 1)

    def _shadows(self, faces: np.ndarray, count: int = len(_RADII)) -> np.ndarray:
        """`[layer, ring, block]` for the first `count` rings, each less its mean."""
        radii = _RADII * abs(self._u).max()
        along = np.linspace(-radii[-1], radii[-1], _STEPS)
        place = np.interp(np.hypot.outer(self._u, along), radii, range(len(radii))).astype("f4")
        rings = np.empty((count * len(self._across), _STEPS), np.result_type(self._across, place))
        for ring, part in enumerate(np.split(rings, count)):
            part[:] = self._across @ np.maximum(1 - abs(place - ring), 0)
        layers = zip((faces[1:] + faces[:-1]) / 2, np.diff(faces), strict=True)
        rays = (self._rows.overlap(middle + along * self._sin, rows) for middle, rows in layers)
        shadows = np.empty((len(faces) - 1, count, len(self._view)), np.float32)
        for shadow, ray in zip(shadows, rays, strict=True):
            shadow[:] = (rings @ ray.T.astype("f4")).reshape(count, -1)
        shadows -= shadows.mean(axis=-1, keepdims=True)
        return shadows

    def _unexplained(self, fitted: np.ndarray) -> float:
        return max(np.sum((self._view - fitted) ** 2) / (self._view @ self._view + 1e-30), 1e-9)


def _swing(centres: np.ndarray, angles: np.ndarray) -> float:
    """The radius on which a shadow's centre goes round the axis."""
    return math.hypot(*np.linalg.lstsq(np.c_[np.cos(angles), np.sin(angles)], centres)[0])


def _nonnegative(normal: np.ndarray, target: np.ndarray, steps: int) -> np.ndarray:
    """Non-negative least squares, by ADMM. Importing SciPy's takes 28 MiB for good."""
    normal = normal.astype(np.float64)
    scale = np.sqrt(np.maximum(normal.diagonal(), 1e-6 * normal.max()) + 1e-30)
    inverse = np.linalg.inv(normal / np.outer(scale, scale) + _PULL * np.eye(len(scale)))
    fitted, state = inverse @ (target / scale), np.zeros(len(scale))
    for _ in range(steps):
        state += 1.6 * (fitted + _PULL * (inverse @ abs(state)) - np.maximum(state, 0))
    return np.maximum(state, 0) / scale
