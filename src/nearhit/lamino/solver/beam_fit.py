"""What a changing beam adds to each view of a sample that covers the detector.

The user has said that the beam changed. Tilted views overlap around the axis, so a coarse volume
that is fitted with a free offset for each view shows the mean that each would have had.
See journal/decisions/reading/fitting-the-beam.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from nearhit.lamino.solver.coarse import Projector

_ITERATIONS = 20
_ROUNDING = 1e-5  # an attenuation
_LIGHTEST = 0.03  # of a view's pixels: between its parts, a plate absorbs alike from all sides
_COSINE_OVER_REST = 1.5  # how much more the lightest parts wander by a cosine than otherwise


KnownBeam = tuple[int, ...]
"""Some views that had the flats' beam."""


class ViewMeans(NamedTuple):
    """The mean attenuation under a steady beam at some angles."""

    angles: np.ndarray
    means: np.ndarray
    offsets: np.ndarray
    """What the views at those angles have beyond their `means`."""

    @property
    def notice(self) -> str:
        beam = np.exp(-self.offsets)
        return (
            f"fitted each projection's beam as {beam.min():.1%} to {beam.max():.1%} of the flats'; "
            "--beam steady leaves it as it is"
        )

    def restore(
        self, frames: np.ndarray, angles: ArrayLike, upright: np.ndarray | None = None
    ) -> None:
        """Add one number to each of the frames, in place. Thread-safe.

        Frames that are still shifted or rolled need their `upright` copies.
        """
        seen = frames if upright is None else upright
        wanted = np.interp(np.asarray(angles), self.angles, self.means, period=2 * math.pi)
        for frame, view, mean in zip(frames, seen, wanted, strict=True):
            frame -= np.float32(view.mean(axis=1).mean(dtype=np.float64) - mean)


def fit_means(
    projector: Projector, angles: np.ndarray, views: np.ndarray, beam: KnownBeam
) -> ViewMeans:
    """`views[angle, col, row]` are on the projector's detector, and end with the known `beam`'s."""
    misfit, by_layers = _solve(projector, angles, views)
    feigned = math.hypot(_broad_size(misfit), _broad_size(by_layers))
    offsets = _with_lightest_parts(misfit.mean(axis=(1, 2)), angles, feigned, views)
    offsets -= offsets[-len(beam) :].mean()
    return ViewMeans(angles, views.mean(axis=(1, 2)) - offsets, offsets)


def _with_lightest_parts(
    offsets: np.ndarray, angles: np.ndarray, feigned: float, views: np.ndarray
) -> np.ndarray:
    """Better offsets. The overlap of views leaves their cosine open by about `feigned`.

    The views' lightest parts show it too, as well as they follow the rest. Each of the two cosines
    counts by its precision.
    """
    apart = np.quantile(views, _LIGHTEST, axis=(1, 2)) - offsets
    waves = np.c_[np.ones(len(angles)), np.cos(angles), np.sin(angles)]
    cosine = waves @ np.linalg.lstsq(waves, apart, rcond=1e-6)[0]
    error = max(_COSINE_OVER_REST * float((apart - cosine).std()), _ROUNDING)
    return np.asarray(offsets + (cosine - apart.mean()) / (1 + (error / feigned) ** 2))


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


def _broad_size(views: np.ndarray) -> float:
    """The size of the views' broadest waves, beside their means."""
    across, down = map(_broad_waves, views.shape[1:])
    waves = (across @ views @ down.T).reshape(len(views), -1)[:, 1:]
    return max(float(waves.std()) if waves.size else 0.0, _ROUNDING)


def _broad_waves(count: int) -> np.ndarray:
    """Weights for the mean of so many pixels, and for two cosines that pass as much noise."""
    waves = np.cos(np.pi * np.outer(np.arange(min(3, count)), np.arange(count) + 0.5) / count)
    return np.asarray(waves / np.linalg.norm(waves, axis=1, keepdims=True) / math.sqrt(count))
