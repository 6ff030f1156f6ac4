"""What a job remembers of its failures. See journal/decisions/failures/failures-that-repeat.md.

Dates are seconds on the wall clock of whichever worker proposed a team, since the record outlives
every process. They only time decisions, so clocks that differ cost time and nothing else.
"""

import math
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

FIRST_BAN = 120.0
"""Seconds for which a node is left out after its second loss."""
_GROWTH = 4
"""Each further loss makes that so many times as long."""
_REMEMBERED = 5


class Losses(msgspec.Struct, frozen=True, array_like=True):
    """How often one node has cost the job an epoch, and when it last did."""

    count: int = 0
    date: float = 0.0

    def bans(self, date: float) -> bool:
        return self.count > 1 and (date - self.date) / FIRST_BAN < _GROWTH ** (self.count - 2)


class Failures(msgspec.Struct, frozen=True):
    """Stored with the team. Nodes go by name, so that a reboot clears nothing."""

    losses: dict[str, Losses] = {}
    dates: tuple[float, ...] = ()
    """Of the latest recoveries."""

    def with_recovery(self, date: float) -> "Failures":
        return replace(self, dates=(*self.dates, date)[-_REMEMBERED:])

    def interval(self, date: float) -> float:
        """The mean seconds between failures. It grows while none comes, and one gives no rate."""
        return abs(date - self.dates[0]) / (len(self.dates) - 1) if self.dates[1:] else math.inf

    def with_losses(self, names: Iterable[str], date: float) -> "Failures":
        more = {name: Losses(self.losses.get(name, Losses()).count + 1, date) for name in names}
        return replace(self, losses=self.losses | more)

    def banned(self, date: float) -> set[str]:
        """The nodes that serve only if they are needed."""
        return {name for name, losses in self.losses.items() if losses.bans(date)}
