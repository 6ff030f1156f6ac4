"""The simple use of a split operator: wrap a function of one whole location."""

import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from nearhit.cache.linear.calls import Calls
from nearhit.cache.local.clock import unhindered
from nearhit.cache.policy.counts import Counts
from nearhit.cache.split.group import ExchangingGroup
from nearhit.cache.split.operator import SplitOperator
from nearhit.cache.turns.lives import Lives
from nearhit.cache.untraced import untraced
from nearhit.cache.values import as_array
from nearhit.errors import NearhitError

_DTYPES = (np.dtype(np.float32), np.dtype(np.complex64))
_MOST_AXES = 8


class SplitFunction:
    """A split operator that learns its layout from its first call, and moves the data itself.

    Made by `Cache.split_operator`, for one thread.
    """

    def __init__(
        self,
        name: str,
        group: ExchangingGroup,
        make: Callable[..., SplitOperator | Calls],
        lives: Lives | None,
    ) -> None:
        """`make` takes the `locations`, `rows` and `shape`, and gives what decides on reuse."""
        self._name, self._group, self._make, self._lives = name, group, make, lives
        self._function: Callable[[np.ndarray, int], Any] | None = None
        self._split: SplitOperator | Calls | None = None
        self._thread = threading.get_ident()  # that has declared it, or called it last
        self._marks = 0  # of iterations, by the caller

    def wrap(
        self, function: Callable[[np.ndarray, int], Any]
    ) -> Callable[[np.ndarray], np.ndarray]:
        """Turn the linear `function(whole, location)` into a collective one of this node's rows.

        That takes `x[locations, rows, ...]`, in which the nodes hold consecutive rows in the order
        of their ranks, and returns the same rows of every result in a new array. That and
        `whole` are in C order.
        """
        if self._function not in (None, function):
            raise NearhitError(f"the operator {self._name!r} already wraps another function")
        self._function = function
        return self._call

    def is_this_threads(self) -> bool:
        return self._thread == threading.get_ident()

    def next_iteration(self) -> None:
        self._marks += 1
        if self._split:
            self._split.next_iteration()

    def finish(self) -> None:
        if self._split:
            self._split.finish()
        elif self._lives:  # which may have resumed at their end
            self._lives.require_settled(self._name, 0)

    def stats(self) -> dict[str, Any]:
        return self._split.stats() if self._split else Counts().as_dict()

    @untraced
    def _call(self, given: np.ndarray) -> np.ndarray:
        x = np.ascontiguousarray(as_array(given, "the input"))
        self._thread = threading.get_ident()
        if self._split is None:
            self._split = self._set_up(x)
            for _ in range(self._marks):
                self._split.next_iteration()
        elif not self._marks:
            self._split.next_iteration()
        if (x.shape, x.dtype) != (self._shape, self._dtype):
            raise NearhitError(
                f"the operator {self._name!r} was first called with {self._dtype} {self._shape}, "
                f"and now with {x.dtype} {x.shape}; give each layout an operator of its own"
            )
        out, exchange = self._out, self._group.exchange
        values = x.reshape(-1).view(np.float32).reshape(out.shape)
        if isinstance(self._split, Calls):
            results = np.array(self._split.answer(values, range(len(x)), self._exchanged))
        else:
            self._split.apply(
                self._split.keys_of(x),
                out,
                lambda missed: exchange(missed.tolist(), values, self._compute, out),
                inputs=values,
            )
            results = out.copy()
        return results.reshape(-1).view(x.dtype).reshape(x.shape)

    def _exchanged(
        self, locations: list[int], inputs: Iterable[np.ndarray]
    ) -> Iterator[tuple[np.ndarray, float]]:
        """Each result, with its share of the seconds."""
        for location, x in zip(locations, inputs, strict=True):
            self._out[location] = x
        began = unhindered()
        self._group.exchange(locations, self._out, self._compute, self._out)
        seconds = (unhindered() - began) / len(locations)
        return ((self._out[location], seconds) for location in locations)

    def _compute(self, location: int, values: np.ndarray, out: np.ndarray) -> None:
        assert self._function
        whole = values.view(self._dtype).reshape(-1, *self._shape[2:])
        result = as_array(self._function(whole, location), "the result")
        if result.shape != whole.shape or not np.can_cast(result.dtype, whole.dtype, "same_kind"):
            raise NearhitError(
                f"the operator {self._name!r} turned {whole.dtype} {whole.shape} into "
                f"{result.dtype} {result.shape}; a split operator must keep the shape and the kind"
            )
        out.view(self._dtype).reshape(whole.shape)[...] = result

    def _set_up(self, x: np.ndarray) -> SplitOperator | Calls:
        group = self._group
        rows = self._rows_of_each(x)
        first, width = sum(rows[: group.rank]), int(np.prod(x.shape[2:])) * x.itemsize // 4
        self._shape, self._dtype = x.shape, x.dtype
        self._out = np.zeros((*x.shape[:2], width), np.float32)
        return self._make(len(x), rows=(first, first + x.shape[1]), shape=(sum(rows), width))

    def _rows_of_each(self, x: np.ndarray) -> list[int]:
        """Collective. If the pieces don't fit, all nodes raise, so that none is left waiting."""
        table = np.zeros((self._group.size, 1 + _MOST_AXES), np.int64)
        if x.dtype in _DTYPES and 2 <= x.ndim <= _MOST_AXES and len(x) and all(x.shape[2:]):
            table[self._group.rank, : 1 + x.ndim] = x.itemsize, *x.shape
        table = self._group.allreduce(table)
        rows, rest = table[:, 2], np.delete(table, 2, axis=1)
        if not (rest[:, 0].all() and rows.any() and (rest == rest[0]).all()):
            raise NearhitError(
                f"the operator {self._name!r} takes float32 or complex64 x[locations, rows, ...], "
                f"alike on every rank but for its rows; rank {self._group.rank} gave "
                f"{x.dtype} {x.shape}"
            )
        counts: list[int] = rows.tolist()
        return counts
