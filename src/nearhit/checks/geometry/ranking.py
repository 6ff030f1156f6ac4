"""The misfit of each candidate in a search for the axis, the tilt or the roll."""

import math
from collections.abc import Sequence
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.agreement import Curve, lowest
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.sampling import Sampling, is_arc
from nearhit.parallel import parallel_map
from nearhit.stages.roll import upright

EFFORT = 4  # a trial's copy of the scan, in units of the one that a job examines

_ROUGH_PAIRS, _PAIRS, _ALL_PAIRS = 40_000, 200_000, 10_000_000
_GROUPS = 8  # of pairs, whose separate answers show how sure the whole is
_LEAST_TILT = 4.0  # degrees; nearer to plain tomography, views share too little to show the tilt
_FEWEST_PIXELS, _MOST_PIXELS = 16, 192  # across the views from which two volumes are made
_SURE = 0.03  # degrees; in a larger copy, pairs of views that are this sure are enough
_SAME, _NEAR = 0.2, 2.0  # columns from a given axis: too near to tell apart, and on its peak

_Candidate = tuple[float, float]
"""A tilt and a roll."""


class Ranking(NamedTuple):
    """Misfits in the order of the candidates. Axes are prepared columns, and angles degrees."""

    misfits: np.ndarray
    axis: float
    """The axis that fits best."""
    error: float
    """The standard error of the best value."""
    elsewhere: float | None = None
    """A distant axis, or a tilt of the other sign, that fits far better than any candidate."""
    signed: bool = True
    """Whether the scan shows the sign of the best value."""


class Ranker:
    """Ranks candidates on a copy of the scan. Each method gives None if the copy can't tell."""

    def __init__(self, sampling: Sampling, copy: np.ndarray, pool: Executor | None = None) -> None:
        self._sampling, self._pool = sampling, pool
        self._views = copy.reshape(-1, *sampling.shape)
        self._examiner = Examiner(sampling, copy, pool, _PAIRS)
        self._factor = math.ceil(max(sampling.shape) / _MOST_PIXELS)

    def axes(self, axes: Sequence[float], tilt: float, roll: float) -> Ranking | None:
        curve = self._examiner.curve(tilt, roll, _PAIRS)
        if not curve.fit.is_clear and (not tilt or not is_arc(self._sampling.angles)):
            curve = self._examiner.curve(tilt, roll, _PAIRS, mean_view=True)
        if not (fit := curve.fit).is_clear:
            return None
        misfits = np.array([1 - curve.at(self._sampling.binned(axis)) for axis in axes])
        error = fit.axis_error * self._sampling.factor
        axis = self._sampling.unbinned(fit.axis)
        distant = not min(axes) - 1 <= axis <= max(axes) + 1 and fit.beats(1 - misfits.min())
        return Ranking(misfits, axis, error, axis if distant else None)

    def tilts(
        self, tilts: Sequence[float], axis: float, known: bool, roll: float
    ) -> Ranking | None:
        """The views' own axis is used where they show one. `known` is whether `axis` was given."""
        _, curve = self._best([(each, roll) for each in tilts])
        (mirrored, _), other = self._best([(-each, roll) for each in tilts[::2]])
        fit, rival = curve.fit, other.fit
        other_sign = (
            mirrored if rival.beats(fit.agreement) and abs(mirrored) >= _LEAST_TILT else None
        )
        column = fit.axis if other_sign is None else rival.axis
        ranking = None
        if other_sign is not None or (fit.is_clear and self._factor > 1):
            ranking = self._rank([(each, roll) for each in tilts], column, tilts)
            if other_sign is not None:
                return ranking._replace(elsewhere=other_sign)
        if not ranking or ranking.error > _SURE:
            # A faint or regular sample can show a false axis, which must not replace a known one.
            given = self._sampling.binned(axis)
            moved = not known or _SAME < abs(column - given) < _NEAR or fit.beats(curve.at(given))
            column = column if fit.is_clear and moved else given
            ranking = self._by_halves(tilts, column, roll) or ranking
        if not ranking and fit.is_clear:
            ranking = self._rank([(each, roll) for each in tilts], column, tilts)
        if ranking and abs(tilts[int(ranking.misfits.argmin())]) < _LEAST_TILT:
            return None
        return ranking

    def rolls(self, rolls: Sequence[float], tilt: float) -> Ranking | None:
        candidates = [(tilt, each) for each in rolls]
        fit = self._best(candidates)[1].fit
        return self._rank(candidates, fit.axis, rolls) if fit.is_clear else None

    def _by_halves(self, tilts: Sequence[float], column: float, roll: float) -> Ranking | None:
        """Slower than pairs of views, but far less disturbed by noise and the detector's edges."""
        from nearhit.checks.geometry.tilt.curve import tilt_misfits  # SciPy is slow to import

        s, f = self._sampling, self._factor
        rows, cols = (size // f for size in s.shape)
        if min(rows, cols) < _FEWEST_PIXELS:
            return None
        views = upright(self._views, column, math.radians(roll))[:, : rows * f, : cols * f]
        views = views.reshape(-1, rows, f, cols, f).mean(axis=(2, 4))
        found = tilt_misfits(views, s.angles, (column + 0.5) / f - 0.5, tilts, self._pool)
        return found and Ranking(found.misfits, s.unbinned(column), found.error, None, found.signed)

    def _best(self, candidates: list[_Candidate]) -> tuple[_Candidate, Curve]:
        """The one that fits best, each with the axis that suits it."""
        some = candidates[:: max(len(candidates) // 100, 1)]
        curves = parallel_map(lambda at: self._examiner.curve(*at, _ROUGH_PAIRS), some, self._pool)
        best = int(np.argmax([curve.fit.agreement for curve in curves]))
        return some[best], curves[best]

    def _rank(
        self, candidates: list[_Candidate], column: float, values: Sequence[float]
    ) -> Ranking:
        count = min(_PAIRS, _ALL_PAIRS // len(candidates))
        cycles = max(self._sampling.shape) / (2 * np.pi)

        def misfits(candidate: _Candidate) -> list[float]:
            # Pairs are drawn for each tilt, so that all are judged on the same frequencies.
            agreement, pairs = self._examiner.pairs(candidate[0], count)
            # Groups of different frequencies have independent noise, however alike the views are.
            band = (abs(pairs.frequency) * cycles).astype(int) % _GROUPS
            tilt, roll = map(math.radians, candidate)
            curves = (
                agreement.compare(pairs.take(band == at), tilt, roll) for at in range(_GROUPS)
            )
            shares = np.bincount(band, minlength=_GROUPS) if len(band) else np.ones(_GROUPS)
            shares = shares / shares.sum()
            return list(shares * [1 - curve.at(column) for curve in curves])

        table = np.array(parallel_map(misfits, candidates, self._pool))
        total = table.sum(axis=1)
        without_each = [lowest(np.array(values), total - part) for part in table.T]
        error = math.sqrt((_GROUPS - 1) * np.var(without_each))
        return Ranking(total, self._sampling.unbinned(column), error)
