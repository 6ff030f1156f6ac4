"""A linear operator whose inputs and results are split by rows over the nodes of a group.

Keys are linear, so the group knows every location's key before any input has been put together,
and each node keeps its own rows of every result. A hit therefore moves no data between nodes.

Each node plans and verifies by itself, then votes. A location hits only if all nodes vote for the
same entries, so a lost piece, a late piece or different rounding on another CPU is just a miss.
"""

import math
import time
from collections.abc import Callable
from concurrent.futures import Executor
from typing import Any, Protocol

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.costs import CostRule
from nearhit.cache.course import Course, follow
from nearhit.cache.entry import Entry
from nearhit.cache.gates import Fit, fit_blends, squared_errors
from nearhit.cache.key import RESOLUTION, ROUNDING, accepted_distance
from nearhit.cache.scope import digest
from nearhit.cache.store import Traits
from nearhit.cache.tally import Tally

_GRACE = 0.05
_ENTRY_OVERHEAD = 6 << 10  # bookkeeping, and rounding up to a page


class Group(Protocol):
    """The nodes of a job. Every node makes the same calls in the same order."""

    @property
    def rank(self) -> int: ...

    @property
    def size(self) -> int: ...

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        """The sum over nodes, with the same bits on each."""


class Alone:
    """The group of a solver that runs in one process."""

    rank, size = 0, 1

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        return values


class SplitOperator:
    """Made by `Cache.split_operator`. Its methods are collective, and for one thread."""

    def __init__(
        self,
        context: Context,
        name: str,
        group: Group,
        locations: int,
        rows: tuple[int, int],
        shape: tuple[int, ...],
        norm: float,
        streams: int,
    ) -> None:
        self.tally = Tally()
        self._context = context
        self._group = group
        self._rows = rows
        self._norm = norm
        self._traits = Traits(publish=False)
        self._scopes = [digest(context.identity, name, shape, rows, p) for p in range(locations)]
        slots = context.gates.depth + streams - 1 + (streams > 1) * (streams - 1)
        size = math.prod(shape[1:-1]) * context.sketch.size
        self._keys = np.zeros((locations, slots, size), np.float32)
        self._result_keys = np.zeros((locations, slots, context.gauge.size), np.float32)
        self._entries: list[list[Entry | None]] = [[None] * slots for _ in range(locations)]
        self._index = np.full((locations, slots), -1, np.int64)
        self._next_slot = np.zeros(locations, np.int64)
        self._gain = np.ones((streams, locations))
        self._last: list[np.ndarray | None] = [None] * streams
        self._headings: list[np.ndarray | None] = [None] * streams
        self._courses = [Course(context.gates, context.iterations) for _ in range(streams)]
        self._costs = CostRule(_GRACE if context.cost_rule else math.inf, context.iterations)
        self._hits: list[list[np.ndarray]] = [[] for _ in range(streams)]
        self._key_seconds = 0.0
        self._full_seconds = math.inf  # of computing every location
        self._kept = self._share_that_fits(4 * (rows[1] - rows[0]) * math.prod(shape[1:]))

    def sketch_rows(self, rows: np.ndarray, y0: int, pool: Executor | None = None) -> np.ndarray:
        """Keys `[m, K]` of this node's `rows[r, m, n]`. They add up over blocks of rows."""
        return self._context.sketch.of_rows(rows, y0, pool)

    @property
    def wants_keys(self) -> bool:
        """False, on every node alike, while the cost rule has stepped aside."""
        return self._context.tolerance >= RESOLUTION and self._costs.allows(0.0)

    def keys(
        self, rows: np.ndarray, matrix: np.ndarray, pool: Executor | None = None
    ) -> np.ndarray | None:
        """The keys of the inputs that `matrix[locations, c, m]` makes from `rows[r, m, n]`."""
        if not self.wants_keys:
            return None
        started = time.perf_counter()
        keys = self._group.allreduce(self.sketch_rows(rows, self._rows[0], pool))
        keys = matrix.reshape(-1, len(keys)) @ keys
        self._key_seconds = time.perf_counter() - started
        return keys.reshape(*matrix.shape[:-1], -1)

    def apply(
        self,
        keys: np.ndarray | None,
        out: np.ndarray,
        compute: Callable[[np.ndarray], None],
        pool: Executor | None = None,
        stream: int = 0,
    ) -> None:
        """Fill `out[locations, r, ...]` with this node's rows of every result.

        `compute(missed)` must fill `out[missed]` exactly. It is not called if everything hits.
        """
        started = time.perf_counter()
        count = len(out)
        if keys is None or not self.wants_keys or not np.isfinite(keys).all():
            compute(np.arange(count))
            self.tally.bypassed += count
            self._last[stream] = self._headings[stream] = None
            self._hits[stream].append(np.zeros(count, bool))
            if math.isfinite(self._full_seconds):
                self._costs.record(self._full_seconds, None)
            return

        keys = np.ascontiguousarray(keys, np.float32).reshape(count, -1)
        course = self._courses[stream]
        size = self._follow(keys, stream)
        radius = float(accepted_distance(self._context.tolerance * size, size))
        table = self._keys.reshape(-1, keys.shape[1])
        fit = fit_blends(keys, table, self._index, radius, linear=True)
        passed, audited = course.admit(fit, self._gain[stream])
        hit = self._agree(self._blend(fit, passed & ~audited, out, pool), fit.used)
        missed = np.flatnonzero(~hit)

        self.tally.lookups += count
        self.tally.near += int(fit.used.any(1).sum())
        self.tally.hits_local += count - len(missed)
        self._hits[stream].append(hit)

        before = time.perf_counter()
        if len(missed):
            compute(missed)
        computing = time.perf_counter() - before
        sums = np.zeros((2, count))
        stored = missed[self._kept[missed] & (size > 0)]
        sums[:, stored] = self._keep(stored, keys, fit, out, pool)
        spent = time.perf_counter() - started - computing + self._key_seconds
        totals = self._group.allreduce(np.append(sums, (computing, spent)))
        self._learn(stream, stored, fit, audited, *np.sqrt(totals[:-2].reshape(2, count)))
        self._count_costs(len(missed) / count, *totals[-2:] / self._group.size)

    def next_iteration(self) -> None:
        self._costs.next_round()

    def stats(self) -> dict[str, Any]:
        """Counts, and for each stream its audited errors and hits by iteration and location."""
        tally = self.tally
        return tally.as_dict() | {
            "seconds_saved": self._costs.saved,
            "seconds_spent": self._costs.spent,
            "stepped_aside": self._costs.why_aside(tally.lookups, tally.near, tally.hits),
            "locations_kept": int(self._kept.sum()),
            "streams": [
                course.report() | {"hits": np.array(hits, np.uint8).tolist()}
                for course, hits in zip(self._courses, self._hits, strict=True)
            ],
        }

    def _share_that_fits(self, piece: int) -> np.ndarray:
        """The locations that every node has room for. They never change, so none is evicted."""
        count, store = len(self._scopes), self._context.store
        slots, key_size = self._keys.shape[1:]
        room = min(count, store.capacity // (slots * (piece + 8 * key_size + _ENTRY_OVERHEAD)))
        store.reserve(room * slots * piece)
        fits = self._group.allreduce((np.arange(count) < room).astype(np.float64))
        return np.arange(count)[::-1] < (fits == self._group.size).sum()

    def _follow(self, keys: np.ndarray, stream: int) -> float:
        """Tell the stream's course of this step, and return the RMS norm of the inputs."""
        size = math.sqrt(np.einsum("pk,pk->p", keys, keys).mean(dtype=float))
        # A sample of each key is enough for a mean over locations.
        sample, last = 2 * keys[:, ::4], self._last[stream]
        if last is not None:
            self._headings[stream], *squares = follow(sample - last, self._headings[stream])
            step, progress = np.sqrt(np.array(squares) / len(keys))
            self._courses[stream].advance(len(self._hits[stream]), step, progress, size)
        self._last[stream] = sample
        return size

    def _blend(
        self, fit: Fit, wanted: np.ndarray, out: np.ndarray, pool: Executor | None
    ) -> np.ndarray:
        """Blend this node's rows of the wanted locations into `out`. Says which were verified."""
        places, sets = [], []
        for p, used in zip(np.flatnonzero(wanted).tolist(), fit.used[wanted].tolist(), strict=True):
            entries = [e for e, use in zip(self._entries[p], used, strict=True) if use and e]
            if len(entries) == sum(used):
                places.append(p)
                sets.append(entries)
        verified = np.zeros(len(out), bool)
        if places:
            used_first = np.argsort(~fit.used[places], axis=1, kind="stable")
            weights = np.take_along_axis(fit.weights[places], used_first, 1)
            outs = [out[p] for p in places]
            verified[places] = self._context.store.blend_many(sets, weights, outs, pool)
        return verified

    def _agree(self, verified: np.ndarray, used: np.ndarray) -> np.ndarray:
        """The locations at which every node has verified the same entries."""
        ballot = np.concatenate([verified[:, None], used], axis=1).astype(np.float32)
        votes = self._group.allreduce(ballot)
        return (votes[:, 0] > 0) & (votes % self._group.size == 0).all(1)

    def _keep(
        self, stored: np.ndarray, keys: np.ndarray, fit: Fit, out: np.ndarray, pool: Executor | None
    ) -> tuple[np.ndarray, np.ndarray]:
        """Store results in place of their locations' oldest.

        Returns this node's share of the squared errors of the blends, and of the squared results.
        """
        store = self._context.store
        result_keys = self._context.gauge.of_pieces(out, stored, pool)
        errors = squared_errors(result_keys, self._result_keys[stored], fit.weights[stored])
        slots = self._next_slot[stored]
        places = list(zip(stored.tolist(), slots.tolist(), strict=True))
        for p, slot in places:
            if oldest := self._entries[p][slot]:
                store.supersede(oldest)
        entries = store.put_many(
            [self._scopes[p] for p, _ in places],
            keys[stored],
            [out[p] for p, _ in places],
            traits=self._traits,
            pool=pool,
        )
        for (p, slot), entry in zip(places, entries, strict=True):
            self._entries[p][slot] = entry
        self._keys[stored, slots] = keys[stored]
        self._result_keys[stored, slots] = result_keys
        self._index[stored, slots] = stored * self._index.shape[1] + slots
        self._next_slot[stored] = (slots + 1) % self._index.shape[1]
        return errors, np.einsum("pk,pk->p", result_keys, result_keys, dtype=float)

    def _learn(
        self,
        stream: int,
        stored: np.ndarray,
        fit: Fit,
        audited: np.ndarray,
        errors: np.ndarray,
        sizes: np.ndarray,
    ) -> None:
        residual = fit.residual[stored]
        telling = stored[np.isfinite(residual) & (residual > ROUNDING * fit.norm[stored])]
        self._gain[stream, telling] = errors[telling] / (fit.residual[telling] * self._norm)
        for p in np.flatnonzero(audited).tolist():
            self._courses[stream].audited(p, float(errors[p]), float(sizes[p]), self._norm)

    def _count_costs(self, missed_share: float, computing: float, spent: float) -> None:
        """Feed the cost rule with the group's mean times, so that all nodes step aside together."""
        if missed_share == 1:
            self._full_seconds = min(self._full_seconds, computing)
        self._costs.record(self._full_seconds, spent, self._full_seconds * (1 - missed_share))
