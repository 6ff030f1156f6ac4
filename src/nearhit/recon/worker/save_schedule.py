"""When a job saves if the user has not said how often."""

from collections import deque

SHARE = 0.05
"""Of a long job's time, the part in which a save is running."""
LONGEST_GAP = 600.0
_MOST_LEAD = 0.1
"""Of the iterations: how long before half way a slow save may start."""
_RECENT = 1 / 3
"""Of the iterations: a save from later than this makes the one at half way needless."""
_LEAST_COST = 0.1
_LIKELY_RATE = 100e6
"""Bytes a second, until a save has been timed."""


class Schedule:
    """Saves half way through the iterations, and more often as far as saves are cheap.

    A crash before that save and one at the very end then cost about the same.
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
        lead = min(self.cost / pace, _MOST_LEAD * iterations) if pace else 0
        if saved < _RECENT * iterations and iteration >= iterations / 2 - lead:
            return True
        if (iterations - iteration) * pace < self.cost:
            return False  # the job would end first
        return gap >= min(max(self.cost, _LEAST_COST) / SHARE, LONGEST_GAP)
