"""The misfit of a geometry, found without solving for a volume.

A view at angle `t` holds the volume's spectrum at `kX + i kY = (ku + i kv sin a) exp(i t)` and
`kZ = kv cos a`. So two views `d` apart share a line of frequencies: the first has it along

    (ku, kv) = (-sin a sin(d/2), cos(d/2))

and the second along `(-ku, kv)`. The volume that fits best takes the mean of the two measurements,
and what it leaves unexplained is their difference. The misfit is

    Σ |first - second|² / Σ (|first|² + |second|²)

which is 0 for views that agree and 1 for unrelated ones. The axis only changes phases, and a roll
turns the lines. Untilted, opposite views share every frequency, and other views none of interest.

Spectra are whitened, and compared at frequencies drawn where the sample stands out from the noise.
"""

import math
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.lamino.checks.sampling import around_the_arc, nearest, usual_step
from nearhit.lamino.native.fft import fast_length
from nearhit.parallel import parallel_map

_TAPER = 0.1  # of each side of a view, so that a sample that the detector cuts has no edge there
_HIGHEST = 2.2  # radians a pixel; above this much of the signal is aliased
_FEWEST_CYCLES = 2.5  # of a compared frequency, across the detector
_COHERENCE = 0.8  # the most that two real measurements of a frequency are expected to agree
_AXIS_STEPS = 8  # of the search for the axis, in a pixel
_LEAST_OVERLAP = 0.3
_SEAM_STEPS = 4  # a half turn may fall short by so many of its steps
_VIEWS_PER_TASK = 8
_BEYOND_DOUBT = 6.0  # times the agreement that wrong axes have by chance
_STRONG = 3.0  # times the median power: a frequency above this may be a lattice's


class Pairs(NamedTuple):
    """Frequencies that two views have both measured, under any tilt near the one they suit."""

    first: np.ndarray
    second: np.ndarray
    frequency: np.ndarray
    """`ku + i kv` in the first view. Under a tilt, its direction follows from `half_turn`."""
    half_turn: np.ndarray | None

    def take(self, which: np.ndarray | slice) -> "Pairs":
        half_turn = None if self.half_turn is None else self.half_turn[which]
        return Pairs(self.first[which], self.second[which], self.frequency[which], half_turn)


class Fit(NamedTuple):
    """The misfit of one tilt and roll, for each axis from column 0 on."""

    misfits: np.ndarray
    axis: float
    """The axis that fits best."""
    noise: float
    """The standard deviation of the misfit, if the views were noise."""
    chance: float
    """How much the misfit varies among wrong axes. It is far more for a periodic sample."""
    steepness: float
    """Radians by which the compared phases part, when the axis moves by a pixel."""

    def at(self, axis: float) -> float:
        step = min(max(round(axis * _AXIS_STEPS), 1), len(self.misfits) - 2)
        before, middle, after = self.misfits[step - 1 : step + 2]
        x = min(max(axis * _AXIS_STEPS - step, -1), 1)
        return float(middle + x * (after - before) / 2 + x * x * (before - 2 * middle + after) / 2)

    @property
    def misfit(self) -> float:
        return self.at(self.axis)

    @property
    def agreement(self) -> float:
        return 1 - self.misfit

    @property
    def is_clear(self) -> bool:
        """Whether the views agree so well that they show a geometry."""
        return self.agreement > min(4.5 * self.chance, max(2 * self.chance, 6.5 * self.noise))

    @property
    def clarity(self) -> float:
        """How many times better the best axis fits than a wrong one does by chance."""
        return self.agreement / self.chance

    @property
    def is_beyond_doubt(self) -> bool:
        """Whether no other axis comes near, as many do for a lattice."""
        return self.clarity > _BEYOND_DOUBT

    @property
    def peaks(self) -> np.ndarray:
        """The axes that fit better than their neighbours, and than noise would."""
        before, middle, after = self.misfits[:-2], self.misfits[1:-1], self.misfits[2:]
        dips = (middle < before) & (middle <= after) & (middle < 1 - self.noise)
        around = (np.arange(dip, dip + 3) for dip in np.flatnonzero(dips))
        return np.array([lowest(near / _AXIS_STEPS, self.misfits[near]) for near in around])

    def beats(self, misfit: float) -> bool:
        """Whether this surely explains twice as much as a rival with that misfit."""
        return misfit - self.misfit > max(self.agreement / 2, 6.5 * self.noise, 2.5 * self.chance)

    @property
    def axis_error(self) -> float:
        """The standard error of `axis`."""
        unexplained = math.sqrt(max(1 - self.agreement**2, 0))
        return unexplained * self.chance / max(self.agreement * self.steepness, 1e-9)


def lowest(values: np.ndarray, misfits: np.ndarray) -> float:
    """Where evenly spaced misfits are least, by a parabola through the best three."""
    best = int(misfits.argmin())
    if not 0 < best < len(misfits) - 1:
        return float(values[best])
    before, middle, after = misfits[best - 1 : best + 2]
    shift = (before - after) / (2 * (before - 2 * middle + after) or 1)
    return float(values[best] + shift * (values[1] - values[0]))


class Agreement:
    """The whitened spectra of `views[angle, row, col]`, ready to be compared. Thread-safe.

    Roll is measured about `centre_row`. All angles are in radians.
    """

    def __init__(
        self,
        views: np.ndarray,
        angles: np.ndarray,
        centre_row: float,
        tilted: bool,
        pool: Executor | None = None,
    ) -> None:
        self.angles, self._tilted = angles, tilted
        _, height, self._width = views.shape
        self._origin = complex(self._width // 2, height // 2 - centre_row)
        window = taper(self._width * _AXIS_STEPS // 2)
        overlap = np.pad(np.convolve(window, window).astype(np.float64), (0, 1))
        self._overlap = np.maximum(overlap / overlap.max(), _LEAST_OVERLAP)
        # What stands still on the detector, such as rings, would agree with itself anywhere.
        still = views.mean(axis=0)
        askew = 0.0
        if not tilted:
            views, self._opposites, askew = _opposite_views(views, angles)
            still = _stripes(still)
        self._spectra = _spectra(views, still, pool)
        _, rows, cols = self._spectra.shape
        self._cells = complex(cols / (2 * np.pi), (rows - 1) / np.pi)  # in a radian a pixel
        kv, ku = np.arange(rows) / self._cells.imag, np.fft.fftshift(np.fft.fftfreq(cols))
        self._frequencies = np.add.outer(1j * kv, 2 * np.pi * ku).astype(np.complex64)
        power = _smooth_power(self._spectra)
        self._spectra *= power**-0.5
        coherence = _coherence(power, self._frequencies, self._width, height)
        self._worth = coherence / (1 - coherence**2)  # what a frequency says about the geometry
        self.expected = float(np.sum(coherence * self._worth) / max(self._worth.sum(), 1e-30))
        """The agreement that the noise would allow, if all the sample stayed in view."""
        # Views that don't quite face each other see far features shifted, either way.
        self._worth *= np.exp(-((self._frequencies.real * (askew * self._width / 2)) ** 2))
        # The spectra have four cells for each frequency, and a pair uses up two frequencies.
        cells = self._worth.sum() ** 2 / max(np.sum(self._worth**2), 1e-30) / 8
        self._independent = max(float(cells), 1) * max(len(views if tilted else self._opposites), 1)

    def pairs(self, tilt: float, count: int, angles: np.ndarray | None = None) -> Pairs:
        """Up to `count` of them, always the same. `angles` replaces those of the views."""
        angles = self.angles if angles is None else angles
        rng = np.random.default_rng(0)
        totals = np.cumsum(self._worth, axis=None, dtype=np.float64)
        drawn = np.searchsorted(totals, (np.arange(count) + 0.5) * totals[-1] / count)
        frequency = self._frequencies.ravel()[rng.permutation(drawn)]
        frequency += (rng.random(count, "f4") - 0.5) / np.float32(self._cells.real)
        if not self._tilted:
            if not len(self._opposites):
                return Pairs(drawn[:0], drawn[:0], frequency[:0], None)
            first, second = self._opposites[np.arange(count) % len(self._opposites)].T
            return Pairs(first, second, frequency, None)
        # Each frequency says how far apart its two views are. Keep those that the scan has.
        first = np.arange(count) % len(angles)
        turn = 2 * np.arctan2(-frequency.real, frequency.imag * math.sin(tilt))
        second, off = nearest(angles, angles[first] + turn)
        half_turn = np.exp(0.5j * (angles[second] - angles[first])).astype(np.complex64)
        pairs = Pairs(first, second, frequency, half_turn)
        across = abs(_lines(pairs, tilt).real) * self._width / (2 * np.pi)
        return pairs.take((off <= usual_step(angles)) & (across >= _FEWEST_CYCLES / 2))

    def fit(self, pairs: Pairs, tilt: float, roll: float = 0.0, irregular: bool = False) -> Fit:
        """Compare the pairs under a tilt and a roll, for every axis at once.

        A lattice puts its power in a few frequencies, which agree about many axes. `irregular`
        plays those down, and leaves the lattice's flaws and everything else, which agree about one.
        """
        length = self._width * _AXIS_STEPS
        line, lean = _lines(pairs, tilt), np.complex64(np.exp(1j * roll))
        one, other = line * lean, -line.conj() * lean
        first, second = self._read(pairs.first, one), self._read(pairs.second, other)
        if irregular and len(first):
            both = abs(first) ** 2 + abs(second) ** 2
            weight = (1 + (both / (_STRONG * np.median(both) + 1e-30)) ** 2) ** -0.5
            first, second = first * weight, second * weight
        power = float(np.vdot(first, first).real + np.vdot(second, second).real) / 2
        if not power:
            return Fit(np.ones(length), self._width / 2, 1.0, 1.0, 0.0)
        # As a function of the axis, the agreement is a sum of waves. Sum them by one FFT.
        apart = one - other
        size = 8 * length
        place = apart.real * np.float32(size / _AXIS_STEPS / (2 * np.pi))
        cell = np.rint(place)
        phase = -apart.real * np.float32(self._origin.real) - apart.imag * self._origin.imag
        phase += (place - cell) * np.float32(np.pi * length / size)  # exact at the middle column
        cross = first * second.conj() * (np.cos(phase) + 1j * np.sin(phase))
        index = cell.astype(np.intp) % size
        waves = np.bincount(index, cross.real, size) + 1j * np.bincount(index, cross.imag, size)
        agreement = np.fft.ifft(waves, norm="forward")[:length].real / power
        repeats = 1 + len(cross) / self._independent
        noise = math.sqrt(repeats * np.vdot(cross, cross).real / 2) / power
        # Views overlap less about an axis near the edge, which would favour a false one inside.
        typical = 1.48 * float(np.median(abs(agreement) / np.sqrt(self._overlap)))
        chance = max(noise, typical, 1e-6)
        step = int(((agreement - 2 * chance).clip(1e-3 * agreement) / self._overlap).argmax())
        near = np.arange(max(step - _AXIS_STEPS, 0), min(step + _AXIS_STEPS, length))
        axis = lowest(near / _AXIS_STEPS, -agreement[near])
        return Fit(1 - agreement, axis, noise, chance, math.sqrt(np.mean(apart.real**2)))

    def _read(self, views: np.ndarray, frequency: np.ndarray) -> np.ndarray:
        """Bilinear interpolation in the views' spectra, which hold only `kv >= 0`."""
        _, rows, cols = self._spectra.shape
        sign = np.copysign(np.float32(1), frequency.imag)
        x = (frequency.real * sign * self._cells.real + cols // 2).clip(0, cols - 1.001)
        y = (frequency.imag * sign * self._cells.imag).clip(0, rows - 1.001)
        left, low = np.floor(x), np.floor(y)
        index = (views * rows + low.astype(np.intp)) * cols + left.astype(np.intp)
        flat, x, y = self._spectra.reshape(-1), x - left, y - low
        below, above = (
            flat.take(at) * (1 - x) + flat.take(at + 1) * x for at in (index, index + cols)
        )
        values = below + (above - below) * y
        values.imag *= sign
        return values


def _lines(pairs: Pairs, tilt: float) -> np.ndarray:
    if pairs.half_turn is None:
        return pairs.frequency
    direction = -math.sin(tilt) * pairs.half_turn.imag + 1j * pairs.half_turn.real
    return direction * (abs(pairs.frequency) / np.maximum(abs(direction), np.float32(1e-12)))


def taper(length: int) -> np.ndarray:
    """A window that falls to zero at both ends, unless there are only a few values."""
    from_end = np.minimum(np.arange(length), np.arange(length)[::-1]) + 0.5
    return np.sin(np.pi / 2 * np.minimum(from_end / (_TAPER * length), 1), dtype=np.float32) ** 2


def _spectra(views: np.ndarray, still: np.ndarray, pool: Executor | None) -> np.ndarray:
    """`[view, kv >= 0, ku]` on a grid twice as fine, with phases about the middle pixel."""
    count, height, width = views.shape
    rows, cols = 2 * fast_length(height), 2 * fast_length(width)
    y, x = np.arange(height) - height // 2, np.arange(width) - width // 2
    weight = np.outer(taper(height), taper(width))
    # Undo what bilinear interpolation does to the edges, and put ku = 0 in the middle.
    window = weight * np.outer(np.sinc(y / rows) ** -2, np.sinc(x / cols) ** -2 * (-1.0) ** x)
    window = window.astype(np.float32)
    spectra: np.ndarray = np.zeros((count, rows // 2 + 1, cols), np.complex64)

    def transform(start: int) -> None:
        part = slice(start, start + _VIEWS_PER_TASK)
        moving = _without_level(views[part] - still)
        padded = np.zeros((len(moving), rows, width), np.float32)
        padded[:, y] = moving * window
        spectra[part, :, x] = np.fft.rfft(padded, axis=1, norm="ortho")
        np.fft.fft(spectra[part], norm="ortho", out=spectra[part])

    parallel_map(transform, range(0, count, _VIEWS_PER_TASK), pool)
    return spectra


def _without_level(views: np.ndarray) -> np.ndarray:
    """Less their running mean along the rows. Under a window, a level would agree with itself."""
    half = views.shape[2] // 6
    sums = np.pad(views, ((0, 0), (0, 0), (half + 1, half)), "edge").cumsum(axis=2)
    return views - (sums[..., 2 * half + 1 :] - sums[..., : views.shape[2]]) / (2 * half + 1)


def _smooth_power(spectra: np.ndarray) -> np.ndarray:
    """The views' mean power at each frequency, alike for `ku` and `-ku`."""
    some = spectra[:: max(len(spectra) // 48, 1)]
    power = sum((each.real**2 + each.imag**2 for each in some), np.zeros(some.shape[1:], "f4"))
    power += np.roll(power[:, ::-1], 1, axis=1)
    level = np.log(power + max(1e-7 * power.max(), 1e-30))

    def bell(size: int) -> np.ndarray:
        distance = np.subtract.outer(np.arange(size), np.arange(size))
        width = 2.0 + 12 / max(len(some), 1)
        weights = np.where(abs(distance) < 4 * width, np.exp(-0.5 * (distance / width) ** 2), 0)
        return (weights / weights.sum(axis=1, keepdims=True)).astype(np.float32)

    return np.exp(bell(len(power)) @ level @ bell(power.shape[1]).T)


def _coherence(power: np.ndarray, frequencies: np.ndarray, width: int, height: int) -> np.ndarray:
    """How well each frequency can agree, given the noise at the highest ones; 0 if unusable."""
    noise = np.median(power[abs(frequencies.real) > 0.75 * np.pi])
    coherence = _COHERENCE * np.clip(1 - 1.15 * noise / power, 0.002, 1)
    cycles = abs(frequencies.real) * width / (2 * np.pi)
    usable = (cycles >= _FEWEST_CYCLES / 2) & (abs(frequencies) <= _HIGHEST)
    usable &= np.hypot(cycles, frequencies.imag * height / (2 * np.pi)) >= _FEWEST_CYCLES
    return usable * coherence


def _stripes(mean_view: np.ndarray) -> np.ndarray:
    """What a running median along the rows takes away."""
    padded = np.pad(mean_view, ((0, 0), (2, 2)), "edge")
    return mean_view - np.median(np.lib.stride_tricks.sliding_window_view(padded, 5, 1), axis=2)


def _opposite_views(views: np.ndarray, angles: np.ndarray) -> tuple[np.ndarray, np.ndarray, float]:
    """Views, the `[pair, 2]` indices of those that face each other, and the angle they miss by.

    A half turn has no such pair, so its two ends are extrapolated until they meet.
    """
    order, along = around_the_arc(angles)
    distinct = np.diff(along, prepend=-1) > 1e-6
    order, along = order[distinct], along[distinct]
    if len(order) < 4:
        return views, np.empty((0, 2), int), 0.0
    steps = np.array([along[1], along[-1] - along[-2]])
    off = abs(np.subtract.outer(along, along) - np.pi)
    facing = off <= max(0.55 * steps.min(), 3 * off.min())
    short = np.pi - along[-1]
    if short < -steps.max() / 2:
        return views, order[np.argwhere(facing)], float(off[facing].mean())
    if short > _SEAM_STEPS * steps.max():
        return views, np.empty((0, 2), int), 0.0
    ends, inner = views[order[[0, -1]]], views[order[[1, -2]]]
    reach = np.minimum(short / 2 / steps, _SEAM_STEPS / 2).astype(np.float32)[:, None, None]
    return np.concatenate([ends + reach * (ends - inner), views[::4]]), np.array([[0, 1]]), 0.0
