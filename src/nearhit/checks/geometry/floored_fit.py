"""How well a volume without negative values fits the views about an axis.

Part of a turn measures most rays once, so any axis fits some volume. But about a wrong one that
volume has dark arcs in the air. journal/decisions/geometry/axis-by-residual.md has the figures.
"""

import math

import numpy as np

from nearhit.checks.geometry.layers import LANES, Layers
from nearhit.checks.geometry.refit import cosines
from nearhit.checks.geometry.sampling import around_the_arc, binned_by
from nearhit.stages.roll import upright

_MOST_VOXELS = 1_000_000
_MOST_VIEWS = 96
_MOST_VALUES = 2_000_000  # in the views
_FEWEST_ROWS = 6
_REACH_WIDTHS = 0.55
_SPARE_LAYERS = 1
_ITERATIONS = 16
_POWER_STEPS = 2
_STEP_SHARE = 0.7  # of the step that the power method allows, which overrates it
_BLUR_PIXELS = 0.7


def _binning(shape: tuple[int, int], tilt: float, rows: tuple[float, float]) -> int:
    """That of the fit, for views of this shape and a sample between these rows."""
    area = (2 * _REACH_WIDTHS * shape[1]) ** 2
    thinnest = math.sqrt(area * LANES / _MOST_VOXELS)
    whole = (area * (rows[1] - rows[0]) / _MOST_VOXELS) ** (1 / 3) if tilt else 0
    return math.ceil(max(thinnest, whole))


def floored_misfit(
    views: np.ndarray,
    angles: np.ndarray,
    tilt: float,
    roll: float,
    axis: float,
    rows: tuple[float, float],
) -> float:
    """The share of the views' energy that the fit leaves. Angles are in radians.

    The sample lies between `rows`, where its faces cross the axis. It is 1 if too few rows see it.
    """
    factor, (_, height, width) = _binning(views.shape[1:], tilt, rows), views.shape
    if tilt and (height // factor < _FEWEST_ROWS or rows[1] < 0 or rows[0] > height - 1):
        return 1.0
    pixels = (width // factor) * (height // factor if tilt else LANES)
    count = min(len(angles), _MOST_VIEWS, _MOST_VALUES // pixels)
    chosen = around_the_arc(angles)[0][np.arange(count) * len(angles) // count]
    frames = (upright(views[view][None], axis, roll)[0] for view in chosen)
    small = np.array([_shrunk(frame, factor, tilt).T for frame in frames], np.float32)
    angles, (_, width, height) = angles[chosen], small.shape
    low, high, column = ((at + 0.5) / factor - 0.5 for at in (*rows, axis))
    depths = range(round(low) - _SPARE_LAYERS, round(high) + 1 + _SPARE_LAYERS)
    reach = math.ceil(_REACH_WIDTHS * width)
    layers = Layers(
        (width, height), depths if tilt else range(height), reach, math.sin(tilt), column
    )
    frequencies, basis = cosines(width)
    gains = (frequencies + np.pi / width) * np.exp(-((frequencies * _BLUR_PIXELS) ** 2))
    ramp = (basis.T * gains @ basis).astype(np.float32)

    probe = layers.adjoint(ramp @ small, angles)
    for _ in range(_POWER_STEPS):
        probe /= np.linalg.norm(probe) + 1e-30
        probe = layers.adjoint(ramp @ layers.forward(probe, angles), angles)
    step = _STEP_SHARE / (float(np.linalg.norm(probe)) + 1e-30)
    del probe

    volume, ahead = layers.zeros(), layers.zeros()
    for done in range(_ITERATIONS):  # FISTA
        ahead += layers.adjoint(step * ramp @ (small - layers.forward(ahead, angles)), angles)
        np.maximum(ahead, 0, out=ahead)
        volume, ahead = ahead, volume
        ahead -= volume
        ahead *= -done / (done + 3)
        ahead += volume
    left = small - layers.forward(volume, angles)
    return float(np.vdot(left, ramp @ left) / (np.vdot(small, ramp @ small) + 1e-30))


def _shrunk(frame: np.ndarray, factor: int, tilt: float) -> np.ndarray:
    """Untilted, the mean of any rows is the view of the mean of their slices."""
    if tilt:
        return binned_by(frame, factor)
    bands = [band.mean(axis=0) for band in np.array_split(frame, min(len(frame), LANES))]
    width = frame.shape[1] // factor
    return np.asarray(np.array(bands)[:, : width * factor].reshape(-1, width, factor).mean(axis=2))
