"""Which entries to keep when access is cyclic and memory is short.

An entry's worth is the time that it saves for each byte and access: its recompute cost, times how
often its site comes up, times how often that has led to a hit. A newcomer displaces only entries
that are worth clearly less, so among equals a stable subset stays and the rest are refused. Worth
collapses when a newer entry of the site has taken over, or when the cycle has passed the site by.

A site is a location, or, where one scope holds unrelated inputs, a neighbourhood of one key.
Time is counted in accesses (hits and offers), so it needs no notice of where an iteration ends.
"""

import math
import mmap
from collections.abc import Container, Iterator

from nearhit.cache.local import cells
from nearhit.cache.local.arena import footprint
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import within
from nearhit.cache.native._key import product

CROWD = 4
"""A bucket with more entries than this is taken to hold unrelated inputs."""

_NEIGHBOURHOOD = 0.02
_KIN = 0.5  # of a key's norm: the distance within which it follows on from another
_SAMPLE = 12
_ADVANTAGE = 1.5
_FADED = 0.02
_OVERDUE = 6  # mean deviations of a site's gap

# The history has a row for each site that came up lately, resident or not: the site, when it last
# came up, the mean gap between its accesses and its mean deviation, and its share of misses.
_SITE, _SEEN, _GAP, _SLACK, _WASTED = range(5)
_SETS, _WAYS, _ROW = 1 << 15, 4, 5


def _norm(entry: Entry) -> float:
    return math.sqrt(product(entry.key_bytes, entry.key_bytes))


class CyclePolicy:
    """The entries of one client, and the history of accesses by which it chooses among them."""

    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.clock = 0
        self._hand = 0
        zeros = mmap.mmap(-1, 8 * _ROW * _WAYS * _SETS, mmap.MAP_PRIVATE)
        self._history: memoryview[float] = memoryview(zeros).cast("d")
        self._cycle = self._cycle_slack = 0.0  # over all sites, for those seen only once

    def hit(self, entries: list[Entry]) -> None:
        """These entries gave one result."""
        self._history[self._access(entries[0].site) + _WASTED] *= 0.75
        for entry in entries:
            entry.used = self.clock

    def offer(self, entry: Entry, siblings: list[Entry]) -> None:
        """A result was computed, though its bucket held `siblings`."""
        entry.site = entry.bucket
        few = siblings if len(siblings) <= CROWD else []
        if replaced := few and within(few, entry.key_bytes, _KIN * _norm(entry), 1):
            entry.site = replaced[0].site
        elif siblings:
            (entry.site,) = cells.homes([entry.scope], entry.key[None], _NEIGHBOURHOOD)
            is_new = not self._history[self._row(entry.site) + _SEEN]
            replaced = few if is_new else []  # one that comes again is an input beside theirs
        wasted = max([self._history[self._row(e.site) + _WASTED] for e in replaced], default=0.0)
        row = self._access(entry.site)
        if replaced:
            self._history[row + _WASTED] = wasted + 0.25 * (1 - wasted)
        for each in replaced:
            if each.site != entry.site:  # so that it fades until its next hit
                self._history[self._row(each.site) + _SEEN] = self.clock
        entry.used = self.clock

    def add(self, entry: Entry) -> None:
        entry.slot = len(self.entries)
        self.entries.append(entry)

    def remove(self, entry: Entry) -> None:
        last = self.entries.pop()
        if last is not entry:
            last.slot = entry.slot
            self.entries[entry.slot] = last

    def last_to_first(self) -> Iterator[Entry]:
        """Each entry at least once, whatever is removed meanwhile. It keeps none alive."""
        slot = len(self.entries)
        while slot := min(slot, len(self.entries)):
            slot -= 1
            yield self.entries[slot]

    def victims(
        self, newcomer: Entry, siblings: list[Entry], needed: int, held: Container[int]
    ) -> list[Entry]:
        """Entries to evict so as to free `needed` bytes; none if the newcomer is not worth it.

        Those whose ids are `held` stay.
        """
        ceiling = self._worth(newcomer) / _ADVANTAGE
        chosen: dict[int, Entry] = {}
        candidates = siblings
        for _ in range(2 + min(len(self.entries), 4096) // _SAMPLE):
            before = needed
            for worth, slot in sorted((self._worth(each), each.slot) for each in candidates):
                if worth < ceiling and slot not in chosen and self.entries[slot].id not in held:
                    chosen[slot] = victim = self.entries[slot]
                    needed -= footprint(victim.size) + victim.overhead
                    if needed <= 0:
                        return list(chosen.values())
            if needed == before and candidates is not siblings:
                break
            candidates = self._sample()
        return []

    def _sample(self) -> list[Entry]:
        count = len(self.entries)
        if count <= _SAMPLE:
            return self.entries[:]
        start, stride = self._hand, count // _SAMPLE
        self._hand += 7919
        return [self.entries[(start + i * stride) % count] for i in range(_SAMPLE)]

    def _row(self, site: int) -> int:
        """Where the site's row is. If it has none, it takes over the stalest of its set."""
        history, name, first = self._history, float(site), site % _SETS * _WAYS * _ROW
        if history[first] == name:
            return first
        rows = range(first, first + _WAYS * _ROW, _ROW)
        for row in rows:
            if history[row] == name:
                return row
            if not history[row + _SEEN]:
                break
        else:
            row = min(rows, key=lambda each: history[each + _SEEN])
        history[row + _SITE] = name
        history[row + _SEEN] = history[row + _GAP] = history[row + _WASTED] = 0.0
        return row

    def _access(self, site: int) -> int:
        history, row = self._history, self._row(site)
        self.clock += 1
        if seen := history[row + _SEEN]:
            gap, mean = self.clock - seen, history[row + _GAP]
            if mean:
                history[row + _SLACK] += 0.25 * (abs(gap - mean) - history[row + _SLACK])
                history[row + _GAP] = mean + 0.25 * (gap - mean)
            else:
                history[row + _GAP], history[row + _SLACK] = gap, self._cycle_slack
            self._cycle = self._cycle or gap
            self._cycle_slack += 0.02 * (abs(gap - self._cycle) - self._cycle_slack)
            self._cycle += 0.02 * (gap - self._cycle)
        history[row + _SEEN] = self.clock
        return row

    def _worth(self, entry: Entry) -> float:
        row = self._row(entry.site)
        _, seen, gap, slack, wasted = self._history[row : row + _ROW]
        if not gap:
            gap, slack = self._cycle + self._cycle_slack or self.clock, self._cycle_slack
        worth = (entry.cost or 1e-3) * (1.01 - wasted) / (entry.size + entry.overhead) / gap
        idle = self.clock - entry.used
        if entry.used < seen or idle > gap + _OVERDUE * slack:
            worth *= _FADED * gap / (gap + idle)
        return worth
