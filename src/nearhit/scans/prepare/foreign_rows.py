"""Keeps a phase filter from what was cropped away: a holder, a dead module or a slit's edge.

What absorbs without fringes casts a dark halo. An end of the rows among fringes casts a halo too,
since it keeps only some of them. Either gives the band a slope that the unfiltered views lack.
"""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from nearhit.scans.prepare.references import LIT, References
from nearhit.stages.phase import Paganin
from nearhit.stages.pixels import binned

_SMOOTHER = 0.97, 0.7  # of the slope with all rows; a near end takes some of the sample's own
_LENGTH = 4  # pixels; a filter that is twice as long is tried on binned views
_WINDOW = 16  # of those rows before an edge, in which the slope is measured
_ENDS = 10  # that are tried on each side


def without_foreign_rows(
    references: References, views: Iterable[np.ndarray], phase: Paganin
) -> References:
    """With fewer `lit` rows, if those leave clearly less of a halo in these raw `views`."""
    rows = range(references.shape[0])
    lit, chosen = rows[slice(*references.lit)], rows[slice(*references.chosen)]
    band = slice(chosen.start - lit.start, chosen.stop - lit.start)
    factor = max(1, min(int(phase.length / _LENGTH), len(lit) // _WINDOW))
    frames = [binned(_transmission(references, raw, band)[None], factor)[0] for raw in views]
    copies, small = np.array(frames), Paganin(phase.length / factor)
    start, stop = 0, (height := copies.shape[1])
    top, bottom = band.start // factor, min(-(-band.stop // factor), height)
    counts = np.unique(np.r_[0, np.geomspace(1, max(top, height - bottom, 1), _ENDS).round()])
    starts, stops = (ends.clip(0, height).astype(int) for ends in (top - counts, bottom + counts))
    if bottom - top <= small.reach:  # the slopes of two halos may cancel, so both ends move first
        wide = stops - starts >= min(_WINDOW / 2, height)
        inner = starts[wide][0], stops[wide][0]
        start, _ = _best(copies, small, np.broadcast(starts[wide], stops[wide]), *inner)
    far = max(start, bottom - _WINDOW - small.reach)
    _, stop = _best(copies, small, np.broadcast(far, stops), max(far, bottom - _WINDOW), bottom)
    far = min(stop, top + _WINDOW + small.reach)
    start, _ = _best(copies, small, np.broadcast(starts, far), top, min(far, top + _WINDOW))
    # A bin that the band shares may hold what is foreign.
    first = chosen.start if 0 < start == top else lit.start + start * factor
    last = lit.stop if stop == height else lit.start + stop * factor
    return replace(references, lit=(first, chosen.stop if bottom == stop < height else last))


def _transmission(references: References, raw: np.ndarray, band: slice) -> np.ndarray:
    """Of the lit rows. Dead and dim pixels get the `band`'s usual value."""
    frame = raw[slice(*references.lit)].astype(np.float32)
    with np.errstate(all="ignore"):
        if references.dark:
            frame -= references.frame(references.dark)
        if references.response:
            frame /= (response := references.frame(references.response))
            frame[response < LIT * np.nanmedian(response)] = np.nan
    known = np.isfinite(frame)
    frame[~known] = np.median(frame[band][known[band]]) if known[band].any() else 1
    return frame


def _best(
    frames: np.ndarray, phase: Paganin, ends: np.broadcast, top: int, bottom: int
) -> tuple[int, int]:
    """The last of these `ends`, unless others leave clearly less slope from `top` to `bottom`."""
    from scipy import ndimage  # slow to import

    pairs = list(dict.fromkeys((int(start), int(stop)) for start, stop in ends))
    if len(pairs) == 1 or bottom - top < 2:
        return pairs[-1]
    halos = np.zeros(len(pairs))
    for frame in frames:
        own = _slopes(ndimage.gaussian_filter1d(frame[top:bottom], 2))
        own = ndimage.maximum_filter(own, (3, 5)) + np.finfo(np.float32).eps
        for at, (start, stop) in enumerate(pairs):
            filtered = phase.apply(frame[None, start:stop].copy())[0]
            halos[at] += np.mean(_slopes(filtered[top - start : bottom - start]) / own)
    nearness = np.exp(-np.abs(np.subtract(pairs[:-1], pairs[0])).max(axis=1) / phase.length)
    halos[:-1] /= np.interp(nearness, (0, 1), _SMOOTHER)
    return pairs[halos.argmin() if halos.min() < halos[-1] else -1]


def _slopes(frame: np.ndarray) -> np.ndarray:
    return np.asarray(np.hypot(np.diff(frame, axis=0)[:, 1:], np.diff(frame)[1:]))
