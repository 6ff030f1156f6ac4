"""What a small copy of a scan says about its geometry, before anything is solved.

Real data never fits the model well, so no misfit is too large in itself. A job stops only when
another explanation fits decisively better than the user's.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor
from typing import NamedTuple

import msgspec
import numpy as np

from nearhit.lamino.checks.agreement import Agreement, Fit, Pairs, lowest
from nearhit.lamino.checks.axis import find_axis
from nearhit.lamino.checks.depth import Depths, find_depths
from nearhit.lamino.checks.finding import Cause, Finding
from nearhit.lamino.checks.roll import upright
from nearhit.lamino.checks.sampling import Sampling, usual_step
from nearhit.lamino.checks.symptoms import is_negative, is_out_of_order, is_shuffled
from nearhit.lamino.sheets import is_featureless, is_sheet

_PAIRS = 40_000
_FEWEST_ROWS_TO_ROLL = 12
_ROLLS = np.arange(-12, 12.1, 2)  # degrees
_ROUGH_CYCLES = 8  # across the detector: frequencies below this tolerate a roll of a degree or two
_SAME = 0.1  # pixels by which a found axis or roll may move things and still be the default one
_CLOSE, _CLOSE_SHARE = 0.6, 1 / 400  # pixels, or of the width: a given value this close is kept
_WEAK = 0.25  # agreement: little of what the views show stays in them as the sample turns
_WIDEST_STEP = math.radians(7.5)  # between views: with fewer, streaks look like more of the sample
_THIN = 0.6  # of the depths that may hold the sample: a right slab is rarely less
_SHORT_ARC, _LONG_ARC = math.radians(20), math.radians(1000)  # spans that suggest wrong units


class Given(NamedTuple):
    """The user's geometry, in degrees and prepared pixels. None asks for the data's own value."""

    tilt: float
    axis: float | None = None
    roll: float | None = None
    slab: tuple[int, int] | None = None
    """`(nz, z_offset)`."""
    nonnegative: bool = True


class Verdict(msgspec.Struct, frozen=True):
    """The geometry to solve with, and any reason not to solve."""

    axis: float
    roll: float
    slab: tuple[int, int] | None = None
    """`(nz, z_offset)` that holds the sample; None if the given one does, or all are needed."""
    finding: Finding | None = None
    guessed: bool = False
    """Whether `slab` is only that of the faint structure in a sheet."""


def examine(
    sampling: Sampling,
    copy: np.ndarray,
    given: Given,
    pool: Executor | None = None,
    on_axis: Callable[[float, float], None] = lambda *_: None,
) -> Verdict:
    """`copy` holds `sampling.shrink` of each frame in `sampling.views`.

    `on_axis` gets the verdict's axis and roll early, unless a finding cuts the examination short.
    """
    views = np.asarray(copy, np.float32).reshape(-1, *sampling.shape)
    axis = sampling.width / 2 if given.axis is None else given.axis
    roll = given.roll or 0.0
    if not sampling.is_enough:
        return Verdict(axis, roll)
    finding = Finding("negative") if given.nonnegative and is_negative(views) else None

    def unrolled(axis: float, roll: float) -> np.ndarray:
        return upright(views, sampling.binned(axis), math.radians(roll))

    own = _Explanation(sampling, unrolled(axis, roll), given.tilt, sampling.angles, pool)
    if roll and own.best.agreement < 0.5:  # the given roll may be too far off to search from
        plain = _Explanation(sampling, views, given.tilt, sampling.angles, pool)
        if plain.best.beats(own.best.misfit):
            misfits = own.unrolled.misfit, plain.best.misfit
            return Verdict(axis, roll, finding=Finding("roll", plain.roll, misfits))
        del plain
    if rival := _rival(own, sampling, pool):
        return Verdict(axis, roll, finding=rival)
    fit, wrong = own.unrolled, None
    if moved := _rolled_by(own, sampling):
        misfits, better, pivot = (fit.misfit, own.best.misfit), roll + own.roll, own.best.axis
        # The estimate falls short by a few percent, so take a second look at upright views.
        del own
        nearly = unrolled(sampling.unbinned(pivot), better)
        own = _Explanation(sampling, nearly, given.tilt, sampling.angles, pool)
        del nearly
        fit, better = own.best, round(better + own.roll, 3)
        if given.roll is None:
            roll = better
        elif moved > _close(sampling):
            wrong = Finding("roll", better, misfits)
    del own.spectra  # they are four times the size of the copy
    axis, wrong_axis = _settle_axis(fit, own, sampling, given.axis)
    del own
    wrong = wrong or wrong_axis
    if not (wrong or finding):
        on_axis(float(axis), float(roll))
    depths = None
    # Where the views barely agree, their focus is too weak to overrule a slab that was given.
    trusted = fit.is_clear or not (given.slab or (is_sheet(views) and is_featureless(views)))
    if given.tilt and not wrong and trusted:
        depths = _depths(sampling, unrolled(axis, roll), given.tilt, axis, pool)
    seen = sampling.height / math.cos(math.radians(given.tilt))
    if depths and fit.agreement < _WEAK and np.ptp(depths.whole) > 0.9 * seen:
        depths = None  # corners that pass through the views from outside blur into every depth
    if depths and given.slab:
        wrong = _too_thin(depths, given.slab)
    dense = usual_step(sampling.angles) < _WIDEST_STEP
    needed = depths and (not given.slab or (dense and _may_cut(depths, given.slab)))
    if depths and depths.faint and given.slab and needed:  # there is no sure slab to solve instead
        wrong = Finding("cut sheet")
    slab = _slab(depths, sampling.height, given.tilt) if depths and needed else None
    return Verdict(axis, roll, slab, finding or wrong, bool(depths and depths.faint))


class _Explanation:
    """A tilt and a set of angles, with the roll and the axis that suit them best."""

    def __init__(
        self,
        sampling: Sampling,
        views: np.ndarray,
        tilt: float,
        angles: np.ndarray,
        pool: Executor | None,
        spectra: Agreement | None = None,
    ) -> None:
        self.views, self.tilt, self._tilt = views, tilt, math.radians(tilt)
        centre_row = sampling.binned(sampling.height // 2)
        self.spectra = spectra or Agreement(views, angles, centre_row, bool(tilt), pool)
        self._pairs = self.spectra.pairs(self._tilt, min(_PAIRS, views.size // 4), angles)
        self.roll, self.unrolled = 0.0, self.fit_at(0.0)
        self.best = self.unrolled
        if views.shape[1] >= _FEWEST_ROWS_TO_ROLL:
            self._find_roll(max(views.shape[1:]))

    def fit_at(self, roll: float, pairs: Pairs | None = None) -> Fit:
        return self.spectra.fit(pairs or self._pairs, self._tilt, math.radians(roll))

    def _find_roll(self, size: int) -> None:
        roll, step = 0.0, math.degrees(0.7 / size)
        if self.best.agreement < 0.5:  # else the best roll is a short way downhill
            low = self._pairs.take(abs(self._pairs.frequency) * size < 2 * np.pi * _ROUGH_CYCLES)
            low = low if len(low.first) > 500 else self._pairs
            rough = [self.fit_at(each, low.take(slice(4000))).misfit for each in _ROLLS]
            start = lowest(_ROLLS, np.array(rough))
            roll = start if self.fit_at(start).misfit < self.best.misfit else 0.0
        misfits = {0: self.fit_at(roll).misfit if roll else self.best.misfit}
        while True:
            best = min(misfits, key=misfits.__getitem__)
            untried = {best - 1, best + 1} - misfits.keys()
            if not untried or len(misfits) > 12:
                break
            misfits |= {at: self.fit_at(roll + at * step).misfit for at in sorted(untried)}
        tried = sorted(misfits)
        self.roll = roll + step * lowest(np.array(tried), np.array([misfits[at] for at in tried]))
        self.best = self.fit_at(self.roll)


def _rival(own: _Explanation, sampling: Sampling, pool: Executor | None) -> Finding | None:
    """Other units, another tilt or another order, if one of them explains the views."""
    span, angles, views = np.ptp(sampling.scan_angles), sampling.angles, own.views
    rivals: list[tuple[Cause, float, np.ndarray]] = []
    if span < _SHORT_ARC:
        rivals.append(("radians", own.tilt, np.degrees(angles)))
    if span > _LONG_ARC:
        rivals.append(("degrees", own.tilt, np.radians(angles)))
    if own.best.agreement < 0.5 and own.tilt:
        steep = 90 - abs(own.tilt)  # other programs measure the tilt from the beam
        rivals += [("tilt", tilt, angles) for tilt in (-own.tilt, steep, -steep)]
    for cause, tilt, angles in rivals:
        rival = _Explanation(sampling, views, tilt, angles, pool, own.spectra if tilt else None)
        # The few pairs that so short an arc has are of almost the same view, and prove nothing.
        misfit = 1.0 if cause == "radians" else own.best.misfit
        if rival.best.beats(misfit):
            return Finding(cause, tilt, (misfit, rival.best.misfit))
    unexplained = own.best.agreement < max(0.15, 4 * own.best.noise)
    # Untilted, the round part of a sample agrees with itself in any order.
    doubtful = unexplained or (not own.tilt and own.best.agreement < 0.5)
    if doubtful and is_shuffled(views, sampling.angles):
        return Finding("order")
    return Finding("order") if unexplained and is_out_of_order(views, sampling.angles) else None


def _close(sampling: Sampling) -> float:
    return max(_CLOSE, _CLOSE_SHARE * sampling.width)


def _rolled_by(own: _Explanation, sampling: Sampling) -> float:
    """The pixels by which a roll that the views surely have moves the detector's edge, or 0."""
    best = own.best
    if not best.is_clear:
        return 0.0
    gain = own.unrolled.misfit - best.misfit
    moved = abs(math.radians(own.roll)) * sampling.width / 2
    variance = best.chance * min(best.chance, 4 * best.noise)
    real = gain > max(0.02 * best.agreement, 25 * variance / best.agreement)
    return moved if real and moved > 2 * _SAME else 0.0


def _settle_axis(
    fit: Fit, own: _Explanation, sampling: Sampling, given: float | None
) -> tuple[float, Finding | None]:
    assumed = sampling.width / 2 if given is None else given
    shown = find_axis(
        fit, own.views, sampling.angles, math.radians(own.tilt), sampling.binned(assumed)
    )
    if shown is None:
        return assumed, Finding("no axis", assumed) if given is None else None
    fit = fit._replace(axis=shown.axis)
    found, misfit = sampling.unbinned(fit.axis), fit.at(sampling.binned(assumed))
    off, error = abs(found - assumed), shown.error * sampling.factor
    if given is None:
        return (round(found, 3) if off > max(_SAME, 2 * error) else assumed), None
    if off <= _close(sampling) + 4 * error + (0 if fit.is_clear else sampling.factor):
        return given, None
    return given, Finding("axis", found, (misfit, fit.misfit) if fit.misfit < misfit else None)


def _depths(
    sampling: Sampling, views: np.ndarray, tilt: float, axis: float, pool: Executor | None
) -> Depths | None:
    column, row = sampling.binned(axis), sampling.binned(sampling.height // 2)
    depths = find_depths(views, sampling.angles, math.radians(tilt), column, row, pool)
    return depths and depths.scaled(sampling.factor)


def _holds(slab: tuple[int, int], depths: tuple[float, float]) -> bool:
    nz, z_offset = slab
    low = z_offset - nz // 2 - 0.5
    return low <= depths[0] and depths[1] <= low + nz


def _may_cut(depths: Depths, slab: tuple[int, int]) -> bool:
    """Whether the slab probably cuts the sample, though too little shows it to stop the job."""
    return slab[0] < _THIN * np.ptp(depths.whole) and not _holds(slab, depths.likely)


def _too_thin(depths: Depths, slab: tuple[int, int]) -> Finding | None:
    if _holds(slab, depths.sure):
        return None
    if depths.faint:
        return Finding("cut sheet")
    return Finding("slab", 2 * math.ceil(max(-depths.whole[0], depths.whole[1] + 1)))


def _slab(depths: Depths, height: int, tilt: float) -> tuple[int, int] | None:
    half = math.ceil(height / math.cos(math.radians(tilt)) / 2)
    first, end = max(round(depths.whole[0]), -half), min(round(depths.whole[1]) + 1, half)
    nz = end - first
    return (nz, first + nz // 2) if 0 < nz < 2 * half else None
