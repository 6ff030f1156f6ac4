"""When a job saves if the user has not said how often."""

from collections import deque

SHARE = 0.05
"""Of a long job's time, the part in which a save is running."""
LONGEST_GAP = 600.0
_STRETCHES = 3
_LEAST_COST = 0.1
_LIKELY_RATE = 100e6
"""Bytes a second, until a save has been timed."""


class Schedule:
    """Has a save committed by each third of the iterations, and more often if they are cheap.

    So a crash costs about a third of the iterations at most, however short the job is.
    """

    def __init__(self, state_bytes: int, now: float) -> None:
        self.cost = state_bytes / _LIKELY_RATE
        """The seconds that the next save is expected to take."""
        self._times = deque([now], maxlen=8)

    def note_iteration(self, now: float) -> None:
        self._times.append(now)

    def is_due(self, iteration: int, iterations: int, saved: int, gap: float) -> bool:
        """`saved` is the last saved iteration, and its save began `gap` seconds ago."""
        pace = (self._times[-1] - self._times[0]) / max(len(self._times) - 1, 1)
        stretch = iterations / _STRETCHES
        lead = min(self.cost / pace, stretch / 2) if pace else 0
        marks = (stretch * number for number in range(1, _STRETCHES))
        if any(saved < mark - stretch / 2 and iteration >= mark - lead for mark in marks):
            return True
        if (iterations - iteration) * pace < self.cost:
            return False  # the job would end first
        return gap >= min(max(self.cost, _LEAST_COST) / SHARE, LONGEST_GAP)
