"""`lookup` and `put` that go straight to the store, without gates or a cost rule."""

from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np

from nearhit.cache import values
from nearhit.cache.identity import name_of
from nearhit.cache.local.entry import PIECE, Entry
from nearhit.cache.local.metadata import Metadata, read_metadata
from nearhit.cache.operator_entries import Hits, OperatorEntries, deadline_for, is_half_past
from nearhit.cache.solve.inputs import Input, RawInput
from nearhit.cache.solve.keeping import Result

_LEAST_INPUT = 16 << 10  # bytes that take as long to encode as any call does
_CANDIDATES = (
    3  # keys can't tell an identical input from one that differs by less than their rounding
)


class Direct:
    """One operator's ungated calls. The caller takes the last look at the clock."""

    def __init__(self, entries: OperatorEntries, pass_up: Callable[[], None]) -> None:
        """`pass_up` is called when an entry is refused for being only near."""
        self._pass_up, self._exact_only = pass_up, entries.declared.checked
        self._wanted = _CANDIDATES if self._exact_only else 1
        self._entries, self._store, self._usage = entries, entries.context.store, entries.usage

    def put(self, request: RawInput, result: Result) -> bool:
        if (x := self._to_put(request)) is None:
            return False
        y = values.joined(result[0])
        metadata = Metadata(y.dtype.str, y.shape, b"", x.digest(), result[1])
        return self._entries.put(x.scope, x.encoded.key, y, metadata) is not None

    @contextmanager
    def putting(self, request: RawInput, like: Metadata) -> Iterator[np.ndarray]:
        if (x := self._to_put(request)) is None:
            yield like.empty()
            return
        metadata = Metadata(like.dtype, like.shape, b"", x.digest())
        with self._entries.putting(x.scope, x.encoded.key, metadata) as draft:
            yield metadata.over(draft.payload)

    def look_up(self, started: float, request: RawInput, copy: bool) -> tuple[Any, Hits, float]:
        """The result or None, the hit, and when it is due."""
        deadline = deadline_for(started)
        near: list[Entry] = []
        if x := Input.of(request, self._entries):
            key, radius = x.encoded.key, x.encoded.radius
            near = self._store.find(x.scope, key, radius, self._wanted, deadline, self._usage)
        entry = self._choose(near, request.arrays)
        if entry and (out := self._entries.read(entry, deadline, copy)) is not None:
            self._count(1, 1, hits := [[entry]])
            return _as_put(entry, out), hits, deadline
        self._count(1, bool(near), [])
        return None, [], deadline

    def look_up_many(
        self,
        started: float,
        xs: Sequence[Any] | np.ndarray,
        locations: Sequence[Hashable],
        scale: float | None,
        copy: bool,
    ) -> tuple[list[Any], Hits, float]:
        """In parts of one piece of input, for as long as there is time."""
        deadline, results, hits = deadline_for(started), list[Any](), Hits()
        size = sum(x.nbytes for x in RawInput.of(xs[0], None, scale).arrays) if len(xs) else 0
        step = max(PIECE // max(size, _LEAST_INPUT), 1)
        if len(xs) <= step:
            return *self._look_up_part(deadline, xs, locations, scale, copy), deadline
        for start in range(0, len(xs), step):
            part = slice(start, start + step)
            found, used = self._look_up_part(deadline, xs[part], locations[part], scale, copy)
            results, hits = results + found, hits + used
            if is_half_past(started):
                break
        with self._entries.lock:
            self._entries.counts.lookups += (left := len(xs) - len(results))
            self._entries.counts.late += left
        return results + [None] * left, hits, deadline

    def _look_up_part(
        self,
        deadline: float,
        xs: Sequence[Any] | np.ndarray,
        locations: Sequence[Hashable],
        scale: float | None,
        copy: bool,
    ) -> tuple[list[Any], Hits]:
        asked, scopes, keys, radii = self._ask(xs, locations, scale)
        results: list[Any] = [None] * len(xs)
        store, usage = self._store, self._usage
        hits: Hits = []
        near: dict[int, Entry] = {}
        answers: list[list[Entry] | None] = []
        if asked:
            answers = store.find_many(scopes, keys, radii, self._wanted, deadline, usage=usage)
        for i, entries in zip(asked, answers, strict=True):
            if entries and (entry := self._choose(entries, RawInput.of(xs[i], None, None).arrays)):
                near[i] = entry
        if near:
            outs = [self._entries.space_for(entry, copy) for entry in near.values()]
            verified = store.read_many(list(near.values()), outs, deadline, usage=usage)
            for (i, entry), out, good in zip(near.items(), outs, verified, strict=True):
                if good:
                    results[i] = _as_put(entry, self._entries.as_given(entry, out, copy))
                    hits.append([entry])
        self._count(len(xs), sum(map(bool, answers)), hits)
        return results, hits

    def _choose(self, near: list[Entry], arrays: list[np.ndarray]) -> Entry | None:
        """The entry that may answer an input, of those within its tolerance."""
        if not (near and self._exact_only):
            return near[0] if near else None
        digest = self._entries.context.sketch.digest(*map(values.in_memory_order, arrays))
        for entry in near:
            if read_metadata(entry.metadata).input_digest == digest:
                return entry
        self._pass_up()
        return None

    def _to_put(self, request: RawInput) -> Input | None:
        """Also frees what the location has left behind, so that the new result replaces it."""
        x = Input.of(request, self._entries)
        if x and request.location is not None and self._entries.declared.per_location:
            self._store.drop_outdated(x.scope)
        return x

    def _ask(
        self,
        xs: Sequence[Any] | np.ndarray,
        locations: Sequence[Hashable],
        scale: float | None,
    ) -> tuple[Sequence[int], list[bytes], np.ndarray, list[float]]:
        """The numbers, scopes, keys and radii of the inputs that are finite."""
        context, scope = self._entries.context, self._entries.scope
        if (stack := values.stacked(xs)) is not None and (
            alike := context.sketch.encode_alike(stack, context.tolerance, scale)
        ):
            first, names = stack[0], list(map(name_of, locations))
            known = {name: scope(first, name, False) for name in set(names)}
            return range(len(xs)), [known[name] for name in names], *alike
        requests = [RawInput.of(*each, scale) for each in zip(xs, locations, strict=True)]
        keyed = {i: x for i, each in enumerate(requests) if (x := Input.of(each, self._entries))}
        return (
            list(keyed),
            [x.scope for x in keyed.values()],
            np.array([x.encoded.key for x in keyed.values()]),
            [x.encoded.radius for x in keyed.values()],
        )

    def _count(self, lookups: int, near: int, hits: Hits) -> None:
        counts = self._entries.counts
        with self._entries.lock:
            counts.lookups += lookups
            counts.near += near
            self._entries.count_hits(hits)


def _as_put(entry: Entry, stored: np.ndarray) -> Any:
    return values.rebuilt(stored, read_metadata(entry.metadata).form)
