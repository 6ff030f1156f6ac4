"""How well a geometry explains the views, found without solving for a volume.

A view at angle `t` holds the volume's spectrum at `kX + i kY = (ku + i kv sin a) exp(i t)` and
`kZ = kv cos a`. So two views `d` apart share a line of frequencies: the first has it along

    (ku, kv) = (-sin a sin(d/2), cos(d/2))

and the second along `(-ku, kv)`. The volume that fits best takes the mean of the two measurements,
and what it leaves unexplained is their difference. The misfit is

    Σ |first - second|² / Σ (|first|² + |second|²)

and the agreement is 1 less that: 1 for views that agree and 0 for unrelated ones. The axis only
changes phases, and a roll turns the lines. Untilted, opposite views share every frequency, and
other views none of interest. So does the mean view of a full turn with itself, under any tilt.

Spectra are whitened, and compared at frequencies drawn where the sample stands out from the noise.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.sampling import around_the_arc, nearest, usual_step
from nearhit.checks.geometry.spectra import FEWEST_CYCLES, Spectra, taper

_AXIS_STEPS = 8  # of the search for the axis, in a pixel
_APART = 1.5  # columns between two axes that are not the same one
_LEAST_OVERLAP = 0.3
_SEAM_STEPS = 4  # a half turn may fall short by so many of its steps
_LEAST_STEP = 1 / 3  # of the usual one
_STRONG = 3.0  # times the median power: a frequency above this may be a lattice's
_ASKEW = 0.2  # radians between a drawn frequency and the line on which it is compared
_TURN_STEPS = 8192  # in the table of the view nearest to each angle
_BETTER, _SURELY = 1.5, 2.5  # times a rival's agreement, and standard deviations above it
_LUCK = 2.5  # standard deviations that the best of all axes has in mere noise


class Pairs(NamedTuple):
    """Frequencies that two views have both measured, under any tilt near the one they suit."""

    first: np.ndarray
    second: np.ndarray
    frequency: np.ndarray
    """In the first view. Under a tilt, its direction follows from `half_turn`."""
    half_turn: np.ndarray | None

    def take(self, which: np.ndarray | slice) -> "Pairs":
        half_turn = None if self.half_turn is None else self.half_turn[which]
        return Pairs(self.first[which], self.second[which], self.frequency[which], half_turn)


class Rises(NamedTuple):
    """By how many rows each view lies above the mean view, and what one row changes in it."""

    rows: np.ndarray
    change: Spectra

    @classmethod
    def of(cls, views: np.ndarray, mean: np.ndarray) -> "Rises":
        """From the rows' means, which an untilted sample keeps as it turns."""
        change = np.gradient(mean, axis=0)
        # Second differences leave the faces, without the beam's level or what leaves the view.
        wanted = np.diff(views.mean(axis=2) - mean.mean(axis=1), 2)
        rows = np.linalg.lstsq(np.diff(change.mean(axis=1), 2)[:, None], wanted.T, rcond=None)[0]
        return cls(rows[0].astype(np.float32), Spectra(change[None]))


class Fit(NamedTuple):
    """How well the views agree under one tilt and roll, about the axis that suits them best."""

    axis: float
    agreement: float
    second: float
    """The agreement about the next best axis. A lattice has many."""
    noise: float
    """The standard deviation of the agreement, if the views were noise."""
    chance: float
    """How much the agreement varies among wrong axes. It is far more for a periodic sample."""
    steepness: float
    """Radians by which the compared phases part, when the axis moves by a pixel."""

    def beats(self, agreement: float) -> bool:
        """Whether this surely explains much more than a rival with that agreement."""
        agreement = max(agreement, _LUCK * self.noise)
        return self.agreement > max(_BETTER * agreement, agreement + _SURELY * self.noise)

    @property
    def is_clear(self) -> bool:
        """Whether the views agree well enough to rank geometries by."""
        return self.agreement > min(4.5 * self.chance, max(2 * self.chance, 6.5 * self.noise))

    @property
    def shows_axis(self) -> bool:
        return self.beats(self.second) and self.agreement - self.second > _BETTER * self.chance

    @property
    def axis_error(self) -> float:
        """The standard error of `axis`."""
        unexplained = math.sqrt(max(1 - self.agreement**2, 0))
        return unexplained * self.chance / max(self.agreement * self.steepness, 1e-9)


class Curve(NamedTuple):
    """The agreement about each axis from column 0 on, and its peak."""

    agreements: np.ndarray
    fit: Fit

    def at(self, axis: float) -> float:
        step = min(max(round(axis * _AXIS_STEPS), 1), len(self.agreements) - 2)
        before, middle, after = self.agreements[step - 1 : step + 2]
        x = min(max(axis * _AXIS_STEPS - step, -1), 1)
        return float(middle + x * (after - before) / 2 + x * x * (before - 2 * middle + after) / 2)


def lowest(values: np.ndarray, misfits: np.ndarray) -> float:
    """Where evenly spaced misfits are least, by a parabola through the best three."""
    best = int(misfits.argmin())
    if not 0 < best < len(misfits) - 1:
        return float(values[best])
    before, middle, after = misfits[best - 1 : best + 2]
    shift = (before - after) / (2 * (before - 2 * middle + after) or 1)
    return float(values[best] + shift * (values[1] - values[0]))


class Agreement:
    """Compares views at up to `count` frequencies, which are always the same. Thread-safe.

    Roll is measured about `centre_row`. All angles are in radians.
    """

    def __init__(self, spectra: Spectra, centre_row: float, count: int) -> None:
        self._spectra = spectra
        self._origin = complex(spectra.width // 2, spectra.height // 2 - centre_row)
        window = taper(spectra.width * _AXIS_STEPS // 2)
        overlap = np.pad(np.convolve(window, window).astype(np.float64), (0, 1))
        self._overlap = np.sqrt(np.maximum(overlap / overlap.max(), _LEAST_OVERLAP))
        worth = spectra.coherence / (1 - spectra.coherence**2)  # what each says of the geometry
        rng, totals = np.random.default_rng(0), np.cumsum(worth, axis=None, dtype=np.float64)
        drawn = np.searchsorted(totals, (np.arange(count) + 0.5) * totals[-1] / count)
        self._drawn = spectra.frequencies.ravel()[rng.permutation(drawn)]
        self._drawn += (rng.random(count, "f4") - 0.5) / np.float32(spectra.cells.real)

    def tilted(self, tilt: float, angles: np.ndarray, count: int) -> Pairs:
        """Each frequency says how far apart its two views are. These are the ones the scan has."""
        frequency = self._drawn[:count]
        first = np.arange(len(frequency)) * len(angles) // len(frequency)
        closest, off = nearest(angles, np.arange(_TURN_STEPS) * (2 * np.pi / _TURN_STEPS))
        within = (angles % (2 * np.pi)).astype(np.float32)
        wanted = within[first] + 2 * np.arctan2(-frequency.real, frequency.imag * math.sin(tilt))
        wanted = np.rint(wanted * (_TURN_STEPS / (2 * np.pi))).astype(np.intp) % _TURN_STEPS
        second = closest[wanted]
        half_turn = unit((within[second] - within[first]) / 2)
        pairs = Pairs(first, second, frequency, half_turn)
        line = _lines(pairs, tilt)
        usable = abs(line.real) * self._spectra.width / np.pi >= FEWEST_CYCLES
        # Under a small tilt the lines are few, and what lies between them must not crowd onto them.
        along = abs((line * frequency.conj()).imag) < _ASKEW * abs(frequency) ** 2
        return pairs.take((off[wanted] <= usual_step(angles)) & usable & along)

    def mirrored(self, opposites: np.ndarray, askew: float = 0.0) -> Pairs:
        """For `[pair, 2]` views that are each other's mirror image, but for a turn of `askew`."""
        frequency = self._drawn if len(opposites) else self._drawn[:0]
        # Views that don't quite face each other see far features shifted, either way.
        kept = np.exp(-((frequency.real * (askew * self._spectra.width / 2)) ** 2))
        frequency = frequency[np.arange(len(frequency)) * 0.618034 % 1 < kept]
        first, second = opposites[np.arange(len(frequency)) * len(opposites) // len(frequency)].T
        return Pairs(first, second, frequency, None)

    def compare(
        self,
        pairs: Pairs,
        tilt: float,
        roll: float = 0.0,
        still: Spectra | None = None,
        lift: float = 0.0,
        rises: Rises | None = None,
    ) -> Curve:
        """Under a tilt and a roll, and for every axis at once. `still` is added to each view.

        `lift` is the rows by which the sample drifts between the two views of a pair.
        `rises` are taken out of the views.
        """
        spectra, length = self._spectra, self._spectra.width * _AXIS_STEPS
        line, lean = _lines(pairs, tilt), np.complex64(np.exp(1j * roll))
        one, other = line * lean, -line.conj() * lean
        first, second = spectra.read(pairs.first, one), spectra.read(pairs.second, other)
        white = 1 / spectra.power_at(line)
        if rises:
            first = first - rises.rows[pairs.first] * rises.change.read(0, one)
            second = second - rises.rows[pairs.second] * rises.change.read(0, other)
        if still:
            first, second = first + still.read(0, one), second + still.read(0, other)
            white = 1 / (spectra.power_at(line) + still.power_at(line))
        power = (abs(first) ** 2 + abs(second) ** 2) * white / 2
        if not power.any():
            return Curve(np.zeros(length), Fit(spectra.width / 2, 0.0, 0.0, 1.0, 1.0, 0.0))
        # A lattice puts its power in a few frequencies, which agree about many axes. Its flaws and
        # everything else agree about one, so half of the weight goes to the ordinary frequencies.
        ordinary = 1 / (1 + (power / (_STRONG * np.median(power[::7]) + 1e-30)) ** 2)
        weight = (1 / power.sum() + ordinary / max(ordinary @ power, 1e-30)) / 2
        # As a function of the axis, the agreement is a sum of waves. Sum them by one FFT.
        apart, size = one - other, 4 * length
        place = apart.real * np.float32(size / _AXIS_STEPS / (2 * np.pi))
        cell = np.rint(place)
        phase = -apart.real * np.float32(self._origin.real) - apart.imag * self._origin.imag
        phase += line.imag * np.float32(lift)
        phase += (place - cell) * np.float32(np.pi * length / size)  # exact at the middle column
        cross = first * second.conj() * (weight * white) * unit(phase)
        index = cell.astype(np.intp) % size
        waves = np.bincount(index, cross.real, size) + 1j * np.bincount(index, cross.imag, size)
        agreements = np.fft.ifft(waves, norm="forward")[:length].real
        noise = self._noise(pairs, line, abs(cross))
        return Curve(agreements, self._peak(agreements, noise, math.sqrt(np.mean(apart.real**2))))

    def _noise(self, pairs: Pairs, line: np.ndarray, sizes: np.ndarray) -> float:
        """Pairs that compare the same two measurements have the same noise, which adds in full."""
        view = np.where(line.real * line.imag > 0, pairs.first, pairs.second)
        across = (abs(line.real) * (self._spectra.width / (2 * np.pi))).astype(np.intp)
        down = (abs(line.imag) * (self._spectra.height / (2 * np.pi))).astype(np.intp)
        keys = (view * 1_000_003 + down * 7919 + across) % (8 * len(sizes) + 1)
        together = np.bincount(keys, sizes)
        return math.sqrt(together @ together / 2) or 1.0  # as for views that share nothing

    def _peak(self, agreements: np.ndarray, noise: float, steepness: float) -> Fit:
        # Views overlap less about an axis near the edge, which would favour a false one inside.
        level = agreements / self._overlap
        step, steps = int(level.argmax()), np.arange(len(level))
        near = steps[max(step - _AXIS_STEPS, 0) : step + _AXIS_STEPS]
        axis = lowest(near / _AXIS_STEPS, -agreements[near])
        peaks = np.r_[False, (level[1:-1] > level[:-2]) & (level[1:-1] >= level[2:]), False]
        second = level[peaks & (abs(steps - step) > _APART * _AXIS_STEPS)].max(initial=0)
        best = agreements[near].max()
        chance = max(noise, 1.48 * float(np.median(abs(level))), 1e-6)
        return Fit(axis, float(best), float(second * self._overlap[step]), noise, chance, steepness)


def unit(phase: np.ndarray) -> np.ndarray:
    """`exp(i phase)`, several times as fast."""
    values = np.empty(phase.shape, np.complex64)
    values.real, values.imag = np.cos(phase, dtype="f4"), np.sin(phase, dtype="f4")
    return values


def _lines(pairs: Pairs, tilt: float) -> np.ndarray:
    if pairs.half_turn is None:
        return pairs.frequency
    direction = -math.sin(tilt) * pairs.half_turn.imag + 1j * pairs.half_turn.real
    return direction * (abs(pairs.frequency) / np.maximum(abs(direction), np.float32(1e-12)))


def opposite_views(angles: np.ndarray, step: float) -> tuple[np.ndarray, float]:
    """The `[pair, 2]` indices of the views that face each other, and the angle they miss by.

    `step` is the usual one of the whole scan.
    """
    order, along = _distinct(angles)
    if len(order) < 4:
        return np.empty((0, 2), int), 0.0
    _, steps = _next_to_the_ends(along, step)
    off = abs(np.subtract.outer(along, along) - np.pi)
    facing = off <= max(0.55 * min(steps), 3 * off.min())
    if along[-1] <= np.pi + max(*steps, step) / 2:
        return np.empty((0, 2), int), 0.0
    return order[np.argwhere(facing)], float(off[facing].mean())


def ends_of_a_half_turn(views: np.ndarray, angles: np.ndarray, step: float) -> np.ndarray | None:
    """Its two ends, extrapolated until they face each other, and then some views for the noise."""
    order, along = _distinct(angles)
    if len(order) < 4:
        return None
    beside, steps = _next_to_the_ends(along, step)
    short, longest = np.pi - along[-1], max(*steps, step)
    if not -longest / 2 <= short <= _SEAM_STEPS * longest:
        return None
    ends, inner = views[order[[0, -1]]], views[order[beside]]
    reach = np.minimum(short / 2 / steps, _SEAM_STEPS / 2).astype(np.float32)[:, None, None]
    return np.concatenate([ends + reach * (ends - inner), views[:: max(len(views) // 16, 1)]])


def stripes(mean_view: np.ndarray) -> np.ndarray:
    """What a running median along the rows takes away."""
    padded = np.pad(mean_view, ((0, 0), (2, 2)), "edge")
    return mean_view - np.median(np.lib.stride_tricks.sliding_window_view(padded, 5, 1), axis=2)


def _next_to_the_ends(along: np.ndarray, step: float) -> tuple[np.ndarray, np.ndarray]:
    """The views next to the first and the last, and how far from them they are.

    A repeated frame, or one taken while the stage gathers speed, is too near to count.
    """
    from_ends = np.stack([along, along[-1] - along])
    apart = np.where(from_ends > _LEAST_STEP * step, from_ends, np.inf)
    return apart.argmin(axis=1), apart.min(axis=1)


def _distinct(angles: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    order, along = around_the_arc(angles)
    distinct = np.diff(along, prepend=-1) > 1e-6
    return order[distinct], along[distinct]
