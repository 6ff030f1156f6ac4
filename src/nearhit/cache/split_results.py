"""The two places where a split operator can keep this node's pieces of its results.

`InPlace` leaves each result where it was computed, so a hit costs one read, to verify it.
`Stored` stores copies, and blends them: more hits, for about three times the memory traffic.
"""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.local.entry import DEADLINE, Entry, StoreUsage
from nearhit.cache.local.seal import seal
from nearhit.cache.policy.gates import Fit, compare_results
from nearhit.cache.policy.scope import digest
from nearhit.parallel import in_runs

_ENTRY_OVERHEAD = 6 << 10  # bookkeeping, and rounding up to a page
_WORTH_THREADS = 1 << 20


class SplitLayout(NamedTuple):
    """What one node holds of a split operator."""

    scope: bytes
    locations: int
    streams: int
    first_row: int
    piece_bytes: int
    images: int  # in each input; each has a key
    depth: int  # entries in a blend


class _NewEntries(NamedTuple):
    """Results that have just been computed: their locations, and the slots that they take."""

    places: np.ndarray
    slots: np.ndarray
    checksums: np.ndarray


class SplitResults:
    """The keys of each location's last few inputs and results."""

    blends: bool

    def __init__(self, context: Context, layout: SplitLayout, slots: int) -> None:
        self.late = 0
        self._context = context
        shape = (layout.locations, slots)
        self.keys = np.zeros((*shape, layout.images * context.sketch.size), np.float32)
        self._result_keys = np.zeros((*shape, context.gauge.size), np.float32)
        self._next_slot = np.zeros(layout.locations, np.int64)

    def fetch(
        self, places: np.ndarray, fit: Fit, out: np.ndarray, pool: Executor | None
    ) -> np.ndarray:
        """Make `out[places]` the fitted results. Says which were verified in time."""
        raise NotImplementedError

    def keep(
        self, places: np.ndarray, keys: np.ndarray, fit: Fit, out: np.ndarray, pool: Executor | None
    ) -> np.ndarray:
        """Take `out[places]` as new entries, in place of their locations' oldest.

        Returns this node's share of `compare_results`.
        """
        sums, _, result_keys = self._seal(places, out, pool, self._context.gauge.size)
        squares = compare_results(
            result_keys, self._result_keys[places], fit.weights[places], fit.nearest[places]
        )
        slots = self._next_slot[places]
        self._next_slot[places] = (slots + 1) % self.keys.shape[1]
        self.keys[places, slots] = keys[places]
        self._result_keys[places, slots] = result_keys
        self._hold(_NewEntries(places, slots, sums), out, pool)
        return squares

    def _hold(self, new: _NewEntries, out: np.ndarray, pool: Executor | None) -> None:
        raise NotImplementedError

    def _seal(
        self, places: np.ndarray, out: np.ndarray, pool: Executor | None, key_size: int = 0
    ) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The checksums of `out[places]`, the seconds that they took, and their keys."""
        gauge, rows = self._context.gauge, out.reshape(len(out), -1)
        sums, seconds = np.empty(len(places), np.uint64), np.empty(len(places))
        keys = np.zeros((len(places), key_size), np.float32)

        def seal_part(part: slice) -> None:
            outputs = sums[part], seconds[part], keys[part]
            seal(rows, places[part], gauge.signs, gauge.seed, *outputs)

        in_runs(
            seal_part, len(places), pool if len(places) * rows[0].nbytes > _WORTH_THREADS else None
        )
        return sums, seconds, keys


class InPlace(SplitResults):
    """One entry for each location, whose payload is the caller's own array."""

    blends = False

    def __init__(self, context: Context, layout: SplitLayout) -> None:
        super().__init__(context, layout, 1)
        self._sums = np.zeros(layout.locations, np.uint64)

    def fetch(
        self, places: np.ndarray, fit: Fit, out: np.ndarray, pool: Executor | None
    ) -> np.ndarray:
        sums, seconds, _ = self._seal(places, out, pool)
        self.late += int(np.count_nonzero(seconds > DEADLINE))
        return (sums == self._sums[places]) & (seconds <= DEADLINE)

    def _hold(self, new: _NewEntries, out: np.ndarray, pool: Executor | None) -> None:
        self._sums[new.places] = new.checksums


class Stored(SplitResults):
    """Entries in the store, shared by all streams."""

    blends = True

    def __init__(self, context: Context, layout: SplitLayout) -> None:
        slots = layout.depth * layout.streams
        super().__init__(context, layout, slots)
        self._usage = StoreUsage(publish=False)
        self._scopes = [digest(layout.scope, p) for p in range(layout.locations)]
        self._entries: list[list[Entry | None]] = [[None] * slots for _ in self._scopes]
        context.store.reserve(layout.locations * slots * layout.piece_bytes)

    @staticmethod
    def fits(context: Context, layout: SplitLayout) -> bool:
        """Whether the store has room for all entries, and can blend those of a location."""
        slots = layout.depth * layout.streams
        entry = layout.piece_bytes + 8 * layout.images * context.sketch.size + _ENTRY_OVERHEAD
        return slots <= 16 and layout.locations * slots * entry <= context.store.capacity

    def fetch(
        self, places: np.ndarray, fit: Fit, out: np.ndarray, pool: Executor | None
    ) -> np.ndarray:
        used = fit.used[places]
        sets = [
            [entry for entry, use in zip(self._entries[p], uses, strict=True) if use and entry]
            for p, uses in zip(places.tolist(), used.tolist(), strict=True)
        ]
        whole = np.flatnonzero([len(entries) for entries in sets] == used.sum(1))
        used_first = np.argsort(~used, axis=1, kind="stable")
        weights = np.take_along_axis(fit.weights[places], used_first, 1)
        verified = np.zeros(len(places), bool)
        verified[whole] = self._context.store.blend_many(
            [sets[i] for i in whole], weights[whole], [out[p] for p in places[whole]], pool
        )
        return verified

    def _hold(self, new: _NewEntries, out: np.ndarray, pool: Executor | None) -> None:
        store = self._context.store
        pairs = list(zip(new.places.tolist(), new.slots.tolist(), strict=True))
        for p, slot in pairs:
            if oldest := self._entries[p][slot]:
                store.supersede(oldest)
        entries = store.put_many(
            [self._scopes[p] for p, _ in pairs],
            self.keys[new.places, new.slots],
            [out[p] for p, _ in pairs],
            usage=self._usage,
            pool=pool,
        )
        for (p, slot), entry in zip(pairs, entries, strict=True):
            self._entries[p][slot] = entry
