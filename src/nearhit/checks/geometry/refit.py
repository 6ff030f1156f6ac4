"""How well a small volume that is fitted under a geometry foretells the views that it wasn't given.

Unlike the views' agreement, this knows where the detector ends, what an arc's mean view holds, and
how thin the slab is. So it is sharper and far less biased, but takes ten times as long.
"""

import math

import numpy as np

from nearhit.checks.geometry.layers import Layers
from nearhit.checks.geometry.sampling import around_the_arc, binned_by
from nearhit.stages.roll import upright

_COLUMNS, _VIEWS, _VOXELS, _WEIGHTS = 80, 96, 1_000_000, 2_000_000  # the most
_FEWEST_COLUMNS, _FEWEST_ROWS, _FEWEST_VIEWS = 20, 6, 32
_REACH_IN_VIEW, _REACH = 0.55, 2.0  # widths from the axis
_HELD_OUT = 4  # one view in so many
_STRIPS = 4  # of a view, since a lattice shows in only a few views
_ITERATIONS, _PATIENCE = 15, 2
_BLUR = 0.7  # pixels; finer detail is aliased
_NOISE, _SIGNAL = 2.6, 0.15  # radians a pixel above which all is noise, and the least share of it


class Refit:
    """Fits to a binned part of `views`, which is the same under each geometry. Not thread-safe.

    The sample lies between `rows` of the views, where its faces cross the axis. If the detector
    cuts its shadow, it reaches as far as the rays of about this `tilt` do. Angles are in radians.
    """

    def __init__(
        self,
        views: np.ndarray,
        angles: np.ndarray,
        rows: tuple[float, float],
        is_cut: bool,
        tilt: float,
    ) -> None:
        count, height, width = views.shape
        low, high = rows
        reach = _REACH_IN_VIEW * width
        if is_cut:
            lit = max(height - low, high) / max(abs(math.sin(tilt)), 0.01)
            reach = min(math.hypot(width, 1.2 * lit), _REACH * width)
        voxels = (2 * reach) ** 2 * (high - low + 2)
        self.factor = f = math.ceil(max(width / _COLUMNS, (voxels / _VOXELS) ** (1 / 3)))
        self._reach = math.ceil(reach / f) + 1
        first, end = round(self._binned(low)), round(self._binned(high)) + 1
        self._layers = range(first, end)
        self._shape = width // f, height // f
        weights = self._shape[0] * 2 * (2 * self._reach + height // f + end - first)
        count = min(count, _VIEWS, max(_WEIGHTS // weights, _FEWEST_VIEWS))
        self.is_enough = (
            count >= _FEWEST_VIEWS and width // f >= _FEWEST_COLUMNS and height // f >= _FEWEST_ROWS
        )
        chosen = around_the_arc(angles)[0][np.arange(count) * len(angles) // count]
        is_held = np.arange(count) % _HELD_OUT == _HELD_OUT // 2
        chosen, self._fitted = np.r_[chosen[~is_held], chosen[is_held]], int(np.sum(~is_held))
        self._views, self._chosen, self._angles = views, chosen, angles[chosen]

    def misfits(self, tilt: float, roll: float, axis: float) -> np.ndarray:
        """What is left of each strip of the held-out views, as a share of their mean energy."""
        views = np.array(
            [
                binned_by(upright(self._views[at][None], axis, roll)[0], self.factor).T
                for at in self._chosen
            ],
            np.float32,
        )
        # The mean view holds the detector's flaws, so neither the data nor the model keeps it.
        views -= views[: self._fitted].mean(axis=0)
        across, down = whitening_filters(views)
        layers = Layers(self._shape, self._layers, self._reach, math.sin(tilt), self._binned(axis))
        views = across @ views @ down
        left, held = views[: self._fitted].copy(), views[self._fitted :]
        best = _by_strip(held)
        energy, foretold, idle = best.mean() + 1e-30, np.zeros_like(held), 0
        direction, before = layers.zeros(), 1.0
        for _ in range(_ITERATIONS):  # conjugate gradients
            gradient = layers.adjoint(across @ left @ down, self._angles[: self._fitted])
            if not (size := float(np.vdot(gradient, gradient))):
                break
            direction *= size / before
            direction += gradient
            shadows = across @ layers.forward(direction, self._angles) @ down
            shadows -= shadows[: self._fitted].mean(axis=0)
            shadows *= size / (np.sum(shadows[: self._fitted] ** 2) + 1e-30)
            left -= shadows[: self._fitted]
            foretold += shadows[self._fitted :]
            # In a faint scan even the first step fits mostly noise, and foretells best if shrunk.
            share = np.clip(np.vdot(foretold, held) / (np.vdot(foretold, foretold) + 1e-30), 0, 1)
            misfits = _by_strip(held - share * foretold)
            best, idle = (misfits, 0) if misfits.sum() < best.sum() else (best, idle + 1)
            if idle == _PATIENCE:
                break
            before = size
        return best / energy

    def _binned(self, position: float) -> float:
        return (position + 0.5) / self.factor - 0.5


def _by_strip(views: np.ndarray) -> np.ndarray:
    strips = np.array_split(views**2, _STRIPS, axis=1)
    return np.concatenate([each.sum(axis=(1, 2), dtype=np.float64) for each in strips])


def whitening_filters(views: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Across and down `[view, col, row]`. They whiten a sample's spectrum, and damp mere noise."""
    _, width, height = views.shape
    (ku, across), (kv, down) = cosines(width), cosines(height)
    power = np.mean((across @ views @ down.T) ** 2, axis=0)[3:]
    k = np.hypot.outer(ku[3:], kv)
    noise = np.median(power[k > _NOISE])
    radii = np.arange(0.3, 2.2, 0.1)
    rings = (abs(k - radius) < 0.1 for radius in radii)
    signal = np.array([np.sum(power[ring] - noise) / max(ring.sum(), 1) for ring in rings])
    highest = radii[signal > min(_SIGNAL * noise, signal.max() / 3)].max(initial=radii[0])
    blur = max(_BLUR, 1 / highest)
    # The lowest frequencies across are the beam's shading and flicker.
    ramp = np.sqrt(ku) * (1 - np.exp(-((ku * width / 8) ** 2)))
    one, other = (
        (basis.T * (gain * np.exp(-((each * blur) ** 2) / 2)) @ basis).astype(np.float32)
        for basis, each, gain in ((across, ku, ramp), (down, kv, 1))
    )
    return one, other


def cosines(size: int) -> tuple[np.ndarray, np.ndarray]:
    """The frequencies of the cosine transform, and its orthogonal matrix."""
    k = np.pi * np.arange(size) / size
    basis = np.cos(np.outer(k, np.arange(size) + 0.5))
    return k, (basis / np.linalg.norm(basis, axis=1, keepdims=True)).astype(np.float32)
