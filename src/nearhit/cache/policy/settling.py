"""Notices when a solver's inputs start to stay near the last, from a few of their values.

A solver's first steps are too long for any reuse. This only tells the cost model when to try, so a
wrong guess costs time and never changes an answer.
"""

from collections.abc import Container, Hashable

import numpy as np

from nearhit.cache.keys.key import MARGIN
from nearhit.cache.policy.gates import Gates

_LOCATIONS = 3  # that are watched at a time
_SAMPLES = 128
_CAPS = 1.5  # first hits come once a step is about as short as the gates' cap
_PLACES = np.arange(_SAMPLES) * 0.618034 % 1
_EARLY, _SELDOM = 32, 8  # after the early rounds, only two in every so many are watched
_PATIENCE = 3  # rounds after which a location that is not called again tells nothing


class SettlingWatch:
    """Compares samples of successive inputs at the first few locations of one operator."""

    def __init__(self, tolerance: float, gates: Gates, iterations: range | None) -> None:
        self._tolerance, self._gates, self._iterations = tolerance, gates, iterations or range(0)
        self._samples: dict[Hashable, tuple[np.ndarray, np.ndarray, int]] = {}
        self._last_round = 0  # in which there was something to compare

    def watched(self, now: int) -> Container[Hashable] | None:
        """The sites whose calls are to be taken in, in round `now`. None stands for all."""
        if now > _EARLY and now % _SELDOM > 1:
            self._samples.clear()
            self._last_round = now
            return ()
        chosen = len(self._samples) >= _LOCATIONS and now <= self._last_round + _PATIENCE
        return self._samples if chosen else None

    def has_settled(self, site: Hashable, x: np.ndarray, now: int) -> bool:
        """Take in a call of round `now`. True if it is near the last, or nothing can be told."""
        if (watched := self.watched(now)) is not None and site not in watched:
            return False
        known = self._samples.get(site)
        if known is None and len(self._samples) >= _LOCATIONS:
            return True
        if known is None or known[2] != x.size:
            at = (_PLACES * x.size).astype(int)[: x.size]
            self._samples[site] = at, x.flat[at], x.size
            return False
        at, last, _ = known
        sample, self._last_round = x.flat[at], now
        self._samples[site] = at, sample, x.size
        with np.errstate(all="ignore"):
            change = np.subtract(sample, last, dtype=np.result_type(sample, np.float32))
        fading = max(self._iterations.stop / (self._iterations.start + now + 1), 1.0)
        reach = min(MARGIN * self._tolerance, _CAPS * self._gates.stride * fading)
        return bool(np.vdot(change, change).real <= reach**2 * np.vdot(sample, sample).real)
