"""Which depths hold the sample, from where its structure comes into focus.

Views are filtered so that a feature leaves almost nothing above or below itself, and projected
back to every depth. That is done in two halves. Structure is the same in both, while noise and
streaks are as strong in their difference as in their sum, and so can be taken away. A full turn
measures every frequency twice, and those are the halves. Otherwise they are alternate views.

A layer with no structure and no edge in view has no depth that any scan could show.
"""

import math
import operator
from concurrent.futures import Executor
from functools import cached_property, reduce
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.lamino.checks.agreement import taper
from nearhit.lamino.checks.sampling import around_the_arc, is_arc, usual_step
from nearhit.lamino.checks.symptoms import block_means
from nearhit.lamino.native.fft import fast_length
from nearhit.lamino.sheets import is_sheet, stands_out
from nearhit.parallel import in_rounds

_SPACING = 2.0  # pixels between the points at which focus is measured
_RIM = 4  # pixels mirrored around a view before it is filtered
_TASKS = 8
_AT_ONCE = 200_000  # pixels of a thread's views; more take more memory and no less time
_CENTRAL = 0.15  # of the width: with an axis this near the middle, a full turn sees all twice
_FEWEST_VIEWS, _FEWEST_PIXELS = 16, 16
_NOISE = 0.15  # of the energy of noise and streaks: less than this may be left by them
_LAYER, _GHOST = 0.4, 2.5  # of that energy: the least of a layer, and the most of a ghost
_CLEAR = 1.0  # the peak of the structure's energy, over that of noise and streaks
_SURE, _CORE, _NEAR, _FAR = 0.25, 0.1, 0.04, 0.004  # of that peak
_MARGIN = 0.04  # of the thickness, on each side
_FAINT = 0.08  # of a sheet's absorption: weaker structure says too little about its faces
_SKIN, _SKIN_SHARE = (
    2.2,
    0.025,
)  # the plain skin of a very faint sheet: pixels, and of its thickness
_HIDDEN, _BLUR = 1.8, 0.45  # pixels that noise as strong as the peak hides, and that blur adds
_APART = 0.25  # of a sheet's thickness: an empty stretch so long may lie outside it
_SHEET = 0.4  # of the mean: in the views of a sheet, nearly every block absorbs more than this
_BLOCKS = 24  # across a view; noise would make single pixels look like air


class Depths(NamedTuple):
    """Ranges of Z: one that the sample surely fills, one that it likely does, and all of it."""

    sure: tuple[float, float]
    likely: tuple[float, float]
    whole: tuple[float, float]
    faint: bool = False
    """Whether it is a sheet that is mostly plain or has ghosts, so that `whole` is only a guess."""

    def scaled(self, factor: int) -> "Depths":
        sure, likely, whole = (_union(factor * np.array(part)) for part in self[:3])
        return Depths(sure, likely, whole, self.faint)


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
    snug = bool(np.quantile(block_means(views[::8], _BLOCKS)[0], 0.05) > _SHEET * views.mean() > 0)
    snug = snug and is_sheet(views[::8])
    found, scale = None, 1
    while min(views.shape[1:]) >= _FEWEST_PIXELS and scale <= 4:
        level = _Focus(views, angles, tilt, axis, pool).depths(centre_row, snug, scale)
        if level and found:  # a coarser look adds only what lies well beyond its own blur
            found = found._replace(whole=_union(found.whole, scale * np.array(level.sure)))
        elif level:
            found = level.scaled(scale)
        rows, cols = (size // 2 * 2 for size in views.shape[1:])
        views = views[:, :rows:2, :cols] + views[:, 1:rows:2, :cols]
        views = views[..., ::2] + views[..., 1::2]
        axis, centre_row, scale = (axis - 0.5) / 2, (centre_row - 0.5) / 2, 2 * scale
    if found and found.faint and stands_out(views):  # its rim is in view, and shows its faces
        return found._replace(faint=False)
    return found


def _skin(share: float, thickness: float, noise: float) -> float:
    """How far a sheet's faces most likely lie beyond its focused structure, in pixels.

    They cast no shadow, so this is an estimate, chosen for the least error in the volume. The
    smaller the structure's share of the absorption, the more of the sheet is plain.
    """
    plain = 1 / (1 + (2 * share / _FAINT) ** 2)
    return plain * (_SKIN + _SKIN_SHARE * thickness) + _HIDDEN * noise


def _union(*ranges: tuple[float, float] | np.ndarray) -> tuple[float, float]:
    return float(min(low for low, _ in ranges)), float(max(high for _, high in ranges))


class _Focus:
    """The energy of structure at the depth that each detector row sees on the axis."""

    def __init__(
        self, views: np.ndarray, angles: np.ndarray, tilt: float, axis: float, pool: Executor | None
    ) -> None:
        self._tilt, self._axis = tilt, axis
        _, self._height, self._width = views.shape
        radius = max(axis, self._width - axis)
        self._reach = math.ceil(radius * abs(math.sin(tilt))) + 1
        line = np.arange(-radius, radius, _SPACING, dtype=np.float32)
        points = np.add.outer(line, 1j * line).ravel()
        points = points[abs(points) <= radius]
        order, weights = _weights(angles)
        still = views.mean(axis=0)
        self._absorption = float(still.mean())

        self._seen_twice = not is_arc(angles) and abs(axis / self._width - 0.5) < _CENTRAL
        rising = (1 + np.sign(np.fft.fftfreq(self._gain.shape[1]), dtype=np.float32)) / 2

        def share(task: int) -> np.ndarray:
            halves = np.zeros((2, len(points), self._height), np.float32)
            parts = {0: rising, 1: 1 - rising} if self._seen_twice else {task % 2: np.float32(1)}
            # Threads that make many short calls mostly wait for one another, so take several views.
            dealt = order[task::_TASKS]
            for mine in np.array_split(dealt, math.ceil(len(dealt) * still.size / _AT_ONCE)):
                spectra = self._spectra((views[mine] - still) * weights[mine, None, None])
                places = self._places(
                    points * np.exp(-1j * angles[mine, None]).astype(np.complex64)
                )
                for half, part in parts.items():
                    for lines, col, row in zip(self._lines(spectra * part), *places, strict=True):
                        halves[half] += lines[col, row]
            return halves

        one, other = reduce(operator.iadd, in_rounds(share, range(_TASKS), pool))
        both, apart = (one + other) ** 2, (one - other) ** 2
        self.noise = apart.mean(axis=0)
        self.energy = both.mean(axis=0) - self.noise
        self.brightest = both.max(axis=0)
        self.brightest_noise = np.maximum(apart.max(axis=0), 20 * self.noise)
        # What stands still is either round, like the rim of a disc, or a flaw of the detector.
        blocks = sliding_window_view(np.pad(still, 2, "edge"), (5, 5)).reshape(*still.shape, 25)
        smooth = np.partition(blocks, 12)[..., 12]
        self.round, self.flaws = (self._round(part, radius) for part in (smooth, still - smooth))

    def depths(self, centre_row: float, snug: bool, scale: int) -> Depths | None:
        cos, tan = math.cos(self._tilt), abs(math.tan(self._tilt))
        z = (np.arange(self._height) - centre_row) / cos
        peak = self.energy.max()
        noise = self.noise[self.energy.argmax()] + 1e-30
        if not peak > _CLEAR * noise:
            return None
        energy = np.where(self._layers(), self.energy / peak, 0)
        blur = 1 + 2 * tan
        beyond = abs(np.subtract.outer(z, z[energy > _CORE])).min(axis=1)
        least = np.maximum(_NEAR / (1 + (beyond / (6 * blur)) ** 2), _FAR)
        lone = self.brightest > np.maximum(3 * self.brightest_noise, least * self.brightest.max())
        rim = self.round > np.maximum(3 * self.flaws, max(_CORE * self.round.max(), _FAR * peak))
        held = z[(energy > least) | lone | rim]
        # The faint outskirts of a sample are the first thing that noise hides.
        margin = noise / peak * (4 + 0.2 * np.ptp(held)) + 1 + _MARGIN * np.ptp(held)
        faint = ghosts = False
        if snug:
            share = math.sqrt(peak) * np.ptp(held) / self._absorption
            faint = bool(share < _FAINT * (1 + 2 * min(noise / peak, 1)))
            margin = max(
                _skin(share, np.ptp(held), noise / peak) / scale - _BLUR, -np.ptp(held) / 2
            )
            # A layer far from the others may be a ghost of a regular sheet.
            ghosts = bool(np.diff(held).max(initial=0) > _APART * np.ptp(held) + 2)
        best = self._contrast[self.energy.argmax()]
        sure = z[
            (energy > _SURE) & (self._contrast >= min(_GHOST, best - abs(best) / 2))
            | (lone & (self.brightest > _SURE * self.brightest.max()))
            | (rim & (self.round > max(self.round.max() / 2, _CORE * peak)))
        ]
        # Rays that graze a round feature cross its depth's far side, by up to this much.
        inset = min(0.5 + tan + np.ptp(sure) / 2 * (1 - cos), np.ptp(sure) / 2)
        likely = z[(energy > _CORE) | (rim & (self.round > _SURE * self.round.max()) & (not snug))]
        return Depths(
            (sure[0] + inset, sure[-1] - inset),
            (sure[0] + inset, sure[-1] - inset) if ghosts else (likely[0], likely[-1]),
            (held[0] - margin, held[-1] + margin),
            faint or ghosts,
        )

    @cached_property
    def _contrast(self) -> np.ndarray:
        """The structure's energy over that of noise and streaks, smoothed over a few depths."""
        bell = np.exp(-0.5 * (np.arange(-4, 5) / 1.5) ** 2)
        energy, noise = (np.convolve(each, bell, "same") for each in (self.energy, self.noise))
        return energy / np.maximum(noise, max(1e-6 * energy.max(), 1e-30))

    def _layers(self) -> np.ndarray:
        """The depths whose energy is that of real structure.

        Too few angles bring ghosts of a periodic sample into focus. Their energy swings as far
        below zero as above it.
        """
        ratio = self._contrast
        above = self.energy > np.maximum(_NOISE * self.noise, _FAR * self.energy.max())
        runs = np.cumsum(~above) * above + above
        least = np.clip(-5 * ratio.min(), _LAYER, _GHOST if self._seen_twice else _CLEAR)
        real = ratio > min(least, 0.6 * ratio[self.energy.argmax()])
        return np.isin(runs, runs[[*np.flatnonzero(real & above), self.energy.argmax()]])

    @cached_property
    def _gain(self) -> np.ndarray:
        """`[ku, kv]`: the ramp filter, made to fall smoothly towards the missing cone."""
        ku = 2 * np.pi * np.fft.rfftfreq(fast_length(self._width + 2 * _RIM))[:, None]
        kv = 2 * np.pi * np.fft.fftfreq(fast_length(self._height + 2 * _RIM))
        lateral = ku**2 + (kv * math.sin(self._tilt)) ** 2
        return (ku**3 / (lateral + 0.25) * np.exp(-0.5 * (ku**2 + kv**2))).astype(np.float32)

    @cached_property
    def _mirror(self) -> tuple[np.ndarray, ...]:
        """Columns and rows that continue a view by reflection, all the way round its period."""

        def indices(size: int) -> np.ndarray:
            after = fast_length(size + 2 * _RIM) - size - _RIM
            return np.roll(np.pad(np.arange(size), (_RIM, after), "symmetric"), -_RIM)

        return np.ix_(indices(self._width), indices(self._height))

    @cached_property
    def _window(self) -> np.ndarray:
        return np.outer(taper(2 * self._width), taper(self._height))

    def _spectra(self, views: np.ndarray) -> np.ndarray:
        cols, rows = self._mirror
        across = np.fft.rfft(views[:, rows, cols], axis=1, norm="ortho")
        return np.fft.fft(across, norm="ortho") * self._gain

    def _lines(self, spectra: np.ndarray) -> np.ndarray:
        """`[view, col, row, depth]`: what each view shows of a line along the axis."""
        rows = np.fft.ifft(spectra, norm="ortho")[..., : self._height]
        fine = np.fft.irfft(rows, 2 * len(self._mirror[0]), axis=1, norm="ortho")
        shape = len(fine), 2 * self._width + 2, self._height + 2 * self._reach
        views = np.zeros(shape, np.float32)
        views[:, 1:-1, self._reach : -self._reach] = fine[:, : 2 * self._width] * self._window
        return sliding_window_view(views, self._height, 2)

    def _places(self, points: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Their `col` and `row` in `_lines`. A point is its column + i × its way along the beam."""
        col = np.rint(2 * (self._axis + points.real) + 1).astype(np.intp)
        row = np.rint(self._reach + points.imag * math.sin(self._tilt)).astype(np.intp)
        return col.clip(0, 2 * self._width + 1), row

    def _round(self, view: np.ndarray, radius: float) -> np.ndarray:
        """The energy at each depth, if `view` were seen from every angle."""
        radii = np.arange(0.5, radius)
        turn = np.exp(2j * np.pi * np.arange(2 * self._width) / (2 * self._width))
        rings = self._lines(self._spectra(view[None]))[0][self._places(np.outer(radii, turn))].mean(
            axis=1
        )
        return radii @ rings**2 / radii.sum()


def _weights(angles: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The views in order of angle, and weights that sum to 1 and fade at the ends of an arc."""
    order, along = around_the_arc(angles)
    step = usual_step(angles) or 1.0
    gaps = np.minimum(np.diff(along, append=2 * np.pi), 2 * step)
    shares = gaps + np.roll(gaps, 1)
    if is_arc(angles):
        shares *= np.sin(np.pi * (along + step / 2) / (along[-1] + step))
    weights = np.empty(len(angles), np.float32)
    weights[order] = shares / shares.sum()
    return order, weights
