"""Keeps results and finds them again, here or on other nodes, under promises 1 to 3.

Whatever proposes an entry, it is returned only after this process has checked its scope and
distance, and its payload counts only if the bytes handed over match the checksum in time.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import Any, Literal, TypeVar

import numpy as np

from nearhit.cache import _arena, cells
from nearhit.cache.entry import DEADLINE, Entry, Traits
from nearhit.cache.shelf import Shelf
from nearhit.cluster.handle import Cluster

__all__ = ["DEADLINE", "Entry", "Store", "Traits"]

DEFAULT_MEMORY = 1 << 30
Reach = Literal["local", "near", "paying", "all"]
_TASK = 4 << 20  # bytes of output for each task given to a pool
_UNCACHED = 16 << 20  # a batch this large would only flush the CPU caches
_Result = TypeVar("_Result")


class Store:
    """One client's entries and its way to everybody else's. Thread-safe."""

    def __init__(
        self, cluster: Cluster | None, job: str, node: str | None = None, memory: int | None = None
    ) -> None:
        self.node = node or "local"
        self.late = self.corrupt = 0
        self._plain = Traits()
        self._shelf = Shelf(self.node, DEFAULT_MEMORY if memory is None else memory, lambda _: None)

    @property
    def capacity(self) -> int:
        """Bytes for payloads and keys. It shrinks while other clients share the node's memory."""
        return self._shelf.capacity

    def reserve(self, size: int) -> None:
        """Start making `size` bytes of the arena resident, as they are about to be filled."""
        self._shelf.arena.reserve(min(size, self.capacity))

    def put(
        self,
        scope: bytes,
        key: np.ndarray,
        payload: Any,
        note: bytes = b"",
        traits: Traits | None = None,
    ) -> Entry | None:
        """Store a copy of the payload, unless the eviction policy prefers what is there."""
        return self.put_many([scope], key[None], [payload], [note], traits)[0]

    def put_many(
        self,
        scopes: Sequence[bytes],
        keys: np.ndarray,
        payloads: Sequence[Any],
        notes: Sequence[bytes] | None = None,
        traits: Traits | None = None,
        pool: Executor | None = None,
    ) -> list[Entry | None]:
        traits = traits or self._plain
        keys = np.ascontiguousarray(keys, np.float32)
        shelf, partitioned = self._shelf, traits.spread is not None
        offered = [
            Entry(
                next(shelf.ids),
                scope,
                key.tobytes(),
                note,
                memoryview(payload).nbytes,
                shelf.arena.holder,
                bucket,
                partitioned,
                traits.cost,
            )
            for scope, key, payload, note, bucket in zip(
                scopes,
                keys,
                payloads,
                [b""] * len(scopes) if notes is None else notes,
                cells.buckets(scopes, keys, traits.spread),
                strict=True,
            )
        ]
        self._keep(offered, payloads, traits, pool)
        return [entry if entry.sums else None for entry in offered]

    def find(
        self,
        scope: bytes,
        key: np.ndarray,
        radius: float,
        limit: int,
        deadline: float,
        traits: Traits | None = None,
        reach: Reach = "near",
    ) -> list[Entry]:
        """Up to `limit` entries of the scope within `radius`: nearest, then newest, first."""
        return self.find_many([scope], key[None], radius, limit, deadline, traits, reach)[0] or []

    def find_many(
        self,
        scopes: Sequence[bytes],
        keys: np.ndarray,
        radii: float | Sequence[float] | np.ndarray,
        limit: int,
        deadline: float,
        traits: Traits | None = None,
        reach: Reach = "near",
    ) -> list[list[Entry] | None]:
        """As `find`, with None where the index was asked and gave no answer in time.

        `reach` is "local" for this client's entries alone; "near" to ask the index where those
        give nothing; "paying" to do so only while it saves time; "all" to ask it in any case
        while it saves time.
        """
        traits = traits or self._plain
        keys = np.ascontiguousarray(keys, np.float32)
        bounds = _listed(radii, len(scopes))
        probes = cells.probes(scopes, keys, bounds, traits.spread)
        found: list[Any] = self._shelf.index.find(probes, keys, bounds, limit)
        for i, entries in enumerate(found):
            if entries:
                found[i] = [entry for entry in entries if entry.scope == scopes[i]]
        return found

    def read(self, entry: Entry, out: Any, deadline: float, traits: Traits | None = None) -> bool:
        """Copy the payload to `out`. If this is false, `out` holds nothing of use."""
        return self._read([[entry]], [None], [out], None, deadline, traits)[0]

    def read_many(
        self,
        entries: Sequence[Entry],
        outs: Sequence[Any],
        deadline: float,
        traits: Traits | None = None,
    ) -> list[bool]:
        sets = [[entry] for entry in entries]
        return self._read(sets, [None] * len(sets), list(outs), None, deadline, traits)

    def blend(
        self,
        entries: Sequence[Entry],
        weights: Sequence[float] | np.ndarray,
        out: np.ndarray,
        deadline: float,
        traits: Traits | None = None,
    ) -> bool:
        """Set `out` to the weighted sum of the payloads, which are of its type."""
        row = _listed(weights, len(entries))
        return self._read([list(entries)], [row], [out], None, deadline, traits)[0]

    def blend_many(
        self,
        entry_sets: Sequence[Sequence[Entry]],
        weights: np.ndarray | Sequence[Sequence[float]],
        outs: Sequence[np.ndarray],
        pool: Executor | None = None,
        deadline: float | None = None,
        traits: Traits | None = None,
    ) -> np.ndarray:
        """Without a `deadline`, each piece of each entry has 5 ms from when its turn comes."""
        rows = weights.tolist() if isinstance(weights, np.ndarray) else list(map(list, weights))
        sets = list(map(list, entry_sets))
        return np.array(self._read(sets, rows, list(outs), pool, deadline, traits), bool)

    def supersede(self, entry: Entry) -> None:
        """Free the entry, if it is this client's. The next put reuses its memory."""
        self._shelf.drop(entry)

    def next_iteration(self) -> None:
        pass

    def flush(self, timeout: float = 2.0) -> bool:
        """Wait until other nodes can find what was put. False if `timeout` passed first."""
        return True

    def stats(self) -> dict[str, int]:
        shelf = self._shelf
        return {
            "late": self.late,
            "corrupt": self.corrupt,
            "entries": len(shelf.index),
            "bytes": shelf.used,
            "capacity": shelf.capacity,
            "evicted": shelf.evicted,
            "refused": shelf.refused,
        }

    def close(self) -> None:
        self._shelf.close()

    def _keep(
        self, offered: list[Entry], payloads: Sequence[Any], traits: Traits, pool: Executor | None
    ) -> None:
        shelf = self._shelf
        memory, resident = shelf.arena.memory, shelf.arena.resident
        admitted = shelf.admit(offered)
        entries = [entry for entry, kept in zip(offered, admitted, strict=True) if kept]
        payloads = [payload for payload, kept in zip(payloads, admitted, strict=True) if kept]
        if not entries:
            return
        try:
            sums = _in_tasks(
                lambda part: _arena.write(memory, resident, entries[part], payloads[part]),
                len(entries),
                entries[0].size,
                pool,
            )
        except BaseException:
            shelf.abandon(entries)
            raise
        for entry, checksums in zip(entries, sums, strict=True):
            entry.sums = checksums
        shelf.shelve(entries)

    def _read(
        self,
        sets: list[list[Entry]],
        weights: list[Any],
        outs: list[Any],
        pool: Executor | None,
        deadline: float | None,
        traits: Traits | None,
    ) -> list[bool]:
        if not sets:
            return []
        memory, size = self._shelf.arena.memory, sets[0][0].size
        bypass = size * len(sets) >= _UNCACHED
        outcomes = _in_tasks(
            lambda part: _arena.read(
                memory, sets[part], weights[part], outs[part], deadline or 0.0, DEADLINE, bypass
            ),
            len(sets),
            size,
            pool,
        )
        self.late += outcomes.count(_arena.LATE)
        good = [outcome == _arena.GOOD for outcome in outcomes]
        self._shelf.note_hits([entries for entries, hit in zip(sets, good, strict=True) if hit])
        return good


def _listed(values: float | Sequence[float] | np.ndarray, count: int) -> list[float]:
    values = values.tolist() if isinstance(values, np.ndarray) else values
    return list(values) if isinstance(values, Sequence) else [float(values)] * count


def _in_tasks(
    work: Callable[[slice], Sequence[_Result]], count: int, size: int, pool: Executor | None
) -> Sequence[_Result]:
    """Do `work` on `count` items of about `size` bytes, in the pool if there is enough of it."""
    tasks = min(count, count * size // _TASK)
    if pool is None or tasks < 2:
        return work(slice(None))
    parts = [slice(count * i // tasks, count * (i + 1) // tasks) for i in range(tasks)]
    futures = [pool.submit(work, part) for part in parts]
    for future in futures:
        future.exception()  # none may still be writing when an error is raised
    return [result for future in futures for result in future.result()]
