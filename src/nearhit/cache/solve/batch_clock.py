"""Ends the work of a `lookup_many` early enough for the hits that it has to be returned in time."""

import time

from nearhit.cache.operator_entries import deadline_for

_KEYING_RATE = 4e9  # bytes a second
# Shares of the batch's time, after which it takes on no more inputs, and gives up what is left.
_STARTING, _WORKING = 0.5, 0.75


class BatchClock:
    """Until a batch has something to lose, any input may take all of its time."""

    def __init__(self, started: float) -> None:
        self.due = deadline_for(started)
        self.cutoff = started + _WORKING * (self.due - started)
        self._last_start = started + _STARTING * (self.due - started)

    def can_take_on(self, size: int, seconds: float = 0.0) -> bool:
        """Whether there is time to key inputs of `size` bytes, and for `seconds` of other work."""
        now = time.monotonic()
        return now <= self._last_start and now + size / _KEYING_RATE + seconds <= self.cutoff

    def is_over(self) -> bool:
        return time.monotonic() > self.cutoff
