"""Keeps a phase filter from what was cropped away: a holder, a dead module or a slit's edge."""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from nearhit.scans.prepare.references import LIT, References
from nearhit.stages.phase import Paganin

_DARKER, _BRIGHTER = 2.0, 0.5  # beyond the band's range, in what its darkest detail absorbs


def without_foreign_rows(
    references: References, views: Iterable[np.ndarray], phase: Paganin
) -> References:
    """The `lit` rows end halfway to the first that is unlike the band in one of the raw `views`.

    Halfway, since an end between the two fringes of an edge would keep only one of them.
    """
    rows = np.arange(references.shape[0])
    lit, chosen = rows[slice(*references.lit)], rows[slice(*references.chosen)]
    band = np.isin(lit, chosen)
    marks = [_unlike(_transmission(references, raw), band, phase) for raw in views]
    foreign, start, stop = lit[np.any(marks, axis=0)], lit[0], lit[-1] + 1
    if len(above := foreign[foreign < chosen[0]]):
        start = (above[-1] + chosen[0]) // 2 + 1
    if len(below := foreign[foreign > chosen[-1]]):
        stop = (below[0] + chosen[-1] + 1) // 2
    return replace(references, lit=(int(start), int(stop)))


def _transmission(references: References, raw: np.ndarray) -> np.ndarray:
    """Of the lit rows. It is not finite at dead and dim pixels."""
    frame = raw[slice(*references.lit)].astype(np.float32)
    with np.errstate(all="ignore"):
        if references.dark:
            frame -= references.frame(references.dark)
        if references.response:
            frame /= (response := references.frame(references.response))
            frame[response < LIT * np.nanmedian(response)] = np.nan
    return frame


def _unlike(frame: np.ndarray, band: np.ndarray, phase: Paganin) -> np.ndarray:
    """The rows whose mean is far outside all that the band shows. Fringes are filtered first."""
    if not (known := np.isfinite(frame))[band].any():
        return np.zeros_like(band)
    frame[~known] = np.median(frame[band][known[band]])
    means = phase.apply(frame.mean(axis=1)[None, None])[0, 0]
    own = phase.apply(frame[band][None])
    darkest, brightest = own.min(), max(own.max(), 1)
    depth = brightest - darkest
    return np.asarray((means < darkest - _DARKER * depth) | (means > brightest + _BRIGHTER * depth))
