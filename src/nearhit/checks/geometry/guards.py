"""Whether structure goes on beyond the faces of a given slab.

The slab is solved with guard layers beyond each face, once from the odd views and once from the
even ones. Their noise is unrelated, so the product of the two volumes is the energy of real
structure. A solve leaves under a fifth of a face's energy in the next layer, where a backprojection
blurs it over many. journal/decisions/geometry/guard-layers.md has the figures.
"""

import math
from concurrent.futures import Executor

import numpy as np

from nearhit.checks.geometry.layers import LANES, Layers
from nearhit.checks.geometry.refit import whitening_filters
from nearhit.checks.geometry.sampling import around_the_arc, binned_by, usual_step
from nearhit.parallel import parallel_map, threads_of
from nearhit.stages.roll import upright

_GUARD_LAYERS = 5
_JUDGED_LAYERS = 2  # of those; the others show the energy of an empty layer
_FACE_LAYERS = 4  # inside a face, whose strongest the guards are compared with
_MOST_LAYERS = 3 * LANES - 2 * _GUARD_LAYERS - 1
_MOST_COLUMNS = 80
_MOST_VOXELS = 1_500_000
_MOST_VIEWS = 200
_FEWEST_COLUMNS = 20
_FEWEST_ROWS = 6
_FEWEST_VIEWS = 32
_ITERATIONS = 4
_COARSE_PIXELS = 2.0  # the blur whose result is taken out of each layer; it is blurred in depth too
_LEAST_DEVIATIONS = 4.0
_GHOST_SHARE = 0.08  # of the strongest layer's energy, which its ghosts stay under
_GHOSTLY_VIEWS = 144  # with fewer, they grow in proportion
_UNEVEN_STREAKS = 0.5  # of their energy, by which it at least differs from layer to layer
_FADED_SHARE = 0.5  # of the judged guards' energy, in the others
_CORRELATED_VOXELS = 4.0  # that share their noise

CUT_SHARE = 0.25
"""The `overhang` from which the slab cuts the sample."""


def overhang(
    views: np.ndarray,
    angles: np.ndarray,
    tilt: float,
    roll: float,
    axis: float,
    rows: tuple[float, float],
    must_fade: bool,
    pool: Executor | None = None,
) -> float:
    """The energy beyond a face as a share of that just inside, from 0 to 1, for the worse face.

    The faces cross the axis at these `rows` of the views. Angles are in radians. It is 0 if the
    views are too small or too noisy to tell. With `must_fade`, a face counts only if the energy
    ends within its guards: a plain outline, or an arc, can spread some over all of them.
    """
    factor = math.ceil((rows[1] - rows[0]) / _MOST_LAYERS)
    low, high, column = ((at + 0.5) / factor - 0.5 for at in (*rows, axis))
    depths = np.arange(math.floor(low + 0.5) - _GUARD_LAYERS, math.ceil(high + 0.5) + _GUARD_LAYERS)
    height, width = (size // factor for size in views.shape[1:])
    columns = min(width, _MOST_COLUMNS)
    left = int(np.clip(round(column - columns / 2), 0, width - columns))
    radius = max(column - left, left + columns - column)
    margin = math.ceil(radius * abs(math.sin(tilt)))
    top, bottom = max(int(depths[0]) - margin, 0), min(int(depths[-1]) + 1 + margin, height)
    order, along = around_the_arc(angles)
    # Repeated views would give both halves the same streaks.
    order = order[np.diff(along, prepend=-np.inf) > usual_step(angles) / 4]
    count = min(len(order), _MOST_VIEWS)
    if count < _FEWEST_VIEWS or columns < _FEWEST_COLUMNS or bottom - top < _FEWEST_ROWS:
        return 0.0

    chosen = order[np.arange(count) * len(order) // count]
    window = np.empty((count, columns, bottom - top), np.float32)
    for out, view in zip(window, chosen, strict=True):
        frame = binned_by(upright(views[view][None], axis, roll)[0], factor)
        out[:] = frame[top:bottom, left : left + columns].T
    window -= window.mean(axis=0)

    widest = math.sqrt(_MOST_VOXELS / (LANES * math.ceil(len(depths) / LANES))) / 2
    lit = (len(depths) + margin) / abs(math.sin(tilt))
    reach = int(max(min(math.hypot(radius, lit), widest, 2 * columns), radius + 1))
    solved = range(depths[0] - top, depths[-1] + 1 - top)
    layers = Layers((columns, bottom - top), solved, reach, math.sin(tilt), column - left, pool)
    filters = whitening_filters(window)
    middle = slice(reach - int(radius), reach + int(radius) + 1)

    def solve(half: slice) -> np.ndarray:
        return _solve(layers, window[half], angles[chosen[half]], filters, middle)[: len(depths)]

    halves = parallel_map(solve, [np.s_[::2], np.s_[1::2]], min(threads_of(pool), 2))
    sparseness = max(_GHOSTLY_VIEWS / count, 1)
    return _share_beyond(*_energy(*halves), (low - depths, depths - high), sparseness, must_fade)


def _solve(
    layers: Layers,
    views: np.ndarray,
    angles: np.ndarray,
    filters: tuple[np.ndarray, np.ndarray],
    middle: slice,
) -> np.ndarray:
    """The `middle` of `[layer, y, x]`, by conjugate gradients."""
    across, down = filters
    # The mean view holds the detector's flaws, so neither the data nor the model keeps it.
    left = across @ (views - views.mean(axis=0)) @ down
    direction, before = layers.zeros(), 1.0
    volume = np.zeros_like(direction[:, middle, middle])
    for _ in range(_ITERATIONS):
        gradient = layers.adjoint(across @ left @ down, angles)
        if not (size := float(np.vdot(gradient, gradient))):
            break
        direction *= size / before
        direction += gradient
        del gradient
        shadows = across @ layers.forward(direction, angles) @ down
        shadows -= shadows.mean(axis=0)
        step, before = size / (float(np.vdot(shadows, shadows)) + 1e-30), size
        left -= step * shadows
        volume += step * direction[:, middle, middle]
    return volume.transpose(0, 3, 1, 2).reshape(-1, *volume.shape[1:3])


def _energy(one: np.ndarray, other: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """That of the fine structure which two volumes share in each layer, and its standard error."""
    offsets = np.arange(one.shape[1]) - one.shape[1] // 2
    disc = np.hypot.outer(offsets, offsets) < offsets[-1]
    blur = np.exp(-0.5 * (np.subtract.outer(offsets, offsets) / _COARSE_PIXELS) ** 2)
    blur = np.where(blur > 1e-4, blur / blur.sum(axis=1, keepdims=True), 0).astype(np.float32)
    sums = []
    for layers in zip(one, other, strict=True):
        a, b = ((layer - blur @ layer @ blur.T)[disc].astype(np.float64) for layer in layers)
        sums.append([a @ b, (a - b) @ (a - b) / 2, (a @ a + b @ b) / 2])
    shared, noise, whole = np.transpose(sums)
    return shared, np.sqrt(noise * whole * _CORRELATED_VOXELS / disc.sum())


def _share_beyond(
    energy: np.ndarray,
    error: np.ndarray,
    beyond_faces: tuple[np.ndarray, ...],
    sparseness: float,
    must_fade: bool,
) -> float:
    """`beyond_faces` are each layer's distances beyond the two faces, negative inside them.

    Few views multiply the ghosts and the streaks' unevenness by their `sparseness`.
    """
    outside = np.max(beyond_faces, axis=0)
    # The two halves' streaks are opposite, so an empty layer's energy is negative.
    streaks = max(-np.median(energy[outside > _JUDGED_LAYERS]), 0)
    energy = energy + streaks
    is_inside = outside <= max(outside.min(), 0)
    ghosts = _GHOST_SHARE * sparseness * energy[is_inside].max()
    in_empty_layers = energy[outside > 0.5 + _JUDGED_LAYERS].max()
    uneven = min(max(_UNEVEN_STREAKS * sparseness * streaks, in_empty_layers), streaks)
    least = _LEAST_DEVIATIONS * error + ghosts + uneven
    shares = [0.0]
    for beyond in beyond_faces:
        is_judged = (beyond > 0.5) & (beyond <= 0.5 + _JUDGED_LAYERS) & (energy > least)
        guard = energy[is_judged].max(initial=0)
        fades = energy[beyond > 0.5 + _JUDGED_LAYERS].max() < _FADED_SHARE * guard
        if guard and (fades or not must_fade):
            shares.append(guard / energy[is_inside & (beyond > -_FACE_LAYERS)].max(initial=guard))
    return float(max(shares))
