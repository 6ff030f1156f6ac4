"""Whether the views have fine detail that is brighter than the open beam, as phase fringes are.

No sample that only absorbs gives such light, but noise does. So the pixels are chosen in the two
neighbouring views, and measured in the view between them. Its own noise averages out, and need not
be known. `benchmarks/doubted_volumes.py` measures these limits.
"""

import math
from collections.abc import Callable

import numpy as np

from nearhit.checks.geometry.levels import block_means
from nearhit.lamino.solver.misfit import spread
from nearhit.scans.frames import in_threads

_VIEWS = 16
_MOST_PIXELS = 16381  # kept of each; a prime, so that they lie in many columns
_BLOCK = 16  # pixels a side, within which fringes cancel
_SHARES = 1 / 16, 1 / 64, 1 / 256, 1 / 1024  # of the pixels, which are tried as the brightest
_STANDARD_ERRORS = 6
_STRONG = 0.15  # of the darkest detail; from here on, the volume's error exceeds the sample itself


def check_fringes(light: float) -> str:
    """Why a volume of views with this `excess_light` doesn't show densities, or nothing."""
    if light < _STRONG:
        return ""
    return (
        f"fine detail in the projections is brighter than the open beam, by {light:.0%} of what "
        "the darkest detail absorbs. Phase fringes do that, and their volume shows edges and not "
        "densities: pass --retrieve-phase-method paganin, or --allow-negative to keep the edges. "
        "If there are no fringes, check the flats"
    )


def excess_light(view: Callable[[int], np.ndarray], angles: np.ndarray, tilt: float) -> float:
    """The brightest detail's negative attenuation over the darkest's, or 0 if it may be chance.

    `view` gives a projection's attenuation on the detector's own pixels. Angles are in radians.
    """
    if len(angles) < 3 * _VIEWS:
        return 0.0
    order = np.argsort(angles, kind="stable")
    step = float(np.median(np.diff(angles[order])))

    def sample(middle: int) -> np.ndarray:
        return np.stack([_sample(view(int(order[middle + k])), step, tilt) for k in (-1, 0, 1)])

    before, own, after = np.stack(in_threads(sample, spread(len(order), _VIEWS).tolist()), axis=2)
    fixed = own.mean(axis=1, keepdims=True)  # the flats' own noise must not choose the pixels
    before, after = before - fixed, after - fixed
    return max(_excess(own[1], before[1], after[1]), _excess(own[1], before[0], after[2]))


def _sample(view: np.ndarray, step: float, tilt: float) -> np.ndarray:
    """`[3, pixel]`: where points of the middle slice lie a step earlier, now and a step later."""
    height, width = view.shape
    chosen = spread(view.size, _MOST_PIXELS)
    rows, columns = np.divmod(chosen, width)
    turns, sine = step * np.arange(-1, 2)[:, None], math.sin(tilt)
    down = rows - turns * (columns - width // 2) * sine
    across = columns + turns * (rows - height // 2) / (sine or math.inf)
    places = np.ravel_multi_index(np.rint([down, across]).astype(int), view.shape, "clip")
    # Light over a whole block is the beam's own.
    air = min(float(block_means(view[None], max(width // _BLOCK, 1))[0].min()), 0.0)
    return np.asarray(view.take(places) - air)


def _excess(own: np.ndarray, before: np.ndarray, after: np.ndarray) -> float:
    """Each is `[view, pixel]`."""
    brightest, darkest = np.maximum(before, after).argsort(), (-np.minimum(before, after)).argsort()
    found, scatter = 0.0, float(own.std())
    for share in _SHARES:
        count = math.ceil(share * own.shape[1])
        chosen = brightest[:, :count]
        light = -np.take_along_axis(own, chosen, 1).mean(axis=1)
        # Fringes move on with the sample, but a pattern in the beam stays for many views.
        stays = (np.take_along_axis(np.roll(own, by, axis=0), chosen, 1) for by in (-1, 1))
        light += min(0.0, *(float(np.median(each)) for each in stays))
        if light.mean() > _STANDARD_ERRORS * light.std(ddof=1) / math.sqrt(_VIEWS):
            dark = float(np.take_along_axis(own, darkest[:, :count], 1).mean())
            found = max(found, float(light.mean()) / max(dark, scatter))
    return found
