"""Whether structure comes into focus outside a slab. Nothing here chooses a slab.

Each view measures a lateral frequency `kX + i kY` at another `kZ`, so a sum over the views gives
that frequency's strength at each depth. Its square, less what each view adds by itself, is the
energy of the structure there, and noise adds nothing to it on average.

A layer also leaves energy at other depths: beside itself, the more so at low frequencies and over
a short arc, and as ghosts where the views are too few. The same sums over a layer of unit strength
say where, and a frequency is not believed at those depths.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.agreement import unit
from nearhit.checks.geometry.sampling import around_the_arc, is_arc, usual_step
from nearhit.checks.geometry.spectra import FEWEST_CYCLES, HIGHEST_DOWN, Spectra
from nearhit.lamino.native.fft import fast_length

_HIGHEST = 1.7  # radians a pixel across the sample
_FADE = 0.4  # radians at each end of an arc
_SPREAD, _PEAK = 10, 2.0  # cycles, and times the power
_DIRECTIONS = 8  # in which a layer's blur is worked out
_BLURRED = 0.1  # of a layer's energy: depths that get more are too near it to judge
# Of the energy of the slab's strongest depth:
_OUTSIDE, _OUTSIDE_A_LATTICE, _OUTSIDE_IF_FAINT = 0.04, 0.25, 0.4
_BEYOND = 5.0  # past the frame's rows, where a drifting pattern in the beam leaves up to 2
_SURE = 5.0  # standard deviations
_PER_MEDIAN = 3.0  # the standard deviation of a product of noises, over its median size
_FEWEST_RINGS = 3
_RINGS_BEYOND = 96  # the higher ones of a very flat frame would take much time and memory


class Energy(NamedTuple):
    """Sums over rings of lateral frequencies, at the depth that each row sees on the axis."""

    outside: np.ndarray
    """The energy that the slab's own structure can't have left there."""
    variance: np.ndarray
    inside: np.ndarray
    """The energy of the slab's strongest depth, in the rings that count there."""
    rings: np.ndarray

    def shows_structure(self, is_cut_lattice: bool, is_cut_and_faint: bool) -> bool:
        """The detector's edges blur what they cut by more than is worked out here.

        That matters for a lattice, and most where the views barely agree.
        """
        share = _OUTSIDE_A_LATTICE if is_cut_lattice else _OUTSIDE
        share = _OUTSIDE_IF_FAINT if is_cut_and_faint else share
        return bool(self._exceeds(share).any())

    def peaks_beyond(self, height: int) -> bool:
        """Whether the sample's strongest depth lies past the frame's rows, the middle `height`."""
        peak, first = int(self.outside.argmax()), (len(self.outside) - height) // 2
        return not first <= peak < first + height and bool(self._exceeds(_BEYOND)[peak])

    def _exceeds(self, share: float) -> np.ndarray:
        inside = np.maximum(self.inside, self.inside.max() / 2)
        least = np.maximum(share * inside, _SURE * np.sqrt(self.variance))
        return (self.outside > least) & (self.rings >= _FEWEST_RINGS)


class Focus:
    """`moving` are the views less their mean. Angles are in radians.

    `still` is that mean, if it holds the sample's whole shadow over a full turn.
    """

    def __init__(
        self,
        moving: Spectra,
        still: Spectra | None,
        angles: np.ndarray,
        tilt: float,
        roll: float,
        pivot: complex,
        beyond: bool = False,
        fade: int = 2,
    ) -> None:
        """`pivot` is the column of the axis, plus i times the row in which that is measured.

        Tilted rays also cross depths that meet the axis above or below the frame. With `beyond`,
        rows are added for those, equally many at each end. A higher `fade` widens a layer a little,
        and weakens its tails.
        """
        self._moving, self._still, self._sin = moving, still, math.sin(tilt)
        self._turns, self._shares = unit(-angles), _shares(angles)
        self._lean, self._fade = np.complex64(np.exp(1j * roll)), fade
        self._origin = pivot - complex(moving.width // 2, moving.height // 2)
        aside = moving.width / 2 + abs(self._origin.real)
        reach = math.ceil(min(aside, moving.width) * abs(self._sin)) if beyond else 0
        self._rows = np.arange(-reach, moving.height + reach) - moving.height // 2
        self._length = fast_length(3 * (fade - 1) * len(self._rows))
        rings = range(math.ceil(FEWEST_CYCLES), int(_HIGHEST * moving.width / (2 * np.pi)))
        self.rings = [ring + 0.5 for ring in rings[: _RINGS_BEYOND if beyond else None]]
        """The lateral frequencies that are used, in cycles across a view."""

    def energy(self, low: float, high: float, part: int, parts: int) -> Energy:
        """One of `parts` shares of the sums, for a slab between these rows from the pivot's."""
        nearest = np.clip(round((low + high) / 2), self._rows[0], self._rows[-1])
        held = ((self._rows >= low) & (self._rows <= high)) | (self._rows == nearest)
        sums = np.zeros((len(Energy._fields), len(held)))
        for cycles in self.rings[part::parts]:
            sums += self._ring(cycles, held)
        return Energy(*sums)

    def strength(self) -> float:
        """The energy of the strongest depth, in standard deviations of noise."""
        energy, variance = np.zeros(len(self._rows)), 1e-60
        for cycles in self.rings:
            if worth := self.ring_weight(cycles):
                squares, alone = self._squares(cycles)
                energy += worth * (squares.sum(axis=0) - alone.sum())
                variance += worth**2 * 2 * (alone @ alone)
        return float(energy.max() / math.sqrt(variance))

    def ring_energy(self, cycles: float) -> np.ndarray:
        """One ring's energy at each row, with that of the noise."""
        return np.asarray(self._squares(cycles)[0].sum(axis=0))

    def rim_energy(self, cycles: float) -> np.ndarray:
        """The same for what stands still. It is complex, and its imaginary part is all noise."""
        return self._rim(self._every_sample(cycles))

    def _rim(self, at: "_Samples") -> np.ndarray:
        """A round rim stands still, as the detector's flaws do.

        But only the rim is the same in the two halves of a turn that measure each frequency.
        """
        assert self._still
        still, half = self._read(self._still, 0, at), at.frequency.real < 0
        one, other = (self._by_depth(at, still * each) for each in (half, ~half))
        return np.asarray(4 * np.mean(one * other.conj(), axis=0)[self._rows])

    def _every_sample(self, cycles: float) -> "_Samples":
        radius = 2 * np.pi * cycles / self._moving.width
        return self._samples(radius, _DIRECTIONS * math.ceil(np.pi * cycles / _DIRECTIONS))

    def _ring(self, cycles: float, held: np.ndarray) -> np.ndarray | float:
        radius = 2 * np.pi * cycles / self._moving.width
        few = self._samples(radius, _DIRECTIONS)
        halves = few.frequency.real < 0, few.frequency.real >= 0  # of the turn
        # Their ghosts add up in some directions, so take it that they do.
        blurs = np.add(*(abs(self._by_depth(few, few.weight * half)) for half in halves)) ** 2
        blurs /= blurs[:, :1] + 1e-30
        apart = np.subtract.outer(self._rows, self._rows[held])
        worth = self.ring_weight(cycles)
        if not worth or (blurs.min(axis=0)[apart].max(axis=1) > _BLURRED).all():
            return 0.0
        squares, alone = self._squares(cycles)
        energy, variance = squares.sum(axis=0) - alone.sum(), 2 * (alone @ alone)
        # Over an arc the blur depends on the direction, and wiring has only two.
        shares = squares[:, held].sum(axis=1) + 1e-30
        blur = (shares @ blurs / shares.sum())[apart]
        if self._still:
            both = len(alone) * self._rim(few)
            energy += both.real
            variance += (_PER_MEDIAN * np.median(abs(both.imag))) ** 2
        judged = blur.max(axis=1) < _BLURRED
        weight = judged * worth
        left_there = (blur * energy[held]).max(axis=1, initial=0)
        outside, inside = weight * (energy - left_there), weight * energy[held].max()
        return np.array([outside, weight**2 * variance, inside, judged])

    def _squares(self, cycles: float) -> tuple[np.ndarray, np.ndarray]:
        """A ring's `[sector, row]` squared sums, and what the views add to them one by one."""
        every = self._every_sample(cycles)
        values = self._read(self._moving, every.view, every)
        alone = np.bincount(every.direction, abs(values) ** 2, every.directions)
        sums = (self._by_depth(sector, values[at]) for sector, at in every.sectors())
        return np.array([(abs(each[:, self._rows]) ** 2).sum(axis=0) for each in sums]), alone

    def ring_weight(self, cycles: float) -> float:
        """Evens out the rings that stand above the noise.

        The window spreads a lattice's peak over the rings just inside it, at false depths. Those
        don't count.
        """
        radii = 2 * np.pi * (cycles + np.arange(0, _SPREAD, 0.5)[:, None]) / self._moving.width
        turns = np.linspace(0, 1, _SPREAD) * np.minimum(1.5 * abs(self._sin) / radii, 0.8)
        rings = (radii * (np.sqrt(1 - turns**2) + 1j * turns / self._sin)).astype(np.complex64)
        spectra = filter(None, [self._moving, self._still])
        power = np.sum([each.power_at(rings).mean(axis=1) for each in spectra], axis=0)
        if power.max() > _PEAK * power[0]:
            return 0.0
        return float(max(1 - self._moving.noise / power[0], 0.02) / power.max())

    def _samples(self, radius: float, directions: int) -> "_Samples":
        lateral = np.float32(radius) * unit(np.pi * (np.arange(directions) + 0.5) / directions)
        turned = np.multiply.outer(lateral, self._turns)
        direction, view = np.nonzero(abs(turned.imag) < HIGHEST_DOWN * abs(self._sin))
        ku, kv = turned.real[direction, view], turned.imag[direction, view] / np.float32(self._sin)
        # Weights that fall smoothly towards the missing cone keep a layer's blur short.
        weight = (ku * np.cos(kv * np.float32(np.pi / 2 / HIGHEST_DOWN)) / np.float32(radius)) ** 2
        weight *= abs(ku / np.float32(radius)) ** (self._fade - 2)
        return _Samples(direction, view, ku + 1j * kv, weight * self._shares[view], directions)

    def _read(self, spectra: Spectra, views: np.ndarray | int, at: "_Samples") -> np.ndarray:
        frequency = at.frequency * self._lean
        phase = frequency.real * self._origin.real + frequency.imag * self._origin.imag
        return spectra.read(views, frequency) * unit(phase) * at.weight

    def _by_depth(self, at: "_Samples", values: np.ndarray) -> np.ndarray:
        """`[direction, row]`, with the pivot's row first and those before it last."""
        cell = np.rint(at.frequency.imag * (self._length / (2 * np.pi))).astype(np.intp)
        sums = np.zeros((at.directions, self._length), np.complex64)
        np.add.at(sums.reshape(-1), at.direction * self._length + cell % self._length, values + 0j)
        return np.fft.ifft(sums, norm="forward")


class _Samples(NamedTuple):
    """Where the views measure the lateral frequencies of one ring, and how much each counts."""

    direction: np.ndarray
    view: np.ndarray
    frequency: np.ndarray
    weight: np.ndarray
    directions: int

    def sectors(self) -> Iterator[tuple["_Samples", slice]]:
        """`_DIRECTIONS` equal parts, and where each lies. A whole ring's sums take much memory."""
        size = self.directions // _DIRECTIONS
        for first in range(0, self.directions, size):
            at = slice(*np.searchsorted(self.direction, [first, first + size]))
            rest = self.view[at], self.frequency[at], self.weight[at]
            yield _Samples(self.direction[at] - first, *rest, size), at


def _shares(angles: np.ndarray) -> np.ndarray:
    """Each view's share of the arc, fading at its ends."""
    (order, along), step = around_the_arc(angles), usual_step(angles) or 1.0
    gaps = np.minimum(np.diff(along, append=2 * np.pi), 2 * step)
    shares = gaps + np.roll(gaps, 1)
    if is_arc(angles):
        from_end = np.minimum(along, along[-1] - along) + step / 2
        shares *= np.sin(np.pi / 2 * np.minimum(from_end / _FADE, 1)) ** 2
    return shares[np.argsort(order)].astype(np.float32)
