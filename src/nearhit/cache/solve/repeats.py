"""Chooses the locations that use the cache only for inputs that come again in the same round.

Such a result is exact, whether this client or another has just computed it. So these calls skip the
gates, which are most of a miss's cost. To the gates they are calls that bypassed the cache.
"""

from collections import Counter, deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Any

_COUNTED = 1 << 16  # of a round's calls
_TRIAL_SHARE = 0.01  # of those
_MEMORY = 0.7  # of the gains, from one round to the next
_BOOKKEEPING = 384 << 10  # bytes of input whose passes take as long as the rest of a call
# Others' results are there only where they store them. So if this share of first calls hits, all
# clients now and then try together what they would choose at the second.
_SOME_SHARED, _WELL_SHARED = 0.1, 0.6


@dataclass(slots=True)
class _Mean:
    total: float = 0.0
    count: float = 0.0

    @property
    def value(self) -> float:
        return self.total / self.count if self.count else 0.0

    def add(self, value: float, count: float = 1.0) -> None:
        self.total, self.count = self.total + value, self.count + count


class Repeats:
    """What one operator's exact hits gain. Hold its lock, except to append to `calls`."""

    def __init__(self) -> None:
        self.sites: set[Hashable] = set()
        """Those whose calls in the last round would together have gained."""
        self.calls: deque[Hashable] = deque(maxlen=_COUNTED)
        """The site of each of this round's calls."""
        self.estimate: tuple[float, float] | None = None
        """What a first and a later call gained through the gates, for the next round's choice."""
        self.spent = self.saved = 0.0
        self._forget()

    def record(
        self, is_first: bool, spent: float, saved: float, charged: float, size: int = 0
    ) -> None:
        """`charged` is the part of `spent` that was not a stall. The input had `size` bytes."""
        self.spent, self.saved = self.spent + spent, self.saved + saved
        (self._first_hits if is_first else self._later_hits).add(saved > 0)
        (self._hit_cost if saved else self._miss_cost).add(charged, size + _BOOKKEEPING)
        self._size.add(size)
        if saved:
            self._worth.add(saved)

    def next_round(self, number: int, size_at: Callable[[Any], int] = lambda _: 0) -> None:
        """`size_at` gives the bytes of a site's input, or 0 if they are not known."""
        counts = Counter(self.calls.popleft() for _ in range(len(self.calls)))
        is_trial, shared = number.bit_count() == 1, self._first_hits.value
        if is_trial and shared > _SOME_SHARED:
            shared = max(shared, _WELL_SHARED)
        if self.estimate:
            (first, later), self.estimate = self.estimate, None
            self.sites = {site for site, n in counts.items() if first + (n - 1) * later > 0}
        elif self._worth.total > self._hit_cost.total + self._miss_cost.total:
            self.sites = {s for s, n in counts.items() if self._gain(n, size_at(s), shared) > 0}
        else:
            self.sites = set()
        if not self.sites and is_trial:
            self._choose_trial(counts)
        for mean in self._means:
            mean.total, mean.count = _MEMORY * mean.total, _MEMORY * mean.count

    def _gain(self, calls: int, size: int, shared: float) -> float:
        """At a site whose first call has this chance of finding another client's result."""
        hits = shared + (calls - 1) * self._later_hits.value
        by_byte = hits * self._hit_cost.value + (calls - hits) * self._miss_cost.value
        return hits * self._worth.value - by_byte * ((size or self._size.value) + _BOOKKEEPING)

    def _forget(self) -> None:
        self._means = [_Mean() for _ in range(6)]
        self._first_hits, self._later_hits = self._means[
            :2
        ]  # shares, by a call's place at its site
        self._hit_cost, self._miss_cost = self._means[2:4]  # seconds a byte
        self._worth, self._size = self._means[4:]

    def _choose_trial(self, counts: Counter[Hashable]) -> None:
        """Start afresh with the busiest site that costs little, in rounds 1, 2, 4, 8 and so on."""
        most = _TRIAL_SHARE * counts.total()
        if fitting := [site for site, count in counts.items() if 1 < count <= most]:
            self.sites = {max(fitting, key=counts.__getitem__)}
            self._forget()
