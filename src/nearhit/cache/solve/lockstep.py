"""Notices when a client's hits don't shorten its iterations, because it waits for other ranks.

A rank with one chunk gains only in iterations in which every rank hits. Each can see that alone,
by comparing how its iterations differ in length with how they differ in what the cache saved.
Ranks that see it take their hits on a common beat. If even that doesn't help, a hit counts only
for the time that it really saves, so the cache steps aside.
"""

from collections import deque

BEAT = 3
"""Iterations from one hit to the next. After two misses the gates seldom refuse a hit."""

_TELLING = 0.25  # of an iteration's length: a smaller difference in gain is lost in the noise
_COMPARED, _FEWEST = 8, 4  # pairs of iterations
_WAITING = 0.5  # a `share` under this shows it


class Lockstep:
    """What one operator's hits do to the length of the solver's iterations."""

    def __init__(self) -> None:
        self.on_the_beat = False
        self.share = 1.0
        """Of the time that a hit saves, the part that it counts for."""
        self._starts: deque[tuple[int, float, float]] = deque(maxlen=3)
        self._shares: deque[float] = deque(maxlen=_COMPARED)

    def begin_round(self, number: int, now: float, gain: float) -> None:
        """Take in the time of a round's first call, and the seconds gained until then."""
        self._starts.append((number, now, gain))
        if len(self._starts) < 3 or self._starts[0][0] != number - 2:
            return
        (_, start, gain_at_start), (_, middle, gain_at_middle), _ = self._starts
        more_gain = (gain - gain_at_middle) - (gain_at_middle - gain_at_start)
        if abs(more_gain) <= _TELLING * min(now - middle, middle - start):
            return
        shorter = (middle - start) - (now - middle)
        self._shares.append(min(max(shorter / more_gain, 0.0), 1.0))
        if len(self._shares) >= _FEWEST:
            share = sum(self._shares) / len(self._shares)
            if self.on_the_beat:
                self.share = share
            # The fewer the pairs, the plainer they must be.
            elif share < _WAITING * len(self._shares) / _COMPARED:
                self.on_the_beat = True
                self._shares.clear()
