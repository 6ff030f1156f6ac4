"""One named operator of a job: storing its results, and looking them up by tolerance alone."""

import threading
import time
from collections.abc import Callable, Hashable, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from nearhit.cache.context import Context
from nearhit.cache.local.entry import DEADLINE, Entry
from nearhit.cache.local.metadata import Metadata, read_metadata
from nearhit.cache.operator_entries import Declaration, OperatorEntries
from nearhit.cache.values import as_array
from nearhit.cache.wrap import Reuser
from nearhit.errors import NearhitError


class Operator:
    """A function whose results the cache keeps. Made by `Cache.operator`; threads may share it."""

    def __init__(self, context: Context, declared: Declaration) -> None:
        self.context = context
        self.declared = declared
        self._entries = OperatorEntries(context, declared)
        self._lock = threading.Lock()
        self._wrapped: Reuser | None = None

    def wrap(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """`function`, with results reused where that is safe and pays.

        Call the result as you would `function`. It also takes `location=` and `scale=`. Only the
        first argument is compared within the tolerance; the others must be equal.
        """
        with self._lock:
            if self._wrapped is None:
                self._wrapped = Reuser(self._entries)
        return self._wrapped.wrap(function)

    def put(
        self, x: ArrayLike, y: ArrayLike, location: Hashable = None, scale: float | None = None
    ) -> bool:
        """Store a copy of `y` as the result for `x`. False if the cache did not take it."""
        x, y = as_array(x, "the input"), as_array(y, "the result")
        encoded = self.context.sketch.encode(x, self.context.tolerance, scale)
        if encoded is None:
            return False
        scope = self._entries.scope(x, location, encoded.exact)
        return self._entries.put(scope, encoded.key, y, Metadata(y.dtype.str, y.shape)) is not None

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
        arrays = [as_array(x, "the input") for x in xs]
        encoded = self.context.sketch.encode_many(arrays, self.context.tolerance, scale)
        asked = {
            i: (self._entries.scope(arrays[i], locations[i], x.exact), x)
            for i, x in enumerate(encoded)
            if x
        }
        results: list[np.ndarray | None] = [None] * len(xs)
        store, usage = self.context.store, self._entries.usage
        hits: list[Entry] = []
        near: dict[int, Entry] = {}
        if asked:
            scopes, inputs = zip(*asked.values(), strict=True)
            keys, radii = np.array([x.key for x in inputs]), np.array([x.radius for x in inputs])
            deadline = time.monotonic() + DEADLINE
            answers = store.find_many(scopes, keys, radii, 1, deadline, usage=usage)
            near = {i: entries[0] for i, entries in zip(asked, answers, strict=True) if entries}
        if near:
            outs = [read_metadata(entry.metadata).empty() for entry in near.values()]
            verified = store.read_many(list(near.values()), outs, deadline, usage=usage)
            for i, out, good in zip(near, outs, verified, strict=True):
                if good:
                    results[i] = out
                    hits.append(near[i])
        remote = sum(entry.node != store.node for entry in hits)
        counts = self._entries.counts
        with self._entries.lock:
            counts.lookups += len(xs)
            counts.near += len(near)
            counts.hits_remote += remote
            counts.hits_local += len(hits) - remote
        return results

    def next_iteration(self) -> None:
        if self._wrapped:
            self._wrapped.next_iteration()

    def finish(self) -> None:
        if self._wrapped:
            self._wrapped.finish()

    def stats(self) -> dict[str, Any]:
        """Counts, and for a wrapped function its audited errors and why the cache steps aside."""
        return self._entries.counts.as_dict() | (self._wrapped.report() if self._wrapped else {})
