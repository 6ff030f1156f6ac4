"""Notices momentum in a solver that is declared to have none.

Momentum keeps the error of a hit in the solver's speed for many steps, and so multiplies it. It
also makes the solver swing: it passes the minimum along its stiffest direction, slows down, and
comes back nearly as fast. The steps of ISTA never lengthen. Those of ADMM lengthen, but don't turn
back, and the swings of a primal-dual method die out quickly, as errors then do too.

With short steps the first swing is slow, and hits before its end would already do harm. So a solver
that gathers speed gets none until a swing has had time to show. Bounds can keep it from ever
swinging, so one that goes on gathering speed from its start gets none at all.
"""

import math

import numpy as np

OPENING = 24
"""Iterations in which the swings show best, so that the cache follows them if it can afford to."""

_DECAY = 0.95  # of a swing in one step, under a momentum of 0.9
_BACK = 0.6  # of the speed that such a swing would have left
_GATHERED, _WAIT = 2.0, 4  # times its first speed; then wait so many times as long as that took
_RUN_UP = 8  # steps in a row; primal-dual methods and ADMM gather speed for at most five at first
_LASTING = 6  # steps; a primal-dual method may start with one quick swing
_REBOUND = 1.2  # times the shortest step since, which the errors of keys don't reach


class MomentumWatch:
    """Compares each step with the fastest of late."""

    def __init__(self) -> None:
        self.has_run_up = False
        """Whether it gathered speed for as long as momentum does. So can a chunk that its
        neighbours set in motion, so this says nothing of other locations."""
        self._swinging = 0  # the steps that its swings have lasted
        self._last: np.ndarray | None = None
        self._step: np.ndarray | None = None
        self._fastest: np.ndarray | None = None
        self._round, self._age, self._shortest = -1, 0, math.inf
        self._rise = 0, 0.0, math.inf  # steps that have each been longer; squares of first and last
        self._wary_until = -1

    @property
    def is_wary(self) -> bool:
        return self.has_run_up or self._round < self._wary_until

    @property
    def seen(self) -> bool:
        return self._swinging >= _LASTING

    def follow(self, key: np.ndarray, now: int) -> None:
        self.judge(self.measure(key, now))

    def measure(self, key: np.ndarray, now: int) -> np.ndarray:
        """Take in a key of round `now`. Returns inner products that add up over an input's parts.

        Only a round's first call counts, and only if the round before was seen too.
        """
        self._step = None
        if now == self._round:
            return np.zeros(3)
        last, self._last = self._last if now == self._round + 1 else None, key
        self._round = now
        if last is None:
            self._fastest = None
            return np.zeros(3)
        with np.errstate(all="ignore"):
            self._step = step = key - last
            fastest = step if self._fastest is None else self._fastest
            return np.array([step.dot(step), fastest.dot(fastest), step.dot(fastest)], float)

    def judge(self, products: np.ndarray) -> None:
        step, self._step = self._step, None
        if step is None:
            return
        own, fastest, both = products.tolist()
        self._follow_rise(own)
        self._age += 1
        left, swung = _DECAY**self._age, False
        if self._fastest is not None:
            rebounds = own > _REBOUND**2 * self._shortest
            swung = rebounds and -both > _BACK * left * fastest
            self._swinging += self._age * swung
            self._shortest = min(self._shortest, own)
        if self._fastest is None or swung or not own <= left * left * fastest:
            self._fastest, self._age, self._shortest = step, 0, math.inf

    def _follow_rise(self, square: float) -> None:
        count, first, last = self._rise
        rises = self._fastest is not None and 0 < last < square
        count, first, _ = self._rise = (count + 1, first, square) if rises else (1, square, square)
        if count > 2 and square > _GATHERED**2 * first:
            self._wary_until = max(self._wary_until, self._round + _WAIT * count)
            self.has_run_up |= count >= _RUN_UP and self._round <= OPENING
