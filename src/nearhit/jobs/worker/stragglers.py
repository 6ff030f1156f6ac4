"""Deciding when to leave a node behind whose work is slow. It reads no clock.

See journal/decisions/iteration/slow-machines.md.

Every iteration waits for the last node's rows, and going on without a node costs a save and a cold
start. So a node is dropped only once it has cost a good part of that, and is set to cost more.
"""

import math
from collections import deque
from typing import NamedTuple

import numpy as np

_LEAST_NODES = 3
_COLD = 3
"""An epoch's first iterations fill the cache and touch memory, which says little about the rest."""
_LEAST_RECENT, _RECENT, _REMEMBERED = 3, 5, 40
"""Iterations. Streamed planes move a delay from one to the next, so only medians are steady."""
_LEAST_SHARE = 0.15
"""Of an iteration: a shorter delay is not held against a node."""
_REGROUPING, _REGROUPING_SECONDS = 30, 2.0
"""What going on without a node costs: this many usual iterations, and these seconds."""
_PATIENCE = 0.2
"""The share of that cost which a node must have caused. It doubles with each node left out."""
_LASTING = 3.0
"""Seconds. Slowness that has lasted less is a hiccup. Twice this is remembered in any case."""
_MARGIN = 1.2
_FAULTY = 0.47  # a half, less the error of measuring it
"""A node that causes this share of each iteration is faulty, and expected to stay so. One that
causes less may only share its host with a busy neighbour."""
_CLEARLY = 2.0
"""Dropping such a node must repay even if its spell is so many times shorter than is likely."""
_STANDS_OUT = ((_RECENT, 8.0), (15, 3.0))
"""A slow node is, over so many iterations, so many times as late as the median of the others."""
_STEPS = 2.0
"""An iteration takes at least this many times as long as the median node's step."""
_SLOW_TOGETHER, _MOST_TOGETHER = 2.0, 1 / 8
"""Several nodes go at once only if each one's step takes this many times the median's, and they are
at most this share of the team."""


class Straggler(NamedTuple):
    rank: int
    delay: float
    """The seconds that it adds to an iteration."""
    usual: float
    """The seconds of an iteration without it."""
    others: tuple[int, ...] = ()
    """Ranks that must go with it, for that to be gained."""


class Stragglers:
    """The leader's view of one epoch, before which `left_out` nodes had been dropped."""

    def __init__(self, left_out: int) -> None:
        self._patience, self._warm = _PATIENCE * 2**left_out, -_COLD
        self._history = deque[tuple[float, np.ndarray, np.ndarray]]()
        self._span = 0.0  # the seconds in it
        self._ages = np.zeros(1, int)
        """For each node, the iterations in which it was late, less those since without that."""

    def judge(
        self, seconds: float, lateness: np.ndarray, stepping: np.ndarray, left: int
    ) -> Straggler | None:
        """Take in an iteration of these `seconds`, after which `left` are still to do.

        For each node, `lateness` is how much longer than the median's its rows and planes took, and
        `stepping` is how long its rows took.
        """
        self._history.append((seconds, lateness, stepping))
        self._span += seconds
        while len(self._history) > _REMEMBERED and self._span > 2 * _LASTING:
            self._span -= self._history.popleft()[0]
        self._warm, nodes = self._warm + 1, len(lateness)
        is_late = lateness - np.median(lateness) >= _LEAST_SHARE * seconds
        self._ages = (self._ages + np.where(is_late, 1, -1)).clip(0)
        if nodes < _LEAST_NODES or self._warm < _LEAST_RECENT:
            return None
        times, late, steps = map(np.array, zip(*self._history, strict=True))
        return self._several(times, steps, left) or self._one(times, late, left)

    def _several(self, times: np.ndarray, steps: np.ndarray, left: int) -> Straggler | None:
        """Slow nodes hide each other, since none is much later than the next. Their steps tell."""
        times, steps, nodes = times[-self._warm :], steps[-self._warm :], steps.shape[1]
        if len(times) < _RECENT:
            return None
        now, own = np.median(times[-_RECENT:]), np.median(steps[-_RECENT:], 0)
        slowest = np.argsort(-own)[: int(_MOST_TOGETHER * nodes)]
        if len(slow := slowest[own[slowest] > _SLOW_TOGETHER * np.median(own)].tolist()) < 2:
            return None
        longest = steps.max(1)
        excess = longest - np.delete(steps, slow, 1).max(1)
        delays = excess * np.minimum(_STEPS, times / longest)  # their planes are as slow
        usual = now - (lasting := float(np.median(delays[-_RECENT:])))
        if not self._repays(times, delays, lasting, now, usual, left, slow):
            return None
        return Straggler(slow[0], lasting, float(usual), tuple(slow[1:]))

    def _one(self, times: np.ndarray, late: np.ndarray, left: int) -> Straggler | None:
        recent, nodes = slice(-min(self._warm, _RECENT), None), late.shape[1]
        last = int(np.median(late[recent], 0).argmax())
        if not _stands_out(late[-self._warm :], last):
            return None
        # Its two neighbours wait for its halos, so they are no measure of the others.
        others = late[:, abs(np.arange(nodes) - last) > 1]
        delays = late[:, last] - (others.max(1) if others.size else late.min(1))
        lasting, now = float(np.median(delays[recent])), np.median(times[recent])
        usual = min(max(now - lasting, 0.1 * now), np.median(times[-self._warm :]))
        if not self._repays(times, delays, lasting, now, usual, left, [last]):
            return None
        return Straggler(last, lasting, float(usual))

    def _repays(
        self, times: np.ndarray, delays: np.ndarray, lasting: float, now: float, usual: float,
        left: int, ranks: list[int],
    ) -> bool:  # fmt: skip
        """Whether to drop these `ranks`, which have added `delays` to the `times`."""
        cost = _REGROUPING * usual + _REGROUPING_SECONDS
        # One long pause is no evidence that a later hiccup will last.
        held_up = delays >= _LEAST_SHARE * times
        caused, lasted = delays.clip(0, lasting)[held_up].sum(), times.clip(0, now)[held_up].sum()
        if lasting < _LEAST_SHARE * now or caused < self._patience * cost or lasted < _LASTING:
            return False
        age = max(held_up.sum(), self._ages[ranks].min())
        is_faulty = now - usual >= _FAULTY * now
        ahead = left if is_faulty else _likely_to_last(age, left) / _CLEARLY
        their_work = usual * len(ranks) / (len(self._ages) - len(ranks))
        return bool(ahead * lasting - left * their_work >= _MARGIN * cost)


def _likely_to_last(lasted: int, left: int) -> float:
    """The mean number of the iterations `left` that a spell of slowness will take up.

    Spells have no typical length: whatever its age, one has an even chance to get twice as old.
    """
    return lasted * math.log1p(left / lasted)


def _stands_out(late: np.ndarray, node: int) -> bool:
    """`late` is by iteration and node. Only the shortest stretch may be judged in part."""
    for iterations, factor in _STANDS_OUT:
        if iterations == _RECENT or len(late) >= iterations:
            medians = np.median(late[-iterations:], 0)
            if medians[node] >= factor * np.median(np.delete(medians, node)):
                return True
    return False
