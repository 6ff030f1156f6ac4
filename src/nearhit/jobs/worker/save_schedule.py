"""When a job saves if the user has not said how often.

A save *lasts* from its staging to its commit, and *costs* the seconds by which it delays the solve.
See journal/decisions/saving/saves-by-their-cost.md.
"""

import math
from collections import deque
from statistics import fmean, median

MOST_COST_SHARE = 0.045
"""Of a job's time. If saves that are so few can't keep `MOST_LOST_SHARE`, that gives way."""
MOST_REDONE = 0.4
"""Of a job's time, the most that a crash should repeat, whatever the saves cost."""
MOST_REDONE_ON_ONE_MACHINE = 0.6
"""There only a process can fail and leave the job running."""
MOST_LOST_SHARE = 0.15
"""Of a job's time, the most that a crash at the worst moment should add."""
BEARABLE_LOSS_SECONDS = 30.0
BEARABLE_ON_ONE_MACHINE = 90.0
"""A short job gets no further saves to lose less than these."""
LONGEST_GAP = 600.0
LEAST_REDONE = 5.0
"""Seconds of work that aren't worth a further save, on one machine or beside the writing."""
_NOTICING_SECONDS = 5.0
_COLD_ITERATIONS = 2
"""A restart takes the time to notice the loss, a load, which lasts like a save, and so many."""
_SECONDS_TO_A_SECOND_FAILURE = 60.0
"""What is assumed right after a first, since failures come in bunches."""
_WRITING_IN_SAVES = 4
"""A save beside the writing waits until that has taken so many times as long as a save lasts."""
_LEAST_SECONDS = 0.1
_LIKELY_RATE = 100e6
"""Bytes a second, until a save has been timed."""
_LIKELY_COST_SHARE = 0.25
"""Of the time that a save lasts, until a cost has been measured."""
_LEAST_COST_SHARE = 0.05
"""The same at least, since the pace also changes by itself."""


class Schedule:
    """Spaces saves evenly up to the last iteration. Make it when the job's set-up begins.

    A crash loses most just before a save is committed: the gap since the save before it, the time
    that this one has lasted, and a restart.
    """

    def __init__(self, state_bytes: int, machines: int, gathers_volume: bool, now: float) -> None:
        self.duration = state_bytes / _LIKELY_RATE
        """The seconds that the next save is expected to last."""
        self._writes_over_the_network = gathers_volume and machines > 1
        self._is_apart = machines > 1
        self._began, self._last, self._set_up = now, now, 0.0
        self._seconds: deque[float] = deque(maxlen=9)
        self._quiet: deque[float] = deque(maxlen=5)
        """Those of the latest iterations that had no save beside them."""
        self._delays: list[float] = []
        """What each iteration beside the present save has taken beyond those."""
        self._costs: deque[float] = deque(maxlen=5)
        self._spent = self._share_of_state = 0.0
        self.best_pace = math.inf

    @property
    def pace(self) -> float | None:
        """The seconds of an iteration, once a few have been timed."""
        return median(self._seconds) if len(self._seconds) > 2 else None

    @property
    def cost(self) -> float:
        """What the next save is expected to cost."""
        duration = max(self.duration, _LEAST_SECONDS)
        if not self._costs:
            return _LIKELY_COST_SHARE * duration
        return min(max(fmean(self._costs), _LEAST_COST_SHARE * duration), duration)

    def note_iteration(self, now: float, saving_until: float = -math.inf) -> None:
        """One has ended. The latest save ran until that time."""
        if self._set_up:
            self._seconds.append(seconds := now - self._last)
            self.best_pace = min(self.best_pace, median(self._seconds))
            if saving_until <= self._last:
                self._quiet.append(seconds)
                self._note_cost()
            elif self._quiet:
                self._delays.append(seconds - median(self._quiet))
        else:
            self._set_up = max(now - self._last, 1e-9)
        self._last = now

    def note_save(self, share_of_state: float) -> None:
        """One begins, of so many times the state's bytes."""
        self._note_cost()
        self._spent += share_of_state * self.cost
        self._share_of_state = share_of_state

    def _note_cost(self) -> None:
        """The measured cost of the save that has ended takes the place of the expected one."""
        if self._delays and (share := self._share_of_state):
            self._spent -= share * self.cost
            self._costs.append(sum(self._delays) / share)
            self._spent += share * self.cost
        self._delays.clear()

    def seconds_to_redo(self, iteration: int, saved: int | None) -> float:
        """The work since the save of iteration `saved`, on a team without a slow node."""
        pace = self.best_pace if self._seconds else 0.0
        return (iteration - (saved or 0)) * pace + self._set_up * (saved is None)

    def is_due_at_the_end(self, gap: float) -> bool:
        """Whether to keep the last iteration ready for a save, in case the writing takes long."""
        return self._writes_over_the_network and gap > LEAST_REDONE

    def seconds_of_long_writing(self, gap: float) -> float:
        """After so many, that save begins. The last one began `gap` seconds before the writing."""
        bearable = (MOST_REDONE * (self._last - self._began) - gap) / (1 - MOST_REDONE)
        return min(max(min(_WRITING_IN_SAVES * self.duration, bearable), LEAST_REDONE), LONGEST_GAP)

    def is_due_after_a_failure(self, gap: float, left: int) -> bool:
        """Whether an epoch that follows one should make its first save. The gap is Young's."""
        longest = math.sqrt(2 * self.cost * _SECONDS_TO_A_SECOND_FAILURE)
        return gap >= longest and left * (self.pace or 0) > max(longest, self.duration)

    def is_due_between_failures(self, gap: float, left: int, interval: float) -> bool:
        """Whether failures that come every `interval` seconds call for a save.

        Young's gap loses least to saves and repeats together. Where failures come nearly as fast as
        saves, recoveries take most of the interval, so a save is committed in each quarter of it.
        """
        duration, pace = max(self.duration, _LEAST_SECONDS), median(self._seconds or [math.inf])
        longest = min(math.sqrt(2 * duration * interval), interval / 4 - duration)
        return gap >= longest and left * pace > duration

    def is_due(self, iteration: int, iterations: int, gap: float, at_least_one: bool) -> bool:
        """The last save began `gap` seconds ago. `at_least_one` more is wanted, however short."""
        if not self._seconds:
            return False
        pace = median(self._quiet or self._seconds)
        left = (iterations - iteration) * pace
        # A crash in the last gap loses no running save, so that gap may be longer by one.
        span = max(gap + left - self.duration, (gap + left) / 2)
        # Hits quicken the later iterations, and a resumed job did not see the earlier ones.
        this_run = self._last - self._began + left
        whole = max(this_run, self._set_up + iterations * pace)
        bearable = BEARABLE_LOSS_SECONDS if self._is_apart else BEARABLE_ON_ONE_MACHINE
        lost = max(MOST_LOST_SHARE * whole, bearable)
        restart = _NOTICING_SECONDS + self.duration + _COLD_ITERATIONS * pace
        wanted = math.ceil(span / max(lost - restart - self.duration, self.duration, pace))
        allowance = MOST_COST_SHARE * this_run - self._spent
        affordable = 1 + math.floor(allowance / self.cost)
        on_one = max(MOST_REDONE_ON_ONE_MACHINE * whole, LEAST_REDONE + self.duration)
        redone = MOST_REDONE * whole if self._is_apart else on_one
        longest = min(max(redone - self.duration, self.duration, pace), LONGEST_GAP)
        gaps = max(min(wanted, affordable), math.ceil(span / longest), 1 + at_least_one)
        in_time = at_least_one or left > self.duration  # otherwise the job would end first
        return gaps > 1 and in_time and gap + pace / 2 >= span / gaps
