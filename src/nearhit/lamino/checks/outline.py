"""The axis and the roll that the sample's outline shows, where its structure doesn't."""

import math
from typing import NamedTuple

import numpy as np

from nearhit.lamino.checks.agreement import lowest
from nearhit.lamino.checks.sampling import around_the_arc, is_arc, nearest, usual_step

_BANDS = 12  # of rows
_LEAST_OVERLAP = 6  # columns on each side of the axis
_BLOCK = 6  # columns
_SYMMETRIC = 0.25  # the most of the mean view's variance that its mirror image may leave
_RIVAL = 3.0  # how much more every other axis must leave
_FADED = 0.2  # of the width: about an axis this near an edge, most shared columns are in the window
_AIR = 0.1  # of the darkest column's absorption: the most by which the two rims may differ
_EDGES = 1.0, 4.0  # pixels: the Gaussians whose difference keeps edges, and drops noise and shading
_MOST_LEAN = 12  # degrees
_MIRRORED = 0.5  # the most of the edges' power that their mirror image may leave
_LEANS = 0.8  # of the misfit without the lean
_SURELY_LEANS = 25.0  # variances of noise by which a lean must fit better than none


class Estimate(NamedTuple):
    """An axis and its standard error, in columns of the views."""

    axis: float
    error: float


def _mean_view(views: np.ndarray) -> np.ndarray:
    bands = np.array_split(views.mean(axis=0, dtype=np.float64), min(_BANDS, views.shape[1]))
    return np.array([band.mean(axis=0) for band in bands])


def _around(mean: np.ndarray, axis: float) -> np.ndarray:
    """The columns whose mirror image about the axis is on the detector too."""
    return mean[:, max(round(2 * axis) - mean.shape[1] + 1, 0) : round(2 * axis) + 1]


def _less_its_mirror_image(mean: np.ndarray, axis: float) -> np.ndarray:
    columns = np.arange(mean.shape[1])
    mirrored = 2 * axis - columns
    both = (mirrored >= 0) & (mirrored <= columns[-1])
    return np.array([row[both] - np.interp(mirrored[both], columns, row) for row in mean])


def asymmetry(views: np.ndarray, axes: np.ndarray) -> np.ndarray:
    """For each axis, the power by which the mean view differs from its mirror image.

    It is about 1 where only noise makes them differ, and infinite at the detector's very edge.
    """
    mean = _mean_view(views)
    of_pixels = (0.6 * np.median(abs(np.diff(mean, 2)))) ** 2  # with that of the flats
    of_views = np.var(_mean_view(views[::2]) - mean)  # also noise that neighbouring pixels share
    noise = 2 * max(of_pixels, of_views) + 1e-4 * np.mean(mean**2) + 1e-30
    parts = (_less_its_mirror_image(mean, axis) for axis in axes)
    powers = [np.mean(part**2) if part.shape[1] >= _LEAST_OVERLAP else np.inf for part in parts]
    return np.array(powers) / noise


def imbalance(views: np.ndarray, axes: np.ndarray) -> np.ndarray:
    """Like `asymmetry`, but in broad blocks, where a slope shows through far more noise."""
    mean = _mean_view(views)
    mean = np.array([band.mean(axis=0) for band in np.array_split(mean, min(3, len(mean)))])
    noise = 2 * (0.6 * np.median(abs(np.diff(mean, 2)))) ** 2 / _BLOCK
    noise += 1e-4 * np.mean(mean**2) + 1e-30
    block = np.full(_BLOCK, 1 / _BLOCK)
    parts = (_less_its_mirror_image(mean, axis) for axis in axes)
    powers = [
        np.mean([np.convolve(row, block, "valid") ** 2 for row in part])
        if part.shape[1] >= 2 * _BLOCK
        else np.inf
        for part in parts
    ]
    return np.array(powers) / noise


def in_the_air(views: np.ndarray, axes: np.ndarray) -> np.ndarray:
    """Which axes lie beside the sample's shadow, where the views are symmetric but empty."""
    columns = abs(_mean_view(views).mean(axis=0))
    level = np.interp(axes, np.arange(len(columns)), columns) - columns.min()
    return (level < _AIR * np.ptp(columns)) & (np.ptp(columns) > 3 * _AIR * columns.max())


def mirror_axis(views: np.ndarray, angles: np.ndarray) -> Estimate | None:
    """The mean view of a full turn is symmetric about the axis, under any tilt."""
    width = views.shape[2]
    if is_arc(angles):
        return None
    mean = _mean_view(views)
    axes = np.arange(2 * _LEAST_OVERLAP, 2 * (width - _LEAST_OVERLAP) - 1) / 2
    misfits = np.ones(len(axes))
    for index, axis in enumerate(axes):
        part = _around(mean, axis)
        part = part - part.mean(axis=1, keepdims=True)
        misfits[index] -= np.sum(part * part[:, ::-1]) / (np.sum(part**2) + 1e-30)
    return _only_dip(axes, misfits, 0.2)


def overlap_axis(views: np.ndarray, angles: np.ndarray) -> Estimate | None:
    """An untilted turn's axis near an edge, from the few columns that opposite views share.

    The spectra's window fades those columns out, which pulls their axis inwards or hides it.
    """
    width = views.shape[2]
    # Where two views are equally near the opposite angle, take each side in turn.
    nudge = 1e-7 * (-1) ** np.arange(len(angles))
    opposite, off = nearest(angles, angles + np.pi + nudge)
    facing = np.flatnonzero(off <= usual_step(angles))
    if is_arc(angles) or not len(facing):
        return None
    moving = views - views.mean(axis=0)
    one, other = (moving[each].reshape(-1, width) for each in (facing, opposite[facing]))
    powers = np.add.outer(*(np.einsum("ij,ij->j", each, each) for each in (one, other)))
    # Columns i and j are mirror images about the axis (i + j) / 2.
    doubled = np.add.outer(np.arange(width), np.arange(width)).ravel()
    products, powers = (np.bincount(doubled, each.ravel()) for each in (one.T @ other, powers))
    misfits = 1 - 2 * products / (powers + 1e-30)
    found = _only_dip(np.arange(len(misfits)) / 2, misfits, 0.05)
    return found if found and min(found.axis, width - 1 - found.axis) < _FADED * width else None


def _only_dip(axes: np.ndarray, misfits: np.ndarray, error: float) -> Estimate | None:
    """The axis that fits well, if every other one fits far worse."""
    best = int(misfits.argmin())
    dips = np.flatnonzero((misfits[1:-1] < misfits[:-2]) & (misfits[1:-1] <= misfits[2:])) + 1
    rival = misfits[dips[abs(dips - best) > 4]].min(initial=1)
    if best not in dips or misfits[best] > min(_SYMMETRIC, rival / _RIVAL):
        return None
    return Estimate(lowest(axes, misfits), error)


def balance_axis(views: np.ndarray, angles: np.ndarray) -> Estimate | None:
    """The centre of mass of a sample with air on both sides swings about the axis, on any arc."""
    columns = views.mean(axis=1, dtype=np.float64)
    rim = max(columns.shape[1] // 32, 1)
    left, right = columns[:, :rim].mean(axis=1), columns[:, -rim:].mean(axis=1)
    columns -= (left + right)[:, None] / 2
    mean = columns.mean(axis=0)
    shadow = np.flatnonzero(mean > _AIR * mean.max())
    masses = columns.sum(axis=1)
    if not masses.min() > masses.mean() / 2 > 0 or abs(np.mean(left - right)) > _AIR * mean.max():
        return None
    if max(mean[rim], mean[-rim - 1]) > 3 * _AIR * mean.max():
        return None
    columns -= ((masses - masses.mean()) / len(mean))[:, None]  # the noise of the rims
    centres = columns @ np.arange(len(mean)) / masses.mean()
    swing = np.c_[np.ones(len(angles)), np.cos(angles), np.sin(angles)]
    solver = np.linalg.pinv(swing)
    axis = float(solver[0] @ centres)
    scatter = np.std(centres - swing @ solver @ centres) * np.linalg.norm(solver[0])
    error = math.hypot(scatter, 0.2)
    return Estimate(axis, error) if error < 1 and shadow[0] < axis < shadow[-1] else None


class Lean(NamedTuple):
    """A roll in degrees, and the column at which that axis crosses the centre row."""

    roll: float
    axis: float


def mirror_roll(
    views: np.ndarray, angles: np.ndarray, tilt: float, centre_row: float, start: Lean
) -> Lean | None:
    """The line about which the mean of opposite views is symmetric, if it surely isn't `start`."""
    if not is_arc(angles):
        mean = views.mean(axis=0)
    else:
        first = around_the_arc(angles)[0][:1]
        opposite, off = nearest(angles, angles[first] + np.pi)
        if tilt or off[0] > 2 * usual_step(angles):
            return None
        mean = views[np.r_[first, opposite]].mean(axis=0)
    from scipy import ndimage  # slow to import

    fine, broad = (ndimage.gaussian_filter(mean, width, mode="nearest") for width in _EDGES)
    edges, (height, width) = fine - broad, mean.shape
    spline = ndimage.spline_filter(edges)  # straight lines would smooth the noise of a lean away
    points = np.add.outer(1j * np.arange(height), np.arange(width)).astype(np.complex64)

    def misfit(roll: float, axis: float) -> tuple[float, int]:
        pivot = complex(axis, centre_row)
        twins = pivot - (points - pivot).conj() * complex(np.exp(2j * math.radians(roll)))
        other = ndimage.map_coordinates(
            spline, [twins.imag, twins.real], cval=np.nan, prefilter=False
        )
        both = ~np.isnan(other)
        own, other = edges[both], other[both]
        return 1 - float(own @ other / (np.sqrt((own @ own) * (other @ other)) + 1e-30)), len(own)

    roll, axis = start
    rolls, near = np.arange(-_MOST_LEAN, _MOST_LEAN + 1.0), np.arange(-2, 3)
    for step in 1, 0.3, 0.15:
        roll = lowest(rolls, np.array([misfit(each, axis)[0] for each in rolls]))
        axes, rolls = axis + step * near, roll + step / 2 * near
        axis = lowest(axes, np.array([misfit(roll, each)[0] for each in axes]))
    left, pixels = misfit(roll, axis)
    axes = axis + 0.25 * near
    kept = min(misfit(start.roll, each)[0] for each in [start.axis, *axes])
    independent = pixels / (8 * np.pi * _EDGES[0] ** 2)
    sure = left < min(_MIRRORED, _LEANS * kept) and (
        kept - left
    ) * independent > _SURELY_LEANS * max(left, 0.01)
    return Lean(roll, axis) if sure and abs(roll) < _MOST_LEAN - 1 else None
