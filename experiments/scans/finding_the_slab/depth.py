"""Which depths hold the sample, from where its structure comes into focus.

A layer with no structure and no edge in view has no depth that any scan could show.
"""

import math
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.lamino.checks.slab.faces import find_faces
from nearhit.lamino.checks.slab.focus import Focus
from nearhit.lamino.checks.symptoms import block_means
from nearhit.lamino.sheets import is_sheet, stands_out
from nearhit.lamino.solver.survey import SURVEY_FRAMES, survey

_FEWEST_VIEWS, _FEWEST_PIXELS = 16, 16
_NOISE = 0.15  # of the energy of noise and streaks: less than this may be left by them
_LAYER, _GHOST = 0.4, 2.5  # of that energy: the least of a layer, and the most of a ghost
_FLAT_GHOST = 1.6  # of that energy: the most of a ghost once the spectra are flattened
_CLEAR = 1.0  # the peak of the structure's energy, over that of noise and streaks
_SURE, _CORE, _NEAR, _FAR = 0.25, 0.1, 0.04, 0.004  # of that peak
_REGULAR = 0.075  # of the views' energy: with this much in the peaks of a lattice, there are ghosts
_OUTSKIRTS = 3.5  # rows beyond a real layer, in which nothing is taken for a ghost
_BEYOND = 20  # pixels: a lattice's slab that passes twice its sure part by this much is in doubt
_MARGIN = 0.04  # of the thickness, on each side
_FAINT = 0.18  # of a sheet's density: weaker structure says too little about its faces
_QUIET, _BLURRED = 0.1, 0.4  # of a sheet's structure: noise that hides its outskirts, or its faces
_READABLE = 0.3  # and noise that leaves the ends of the structure itself readable
_HIDDEN = 3.0  # pixels that noise as strong as the structure hides
_INSET = 0.4  # pixels from a face to the middle of the outermost slice
_MIDDLE = 0.6  # of a sheet's slab: this much likely holds the sample
_THICKEST = 80  # pixels: finding the faces of a thicker sheet would take too much memory
_DARK = 0.7  # of the darkest row's absorption
_APART = 0.4  # of a sheet's thickness: an empty stretch so long may lie outside it
_SHEET = 0.4  # of the mean: in the views of a sheet, nearly every block absorbs more than this
_BLOCKS = 24  # across a view; noise would make single pixels look like air

Range = tuple[float, float]


class Depths(NamedTuple):
    """Ranges of Z: one that the sample surely fills, one that it likely does, and all of it."""

    sure: Range
    likely: Range
    whole: Range
    faint: bool = False
    """Whether it is a sheet that is mostly plain, so that `whole` is only a guess."""
    sheet: bool = False
    """Whether it is a sheet, so that `whole` is the middles of its outermost slices."""
    structure: Range | None = None
    """Where a sheet's structure ends in a small solve, unless noise hides that."""
    regular: bool = False
    """Whether much of the structure is a lattice."""

    def scaled(self, factor: int) -> "Depths":
        sure, likely, whole = (_union(factor * np.array(part)) for part in self[:3])
        structure = self.structure and _union(factor * np.array(self.structure))
        return Depths(sure, likely, whole, self.faint, self.sheet, structure, self.regular)

    def within(self, limits: Range) -> "Depths":
        """These depths, without any claim that the sample reaches past `limits`."""
        sure, likely = (_union(np.clip(part, *limits)) for part in self[:2])
        return self._replace(sure=sure, likely=likely)


def find_depths(
    views: np.ndarray,
    angles: np.ndarray,
    tilt: float,
    axis: float,
    centre_row: float,
    pool: Executor | None = None,
) -> Depths | None:
    """The sample's depths, unless noise hides them. The axis must be upright in the views."""
    if len(views) < _FEWEST_VIEWS:
        return None
    # A sheet's even part spreads over every slice that is solved, so spare slices would dilute it.
    band = _shadow(views)
    lightest = np.quantile(block_means(band[::8], _BLOCKS)[0], 0.05)
    sheet = bool(lightest > _SHEET * band.mean() > 0) and is_sheet(band[::8])
    found = _in_focus(views, angles, tilt, axis, centre_row, sheet, pool)
    if not (found and sheet) or np.ptp(found.whole) > _THICKEST:
        return found
    faces = find_faces(views, angles, tilt, axis, centre_row, found.whole, pool)
    strong = (faces.substantial or found.regular) and faces.contrast >= _FAINT * (1 + faces.floor)
    faint = found.faint or faces.floor > _BLURRED or not strong
    margin = max(_HIDDEN * max(faces.floor - _QUIET, 0) - _INSET, (faces.low - faces.high) / 2)
    # Only the middle was solved, and the sheet may be bent or carry something further out.
    blur = min(1 + 2 * abs(math.tan(tilt)), np.ptp(found.likely) / 2)
    inner = found.likely[0] + blur, found.likely[1] - blur
    whole = _union((faces.low - margin, faces.high + margin), inner, found.sure)
    if faces.floor < _QUIET:  # the solve shows weak structure that the focus can't be sure of
        body = whole if faces.unbroken else found.sure
        middle = np.mean(body) + _MIDDLE * np.subtract(body, np.mean(body))
        found = found._replace(likely=_union(found.likely, middle))
    rim = stands_out(band)  # of a small sample behind a window, which shows its faces
    if rim or (faint and faces.floor > _QUIET):
        whole = _union(whole, found.whole)
    if faces.floor < _READABLE:
        found = found._replace(structure=(faces.low, faces.high))
    return found.within(whole)._replace(whole=whole, faint=faint and not rim, sheet=True)


def _shadow(views: np.ndarray) -> np.ndarray:
    """The rows that a wide sheet darkens, if it ends above or below them. Otherwise all rows."""
    still = views.mean(axis=0)
    rows = still.mean(axis=1)
    dark = np.flatnonzero(rows > _DARK * rows.max())
    if len(dark) < _FEWEST_PIXELS:
        return views
    band = slice(dark[0], dark[-1] + 1)
    sample = still[band] - rows.min()  # less any window that the beam crosses
    sides = min(sample[:, :2].mean(), sample[:, -2:].mean())
    return views[:, band] if sides > _SHEET * sample.mean() else views


def _in_focus(
    views: np.ndarray,
    angles: np.ndarray,
    tilt: float,
    axis: float,
    centre_row: float,
    sheet: bool,
    pool: Executor | None,
) -> Depths | None:
    found, scale, real, regular = None, 1, (-math.inf, math.inf), False
    fits = not _is_wide(views)
    while min(views.shape[1:]) >= _FEWEST_PIXELS and scale <= 4:
        focus = Focus(views, angles, tilt, axis, pool)
        z = (np.arange(views.shape[1]) - centre_row) / math.cos(tilt)
        if scale == 1 and (regular := focus.regularity > _REGULAR):
            real = _without_ghosts(Focus(views, angles, tilt, axis, pool, flatten=True), z)
        # Spare slices do no harm to a sample that fits the detector, so its ghosts are solved.
        allowed = (abs(scale * z - np.clip(scale * z, *real)) < _OUTSKIRTS / math.cos(tilt)) | fits
        level = _read(focus, z, allowed, tilt, sheet)
        if level and found:  # a coarser look adds only what lies well beyond its own blur
            found = found._replace(whole=_union(found.whole, scale * np.array(level.sure)))
        elif level:
            found = level.scaled(scale)
        rows, cols = (size // 2 * 2 for size in views.shape[1:])
        views = views[:, :rows:2, :cols] + views[:, 1:rows:2, :cols]
        views = views[..., ::2] + views[..., 1::2]
        axis, centre_row, scale = (axis - 0.5) / 2, (centre_row - 0.5) / 2, 2 * scale
    if found and sheet and regular and np.ptp(found.whole) > 2 * np.ptp(found.sure) + _BEYOND:
        found = found._replace(likely=found.sure, faint=True)  # weak layers, or else ghosts
    return found and found.within(real)._replace(regular=regular)


def _is_wide(views: np.ndarray) -> bool:
    return {"left", "right"} <= set(survey(views[:: len(views) // SURVEY_FRAMES], 0).cut_at)


def _without_ghosts(flat: Focus, z: np.ndarray) -> Range:
    """The range of the layers that stay in focus when a lattice's peaks are taken away."""
    peak, best = flat.energy.max(), flat.contrast.max()
    # A ghost differs between the halves, so it also raises the noise at its depth.
    doubt = np.maximum(flat.noise / (flat.noise[flat.energy.argmax()] + 1e-30), 1)
    strong = flat.contrast > np.minimum(_FLAT_GHOST * doubt, best / 2)
    strong |= flat.energy > 2 * _SURE * peak
    real = _runs(flat.energy > _NEAR * peak, strong) | _lone(flat, _SURE * np.minimum(doubt, 2))
    return (z[real][0], z[real][-1]) if real.any() else (-math.inf, math.inf)


def _read(
    focus: Focus, z: np.ndarray, allowed: np.ndarray, tilt: float, sheet: bool
) -> Depths | None:
    """The depths that one focus shows, of those that are `allowed`."""
    cos, tan = math.cos(tilt), abs(math.tan(tilt))
    top = int((focus.energy * allowed).argmax())
    peak, noise = focus.energy[top], focus.noise[top] + 1e-30
    if not (allowed[top] and peak > _CLEAR * noise):
        return None
    energy = np.where(_layers(focus, top) & allowed, focus.energy / peak, 0)
    blur = 1 + 2 * tan
    beyond = abs(np.subtract.outer(z, z[energy > _CORE])).min(axis=1)
    least = np.maximum(_NEAR / (1 + (beyond / (6 * blur)) ** 2), _FAR)
    lone = _lone(focus, least) & allowed
    rim = focus.round > np.maximum(3 * focus.flaws, max(_CORE * focus.round.max(), _FAR * peak))
    rim &= allowed
    held = z[(energy > least) | lone | rim]
    # The faint outskirts of a sample are the first thing that noise hides.
    margin = noise / peak * (4 + 0.2 * np.ptp(held)) + 1 + _MARGIN * np.ptp(held)
    margin = _HIDDEN * noise / peak if sheet else margin
    apart = sheet and bool(np.diff(held).max(initial=0) > _APART * np.ptp(held) + 2)
    best = focus.contrast[top]
    sure = z[
        (energy > _SURE) & (focus.contrast >= min(_GHOST, best - abs(best) / 2))
        | (lone & (focus.brightest > _SURE * focus.brightest.max()))
        | (rim & (focus.round > max(focus.round.max() / 2, _CORE * peak)))
    ]
    # Rays that graze a round feature cross its depth's far side, by up to this much.
    inset = min(0.5 + tan + np.ptp(sure) / 2 * (1 - cos), np.ptp(sure) / 2)
    likely = z[(energy > _CORE) | (rim & (focus.round > _SURE * focus.round.max()) & (not sheet))]
    return Depths(
        (sure[0] + inset, sure[-1] - inset),
        (sure[0] + inset, sure[-1] - inset) if apart else (likely[0], likely[-1]),
        (held[0] - margin, held[-1] + margin),
        apart,
    )


def _layers(focus: Focus, top: int) -> np.ndarray:
    """The depths whose energy is that of real structure, as that at `top` is.

    Too few angles bring ghosts of a periodic sample into focus. Their energy swings as far
    below zero as above it.
    """
    ratio = focus.contrast
    above = focus.energy > np.maximum(_NOISE * focus.noise, _FAR * focus.energy[top])
    least = np.clip(-5 * ratio.min(), _LAYER, _GHOST if focus.seen_twice else _CLEAR)
    real = ratio > min(least, 0.6 * ratio[top])
    real[top] = True
    return _runs(above, real)


def _lone(focus: Focus, least: float | np.ndarray) -> np.ndarray:
    """The depths with a point that stands out of the noise, and has `least` of the brightest's."""
    return focus.brightest > np.maximum(3 * focus.brightest_noise, least * focus.brightest.max())


def _runs(within: np.ndarray, marks: np.ndarray) -> np.ndarray:
    """The unbroken stretches of `within` that hold one of the `marks`."""
    runs = np.cumsum(~within)
    return within & np.isin(runs, runs[marks & within])


def _union(*ranges: Range | np.ndarray) -> Range:
    return float(min(low for low, _ in ranges)), float(max(high for _, high in ranges))
