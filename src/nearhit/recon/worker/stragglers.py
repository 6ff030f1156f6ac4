"""Deciding when to leave a slow node behind. It reads no clock. See journal/slow-machines.md.

Every iteration waits for the last node's rows, and going on without a node costs a save and a cold
start. So a node is dropped only once it has cost a good part of that, and is set to cost more.
"""

from typing import NamedTuple

import numpy as np

_LEAST_NODES = 3
_LEAST_ITERATIONS = 3
_COLD = 3
"""An epoch's first iterations fill the cache and touch memory, which says little about the rest."""
_LEAST_SHARE = 0.15
"""Of an iteration: a shorter delay is not held against a node."""
_REGROUPING, _REGROUPING_SECONDS = 20, 2.0
"""What going on without a node costs: this many usual iterations, and these seconds."""
_PATIENCE = 0.25
"""The share of that cost which a node must have caused. It doubles with each node left out."""
_GRAVE = 4
"""With this many times that share, one iteration fewer will do."""
_MARGIN = 1.2
_SLOW_CORES = 1.5
"""A node whose step takes this many times the median's is short of cores, not of a link."""


class Straggler(NamedTuple):
    rank: int
    delay: float
    """The seconds that it adds to an iteration."""
    has_slow_link: bool


class Stragglers:
    """The leader's view of one epoch, before which `left_out` nodes had been dropped."""

    def __init__(self, left_out: int) -> None:
        self._patience = _PATIENCE * 2**left_out
        self._suspect, self._delays = -1, list[float]()
        self._seconds, self._misses = list[float](), 1

    def judge(
        self, seconds: float, lateness: np.ndarray, stepping: np.ndarray, left: int
    ) -> Straggler | None:
        """Take in an iteration of these `seconds`, after which `left` are still to do.

        For each node, `lateness` is how long after the others' its rows reached their owners, and
        `stepping` is how long its own step took.
        """
        self._seconds.append(seconds)
        nodes, last = len(lateness), int(lateness.argmax())
        if nodes < _LEAST_NODES or len(self._seconds) <= _COLD:
            return None
        # Its two neighbours wait for its halos, so they are no measure of the others.
        others = np.delete(lateness, [n for n in range(last - 1, last + 2) if 0 <= n < nodes])
        delay = float(lateness[last] - (others.max() if len(others) else lateness.min()))
        is_slow, self._misses = delay >= _LEAST_SHARE * seconds, self._misses + 1
        if is_slow and last == self._suspect:
            self._misses = 0
        elif self._misses > 1:  # one iteration in which it doesn't stand out is borne
            self._suspect, self._delays, self._misses = last, [], int(not is_slow)
        if self._misses:
            return None
        usual = min(max(seconds - delay, 0.1 * seconds), float(np.median(self._seconds[_COLD:])))
        self._delays.append(delay)
        lasting = min(self._delays[-_LEAST_ITERATIONS:])
        cost = _REGROUPING * usual + _REGROUPING_SECONDS
        count, caused = len(self._delays), sum(self._delays) / (self._patience * cost)
        if count < _LEAST_ITERATIONS - (caused > _GRAVE) or caused < 1:
            return None
        if left * (lasting - usual / (nodes - 1)) < _MARGIN * cost:
            return None
        return Straggler(last, lasting, stepping[last] < _SLOW_CORES * np.median(stepping))
