"""What a changing beam adds to each view of a sample that covers the detector.

A beam that differs from the flats', a plate that leans and a window that turns all add one number
to a whole view, and all harm the volume, so they need not be told apart. Tilted views overlap
around the axis. A coarse volume that is fitted with a free offset for each view therefore shows
the mean that each view would have had. See journal/fitting-the-beam.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from nearhit.lamino.geometry import is_full_turn
from nearhit.lamino.solver.coarse import Cells, Projector

_COARSER = 2  # than the margin's cells, which do no better and take several times as long
_ITERATIONS = 20
_ROUNDING = 1e-5  # an attenuation
_LAYER_FREEDOM = 0.1
"""How readily a layer changes by itself. Layers that slope against each other mimic an offset."""
_EVIDENCE = 0.33, 0.4
"""Steady scans give up to the first, and are left alone. From the second, the fit counts fully."""
_SMOOTH_EVIDENCE = 2.0, 2.5
"""The same for the offsets' smooth course, against the broad part of the misfit."""
_NOT_CLOSING = 0.015, 0.035
"""Shares of the offsets' variance that don't repeat: a sample's most, and a beam's least."""
_SAGGING = 0.85, 0.95
"""Of the way from the mean offset to the least: from here on, the flats had the strongest beam."""


class KnownBeam(NamedTuple):
    """Some views that had the flats' beam, and whether the user says that it then changed."""

    views: tuple[int, ...]
    changes: bool = False


class ViewMeans(NamedTuple):
    """The mean attenuation under a steady beam at some angles, and how far to go towards it."""

    angles: np.ndarray
    means: np.ndarray
    share: float
    offsets: np.ndarray
    """What the views at those angles have beyond their `means`."""

    @property
    def notice(self) -> str:
        beam = np.exp(-self.share * self.offsets)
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
        for frame, view, mean in zip(frames, seen, wanted, strict=True):
            frame += np.float32(self.share * (mean - view.mean(axis=1).mean(dtype=np.float64)))


def fit_means(
    fine: Projector, tilt: float, far: float, angles: np.ndarray, views: np.ndarray, beam: KnownBeam
) -> ViewMeans | None:
    """None if the beam seems steady.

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
    evidence = math.inf if beam.changes else _evidence(offsets, angles, misfit, by_layers)
    smooth = np.interp(_smooth_evidence(offsets, angles, misfit), _SMOOTH_EVIDENCE, (0, 1))
    if not (share := float(max(np.interp(evidence, _EVIDENCE, (0, 1)), smooth))) > 0:
        return None
    offsets -= _zero_of(offsets, angles, slice(-len(beam.views), None))
    return ViewMeans(angles, views.mean(axis=(1, 2)) - offsets, share, offsets)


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
        together = gradient.mean(axis=1, keepdims=True)
        preferred = together + _LAYER_FREEDOM * (gradient - together)
        size = float(np.vdot(gradient, preferred))
        direction = preferred + size / before * direction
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
    rest = _beside_harmonics(offsets, angles, [0, 1])
    parts = (offsets - rest, by_layers), (rest, _without_offsets(misfit))
    return math.hypot(*(part.std() / max(cause.std(), _ROUNDING) for part, cause in parts))


def _smooth_evidence(offsets: np.ndarray, angles: np.ndarray, misfit: np.ndarray) -> float:
    """The size of the offsets' slow change beside a cosine, against the misfit's broadest waves.

    Fine, strong detail such as a board's traces leaves a large misfit, but it averages out of a
    view's offset as it does out of those waves.
    """
    rest, rough = (_beside_harmonics(offsets, angles, [*range(count)]) for count in (2, 4))
    across, down = map(_broad_waves, misfit.shape[1:])
    waves = (across @ misfit @ down.T).reshape(len(misfit), -1)[:, 1:]
    return float((rest - rough).std() / max(waves.std(), _ROUNDING)) if waves.size else 0.0


def _broad_waves(count: int) -> np.ndarray:
    """Weights for the mean of so many pixels, and for two cosines that pass as much noise."""
    waves = np.cos(np.pi * np.outer(np.arange(min(3, count)), np.arange(count) + 0.5) / count)
    return np.asarray(waves / np.linalg.norm(waves, axis=1, keepdims=True) / math.sqrt(count))


def _beside_harmonics(values: np.ndarray, angles: np.ndarray, orders: list[int]) -> np.ndarray:
    turns = np.outer(angles, orders)
    waves = np.hstack([np.cos(turns), np.sin(turns)])
    return np.asarray(values - waves @ np.linalg.lstsq(waves, values, rcond=1e-6)[0])


def _zero_of(offsets: np.ndarray, angles: np.ndarray, known: slice) -> float:
    """The offset that counts as none. It decides only the volume's mean density.

    That is the one beside the flats. But offsets that close on themselves as the stage turns, and
    are not least there, are the sample's: a leaning plate is as thick as their mean says, and
    a window is no part of the slab.
    """
    change = offsets - offsets.mean()
    if not change.min() < 0:
        return float(offsets.mean())

    def closes(orders: list[int], times: int) -> float:
        """From 0 to 1: whether these harmonics, which repeat so many `times` a turn, fit."""
        left = _beside_harmonics(change, angles, orders).var() / change.var()
        return float(np.interp(left, _NOT_CLOSING, (1, 0))) * is_full_turn(times * angles)

    at_flats, lean, window = change[known].mean(), closes([0, 1], 1), closes([0, 2, 4], 2)
    by_sample = (1 - max(lean, window)) * at_flats + window * is_full_turn(angles) * change.min()
    sags = np.interp(at_flats / change.min(), _SAGGING, (0, 1))
    return float(offsets.mean() + sags * at_flats + (1 - sags) * by_sample)
