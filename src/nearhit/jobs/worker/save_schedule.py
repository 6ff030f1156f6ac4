"""When a job saves if the user has not said how often.

See journal/decisions/saving/less-to-redo.md.
"""

import math
from collections import deque
from statistics import median

MOST_REDONE = 0.4
"""Of a job's time, the most that losing one of several machines should have it do again.

Each save takes about 4% of a job of 80 iterations where the network uses the nodes' cores. This
gives such a job two saves of its state, and 0.25 would give it five.
"""
MOST_REDONE_ON_ONE_MACHINE = 0.6
"""There only a process can fail and leave the job running, and saves share the solver's memory."""
SHARE = 0.05
"""A long job saves more often than that, until a save is running for this part of its time."""
LONGEST_GAP = 600.0
LEAST_REDONE = 5.0
"""Seconds of work that aren't worth a further save, on one machine or beside the writing."""
_LEAST_COST = 0.1
_LIKELY_RATE = 100e6
"""Bytes a second, until a save has been timed."""


class Schedule:
    """Spaces saves evenly up to the last iteration. Make it when the job's set-up begins.

    A crash costs most just before a save is committed: the gap since the save before it, and the
    time that this one has taken.
    """

    def __init__(self, state_bytes: int, machines: int, gathers_volume: bool, now: float) -> None:
        self.cost = state_bytes / _LIKELY_RATE
        """The seconds that the next save is expected to take."""
        self._writes_over_the_network = gathers_volume and machines > 1
        self._redone = MOST_REDONE if machines > 1 else MOST_REDONE_ON_ONE_MACHINE
        self._least_redone, self._shortest = (0.0, 1.0) if machines > 1 else (LEAST_REDONE, 1.5)
        """The second is the shortest gap, in saves' lengths. At 1 they follow without a rest."""
        self._last, self._set_up = now, 0.0
        self._seconds: deque[float] = deque(maxlen=9)
        self.best_pace = math.inf

    @property
    def pace(self) -> float | None:
        """The seconds of an iteration, once a few have been timed."""
        return median(self._seconds) if len(self._seconds) > 2 else None

    def note_iteration(self, now: float) -> None:
        if self._set_up:
            self._seconds.append(now - self._last)
            self.best_pace = min(self.best_pace, median(self._seconds))
        else:
            self._set_up = max(now - self._last, 1e-9)
        self._last = now

    def seconds_to_redo(self, iteration: int, saved: int | None) -> float:
        """The work since the save of iteration `saved`, on a team without a slow node."""
        pace = self.best_pace if self._seconds else 0.0
        return (iteration - (saved or 0)) * pace + self._set_up * (saved is None)

    def is_due_at_the_end(self, gap: float) -> bool:
        """Whether to save the last iteration beside the writing, which may take any time."""
        return self._writes_over_the_network and gap > LEAST_REDONE

    def is_due_between_failures(self, gap: float, left: int, interval: float) -> bool:
        """Whether failures that come every `interval` seconds call for a save.

        Young's gap loses least to saves and repeats together. Where failures come nearly as fast as
        saves, recoveries take most of the interval, so a save is committed in each quarter of it.
        """
        cost, pace = max(self.cost, _LEAST_COST), median(self._seconds or [math.inf])
        longest = min(math.sqrt(2 * cost * interval), interval / 4 - cost)
        return gap >= longest and left * pace > cost

    def is_due(self, iteration: int, iterations: int, gap: float, at_least_one: bool) -> bool:
        """The last save began `gap` seconds ago. `at_least_one` more is wanted, however short."""
        if not self._seconds:
            return False
        pace = median(self._seconds)
        left = (iterations - iteration) * pace
        redone = max(self._redone * (self._set_up + iterations * pace), self._least_redone)
        longest = min(
            max(redone - self.cost, self._shortest * self.cost),
            max(self.cost, _LEAST_COST) / SHARE,
            LONGEST_GAP,
        )
        gaps = max(math.ceil((gap + left) / longest), 1 + at_least_one)
        # Otherwise the job would end first. Beside a long write, it stands in for the last one.
        in_time = at_least_one or left > self.cost or self._writes_over_the_network
        return gaps > 1 and in_time and gap + pace / 2 >= (gap + left) / gaps
