"""The places where a split operator can keep this node's pieces of its results.

`InPlace` leaves each result where it was computed, so a hit costs one read, to verify it.
`Stored` stores copies, and blends them: more hits, for about three times the memory traffic.
"""

import copy
import math
from collections.abc import Callable
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.keys.scope import digest
from nearhit.cache.local.codes import flat_rows
from nearhit.cache.local.entry import DEADLINE, Entry, StoreUsage
from nearhit.cache.local.rows import SealedRows
from nearhit.cache.policy import energy
from nearhit.cache.policy.gates import Fit, compare_results
from nearhit.parallel import in_runs

_ENTRY_OVERHEAD = 6 << 10  # bookkeeping, and rounding up to a page
_WORTH_THREADS = 1 << 20


class SplitLayout(NamedTuple):
    """What one node holds of a split operator."""

    scope: bytes
    locations: int
    streams: int
    first_row: int
    rows: int
    shape: tuple[int, ...]  # of a whole input
    depth: int  # entries in a blend

    @property
    def width(self) -> int:
        """The values in one row."""
        return math.prod(self.shape[1:])

    @property
    def piece_bytes(self) -> int:
        return 4 * self.rows * self.width

    @property
    def images(self) -> int:
        """How many there are in each input. Each has a key."""
        return math.prod(self.shape[1:-1])


class SplitResults:
    """The keys of each location's last few inputs and results."""

    blends: bool

    def __init__(self, context: Context, layout: SplitLayout, slots: int) -> None:
        self.late = 0
        self.sums = SealedRows(layout.locations, layout.rows)
        self._context, self._layout = context, layout
        shape = (layout.locations, slots)
        self.keys = np.zeros((*shape, layout.images * context.sketch.size), np.float32)
        self.result_keys = np.zeros((*shape, context.gauge.size), np.float32)
        self._next_slot = np.zeros(layout.locations, np.int64)

    @property
    def newest_slots(self) -> np.ndarray:
        slots: np.ndarray = (self._next_slot - 1) % self.keys.shape[1]
        return slots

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
        result_keys = self._seal(places, out, pool)
        squares = compare_results(
            result_keys, self.result_keys[places], fit.weights[places], fit.nearest[places]
        )
        slots = self._next_slot[places]
        self._next_slot[places] = (slots + 1) % self.keys.shape[1]
        self.keys[places, slots] = keys[places]
        self.result_keys[places, slots] = result_keys
        self._hold(places, slots, out, pool)
        return squares

    def _seal(self, places: np.ndarray, out: np.ndarray, pool: Executor | None) -> np.ndarray:
        """Returns the results' keys."""
        gauge, rows = self._context.gauge, flat_rows(out)
        result_keys = np.zeros((len(places), gauge.size), np.float32)

        def seal(part: slice) -> None:
            for i in range(part.start, part.stop):  # read again while the CPU has it
                self.sums.seal(out, places[i : i + 1])
                result_keys[i] = gauge.of_rows(rows[places[i], :, None], 0)

        self._in_runs(seal, len(places), pool)
        return result_keys

    def _hold(
        self, places: np.ndarray, slots: np.ndarray, out: np.ndarray, pool: Executor | None
    ) -> None:
        """Store the payloads of new entries, unless they stay where they are."""

    def _in_runs(self, work: Callable[[slice], None], count: int, pool: Executor | None) -> None:
        in_runs(work, count, pool if count * self._layout.piece_bytes > _WORTH_THREADS else None)


class InPlace(SplitResults):
    """One entry for each location, whose payload is the caller's own array."""

    blends = False

    def __init__(self, context: Context, layout: SplitLayout) -> None:
        super().__init__(context, layout, 1)

    def fetch(
        self, places: np.ndarray, fit: Fit, out: np.ndarray, pool: Executor | None
    ) -> np.ndarray:
        intact, late = np.zeros((2, len(places)), bool)

        def check(part: slice) -> None:
            found = self.sums.check(out, places[part])
            intact[part], late[part] = found.damaged == 0, found.seconds > DEADLINE

        self._in_runs(check, len(places), pool)
        self.late += int(late.sum())
        return intact & ~late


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

    def for_one_stream(self) -> "Stored":
        """The same entries, with checksums that only this stream's answers renew."""
        view = copy.copy(self)
        view.sums = SealedRows(self._layout.locations, self._layout.rows)
        return view

    @staticmethod
    def fits(context: Context, layout: SplitLayout) -> bool:
        """Whether the store has room for all entries, and can blend those of a location."""
        slots = layout.depth * layout.streams
        entry = layout.piece_bytes + 8 * layout.images * context.sketch.size + _ENTRY_OVERHEAD
        return slots <= 16 and layout.locations * slots * entry <= context.store.assured

    def products_with(self, inputs: np.ndarray) -> np.ndarray:
        """Each of `inputs[locations]` times the result in each slot. NaN where there is none.

        An entry needs no check here: its product is used only in a blend, which verifies it.
        """
        products = np.full(self.keys.shape[:2], np.nan)
        for p, entries in enumerate(self._entries):
            for slot, entry in enumerate(entries):
                if not inputs[p].size:
                    products[p, slot] = 0.0
                elif entry and (pinned := self._context.store.pin(entry)) is not None:
                    products[p, slot] = energy.product(inputs[p], pinned.view(np.float32))
        return products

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
        blended = places[verified]
        self._in_runs(lambda part: self.sums.seal(out, blended[part]), len(blended), pool)
        return verified

    def _hold(
        self, places: np.ndarray, slots: np.ndarray, out: np.ndarray, pool: Executor | None
    ) -> None:
        store = self._context.store
        pairs = list(zip(places.tolist(), slots.tolist(), strict=True))
        for p, slot in pairs:
            if oldest := self._entries[p][slot]:
                store.supersede(oldest)
        entries = store.put_many(
            [self._scopes[p] for p, _ in pairs],
            self.keys[places, slots],
            [out[p] for p, _ in pairs],
            usage=self._usage,
            pool=pool,
        )
        for (p, slot), entry in zip(pairs, entries, strict=True):
            self._entries[p][slot] = entry
