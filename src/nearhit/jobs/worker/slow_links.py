"""Finding a node whose link is far slower than the others', and whether to go on without it.

See journal/decisions/iteration/slow-machines.md. Busy hosts don't slow a link that much, so unlike
slow work it is taken to last.
"""

from collections import deque
from typing import NamedTuple

import numpy as np

from nearhit.team.mesh import Mesh
from nearhit.team.transit import time_links

_LEAST_NODES = 3
_STANDS_OUT = 4.0
"""A slow link's time in transit, or its loss, is at least so many times the others' median."""
_TEST_BYTES = (1 << 20, 4 << 20)
_SLOW_RATE = 32e6
"""Bytes a second, under which a link is left out before the job has begun. One core needs that."""
_LEAST_LOSS = 2.5
"""Seconds that it must be set to cost at that rate, which is more than an election takes."""
_LEAST_ITERATIONS, _LASTING_SECONDS, _REMEMBERED = 4, 2.0, 200
_LEAST_LOST = 0.01
_LEAST_SHARE = 0.25
"""Of an iteration: a shorter delay is not held against a link."""
_REGROUPING, _REGROUPING_SECONDS = 10, 2.0
"""What going on without a node costs: this many usual iterations, and these seconds."""

_Iteration = tuple[float, float, np.ndarray, np.ndarray]


class SlowLink(NamedTuple):
    ranks: list[int]
    """The worst first. Any others are bad too, as the nodes of one machine are."""
    delay: float
    """The seconds that it adds to an iteration."""
    usual: float
    """The seconds of an iteration without it."""
    lost: float
    """The share of its bytes, if it stands out by that."""
    should_go: bool


def slow_at_the_start(mesh: Mesh, traffic: float) -> tuple[int, float] | None:
    """Collective. A slow link's rank and rate, before each node sends `traffic` bytes.

    Only the second test compares the links, since any new connection may take 40 ms.
    """
    if mesh.size < _LEAST_NODES or traffic < _LEAST_LOSS * _SLOW_RATE:
        return None
    for size in _TEST_BYTES:
        seconds = time_links(mesh, size)
        rank = int(seconds.argmax())
        if 2 * size >= _SLOW_RATE * seconds[rank]:
            return None
    return (rank, 2 * size / float(seconds[rank])) if _standing_out(seconds) else None


class SlowLinks:
    """The leader's view of one epoch. It reads no clock."""

    def __init__(self) -> None:
        self._history = deque[_Iteration](maxlen=_REMEMBERED)

    def judge(
        self, seconds: float, work: float, transit: np.ndarray, lost: np.ndarray, left: int
    ) -> SlowLink | None:
        """Take in an iteration of these `seconds`, after which `left` are still to do.

        No link could make it shorter than the last node's `work`. For each node, `transit` is for
        how long its link carried messages, and `lost` the share of their bytes that it lost.
        """
        if transit.max() > 2 * seconds:  # a pause in the last iteration's sum is counted only now
            return None
        self._history.append((seconds, work, transit, lost))
        nodes, recent = len(transit), self._recent()
        if nodes < _LEAST_NODES or not recent:
            return None
        # Means, since lost packets stall only some iterations. One long pause says nothing.
        del recent[int(np.argmax([each[0] for each in recent]))]
        now, work, transit, lost = (np.mean(each, 0) for each in zip(*recent, strict=True))
        lossy = [rank for rank in _standing_out(lost) if lost[rank] >= _LEAST_LOST]
        if not (ranks := lossy or _standing_out(transit)):
            return None
        later = transit[ranks].max() - np.delete(transit, ranks).max()
        usual = float(min(max(now - later, work, 0.05 * now), now))
        delay, saved = float(now) - usual, left * (now - usual * nodes / (nodes - len(ranks)))
        # A large team's own bursts make many links lose packets, other ones each time.
        if not (len(lossy) == 1 or delay >= _LEAST_SHARE * now):
            return None
        repays = delay >= _LEAST_SHARE * now and saved > _REGROUPING * usual + _REGROUPING_SECONDS
        return SlowLink(ranks, delay, usual, float(lost[ranks[0]]) * bool(lossy), bool(repays))

    def _recent(self) -> list[_Iteration]:
        """Just enough of the latest iterations to judge by, or none."""
        recent, span = [], 0.0
        for iteration in reversed(self._history):
            recent.append(iteration)
            span += min(iteration[0], _LASTING_SECONDS / 2)
            if len(recent) >= _LEAST_ITERATIONS and span >= _LASTING_SECONDS:
                return recent
        return []


def _standing_out(figures: np.ndarray) -> list[int]:
    """The ranks that do, from the worst on."""
    ranks = np.argsort(-figures)
    return list(ranks[figures[ranks] > _STANDS_OUT * np.median(figures[ranks[1:]])].tolist())
