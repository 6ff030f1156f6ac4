"""One named operator of a job: storing its results, and looking them up by tolerance alone."""

import threading
import time
from collections.abc import Callable, Hashable, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from nearhit.cache.context import Context
from nearhit.cache.entry import Entry
from nearhit.cache.key import MARGIN, Encoded
from nearhit.cache.note import Note, describes_payload, read_note
from nearhit.cache.scope import digest
from nearhit.cache.store import DEADLINE, Traits
from nearhit.cache.tally import Tally
from nearhit.cache.wrap import Reuser
from nearhit.errors import NearhitError

_SCOPES_KEPT = 512  # clearing more than this would be a noticeable pause


class Operator:
    """Made by `Cache.operator`. Safe to use from several threads."""

    def __init__(self, context: Context, name: str, linear: bool, per_location: bool) -> None:
        self.context = context
        self.name = name
        self.linear = linear
        self.per_location = per_location
        self.traits = Traits(
            spread=None if per_location else MARGIN * context.tolerance,
            accepts=lambda entry: describes_payload(entry, 4 * context.gauge.size),
        )
        self.tally = Tally()
        self.lock = threading.Lock()
        self._scopes: dict[tuple[object, ...], bytes] = {}
        self._wrapped: Reuser | None = None

    def wrap(self, function: Callable[..., np.ndarray]) -> Callable[..., np.ndarray]:
        """`function`, with results reused where that is safe and pays.

        The result is called as `f(x, location=None, scale=None)`. `function` gets `x`, and the
        location too if it has a parameter named `location` or needs a second argument.
        """
        with self.lock:
            if self._wrapped is None:
                self._wrapped = Reuser(self)
        return self._wrapped.wrap(function)

    def put(
        self, x: ArrayLike, y: ArrayLike, location: Hashable = None, scale: float | None = None
    ) -> bool:
        """Store a copy of `y` as the result for `x`. False if the cache did not take it."""
        found = self.encode(np.asarray(x), location, scale)
        return found is not None and self.store(*found, np.asarray(y)) is not None

    def lookup(
        self, x: ArrayLike, location: Hashable = None, scale: float | None = None
    ) -> np.ndarray | None:
        """A private copy of one stored result whose input is within the tolerance of `x`."""
        return self.lookup_many([x], [location], scale)[0]

    def lookup_many(
        self,
        xs: Sequence[ArrayLike] | np.ndarray,
        locations: Sequence[Hashable] | None = None,
        scale: float | None = None,
    ) -> list[np.ndarray | None]:
        """`lookup` for many inputs, which share their round trips and one deadline."""
        locations = [None] * len(xs) if locations is None else locations
        if len(locations) != len(xs):
            raise NearhitError(f"{len(xs)} inputs were given with {len(locations)} locations")
        arrays = [np.asarray(x) for x in xs]
        encoded = self.context.sketch.encode_many(arrays, self.context.tolerance, scale)
        asked = {
            i: (self._scope(arrays[i], locations[i], x), x) for i, x in enumerate(encoded) if x
        }
        results: list[np.ndarray | None] = [None] * len(xs)
        store = self.context.store
        hits: list[Entry] = []
        near: dict[int, Entry] = {}
        if asked:
            scopes, inputs = zip(*asked.values(), strict=True)
            keys, radii = np.array([x.key for x in inputs]), np.array([x.radius for x in inputs])
            deadline = time.monotonic() + DEADLINE
            answers = store.find_many(scopes, keys, radii, 1, deadline, traits=self.traits)
            near = {i: entries[0] for i, entries in zip(asked, answers, strict=True) if entries}
        if near:
            outs = [read_note(entry.note).empty() for entry in near.values()]
            verified = store.read_many(list(near.values()), outs, deadline, traits=self.traits)
            for i, out, good in zip(near, outs, verified, strict=True):
                if good:
                    results[i] = out
                    hits.append(near[i])
        remote = sum(entry.node != store.node for entry in hits)
        with self.lock:
            self.tally.lookups += len(xs)
            self.tally.near += len(near)
            self.tally.hits_remote += remote
            self.tally.hits_local += len(hits) - remote
        return results

    def encode(
        self, x: np.ndarray, location: Hashable, scale: float | None
    ) -> tuple[bytes, Encoded] | None:
        """The scope and key of an input. None if it is not finite."""
        encoded = self.context.sketch.encode(x, self.context.tolerance, scale)
        return (self._scope(x, location, encoded), encoded) if encoded else None

    def _scope(self, x: np.ndarray, location: Hashable, encoded: Encoded) -> bytes:
        where = location if self.per_location else None
        # Flat and of plain values, so that the garbage collector need not track it.
        parts = (x.dtype.str, encoded.exact, where, *x.shape)
        if (scope := self._scopes.get(parts)) is None:
            if len(self._scopes) >= _SCOPES_KEPT:
                self._scopes.clear()
            scope = self._scopes[parts] = digest(self.context.identity, self.name, *parts)
        return scope

    def store(
        self, scope: bytes, x: Encoded, y: np.ndarray, result_key: bytes = b""
    ) -> Entry | None:
        if y.dtype.kind not in "biufc":
            raise NearhitError(f"{self.name}: a result must be one array of numbers, not {y.dtype}")
        note = msgspec.msgpack.encode(Note(y.dtype.str, y.shape, result_key))
        payload = np.ascontiguousarray(y)
        return self.context.store.put(scope, x.key, payload, note, traits=self.traits)

    def next_iteration(self) -> None:
        if self._wrapped:
            self._wrapped.next_iteration()

    def stats(self) -> dict[str, Any]:
        """Counts, and for a wrapped function its audited errors and why the cache steps aside."""
        return self.tally.as_dict() | (self._wrapped.report() if self._wrapped else {})
