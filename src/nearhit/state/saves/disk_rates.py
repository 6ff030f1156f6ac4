"""Telling a slow disk from the others, so that saves go round it.

See journal/decisions/saving/going-round-a-slow-disk.md.
"""

from functools import cache

from nearhit.clock import awake

_SLOWER = 10
"""A slow disk takes over so many times as long as the fastest that the same save has met."""
_SLOW_RATE = 30e6
"""Bytes a second. A pack that is written faster than this holds up no save."""
_BEARABLE_SECONDS = 2.0
_REMEMBERED_SECONDS = 300.0
SLOW = "its disk is slow"


class DiskRates:
    """How fast the disks have taken one node's packs. Only time in their writes counts.

    So a slow link makes no disk look slow, and disks that are all slow are all used.
    """

    def __init__(self) -> None:
        self._rates: dict[str, float] = {}
        """By node, in the present save."""
        self._dates: dict[str, float] = {}
        """When each node's disk was last found slow."""

    def begin_save(self) -> None:
        self._rates = {}

    def note(self, node: str, rate: float) -> None:
        if rate:
            self._rates = self._rates | {node: rate}

    def is_slow(self, node: str, size: int) -> bool:
        """Whether so many more bytes had better go to another disk."""
        rates = self._rates
        least = min(max(rates.values(), default=0) / _SLOWER, _SLOW_RATE, size / _BEARABLE_SECONDS)
        return rates.get(node, least) < least

    def is_suspect(self, node: str, size: int) -> bool:
        """Whether another disk is worth a try, since none has been timed to compare this with."""
        least = min(_SLOW_RATE, size / _BEARABLE_SECONDS)
        return self._rates.keys() == {node} and self._rates[node] < least

    def go_round(self, node: str) -> None:
        self._dates = self._dates | {node: awake()}

    def forget(self) -> None:
        self._dates = {}

    @property
    def lately_slow(self) -> list[str]:
        since = awake() - _REMEMBERED_SECONDS
        return [node for node, date in self._dates.items() if date > since]


@cache
def rates_known_to(data_dir: str, run: str) -> DiskRates:
    """What that folder's node has seen of the disks in all of a run's epochs, in this process."""
    return DiskRates()
