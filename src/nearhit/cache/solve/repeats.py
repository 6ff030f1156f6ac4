"""Chooses the locations that use the cache only for inputs that come again in the same round.

Such a result is exact, whether this client or another has just computed it. So these calls skip the
gates, which are most of a miss's cost. To the gates they are calls that bypassed the cache.
"""

from collections import Counter, deque
from collections.abc import Hashable
from dataclasses import dataclass

_COUNTED = 1 << 16  # of a round's calls
_TRIAL_SHARE = 0.01  # of those
_MEMORY = 0.7  # of the gains, from one round to the next


@dataclass(slots=True)
class _Mean:
    total: float = 0.0
    count: float = 0.0

    @property
    def value(self) -> float:
        return self.total / max(self.count, 1.0)


class Repeats:
    """What one operator's exact hits gain. Hold its lock, except to append to `calls`."""

    def __init__(self) -> None:
        self.sites: set[Hashable] = set()
        """Those that were called often enough in the last round to repay their first call."""
        self.calls: deque[Hashable] = deque(maxlen=_COUNTED)
        """The site of each of this round's calls."""
        self.spent = self.saved = 0.0
        self._firsts, self._later = _Mean(), _Mean()  # gains, by a call's place at its site

    def record(self, is_first: bool, spent: float, saved: float, charged: float) -> None:
        """`charged` is the part of `spent` that was not a stall."""
        self.spent, self.saved = self.spent + spent, self.saved + saved
        gains = self._firsts if is_first else self._later
        gains.total, gains.count = gains.total + saved - charged, gains.count + 1

    def next_round(self, number: int) -> None:
        """If other clients' results make even first calls gain, all sites are chosen."""
        counts = Counter(self.calls.popleft() for _ in range(len(self.calls)))
        first, later = self._firsts.value, self._later.value
        is_paying = self._firsts.total + self._later.total > 0
        self.sites = {s for s, n in counts.items() if is_paying and first + (n - 1) * later > 0}
        if not self.sites and number.bit_count() == 1:
            self._choose_trial(counts)
        for gains in (self._firsts, self._later):
            gains.total, gains.count = _MEMORY * gains.total, _MEMORY * gains.count

    def _choose_trial(self, counts: Counter[Hashable]) -> None:
        """Start afresh with the busiest site that costs little, in rounds 1, 2, 4, 8 and so on."""
        most = _TRIAL_SHARE * counts.total()
        if fitting := [site for site, count in counts.items() if 1 < count <= most]:
            self.sites = {max(fitting, key=counts.__getitem__)}
            self._firsts, self._later = _Mean(), _Mean()
