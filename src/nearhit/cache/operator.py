"""One named operator of a job: storing its results, and looking them up."""

import time
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from nearhit.cache.context import Context
from nearhit.cache.entering import entered, timed
from nearhit.cache.local.metadata import Metadata
from nearhit.cache.operator_entries import OperatorEntries, is_past
from nearhit.cache.policy.declaration import Declaration
from nearhit.cache.solve.batch_clock import BatchClock
from nearhit.cache.solve.direct import LARGE, Direct
from nearhit.cache.solve.driver import Driver, Hit
from nearhit.cache.solve.inputs import RawInput
from nearhit.cache.solve.pending import Pending
from nearhit.cache.untraced import UntracedBlock, eagerly, is_traced, untraced
from nearhit.cache.values import as_array, check_result
from nearhit.cache.wrap.wrapper import Wrapper
from nearhit.errors import NearhitError


class Operator:
    """A function whose results the cache keeps. Made by `Cache.operator`; threads may share it."""

    def __init__(self, context: Context, declared: Declaration) -> None:
        self.context = context
        self.declared = declared
        self._entries = OperatorEntries(context, declared)
        self._driver = Driver(self._entries)
        self._wrapper = Wrapper(declared, self._driver)
        self._pending = Pending(self._entries, self._driver)
        self._direct = Direct(self._entries, self._driver.pass_up)
        # Where only identical inputs hit, a solve adds nothing but the cost rule.
        self._gated = declared.gated or (declared.checked and context.iterations is not None)
        self._is_in_solve = context.iterations is not None

    def wrap(self, function: Callable[..., Any], copy: bool = True) -> Callable[..., Any]:
        """`function`, with results reused where that is safe and pays.

        Call the result as you would `function`. It also takes `location=` and `scale=`. Only the
        first argument is compared within the tolerance; the others must be equal. With
        `copy=False`, a reused array may be read-only, as for `lookup`.
        """
        return self._wrapper.wrap(function, copy)

    @untraced
    def put(self, x: Any, y: Any, location: Hashable = None, scale: float | None = None) -> bool:
        """Store a copy of `y` as the result for `x`. False if the cache did not take it."""
        request, result = RawInput.of(x, location, scale), check_result(y, "the result")
        return (self._pending if self._is_gated(request) else self._direct).put(request, result)

    @untraced
    def putting(
        self,
        x: Any,
        shape: int | Sequence[int],
        dtype: DTypeLike,
        location: Hashable = None,
        scale: float | None = None,
    ) -> AbstractContextManager[np.ndarray]:
        """`put` without a copy: gives an array in the cache's memory, to fill with `x`'s result.

        When the block ends without an error the result is stored, and the array is read-only.
        """
        try:
            like = np.broadcast_to(np.empty((), dtype), shape)
        except (TypeError, ValueError) as error:
            raise NearhitError(f"no result has the shape {shape} and type {dtype}") from error
        metadata = Metadata(as_array(like, "the result").dtype.str, like.shape)
        return UntracedBlock(self._putting(x, metadata, location, scale))

    @contextmanager
    def _putting(
        self, x: Any, like: Metadata, location: Hashable, scale: float | None
    ) -> Iterator[np.ndarray]:
        request = RawInput.of(x, location, scale)
        with (self._pending if self._is_gated(request) else self._direct).putting(
            request, like
        ) as y:
            yield y
        y.flags.writeable = False

    @timed
    def lookup(
        self,
        x: Any,
        location: Hashable = None,
        scale: float | None = None,
        copy: bool = True,
        *,
        _timed: None = None,
    ) -> Any:
        """A stored result that may stand in for that of `x`, as a private copy, or None.

        It decides as `wrap` does, and learns from the `put` that follows a miss. For an
        "unchecked" solver, the input need only be within the tolerance.

        With `copy=False` it is read-only, and is not copied if this client holds it. It stays
        as it was verified for as long as it is referred to, and takes that much of `memory`.
        """
        started = time.monotonic()
        if is_traced():
            return eagerly(Operator.lookup)(self, x, location, scale, copy)
        started = entered(started)
        request = RawInput.of(x, location, scale)
        if self._is_gated(request):
            result, hit = self._pending.look_up(started, request, copy)
            del x, request
            if hit and is_past(hit.due):
                self._driver.withdraw(hit)
                return None
            return result
        result, hits, due = self._direct.look_up(started, request, copy)
        del x, request
        if hits and is_past(due):
            self._entries.withdraw(hits)
            return None
        return result

    @timed
    def lookup_many(
        self,
        xs: Sequence[Any] | np.ndarray,
        locations: Sequence[Hashable] | None = None,
        scale: float | None = None,
        copy: bool = True,
        *,
        _timed: None = None,
    ) -> list[Any]:
        """`lookup` for many inputs. They share one deadline and, if ungated, round trips.

        Those for which no time is left are misses.
        """
        started = time.monotonic()
        if is_traced():
            return eagerly(Operator.lookup_many)(self, xs, locations, scale, copy)
        started = entered(started)
        locations = [None] * len(xs) if locations is None else locations
        if len(locations) != len(xs):
            raise NearhitError(f"{len(xs)} inputs were given with {len(locations)} locations")
        if self._gated or (len(xs) and self._is_gated(RawInput.of(xs[0], locations[0], scale))):
            results, found, due = self._look_up_in_turn(started, xs, locations, scale, copy)
            del xs
            if found and is_past(due):
                for hit in found:
                    self._driver.withdraw(hit)
                return [None] * len(results)
            return results
        results, hits, due = self._direct.look_up_many(started, xs, locations, scale, copy)
        del xs
        if hits and is_past(due):
            self._entries.withdraw(hits)
            return [None] * len(results)
        return results

    def _look_up_in_turn(
        self,
        started: float,
        xs: Sequence[Any] | np.ndarray,
        locations: Sequence[Hashable],
        scale: float | None,
        copy: bool,
    ) -> tuple[list[Any], list[Hit], float]:
        """Through the gates."""
        results, hits, clock = list[Any](), list[Hit](), BatchClock(started)
        # A lookup that began this much earlier gives up at the cutoff.
        hurried = started - (clock.due - clock.cutoff)
        for x, location in zip(xs, locations, strict=True):
            request = RawInput.of(x, location, scale)
            if results and not clock.can_take_on(request.size):
                self._pending.leave_out(locations[len(results) :])
                break
            result, hit = self._pending.look_up(
                hurried if hits else started, request, copy, bool(results)
            )
            results.append(result)
            if hit:
                hits.append(hit)
        self._entries.count_late(left := len(xs) - len(results))
        return results + [None] * left, hits, clock.due

    def _is_gated(self, request: RawInput) -> bool:
        """Whether a call goes the way of `wrap`'s, which has the cost rule.

        Small inputs that need no gate go straight to the store, where a batch shares round trips.
        """
        may_lose = self.context.cost_rule and (self._is_in_solve or self._direct.keeps_missing)
        return self._gated or (may_lose and request.location is not None and request.size >= LARGE)

    def next_iteration(self) -> None:
        self._gated, self._is_in_solve = self.declared.checked, True
        self._direct.next_iteration()
        self._pending.next_iteration()
        self._driver.next_iteration()

    def finish(self) -> None:
        self._driver.finish()

    def stats(self) -> dict[str, Any]:
        """Counts, audited errors, and why the cache steps aside."""
        return self._entries.counts.as_dict() | self._driver.report()
