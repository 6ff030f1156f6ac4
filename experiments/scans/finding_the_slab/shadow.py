"""Whether a sample's mean shadow needs more depth than the given slices have.

Noise hides the structure of a soft sample long before its outline. Averaged over a turn, a sample
is nearly a profile along the radius times one in depth. That is fitted to the mean view twice:
with the depths of the given slab, and with as many again around them.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.lamino.solver.coarse import Cells
from nearhit.lamino.solver.survey import survey

_COLUMNS, _ROWS, _RINGS, _STEPS = 40, 48, 40, 300
_INSIDE, _OUTSIDE = 6, 3  # layers in the slab, and beyond each face
_BLUR = 0.5  # pixels beyond a face that count as inside
_ROUNDS, _PIVOTS, _BOLD_PIVOTS = 15, 200, 15
_MOST_DOUBLINGS = 4
_MARGIN = 0.15  # of the thickness, on each side
_GAIN = 40.0  # variances of a block's misfit; the spare layers gain about 6 by chance
_LEFT_OUT = 0.28  # of the sample's mass
# Of the mean view's variance: with more unexplained, it shows no outline, or no sheet's rim.
_OUTLINE, _RIM = 0.2, 0.05


class Comparison(NamedTuple):
    """How a thicker slab explains the mean view."""

    gain: float
    """Over the given slab, in variances of a block's misfit."""
    left_out: float
    """The share of its mass that lies outside the given slab."""
    unexplained: float
    """The share of the mean view's variance that it leaves."""

    def is_decisive(self, sheet: bool) -> bool:
        shown = self.unexplained < (_RIM if sheet else _OUTLINE)
        return shown and self.gain > _GAIN and self.left_out > _LEFT_OUT


def needed_depths(
    still: np.ndarray,
    tilt: float,
    axis: float,
    centre_row: float,
    slab: tuple[float, float],
    sheet: bool,
) -> tuple[float, float] | None:
    """A range of Z that casts the mean view `still`, or None if that between `slab`'s faces may."""
    depths = slab
    for _ in range(_MOST_DOUBLINGS):
        if not compare(still, tilt, axis, centre_row, depths).is_decisive(sheet):
            break
        layers = _layers(depths)
        depths = layers.start, layers.stop
    margin = _MARGIN * (depths[1] - depths[0])
    return None if depths == slab else (depths[0] - margin, depths[1] + margin)


def compare(
    still: np.ndarray, tilt: float, axis: float, centre_row: float, slab: tuple[float, float]
) -> Comparison:
    u, v = np.arange(still.shape[1]) - axis, np.arange(len(still)) - centre_row
    cols = Cells.covering(u[0] - 0.5, u[-1] + 0.5, max(len(u) / _COLUMNS, 1))
    rows = Cells.covering(v[0] - 0.5, v[-1] + 0.5, max(len(v) / _ROWS, 1))
    layers, binning = _layers(slab), cols.overlap(u, 1)
    sin, cos = math.sin(tilt), math.cos(tilt)
    lit = math.hypot(abs(u).max(), (abs(v).max() + abs(layers.centres).max() * cos) / abs(sin))
    wide = {"left", "right"} <= set(survey(still[None], 0).cut_at)
    reach = min(lit, 2 * len(u)) if wide else 1.1 * abs(u).max()
    along, radii = np.linspace(-reach, reach, _STEPS), np.linspace(0, reach, _RINGS)
    distance = np.hypot.outer(u, along)
    rings = np.array([binning @ np.maximum(1 - abs(distance - r) / radii[1], 0) for r in radii])
    rays = rows.overlap(np.add.outer(layers.centres * cos, along * sin), layers.size * cos)
    shadows = np.array([(rings @ layer.T).reshape(_RINGS, -1) for layer in rays.swapaxes(0, 1)])
    # A window or a change in the beam adds the same to every pixel.
    shadows -= shadows.mean(axis=-1, keepdims=True)
    view = (binning @ still.T @ rows.overlap(v, 1).T).ravel()
    view -= view.mean()

    flat = shadows.reshape(-1, len(view))
    normal = (flat @ flat.T).reshape(2 * shadows.shape[:2])
    target, total = shadows @ view, float(view @ view) + 1e-30
    inside = slice(_OUTSIDE, -_OUTSIDE)
    profile, thin = _fit(normal[inside, :, inside], target[inside], np.ones(_INSIDE))
    # A wide sheet's rim looks much like a bevel, so a fit that starts thin tends to stay thin.
    starts = np.pad(profile, _OUTSIDE), np.ones(layers.count)
    profile, thick = max((_fit(normal, target, each) for each in starts), key=lambda fit: fit[1])
    left = max(total - thick, 1e-9 * total)
    left_out = 1 - float(profile[inside].sum() / profile.sum()) if profile.any() else 0.0
    return Comparison((thick - thin) / left * len(view), left_out, left / total)


def _layers(slab: tuple[float, float]) -> Cells:
    low, high = slab[0] - _BLUR, slab[1] + _BLUR
    spare = (high - low) * _OUTSIDE / _INSIDE
    return Cells(low - spare, high + spare, _INSIDE + 2 * _OUTSIDE)


def _fit(normal: np.ndarray, target: np.ndarray, depth: np.ndarray) -> tuple[np.ndarray, float]:
    """The profile in depth, and the energy that it explains, from `[layer, ring]` equations."""
    for _ in range(_ROUNDS):
        radial = _nonnegative(np.einsum("z,zrws,w->rs", depth, normal, depth), depth @ target)
        depth = _nonnegative(radial @ (normal @ radial), target @ radial)
    product = np.outer(depth, radial).ravel()
    fitted = normal.reshape(len(product), -1) @ product
    return depth, float(product @ (2 * target.ravel() - fitted))


def _nonnegative(normal: np.ndarray, target: np.ndarray) -> np.ndarray:
    """Non-negative least squares, by pivoting. Importing SciPy's takes 28 MiB for good."""
    normal = normal + (1e-8 * normal.diagonal().mean() + 1e-30) * np.eye(len(normal))
    free = np.ones(len(target), bool)
    for attempt in range(_PIVOTS):
        x = np.zeros(len(target))
        x[free] = np.linalg.solve(normal[np.ix_(free, free)], target[free])
        wrong = np.flatnonzero(np.where(free, x < 0, normal @ x < target))
        if not len(wrong):
            break
        free[wrong if attempt < _BOLD_PIVOTS else wrong[-1]] ^= True  # one at a time can't cycle
    return np.maximum(x, 0)
