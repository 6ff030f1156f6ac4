"""What a changing beam adds to each view of a sample that covers the detector.

A beam that differs from the flats', a plate that leans and a window that turns all add one number
to a whole view, and all harm the volume, so they need not be told apart. Tilted views overlap
around the axis. A coarse volume that is fitted with a free offset for each view therefore shows
the mean that each view would have had. See journal/decisions/reading/fitting-the-beam.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from nearhit.errors import NearhitError
from nearhit.lamino.solver.beam_level import Errors, beside_harmonics, find_level
from nearhit.lamino.solver.coarse import Cells, Projector

_COARSER = 2  # than the margin's cells, which do no better and take several times as long
_ITERATIONS = 20
_ROUNDING = 1e-5  # an attenuation
_EVIDENCE = 0.33, 0.4
"""Steady scans give up to the first, and are left alone. From the second, the fit counts fully."""
_SMOOTH_EVIDENCE = 2.0, 2.5
"""The same for the offsets' smooth course, against the broad part of the misfit."""
_DRIFT_EVIDENCE = 3.0, 3.5
"""The same for a straight drift or a cosine, against what the sample could feign."""
_EVEN_EVIDENCE = 1.2, 1.5
"""The same, if the drift is even over the frame."""
_UNEVEN = 0.5, 0.6
"""Shares of a drift by which its quarters stray: an even one's most, and an uneven one's least."""
_BEYOND_DRIFT = 1.0, 1.25
"""Limits like `_EVIDENCE` for what a straight drift leaves of the offsets."""
_LIGHTEST = 0.03  # of a view's pixels: between its parts, a plate absorbs alike from all sides
_COSINE_OVER_REST = 1.5  # how much more the lightest parts wander by a cosine than otherwise


class KnownBeam(NamedTuple):
    """Some views that had the flats' beam, and whether the user says that it then changed."""

    views: tuple[int, ...]
    changes: bool = False
    asks: bool = True
    """Whether to stop if a lean explains the views as well as a beam, or to go on.

    The views are then left alone, unless they look most like a lean's.
    """


class Drift(NamedTuple):
    """An attenuation that grows evenly as the stage turns: by `rate` a radian, from `start`."""

    rate: float
    start: float

    def at(self, angles: ArrayLike) -> np.ndarray:
        return np.asarray(self.rate * (np.asarray(angles) - self.start))


class ViewMeans(NamedTuple):
    """The mean attenuation under a steady beam at some angles, and how far to go towards it."""

    angles: np.ndarray
    means: np.ndarray
    share: float
    offsets: np.ndarray
    """What the views at those angles have beyond their `means`."""
    drift: Drift
    """What is taken out for the rest of the way."""

    @property
    def notice(self) -> str:
        beam = np.exp(-self.share * self.offsets - (1 - self.share) * self.drift.at(self.angles))
        return (
            "fitted each projection's brightness, which a changing beam or a leaning plate made "
            f"{beam.min():.1%} to {beam.max():.1%} of the flats'; --beam steady leaves it as it is"
        )

    def restore(
        self, frames: np.ndarray, angles: ArrayLike, upright: np.ndarray | None = None
    ) -> None:
        """Add one number to each of the frames, in place. Thread-safe.

        Frames that are still shifted or rolled need their `upright` copies.
        """
        seen = frames if upright is None else upright
        wanted = np.interp(np.asarray(angles), self.angles, self.means, period=2 * math.pi)
        drifts = self.drift.at(angles)
        for frame, view, mean, drift in zip(frames, seen, wanted, drifts, strict=True):
            offset = view.mean(axis=1).mean(dtype=np.float64) - mean
            frame -= np.float32(self.share * offset + (1 - self.share) * drift)


def fit_means(
    fine: Projector, tilt: float, far: float, angles: np.ndarray, views: np.ndarray, beam: KnownBeam
) -> ViewMeans | None:
    """None if the beam seems steady. Raises if the density depends on what the views don't show.

    `views[angle, col, row]` are on the `fine` detector, and end with those of the known `beam`.
    """
    lateral, depth, cols, rows = (
        Cells.covering(cells.start, cells.stop, _COARSER * cells.size)
        for cells in (fine.lateral, fine.depth, fine.cols, fine.rows)
    )
    across = cols.overlap(fine.cols.centres, fine.cols.size).astype(np.float32)
    down = rows.overlap(fine.rows.centres, fine.rows.size).astype(np.float32)
    projector = Projector(lateral, depth, cols, rows, tilt, far)
    misfit, by_layers = _solve(projector, angles, across @ views @ down.T)
    offsets = misfit.mean(axis=(1, 2))
    share = 1.0 if beam.changes else _share(offsets, angles, misfit, by_layers)
    offsets, errors = _with_lightest_parts(offsets, angles, _feigned(misfit, by_layers), views)
    share = max(share, _has_cosine(offsets, angles, errors, views))
    rate, is_drift = _straight_drift(offsets, angles, errors, views)
    known = slice(-len(beam.views), None)
    drift = Drift(is_drift * rate, float(angles[known].mean()))
    if not beam.changes:
        # A drift is found more precisely than each view's own offset, so those must be needed.
        left = np.std(_cosine_and_rest(offsets - rate * angles, angles), axis=1) / errors
        share += is_drift * (float(np.interp(left.max(), _BEYOND_DRIFT, (0, 1))) - share)
    if not (share > 0 or is_drift > 0):
        return None
    level = find_level(offsets, angles, known, errors, float(views.mean()), tilt, beam.changes)
    if level.doubt and not (beam.asks or level.leans):
        return None
    if level.doubt and beam.asks:
        raise NearhitError(
            f"the projections' brightness changes by {-np.expm1(-np.ptp(offsets)):.0%}, and no air "
            "shows whether the beam changed or the plate leans. The volume's density differs by "
            f"{level.doubt:.0%} between the two. Pass --beam steady to leave the projections as "
            "they are, or --beam changing to scale them to the flats' beam"
        )
    share += level.leans * is_drift * (1 - share)  # a lean is no line, and has its own level
    offsets -= level.zero
    return ViewMeans(angles, views.mean(axis=(1, 2)) - offsets, share, offsets, drift)


def _with_lightest_parts(
    offsets: np.ndarray, angles: np.ndarray, errors: Errors, views: np.ndarray
) -> tuple[np.ndarray, Errors]:
    """Better offsets, and their errors.

    The overlap of views leaves the offsets' cosine open. The views' lightest parts show it too,
    as well as they follow the rest. Each of the two cosines counts by its precision.
    """
    apart, rest = _cosine_and_rest(np.quantile(views, _LIGHTEST, axis=(1, 2)) - offsets, angles)
    error = max(_COSINE_OVER_REST * float(rest.std()), _ROUNDING)
    weight = 1 / (1 + (error / errors.cosine) ** 2)
    return offsets + weight * apart, errors._replace(cosine=errors.cosine * math.sqrt(1 - weight))


def _straight_drift(
    offsets: np.ndarray, angles: np.ndarray, errors: Errors, views: np.ndarray
) -> tuple[float, float]:
    """The offsets' rise for each radian, and from 0 to 1 whether it exceeds their errors."""
    cosine, rest = _cosine_and_rest(angles, angles)
    weights = cosine / errors.cosine**2 + rest / errors.rest**2
    if not (precision := float(np.mean(weights * (cosine + rest)))) > 0:
        return 0.0, 0.0
    rate = float(np.mean(weights * offsets)) / precision
    evidence = abs(rate) * math.sqrt(precision)
    alone, if_even = (np.interp(evidence, at, (0, 1)) for at in (_DRIFT_EVIDENCE, _EVEN_EVIDENCE))
    return rate, float(max(alone, if_even and if_even * _is_even(rate * angles, views)))


def _has_cosine(
    offsets: np.ndarray, angles: np.ndarray, errors: Errors, views: np.ndarray
) -> float:
    """From 0 to 1: whether the offsets' cosine exceeds its error, and is even over the frame."""
    cosine, _ = _cosine_and_rest(offsets, angles)
    exceeds = float(np.interp(cosine.std() / errors.cosine, _DRIFT_EVIDENCE, (0, 1)))
    return exceeds and exceeds * _is_even(cosine, views)


def _is_even(course: np.ndarray, views: np.ndarray) -> float:
    """From 0 to 1: whether the lightest parts follow that course in each quarter of the frame.

    A beam dims all four alike, whereas a sample's large parts turn from one into the next.
    """
    halves = np.array_split(views, min(2, views.shape[1]), axis=1)
    quarters = [part for half in halves for part in np.array_split(half, 2, axis=2) if part.size]
    lightest = np.array([np.quantile(part, _LIGHTEST, axis=(1, 2)) for part in quarters])
    follows = np.polyfit(course - course.mean(), lightest.T, 1)[0]
    return float(np.interp(np.sqrt(np.mean((follows - 1) ** 2)), _UNEVEN, (1, 0)))


def _share(
    offsets: np.ndarray, angles: np.ndarray, misfit: np.ndarray, by_layers: np.ndarray
) -> float:
    """From 0 to 1: whether the offsets are more than a steady scan's."""
    whole = np.interp(_evidence(offsets, angles, misfit, by_layers), _EVIDENCE, (0, 1))
    smooth = np.interp(_smooth_evidence(offsets, angles, misfit), _SMOOTH_EVIDENCE, (0, 1))
    return float(max(whole, smooth))


def _without_offsets(views: np.ndarray) -> np.ndarray:
    return np.asarray(views - (views.mean(axis=(1, 2), keepdims=True) - views.mean()))


def _solve(
    projector: Projector, angles: np.ndarray, views: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Conjugate gradients from a uniform slab, on the misfit without each view's offset.

    Gives the whole misfit, and the shadow of the volume's differences between layers.
    """
    turn = projector.turn(angles)
    slab = np.ones((len(projector.centres) ** 2, projector.depth.count), np.float32)
    shadow = projector.forward(turn, slab)
    misfit = views - shadow * (views.mean() / (shadow.mean() or 1))
    change, direction, before = np.zeros_like(slab), np.zeros_like(slab), 1.0
    for _ in range(_ITERATIONS):
        gradient = projector.adjoint(turn, _without_offsets(misfit))
        size = float(np.vdot(gradient, gradient))
        direction = gradient + size / before * direction
        shadow = projector.forward(turn, direction)
        if not (size and (energy := float(np.square(_without_offsets(shadow)).sum()))):
            break
        change += size / energy * direction
        misfit, before = misfit - size / energy * shadow, size
    return misfit, projector.forward(turn, change - change.mean(axis=1, keepdims=True))


def _evidence(
    offsets: np.ndarray, angles: np.ndarray, misfit: np.ndarray, by_layers: np.ndarray
) -> float:
    """The size of the offsets, against what the sample could feign.

    Layers that differ can feign a cosine of the angle, and detail that the fit lacks the rest.
    """
    rest = beside_harmonics(offsets, angles, [0, 1])
    parts = (offsets - rest, by_layers), (rest, _without_offsets(misfit))
    return math.hypot(*(part.std() / max(cause.std(), _ROUNDING) for part, cause in parts))


def _smooth_evidence(offsets: np.ndarray, angles: np.ndarray, misfit: np.ndarray) -> float:
    """The size of the offsets' slow change beside a cosine, against the misfit's broadest waves.

    Fine, strong detail such as a board's traces leaves a large misfit, but it averages out of a
    view's offset as it does out of those waves.
    """
    rest, rough = (beside_harmonics(offsets, angles, [*range(count)]) for count in (2, 4))
    return float((rest - rough).std() / _broad_size(misfit))


def _cosine_and_rest(values: np.ndarray, angles: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The part of the values' change that is a cosine of the angle, and the other part."""
    rest = beside_harmonics(values, angles, [0, 1])
    return values - values.mean() - rest, rest


def _feigned(misfit: np.ndarray, by_layers: np.ndarray) -> Errors:
    """The errors of offsets that come from the overlap of views alone."""
    rest = _broad_size(misfit)
    return Errors(math.hypot(rest, _broad_size(by_layers)), rest)


def _broad_size(views: np.ndarray) -> float:
    """The size of the views' broadest waves, beside their means."""
    across, down = map(_broad_waves, views.shape[1:])
    waves = (across @ views @ down.T).reshape(len(views), -1)[:, 1:]
    return max(float(waves.std()) if waves.size else 0.0, _ROUNDING)


def _broad_waves(count: int) -> np.ndarray:
    """Weights for the mean of so many pixels, and for two cosines that pass as much noise."""
    waves = np.cos(np.pi * np.outer(np.arange(min(3, count)), np.arange(count) + 0.5) / count)
    return np.asarray(waves / np.linalg.norm(waves, axis=1, keepdims=True) / math.sqrt(count))
