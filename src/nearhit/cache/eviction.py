"""Which entries to keep when access is cyclic and memory is short.

An entry's worth is the time that it saves for each byte and access: its recompute cost, times how
often its bucket comes up, times how often that has led to a hit. A newcomer displaces only entries
that are worth clearly less, so among equals a stable subset stays and the rest are refused. Worth
collapses when a newer entry of the bucket has taken over, or when the cycle has passed a bucket by.

Time is counted in accesses (hits and offers), so it needs no notice of where an iteration ends.
"""

from array import array

from nearhit.cache.entry import Entry

_HISTORY = 1 << 17  # buckets remembered, resident or not; a collision only blurs an estimate
_SAMPLE = 12
_ADVANTAGE = 1.5
_FADED = 0.02


class CyclePolicy:
    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self._clock = 0
        self._hand = 0
        # Seen, gap and slack: when a bucket last came up, the mean time between its accesses, and
        # their mean deviation. Wasted: how often an entry in it has failed to give a hit.
        self._seen, self._gap, self._slack, self._wasted = (
            array("d", bytes(8 * _HISTORY)) for _ in range(4)
        )
        self._cycle = 0.0  # mean of all recent gaps, for buckets seen only once
        self._cycle_slack = 0.0

    def hit(self, entries: list[Entry]) -> None:
        """These entries of one bucket gave one result."""
        place = self._access(entries[0].bucket)
        self._wasted[place] *= 0.75
        for entry in entries:
            entry.used = self._clock

    def offer(self, entry: Entry, had_entries: bool) -> None:
        """A result was computed, though its bucket perhaps had entries."""
        place = self._access(entry.bucket)
        if had_entries:
            self._wasted[place] += 0.25 * (1 - self._wasted[place])
        entry.used = self._clock

    def add(self, entry: Entry) -> None:
        entry.slot = len(self.entries)
        self.entries.append(entry)

    def remove(self, entry: Entry) -> None:
        last = self.entries.pop()
        if last is not entry:
            last.slot = entry.slot
            self.entries[entry.slot] = last

    def victims(self, newcomer: Entry, siblings: list[Entry], needed: int) -> list[Entry]:
        """Entries to evict so as to free `needed` bytes; none if the newcomer is not worth it."""
        ceiling = self._worth(newcomer) / _ADVANTAGE
        chosen: dict[int, Entry] = {}
        candidates = siblings
        for _ in range(2 + min(len(self.entries), 4096) // _SAMPLE):
            before = needed
            for worth, slot in sorted((self._worth(each), each.slot) for each in candidates):
                if worth < ceiling and slot not in chosen:
                    chosen[slot] = victim = self.entries[slot]
                    needed -= victim.size + victim.overhead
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

    def _access(self, bucket: int) -> int:
        place = bucket % _HISTORY
        self._clock += 1
        if seen := self._seen[place]:
            gap, mean = self._clock - seen, self._gap[place]
            if mean:
                self._slack[place] += 0.25 * (abs(gap - mean) - self._slack[place])
                self._gap[place] = mean + 0.25 * (gap - mean)
            else:
                self._gap[place], self._slack[place] = gap, self._cycle_slack
            self._cycle = self._cycle or gap
            self._cycle_slack += 0.02 * (abs(gap - self._cycle) - self._cycle_slack)
            self._cycle += 0.02 * (gap - self._cycle)
        self._seen[place] = self._clock
        return place

    def _worth(self, entry: Entry) -> float:
        place = entry.bucket % _HISTORY
        gap, slack = self._gap[place], self._slack[place]
        if not gap:
            gap, slack = self._cycle + self._cycle_slack or self._clock, self._cycle_slack
        worth = (entry.cost or 1e-3) / (entry.size + entry.overhead) / gap
        worth *= 1.01 - self._wasted[place]
        idle = self._clock - entry.used
        if entry.used < self._seen[place] or idle > gap + 4 * slack:
            worth *= _FADED * gap / (gap + idle)
        return worth
