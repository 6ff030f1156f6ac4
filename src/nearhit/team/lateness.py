"""For how long each node has held this one up.

See journal/bugs/cluster/a-healthy-node-was-dropped.md.

Trips overlap, and work queues at whichever node is slowest, by however little. So that node's
messages come long after the others', and yet it costs the team next to nothing. A node is therefore
late only while nothing else is on its way: while every open round has heard from most senders.
"""

import threading
import time
from collections.abc import Callable, Mapping

import numpy as np


class Round:
    """One trip's rows, or its answers: `awaited` says how many are to come from each rank.

    A relay waits on behalf of several `nodes`.
    """

    def __init__(self, awaited: Mapping[int, int], nodes: int = 1) -> None:
        self.nodes = nodes
        self.awaited = {rank: count for rank, count in awaited.items() if count}
        self._senders = len(self.awaited)

    @property
    def awaits_most(self) -> bool:
        return 2 * len(self.awaited) > self._senders


class Lateness:
    """Thread-safe. No node's seconds grow faster than the `clock`, for each node that waits."""

    def __init__(self, nodes: int, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock, self._counted_until = clock, clock()
        self._seconds = np.zeros(nodes)
        self._open: set[Round] = set()
        self._lock = threading.Lock()

    def open(self, round: Round) -> None:
        """From now on its messages are due."""
        with self._lock:
            self._count()
            if round.awaited:
                self._open.add(round)

    def note(self, round: Round, rank: int, count: int) -> bool:
        """So many have come from `rank`, perhaps before the round was opened. Was that all?"""
        with self._lock:
            round.awaited[rank] -= count
            if not round.awaited[rank]:
                self._count()
                del round.awaited[rank]
                if not round.awaited:
                    self._open.discard(round)
            return not round.awaited

    def take(self) -> np.ndarray:
        """Each rank's seconds since the last call."""
        with self._lock:
            self._count()
            seconds, self._seconds = self._seconds, np.zeros_like(self._seconds)
        return seconds

    def _count(self) -> None:
        now = self._clock()
        if not any(round.awaits_most for round in self._open):
            rounds = sorted(self._open, key=lambda round: round.nodes)
            late = {rank: round.nodes for round in rounds for rank in round.awaited}
            self._seconds[list(late)] += (now - self._counted_until) * np.array([*late.values()])
        self._counted_until = now
