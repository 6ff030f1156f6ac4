"""How much structure comes into focus at each depth.

Views are filtered so that a feature leaves almost nothing above or below itself, and projected
back to every depth. That is done in two halves. Structure is the same in both, while noise and
streaks are as strong in their difference as in their sum, and so can be taken away. A full turn
measures every frequency twice, and those are the halves. Otherwise they are alternate views.
"""

import math
from concurrent.futures import Executor
from functools import cached_property

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.lamino.checks.agreement import taper
from nearhit.lamino.checks.sampling import around_the_arc, is_arc, usual_step
from nearhit.lamino.checks.slab.faces import flaws
from nearhit.lamino.native.fft import fast_length
from nearhit.parallel import in_rounds

_SPACING = 2.0  # pixels between the points at which focus is measured
_MOST_POINTS = 1_700_000  # over all depths; an axis near the edge would otherwise treble them
_RIM = 4  # pixels mirrored around a view before it is filtered
_TASKS = 8
_AT_ONCE = 200_000  # pixels of a thread's views; more take more memory and no less time
_CENTRAL = 0.15  # of the width: with an axis this near the middle, a full turn sees all twice
_USUAL_VIEWS = 17  # from which each frequency's usual strength is taken
_PEAK = 3.0  # of that strength: structure without any order hardly passes this


class Focus:
    """The energy of structure at the depth that each detector row sees on the axis.

    With `flatten`, no frequency of a view counts for more than it does in most views. That takes
    away the peaks of a lattice, which too few angles bring into focus at false depths too.
    """

    def __init__(
        self,
        views: np.ndarray,
        angles: np.ndarray,
        tilt: float,
        axis: float,
        pool: Executor | None,
        flatten: bool = False,
    ) -> None:
        self._tilt, self._axis = tilt, axis
        _, self._height, self._width = views.shape
        radius = max(axis, self._width - axis)
        self._reach = math.ceil(radius * abs(math.sin(tilt))) + 1
        spacing = max(_SPACING, radius * math.sqrt(math.pi * self._height / _MOST_POINTS))
        line = np.arange(-radius, radius, spacing, dtype=np.float32)
        points = np.add.outer(line, 1j * line).ravel()
        points = points[abs(points) <= radius]
        order, weights = _weights(angles)
        still = views.mean(axis=0)
        some = views[order[np.arange(_USUAL_VIEWS) * len(views) // _USUAL_VIEWS]]
        strengths = np.array([abs(self._spectra(view[None] - still)[0]) for view in some])
        usual = np.median(strengths, axis=0)
        ordinary = np.minimum(strengths, _PEAK * usual)
        self.regularity = 1 - float(np.sum(ordinary**2) / (np.sum(strengths**2) + 1e-30))
        """The share of the views' energy that lies in the peaks of their spectra."""
        del some, strengths, ordinary

        self.seen_twice = not is_arc(angles) and abs(axis / self._width - 0.5) < _CENTRAL
        rising = (1 + np.sign(np.fft.fftfreq(self._gain.shape[1]), dtype=np.float32)) / 2

        def share(task: int) -> np.ndarray:
            halves = np.zeros((2, len(points), self._height), np.float32)
            parts = {0: rising, 1: 1 - rising} if self.seen_twice else {task % 2: np.float32(1)}
            # Threads that make many short calls mostly wait for one another, so take several views.
            dealt = order[task::_TASKS]
            for mine in np.array_split(dealt, math.ceil(len(dealt) * still.size / _AT_ONCE)):
                spectra = self._spectra((views[mine] - still) * weights[mine, None, None])
                if flatten:
                    most = usual * weights[mine, None, None] + np.float32(1e-20)
                    spectra /= np.maximum(abs(spectra) / most, 1)
                places = self._places(
                    points * np.exp(-1j * angles[mine, None]).astype(np.complex64)
                )
                for half, part in parts.items():
                    for lines, col, row in zip(self._lines(spectra * part), *places, strict=True):
                        halves[half] += lines[col, row]
            return halves

        shares = iter(in_rounds(share, range(_TASKS), pool))
        sums = next(shares)
        for _ in range(1, _TASKS):  # each is dropped before the next is made
            sums += next(shares)
        sums[0], sums[1] = sums[0] + sums[1], sums[0] - sums[1]
        both, apart = np.square(sums, out=sums)
        self.noise = apart.mean(axis=0)
        self.energy = both.mean(axis=0) - self.noise
        self.brightest = both.max(axis=0)
        self.brightest_noise = np.maximum(apart.max(axis=0), 20 * self.noise)
        # What stands still is either round, like the rim of a disc, or a flaw of the detector.
        marks = flaws(still)
        self.round, self.flaws = (self._round(part, radius) for part in (still - marks, marks))

    @cached_property
    def contrast(self) -> np.ndarray:
        """The structure's energy over that of noise and streaks, smoothed over a few depths."""
        bell = np.exp(-0.5 * (np.arange(-4, 5) / 1.5) ** 2)
        energy, noise = (np.convolve(each, bell, "same") for each in (self.energy, self.noise))
        return energy / np.maximum(noise, max(1e-6 * energy.max(), 1e-30))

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
        lines = self._lines(self._spectra(view[None]))[0]
        places = zip(*self._places(np.outer(radii, turn)), strict=True)
        rings = np.array([lines[ring].mean(axis=0) for ring in places])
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
