"""A user's linear function, whose results are reused by plan."""

from collections.abc import Callable, Hashable, Iterable, Iterator
from itertools import islice
from typing import Any

import numpy as np

from nearhit.cache import values
from nearhit.cache.linear.calls import Calls
from nearhit.cache.linear.layout import Layout
from nearhit.cache.local.clock import unhindered
from nearhit.cache.untraced import untraced
from nearhit.errors import NearhitError

_FLOATS = tuple(map(np.dtype, "fdFD"))


class Linear:
    """A linear function of one chunk. Made by `Cache.linear`.

    Call it once at each location in each step of the solver. Results are read-only, and keep their
    values for as long as they are referred to.
    """

    def __init__(self, name: str, function: Callable[..., Any], calls: Calls) -> None:
        self._name, self._function, self._calls = name, function, calls
        self.next_iteration, self.finish = calls.next_iteration, calls.finish
        self.stats, self.is_this_threads = calls.stats, calls.is_this_threads
        self.leave_cluster = calls.leave_cluster

    @untraced
    def __call__(self, x: np.ndarray, location: Hashable = None) -> np.ndarray:
        """`function(x, location)`, or `function(x)` if there is no location."""
        return self._calls.answer([self._checked(x)], [location], self._compute)[0]

    @untraced
    def many(
        self, xs: Iterable[np.ndarray], locations: Iterable[Hashable] | None = None
    ) -> list[np.ndarray]:
        """The results for several chunks, which are looked up together.

        Their locations are 0, 1, 2 and so on, unless they are given.
        """
        layouts = None
        if type(xs) in (list, tuple, np.ndarray, np.memmap):
            xs = [self._checked(x) for x in xs]
        else:
            xs, layouts = self._as_yielded(iter(xs))
        places = list(range(len(xs)) if locations is None else locations)
        if len(places) != len(xs):
            raise NearhitError(f"{len(xs)} inputs were given with {len(places)} locations")
        return self._calls.answer(xs, places, self._compute, layouts)

    def _as_yielded(self, xs: Iterator[np.ndarray]) -> tuple[list[np.ndarray], list[Layout]]:
        """The values that each input has as it comes, since the next may overwrite it."""
        kept, layouts = [], []
        while holder := list(islice(xs, 1)):
            began = unhindered()
            layouts.append(Layout.of(self._checked(holder[0])))
            kept.append(np.asarray(values.private(holder)))
            self._calls.count_copying(unhindered() - began)
        return kept, layouts

    def _checked(self, x: object) -> np.ndarray:
        if type(x) not in (np.ndarray, np.memmap) or np.asarray(x).dtype not in _FLOATS:
            raise NearhitError(
                f"the operator {self._name!r} takes NumPy arrays of real or complex floats in "
                f"single or double precision, not {getattr(x, 'dtype', '')} {type(x).__name__}"
            )
        return np.asarray(x)

    def _compute(
        self, locations: list[Any], inputs: Iterable[np.ndarray]
    ) -> Iterator[tuple[np.ndarray, float]]:
        for location, x in zip(locations, inputs, strict=True):
            began = unhindered()
            returned = [self._function(x) if location is None else self._function(x, location)]
            ended, given = unhindered(), id(returned[0])
            self._check_result(x, returned[0])
            if id(y := values.private(returned)) != given:
                self._calls.count_copying(unhindered() - ended)
            yield values.read_only(y), ended - began

    def _check_result(self, x: np.ndarray, y: Any) -> None:
        is_array = type(y) in (np.ndarray, np.memmap) and y.dtype in _FLOATS
        if not (is_array and y.shape == x.shape and y.dtype.kind == x.dtype.kind):
            raise NearhitError(
                f"the operator {self._name!r} turned {x.dtype} {x.shape} into "
                f"{getattr(y, 'dtype', type(y).__name__)} {getattr(y, 'shape', '')}. It must give "
                "an array like its input, as a normal operator does; others can use `wrap`"
            )
