"""How far the image moves between two neighbouring views.

They are compared only where they overlap. A window would stay in place while the image moves, and
so shorten every move of a sample that reaches it.
"""

import numpy as np
from scipy import fft, ndimage

_SMOOTHING = 1.0  # pixels
_MOST_PIXELS = 1024  # along each side
_REACH = 1 / 2  # of the frame, each way
_NEARER = 0.1  # how much worse the furthest move counts, so that noise doesn't choose it
_AS_GOOD = 0.7  # of the best match's correlation


def detail(view: np.ndarray) -> np.ndarray:
    """The slopes `[2, row, column]` in a view's middle, which no change of the beam alters."""
    middle = (slice(max(size - _MOST_PIXELS, 0) // 2, None) for size in view.shape)
    view = view[*middle][:_MOST_PIXELS, :_MOST_PIXELS]
    orders = (0, 1), (1, 0)
    slopes = np.array([ndimage.gaussian_filter(view, _SMOOTHING, order) for order in orders])
    rows, columns = (slice(rim, size - rim) for size in view.shape for rim in [min(2, size // 8)])
    return slopes[:, rows, columns]


def move_between(
    before: np.ndarray, after: np.ndarray, expected: np.ndarray | None = None
) -> np.ndarray:
    """Along the columns and the rows, from the `detail` of two views.

    A mesh matches itself at every period. Of such matches, the one nearest `expected` is taken.
    """
    sizes = before.shape[1:]
    down, across = (np.arange(-int(_REACH * size), int(_REACH * size) + 1) for size in sizes)
    periods = [fft.next_fast_len(size + int(_REACH * size), real=True) for size in sizes]
    a, b, aa, bb, whole = (
        fft.rfft2(each, periods)
        for each in (before, after, (before**2).sum(0), (after**2).sum(0), np.ones(sizes, "f4"))
    )
    shared, energy = (
        fft.irfft2(spectrum, periods)[np.ix_(down, across)]
        for spectrum in ((b * a.conj()).sum(0), bb * whole.conj() + whole * aa.conj())
    )
    misfit = 1 - 2 * shared / np.maximum(energy, 0.1 * energy.max() or 1)
    far = (down[:, None] / sizes[0]) ** 2 + (across / sizes[1]) ** 2
    best = (misfit * (1 + _NEARER * far / _REACH**2)).argmin()
    if expected is not None:
        matches = misfit == ndimage.minimum_filter(misfit, 3)
        matches &= 1 - misfit >= _AS_GOOD * (1 - misfit.flat[best])
        matches.flat[best] = True
        off = np.hypot(across - expected[0], down[:, None] - expected[1])
        best = np.where(matches, off, np.inf).argmin()
    row, column = map(int, np.unravel_index(best, misfit.shape))
    return np.array(
        [across[column] + _beside(misfit[row], column), down[row] + _beside(misfit[:, column], row)]
    )


def _beside(curve: np.ndarray, at: int) -> float:
    """How far beside its lowest value a parabola puts the curve's bottom."""
    if not 0 < at < len(curve) - 1:
        return 0.0
    left, low, right = curve[at - 1 : at + 2].tolist()
    return float(np.clip((left - right) / (2 * (left + right - 2 * low) or 1), -1, 1))
