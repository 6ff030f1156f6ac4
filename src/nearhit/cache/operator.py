"""One named operator of a job: storing its results, and looking them up."""

import time
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from nearhit.cache.context import Context
from nearhit.cache.keys.key import Encoded
from nearhit.cache.local.entry import PIECE, Entry
from nearhit.cache.local.metadata import Metadata, read_metadata
from nearhit.cache.operator_entries import Declaration, Hits, OperatorEntries, deadline_for, is_past
from nearhit.cache.solve.driver import Driver, Hit
from nearhit.cache.solve.pending import Pending
from nearhit.cache.values import (
    as_array,
    in_memory_order,
    joined,
    read_only,
    rebuilt,
    stacked,
    take_apart,
)
from nearhit.cache.wrap.wrapper import Wrapper
from nearhit.errors import NearhitError


class Operator:
    """A function whose results the cache keeps. Made by `Cache.operator`; threads may share it."""

    def __init__(self, context: Context, declared: Declaration, in_solve: bool) -> None:
        self.context = context
        self.declared = declared
        self._entries = OperatorEntries(context, declared)
        self._driver = Driver(self._entries)
        self._wrapper = Wrapper(declared, self._driver)
        self._pending = Pending(self._entries, self._driver)
        self._gated = in_solve and declared.checked

    def wrap(self, function: Callable[..., Any], copy: bool = True) -> Callable[..., Any]:
        """`function`, with results reused where that is safe and pays.

        Call the result as you would `function`. It also takes `location=` and `scale=`. Only the
        first argument is compared within the tolerance; the others must be equal. With
        `copy=False`, a reused array may be read-only, as for `lookup`.
        """
        return self._wrapper.wrap(function, copy)

    def put(
        self, x: ArrayLike, y: ArrayLike, location: Hashable = None, scale: float | None = None
    ) -> bool:
        """Store a copy of `y` as the result for `x`. False if the cache did not take it."""
        x, y = as_array(x, "the input"), as_array(y, "the result")
        if self._gated:
            return self._pending.put(x, y, location, scale)
        if (encoded := self._encode(x, scale)) is None:
            return False
        scope = self._scope_to_put(x, location, encoded)
        arrays, form = take_apart(y, "the result")
        y = joined(arrays)
        metadata = Metadata(
            y.dtype.str, y.shape, b"", self.context.sketch.digest(in_memory_order(x)), form
        )
        return self._entries.put(scope, encoded.key, y, metadata) is not None

    @contextmanager
    def putting(
        self,
        x: ArrayLike,
        shape: int | Sequence[int],
        dtype: DTypeLike,
        location: Hashable = None,
        scale: float | None = None,
    ) -> Iterator[np.ndarray]:
        """`put` without a copy: gives an array in the cache's memory, to fill with `x`'s result.

        When the block ends without an error the result is stored, and the array is read-only.
        """
        x = as_array(x, "the input")
        try:
            like = np.broadcast_to(np.empty((), dtype), shape)
        except (TypeError, ValueError) as error:
            raise NearhitError(f"no result has the shape {shape} and type {dtype}") from error
        metadata = Metadata(as_array(like, "the result").dtype.str, like.shape)
        if self._gated:
            with self._pending.putting(x, metadata, location, scale) as y:
                yield y
        elif encoded := self._encode(x, scale):
            scope = self._scope_to_put(x, location, encoded)
            metadata = Metadata(
                metadata.dtype, metadata.shape, b"", self.context.sketch.digest(in_memory_order(x))
            )
            with self._entries.putting(scope, encoded.key, metadata) as draft:
                yield (y := metadata.over(draft.payload))
        else:
            yield (y := metadata.empty())
        y.flags.writeable = False

    def lookup(
        self, x: ArrayLike, location: Hashable = None, scale: float | None = None, copy: bool = True
    ) -> np.ndarray | None:
        """A stored result that may stand in for that of `x`, as a private copy.

        Outside a solve its input need only be within the tolerance. In a solve, the gates of
        `wrap` apply too, and they learn from the `put` that follows a miss.

        With `copy=False` it is read-only, and is not copied if this client holds it. It stays
        as it was verified for as long as it is referred to, and takes that much of `memory`.
        """
        started = time.monotonic()
        if self._gated:
            x = as_array(x, "the input")
            result, hit = self._pending.look_up(started, x, location, scale, copy)
            if hit and is_past(hit.due):
                self._driver.withdraw(hit)
                return None
            return result
        result, hits, due = self._look_up(started, x, location, scale, copy)
        if hits and is_past(due):
            self._entries.withdraw(hits)
            return None
        return result

    def lookup_many(
        self,
        xs: Sequence[ArrayLike] | np.ndarray,
        locations: Sequence[Hashable] | None = None,
        scale: float | None = None,
        copy: bool = True,
    ) -> list[np.ndarray | None]:
        """`lookup` for many inputs. They share one deadline and, if ungated, round trips."""
        started = time.monotonic()
        locations = [None] * len(xs) if locations is None else locations
        if len(locations) != len(xs):
            raise NearhitError(f"{len(xs)} inputs were given with {len(locations)} locations")
        if self._gated:
            results, found, due = self._look_up_in_turn(started, xs, locations, scale, copy)
            if found and is_past(due):
                for hit in found:
                    self._driver.withdraw(hit)
                return [None] * len(xs)
            return results
        results, hits, due = self._look_up_many(started, xs, locations, scale, copy)
        if hits and is_past(due):
            self._entries.withdraw(hits)
            return [None] * len(xs)
        return results

    def _encode(self, x: np.ndarray, scale: float | None) -> Encoded | None:
        return self.context.sketch.encode(in_memory_order(x), self.context.tolerance, scale)

    def _scope_to_put(self, x: np.ndarray, location: Hashable, encoded: Encoded) -> bytes:
        """Also frees what the location has left behind, so that the new result replaces it."""
        scope = self._entries.scope(x, location, encoded.exact)
        if location is not None and self.declared.per_location:
            self.context.store.drop_outdated(scope)
        return scope

    def _look_up_in_turn(
        self,
        started: float,
        xs: Sequence[ArrayLike] | np.ndarray,
        locations: Sequence[Hashable],
        scale: float | None,
        copy: bool,
    ) -> tuple[list[np.ndarray | None], list[Hit], float]:
        """Through the gates, where each input has the time that it would have alone."""
        results, hits, due = [], [], started
        for given, location in zip(xs, locations, strict=True):
            x = as_array(given, "the input")
            result, hit = self._pending.look_up(time.monotonic(), x, location, scale, copy)
            results.append(result)
            due = deadline_for(due, [x])
            if hit:
                hits.append(hit)
                due += hit.used[0].grace
        return results, hits, due

    def _look_up(
        self, started: float, x: ArrayLike, location: Hashable, scale: float | None, copy: bool
    ) -> tuple[np.ndarray | None, Hits, float]:
        """All of `lookup` but its looks at the clock. Also gives the hit, and when it is due."""
        x, store, usage = as_array(x, "the input"), self.context.store, self._entries.usage
        deadline = deadline_for(started, [x])
        near: list[Entry] = []
        if encoded := self._encode(x, scale):
            scope = self._entries.scope(x, location, encoded.exact)
            near = store.find(scope, encoded.key, encoded.radius, 1, deadline, usage)
        for entry in near:
            if (out := self._entries.read(entry, deadline, copy)) is not None:
                self._count(1, 1, hits := [[entry]])
                return _as_put(entry, out), hits, deadline + entry.grace
        self._count(1, len(near), [])
        return None, [], deadline

    def _look_up_many(
        self,
        started: float,
        xs: Sequence[ArrayLike] | np.ndarray,
        locations: Sequence[Hashable],
        scale: float | None,
        copy: bool,
    ) -> tuple[list[np.ndarray | None], Hits, float]:
        deadline, asked, scopes, keys, radii = self._ask(started, xs, locations, scale)
        results: list[np.ndarray | None] = [None] * len(xs)
        store, usage = self.context.store, self._entries.usage
        hits: Hits = []
        near: dict[int, Entry] = {}
        if asked:
            answers = store.find_many(scopes, keys, radii, 1, deadline, usage=usage)
            near = {i: entries[0] for i, entries in zip(asked, answers, strict=True) if entries}
        if near:
            outs = [self._entries.space_for(entry, copy) for entry in near.values()]
            verified = store.read_many(list(near.values()), outs, deadline, usage=usage)
            for i, out, good in zip(near, outs, verified, strict=True):
                if good:
                    results[i] = _as_put(near[i], out if copy else read_only(out))
                    hits.append([near[i]])
        self._count(len(xs), len(near), hits)
        grace = max([entry.grace for (entry,) in hits if entry.size > PIECE], default=0.0)
        return results, hits, deadline + grace

    def _ask(
        self,
        started: float,
        xs: Sequence[ArrayLike] | np.ndarray,
        locations: Sequence[Hashable],
        scale: float | None,
    ) -> tuple[float, Sequence[int], list[bytes], np.ndarray, list[float]]:
        """The deadline, and the numbers, scopes, keys and radii of the inputs that are finite."""
        sketch, tolerance, scope = self.context.sketch, self.context.tolerance, self._entries.scope
        if (stack := stacked(xs)) is not None and (
            alike := sketch.encode_alike(stack, tolerance, scale)
        ):
            first = stack[0]
            known = {location: scope(first, location, False) for location in set(locations)}
            deadline = deadline_for(started, [first], times=len(xs))
            return deadline, range(len(xs)), [known[each] for each in locations], *alike
        arrays = [as_array(x, "the input") for x in xs]
        encoded = {i: e for i, x in enumerate(arrays) if (e := self._encode(x, scale))}
        scopes = [scope(arrays[i], locations[i], each.exact) for i, each in encoded.items()]
        keys, radii = [e.key for e in encoded.values()], [e.radius for e in encoded.values()]
        return deadline_for(started, arrays), list(encoded), scopes, np.array(keys), radii

    def _count(self, lookups: int, near: int, hits: Hits) -> None:
        counts = self._entries.counts
        with self._entries.lock:
            counts.lookups += lookups
            counts.near += near
            self._entries.count_hits(hits)

    def next_iteration(self) -> None:
        self._gated = self.declared.checked
        self._pending.next_iteration()
        self._driver.next_iteration()

    def finish(self) -> None:
        self._driver.finish()

    def stats(self) -> dict[str, Any]:
        """Counts, audited errors, and why the cache steps aside."""
        return self._entries.counts.as_dict() | self._driver.report()


def _as_put(entry: Entry, stored: np.ndarray) -> np.ndarray:
    result: np.ndarray = rebuilt(stored, read_metadata(entry.metadata).form)
    return result
