"""Notices when a solver's inputs start to stay near the last, from a few of their values.

A solver's first steps are too long for any reuse. This only tells the cost model when to try, so a
wrong guess costs time and never changes an answer.
"""

from collections.abc import Hashable

import numpy as np

from nearhit.cache.policy.key import MARGIN

_LOCATIONS = 3  # that are watched at a time
_SAMPLES = 128
_PLACES = np.arange(_SAMPLES) * 0.618034 % 1
_PATIENCE = 3  # rounds after which a location that is not called again tells nothing


class SettlingWatch:
    """Compares samples of successive inputs at the first few locations of one operator."""

    def __init__(self, tolerance: float) -> None:
        self._reach = MARGIN * tolerance
        self._samples: dict[Hashable, tuple[np.ndarray, np.ndarray, int]] = {}
        self._last_round = 0  # in which there was something to compare

    def has_settled(self, site: Hashable, x: np.ndarray, now: int) -> bool:
        """Take in a call of round `now`. True if its input is near the last, or nothing is known."""
        known = self._samples.get(site)
        if known is None and len(self._samples) >= _LOCATIONS:
            return now > self._last_round + _PATIENCE
        if known is None or known[2] != x.size:
            at = (_PLACES * x.size).astype(int)[: x.size]
            self._samples[site] = at, x.flat[at].astype(complex), x.size
            return False
        at, last, _ = known
        sample, self._last_round = x.flat[at].astype(complex), now
        self._samples[site] = at, sample, x.size
        with np.errstate(all="ignore"):
            change = sample - last
        return bool(np.vdot(change, change).real <= self._reach**2 * np.vdot(sample, sample).real)
