"""How well a geometry explains the views, and the rivals that may explain them better."""

import math
from concurrent.futures import Executor

import numpy as np

from nearhit.lamino.checks.agreement import Agreement, Fit, Pairs, lowest
from nearhit.lamino.checks.finding import Cause, Finding
from nearhit.lamino.checks.outline import Lean, mirror_roll
from nearhit.lamino.checks.sampling import Sampling, is_arc, usual_step
from nearhit.lamino.checks.symptoms import (
    has_lost_its_neighbours,
    is_out_of_order,
    is_shuffled,
    runs_smoother,
    starts_again,
)

_PAIRS = 40_000
_FEWEST_ROWS_TO_ROLL = 12
_ROLLS = np.arange(-12, 12.1, 2)  # degrees
_ROUGH_CYCLES = 8  # across the detector: frequencies below this tolerate a roll of a degree or two
_AGAINST = 2.0  # the log-likelihood that the views may lose to the outline's roll
_MOST_TURNS, _MOST_PASSES = 4, 8  # interlaced, round a full turn and over an arc
_LEAST_ARC = math.radians(120)
_SHORT_ARC, _LONG_ARC = math.radians(20), math.radians(1000)  # spans that suggest wrong units
_CLOSE, _CLOSE_SHARE = 0.6, 1 / 400  # pixels, or of the width: a given value this close is kept
SAME = 0.1  # pixels by which a found axis or roll may move things and still be the default one


class Explanation:
    """A tilt and a set of angles, with the roll and the axis that suit them best.

    `irregular` is that of `Agreement.fit`.
    """

    def __init__(
        self,
        sampling: Sampling,
        views: np.ndarray,
        tilt: float,
        angles: np.ndarray,
        pool: Executor | None,
        spectra: Agreement | None = None,
        irregular: bool = False,
    ) -> None:
        self.views, self.tilt, self._tilt = views, tilt, math.radians(tilt)
        centre_row = sampling.binned(sampling.height // 2)
        self.spectra = spectra or Agreement(views, angles, centre_row, bool(tilt), pool)
        self._pairs = self.spectra.pairs(self._tilt, min(_PAIRS, views.size // 4), angles)
        self.irregular = irregular
        self.roll, self.unrolled = 0.0, self.fit_at(0.0)
        self.best = self.unrolled
        if views.shape[1] >= _FEWEST_ROWS_TO_ROLL:
            self._find_roll(max(views.shape[1:]))

    def fit_at(self, roll: float, pairs: Pairs | None = None) -> Fit:
        pairs = pairs or self._pairs
        return self.spectra.fit(pairs, self._tilt, math.radians(roll), self.irregular)

    def by_irregularities(self, sampling: Sampling) -> "Explanation":
        """The same explanation, judged by a lattice's flaws and not by its cells."""
        return Explanation(
            sampling, self.views, self.tilt, sampling.angles, None, self.spectra, True
        )

    def plain_fit(self) -> Fit:
        """At the best roll, with every frequency counted in full."""
        return self.spectra.fit(self._pairs, self._tilt, math.radians(self.roll))

    def _find_roll(self, size: int) -> None:
        roll, step = 0.0, math.degrees(0.7 / size)
        if self.best.agreement < 0.5:  # else the best roll is a short way downhill
            low = self._pairs.take(abs(self._pairs.frequency) * size < 2 * np.pi * _ROUGH_CYCLES)
            low = low if len(low.first) > 500 else self._pairs
            rough = [self.fit_at(each, low.take(slice(4000))).misfit for each in _ROLLS]
            start = lowest(_ROLLS, np.array(rough))
            roll = start if self.fit_at(start).misfit < self.best.misfit else 0.0
            step *= 4  # a noisy misfit is jagged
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


def better_geometry(own: Explanation, sampling: Sampling, pool: Executor | None) -> Finding | None:
    """Other units, another tilt or interlaced turns, if one of them explains the views."""
    span, angles, views = np.ptp(sampling.scan_angles), sampling.angles, own.views
    rivals: list[tuple[Cause, float, np.ndarray]] = []
    if span < _SHORT_ARC:
        rivals.append(("radians", own.tilt, np.degrees(angles)))
    if span > _LONG_ARC:
        rivals.append(("degrees", own.tilt, np.radians(angles)))
    if own.best.agreement < 0.5 and own.tilt:
        steep = 90 - abs(own.tilt)  # other programs measure the tilt from the beam
        rivals += [("tilt", tilt, angles) for tilt in (-own.tilt, steep, -steep)]
    if own.best.agreement < 0.5 and not is_arc(sampling.scan_angles):
        # Frames of a few interlaced turns run smoothly even when their angles have been sorted.
        rivals += [("order", own.tilt, each) for each in _interlaced(sampling, _MOST_TURNS)]
    found, least = None, math.inf
    for cause, tilt, angles in rivals:
        spectra = own.spectra if tilt else None
        rival = Explanation(sampling, views, tilt, angles, pool, spectra, own.irregular)
        # The few pairs that so short an arc has are of almost the same view, and prove nothing.
        misfit = 1.0 if cause == "radians" else own.best.misfit
        if rival.best.beats(misfit) and rival.best.misfit < least:
            least = rival.best.misfit
            found = Finding(cause, tilt, (misfit, least))
            if least < 0.5:  # else another may explain much more
                break
    return found


def _interlaced(sampling: Sampling, most: int) -> list[np.ndarray]:
    """The views' angles if the scan took 2 to `most` interlaced passes, and its list was sorted."""
    every = sampling.scan_angles
    if np.ptp(np.sign(np.diff(every))):
        return []
    index = np.arange(len(every))
    orders = (np.argsort(index % passes, kind="stable") for passes in range(2, most + 1))
    return [every[taken][sampling.views] for taken in orders]


def wrong_angles(own: Explanation, sampling: Sampling) -> Finding | None:
    """Other units or another order, where the views' agreement can't show them."""
    span, angles, views = np.ptp(sampling.scan_angles), sampling.angles, own.views
    ends = np.degrees([span, span + usual_step(sampling.scan_angles)])
    if np.isclose(ends[:, None], [np.pi, 2 * np.pi], rtol=1e-3).any():
        return Finding("radians")
    # Over only a few turns, a sample that drifts also runs smoother in time than in angle.
    if math.radians(span) > _LEAST_ARC and runs_smoother(views, np.radians(angles), angles):
        return Finding("degrees")
    if is_arc(sampling.scan_angles) and any(
        starts_again(views, each, angles) for each in _interlaced(sampling, _MOST_PASSES)
    ):
        return Finding("order")
    unexplained = own.best.agreement < max(0.15, 4 * own.best.noise)
    # Untilted, the round part of a sample agrees with itself in any order.
    doubtful = unexplained or (not own.tilt and own.best.agreement < 0.5)
    if doubtful and is_shuffled(views, sampling.angles):
        return Finding("order")
    if (unexplained or not own.tilt) and has_lost_its_neighbours(views, sampling.angles):
        return Finding("order")
    return Finding("order") if unexplained and is_out_of_order(views, sampling.angles) else None


def close(sampling: Sampling) -> float:
    """The pixels within which a value that the user gave is kept."""
    return max(_CLOSE, _CLOSE_SHARE * sampling.width)


def is_rolled(own: Explanation, sampling: Sampling) -> bool:
    """Whether the views surely have a roll that moves the detector's edge."""
    best = own.best
    if not best.is_clear:
        return False
    gain = own.unrolled.misfit - best.misfit
    variance = best.chance * min(best.chance, 4 * best.noise)
    real = gain > max(0.02 * best.agreement, 12 * variance / best.agreement)
    return real and moved_by(own.roll, sampling) > 2 * SAME


def outlines_roll(
    sampling: Sampling, views: np.ndarray, tilt: float, start: Lean, pool: Executor | None
) -> float | None:
    """Another roll that the outline shows, if the views' agreement has nothing against it."""
    centre_row, radians = sampling.binned(sampling.height // 2), math.radians(tilt)
    lean = mirror_roll(views, sampling.angles, tilt, centre_row, start)
    if not lean or moved_by(lean.roll - start.roll, sampling) < close(sampling):
        return None
    spectra = Agreement(views, sampling.angles, centre_row, bool(tilt), pool)
    pairs = spectra.pairs(radians, min(_PAIRS, views.size // 4))
    before, after = (
        spectra.fit(pairs, radians, math.radians(roll), irregular=True)._replace(axis=axis)
        for roll, axis in (start, lean)
    )
    loss = (before.agreement - after.agreement) * max(before.agreement, 0)
    return lean.roll if loss < _AGAINST * before.noise**2 * (1 - before.agreement**2) else None


def moved_by(roll: float, sampling: Sampling) -> float:
    """The pixels by which so many degrees move the detector's edge."""
    return abs(math.radians(roll)) * sampling.width / 2
