"""`lookup` and `put` that go straight to the store, without gates or a cost rule."""

import time
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager
from itertools import compress
from typing import Any, NamedTuple

import numpy as np
import xxhash

from nearhit.cache import values
from nearhit.cache.identity import modes_identity, name_of
from nearhit.cache.local.entry import PIECE, Entry
from nearhit.cache.local.metadata import Metadata, read_metadata
from nearhit.cache.operator_entries import Hits, OperatorEntries, deadline_for
from nearhit.cache.solve.batch_clock import BatchClock
from nearhit.cache.solve.inputs import Input, RawInput
from nearhit.cache.solve.keeping import Result

LARGE = 256 << 10
"""Bytes of input that take longer to key and store than a round trip does."""
_FRUITLESS = 4  # large results in a row that replace others, without a hit: a solve, and no table
_LEAST_INPUT = 32 << 10  # bytes that take as long to key as any input does to look for
_CANDIDATES = 3  # since keys can't tell an identical input from one within their rounding
_GROUP = 32  # results that a batch prepares and reads in one go
_MOST_FETCHED = 4 * PIECE  # bytes; no more could arrive in time
_ANSWER = 256  # bytes that remembering one takes


class _Asked(NamedTuple):
    """An input, as the store is asked for it."""

    scope: bytes
    key: np.ndarray
    radius: float

    @classmethod
    def of(cls, x: Input) -> "_Asked":
        return cls(x.scope, x.encoded.key, x.encoded.radius)

    @property
    def name(self) -> bytes:
        return xxhash.xxh3_128_digest(self.scope + self.key.tobytes())


class Direct:
    """One operator's ungated calls. The caller takes the last look at the clock."""

    def __init__(self, entries: OperatorEntries, pass_up: Callable[[], None]) -> None:
        """`pass_up` is called when an entry is refused for being only near."""
        self._pass_up, self._exact_only = pass_up, entries.declared.checked
        self._wanted = _CANDIDATES if self._exact_only else 1
        self._entries, self._store, self._usage = entries, entries.context.store, entries.usage
        self._missed: set[Hashable] = set()  # locations of large results since the last hit
        self._fruitless = 0
        self._answers: dict[bytes, tuple[Entry, float] | None] | None = None
        """Once iterations are marked, for each input of this one: the entry that answered it and
        the distance of its key, or None if the result was exact."""

    @property
    def keeps_missing(self) -> bool:
        """Whether the caller has shown itself to be a solver whose large inputs don't hit."""
        return self._fruitless >= _FRUITLESS

    def next_iteration(self) -> None:
        self._answers = {}

    def put(self, request: RawInput, result: Result) -> bool:
        if (x := self._to_put(request)) is None:
            return False
        y = values.joined(result[0])
        metadata = Metadata(y.dtype.str, y.shape, x.digest(), result[1])
        return self._entries.put(x.scope, x.encoded.key, y, metadata) is not None

    @contextmanager
    def putting(self, request: RawInput, like: Metadata) -> Iterator[np.ndarray]:
        if (x := self._to_put(request)) is None:
            yield like.empty()
            return
        metadata = Metadata(like.dtype, like.shape, x.digest())
        with self._entries.putting(x.scope, x.encoded.key, metadata) as draft:
            yield metadata.over(draft.payload)

    def look_up(self, started: float, request: RawInput, copy: bool) -> tuple[Any, Hits, float]:
        """The result or None, the hit, and when it is due."""
        deadline = deadline_for(started)
        near: list[Entry] = []
        if x := Input.in_time(request, self._entries):
            asked = _Asked.of(x)
            if not (near := self._earlier_answer(asked)):
                near = self._store.find(*self._narrowed(asked), self._wanted, deadline, self._usage)
                if self._may_hide(asked, near):
                    same = asked.scope, asked.key, 0.0, self._wanted, deadline, self._usage
                    near = self._store.find(*same) or near
            entry = self._choose(near, request.arrays)
            if entry and (out := self._entries.read(entry, deadline, copy)) is not None:
                self._remember(asked, entry, out)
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
        clock, results, hits, done = BatchClock(started), list[Any]([None]) * len(xs), Hits(), 0
        searching = 0.0  # seconds that the last part took before its reads
        while done < len(xs):
            size = RawInput.of(xs[done], None, scale).size
            part = slice(done, done + max(PIECE // max(size, _LEAST_INPUT), 1))
            if done and not clock.can_take_on(size, searching):
                break
            began = time.monotonic()
            asked = self._ask(xs[part], locations[part], scale, clock)
            near, before = self._find(asked, clock.cutoff if hits else clock.due), len(hits)
            searching = time.monotonic() - began
            for group in self._groups(near):
                if hits and clock.is_over():
                    break
                deadline = clock.cutoff if hits or len(group) > 1 else clock.due
                for i, entry, out in self._read(group, xs[part], deadline, copy):
                    self._remember(asked[i], entry, out)
                    results[done + i] = _as_put(entry, self._entries.as_given(entry, out, copy))
                    hits.append([entry])
            self._count(len(asked), len(near), hits[before:])
            done += len(asked)
        self._entries.count_late(len(xs) - done)
        return results, hits, clock.due

    def _find(self, asked: list[_Asked | None], deadline: float) -> dict[int, list[Entry]]:
        """The entries that are near each input, by its number, if there are any."""
        finite = {i: each for i, each in enumerate(asked) if each}
        near = {i: self._earlier_answer(each) for i, each in finite.items()}
        if new := [i for i, entries in near.items() if not entries]:
            near |= self._search({i: self._narrowed(finite[i]) for i in new}, deadline)
        if hidden := [i for i in new if self._may_hide(finite[i], near[i])]:
            near |= self._search({i: finite[i]._replace(radius=0.0) for i in hidden}, deadline)
        return {i: entries for i, entries in near.items() if entries}

    def _search(self, asked: dict[int, _Asked], deadline: float) -> dict[int, list[Entry]]:
        scopes, keys, radii = zip(*asked.values(), strict=True)
        found = self._store.find_many(
            scopes, np.array(keys), radii, self._wanted, deadline, self._usage
        )
        return {i: entries for i, entries in zip(asked, found, strict=True) if entries}

    def _may_hide(self, asked: _Asked, near: list[Entry]) -> bool:
        """Whether entries that can't serve have ended the search, before other nodes were asked."""
        is_of_no_use = self._exact_only and near and near[0].key_bytes != asked.key.tobytes()
        return bool(is_of_no_use and self._store.in_cluster)

    def _groups(self, near: dict[int, list[Entry]]) -> Iterator[dict[int, list[Entry]]]:
        """What to read together: first the results that are here, then all that must be fetched."""
        here, distant = dict[int, list[Entry]](), dict[int, list[Entry]]()
        size = fetched = 0
        for i, entries in near.items():
            if self._store.is_here(entry := entries[0]):
                if here and (len(here) == _GROUP or size + entry.size > PIECE // 4):
                    yield here
                    here, size = {}, 0
                here[i], size = entries, size + entry.size
            elif fetched < _MOST_FETCHED:
                distant[i], fetched = entries, fetched + entry.size
        yield from filter(None, (here, distant))

    def _read(
        self,
        group: dict[int, list[Entry]],
        xs: Sequence[Any] | np.ndarray,
        deadline: float,
        copy: bool,
    ) -> Iterator[tuple[int, Entry, np.ndarray]]:
        """The number, entry and verified payload of each hit."""
        chosen = {}
        for i, near in group.items():
            arrays = RawInput.of(xs[i], None, None).arrays if self._exact_only else []
            if entry := self._choose(near, arrays):
                chosen[i] = entry
        entries = list(chosen.values())
        outs = [self._entries.space_for(entry, copy) for entry in entries]
        verified = self._store.read_many(entries, outs, deadline, self._usage)
        return compress(zip(chosen, entries, outs, strict=True), verified)

    def _earlier_answer(self, asked: _Asked) -> list[Entry]:
        """What gave the input a near hit in this iteration, unless its `scale` now forbids that."""
        entry = self._answers.get(asked.name) if self._answers else None
        return [entry[0]] if entry and entry[1] <= asked.radius else []

    def _narrowed(self, asked: _Asked) -> _Asked:
        """An input that has had its exact result gets no other."""
        was_exact = self._answers and self._answers.get(asked.name, ()) is None
        return asked._replace(radius=0.0) if was_exact else asked

    def _remember(self, asked: _Asked | None, entry: Entry, result: np.ndarray) -> None:
        answers, repeatable = self._answers, self._store.repeatable
        if answers is None or asked is None or (name := asked.name) in answers:
            return
        if entry.key_bytes == asked.key.tobytes():
            self._remember_exact(name)
        elif repeatable.charge(_ANSWER + entry.overhead * (not self._store.owns(entry))):
            kept = entry if repeatable.hold([entry]) else repeatable.copy([entry], result) or entry
            answers[name] = kept, min(float(np.linalg.norm(asked.key - entry.key)), asked.radius)

    def _remember_exact(self, name: bytes) -> None:
        answers = self._answers
        if answers is not None and (name in answers or self._store.repeatable.charge(_ANSWER)):
            answers[name] = None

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
        if request.size >= LARGE and request.location is not None and self._entries.counts.lookups:
            self._fruitless += request.site in self._missed
            self._missed.add(request.site)
        if x and self._answers is not None:
            self._remember_exact(_Asked.of(x).name)
        return x

    def _ask(
        self,
        xs: Sequence[Any] | np.ndarray,
        locations: Sequence[Hashable],
        scale: float | None,
        clock: BatchClock,
    ) -> list[_Asked | None]:
        """The first inputs, as many as there is time for. None for those that are not finite."""
        context, scope = self._entries.context, self._entries.scope
        if (stack := values.stacked(xs)) is not None and (
            alike := context.sketch.encode_alike(stack, context.tolerance, scale)
        ):
            first, names, modes = stack[0], list(map(name_of, locations)), modes_identity()
            known = {name: scope(first, name, False, *modes) for name in set(names)}
            return list(map(_Asked, [known[name] for name in names], *alike))
        asked: list[_Asked | None] = []
        for each, location in zip(xs, locations, strict=True):
            request = RawInput.of(each, location, scale)
            if asked and not clock.can_take_on(request.size + _LEAST_INPUT * len(asked)):
                break
            x = Input.in_time(request, self._entries)
            asked.append(_Asked.of(x) if x else None)
        return asked

    def _count(self, lookups: int, near: int, hits: Hits) -> None:
        counts = self._entries.counts
        if hits and self._missed and not self.keeps_missing:
            self._missed, self._fruitless = set(), 0
        with self._entries.lock:
            counts.lookups += lookups
            counts.near += near
            self._entries.count_hits(hits)


def _as_put(entry: Entry, stored: np.ndarray) -> Any:
    return values.rebuilt(stored, read_metadata(entry.metadata).form)
