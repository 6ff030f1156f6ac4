"""Arrays that live on local disk once a memory budget is spent."""

import math
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import DTypeLike

from nearhit.errors import NearhitError
from nearhit.state.mapping import HUGE_PAGE, Mapping

_PAGES_A_TASK = 4
_QUEUE_DEPTH = 3

Item = TypeVar("Item")


class _Span(NamedTuple):
    """The huge pages of a file that a view touches."""

    mapping: Mapping
    pages: slice
    view: np.ndarray


class Pager:
    """Hands out arrays, and keeps the parts that are on disk out of memory except while in use.

    Such an array is an ordinary array, and is right to read and write at any time. But only what is
    touched inside `using` is given back afterwards, and so counts as within the budget. On top of
    the budget come the views in use, those named as upcoming, and those last used by each thread.
    """

    def __init__(self, folder: Path, budget: int | None) -> None:
        self._folder = Path(folder)
        self._left = budget
        self._mappings: dict[int, Mapping] = {}
        self._lock = threading.RLock()  # the garbage collector may call `_forget` under it
        self._reads = ThreadPoolExecutor(_QUEUE_DEPTH, "prefetch")
        self._writes = ThreadPoolExecutor(_QUEUE_DEPTH, "write-behind")
        self._local = threading.local()

    def array(
        self, name: str, shape: tuple[int, ...], dtype: DTypeLike, scattered: bool = False
    ) -> np.ndarray:
        """A zeroed array, of which as much stays in memory as the budget has room for.

        Say `scattered` if its views will be strided. Memory and disk are given back when the array
        and its views are gone.
        """
        size = math.prod(shape) * np.dtype(dtype).itemsize
        if self._left is None:
            return np.zeros(shape, dtype)
        with self._lock:
            resident = size if size <= self._left else self._left - self._left % HUGE_PAGE
            if resident == size:
                whole = np.zeros(size, np.uint8)
            else:
                try:
                    mapping = Mapping(self._folder, size, resident, scattered)
                except OSError as error:
                    raise NearhitError(
                        f"{self._folder} can't take {(size - resident) >> 20} MiB for {name}: "
                        f"{error.strerror}"
                    ) from None
                whole = mapping.as_bytes()
                self._mappings[id(whole)] = mapping
            self._left -= resident
        weakref.finalize(whole, self._forget, id(whole), resident)
        return whole.view(dtype).reshape(shape)

    @contextmanager
    def using(
        self,
        views: Iterable[np.ndarray],
        written: Iterable[np.ndarray] = (),
        upcoming: Iterable[np.ndarray] = (),
    ) -> Iterator[None]:
        """Bracket work on `views` and `written`, while `upcoming` is read in the background."""
        if not self._mappings:
            yield
            return
        used, ahead = self._spans([*views, *written]), self._spans(upcoming)
        with self._lock:
            for mapping, pages, _ in used:
                mapping.pins[pages] += 1
            unread = [self._tasks(span, ~span.mapping.wanted[span.pages]) for span in used]
            for mapping, pages, _ in used:
                mapping.wanted[pages] = False
            for mapping, pages, _ in ahead:
                mapping.wanted[pages] = True
        reading = [f for pair in zip(used, unread, strict=True) for f in self._fetch(*pair)]
        for span in ahead:
            self._fetch(span, self._tasks(span, np.ones(len(span.mapping.pins[span.pages]), bool)))
        try:
            for future in reading:
                future.result()
            yield
        finally:
            self._release(used)

    def stream(
        self, items: Sequence[Item], views_of: Callable[[Item], Iterable[np.ndarray]]
    ) -> Iterator[Item]:
        """Each item in turn, with its views in use and the next one's being read."""
        for index, item in enumerate(items):
            upcoming = [view for n in items[index + 1 : index + 2] for view in views_of(n)]
            with self.using(views_of(item), upcoming=upcoming):
                yield item

    def close(self) -> None:
        self._reads.shutdown(cancel_futures=True)
        self._writes.shutdown()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _forget(self, key: int, resident: int) -> None:
        with self._lock:
            self._mappings.pop(key, None)
            self._left = (self._left or 0) + resident

    def _spans(self, views: Iterable[np.ndarray]) -> list[_Span]:
        spans = []
        for view in views:
            if view.size and (mapping := self._mappings.get(id(view.base))):
                low, high = (max(at - mapping.address, 0) for at in byte_bounds(view))
                if high:
                    spans.append(
                        _Span(mapping, slice(low // HUGE_PAGE, -(-high // HUGE_PAGE)), view)
                    )
        return spans

    def _tasks(self, span: _Span, chosen: np.ndarray) -> list[tuple[int, int]]:
        """Byte ranges that cover the chosen pages of the span."""
        edges = np.flatnonzero(np.diff(chosen, prepend=False, append=False)) + span.pages.start
        most = len(chosen) if span.mapping.scattered else _PAGES_A_TASK
        return [
            (page * HUGE_PAGE, min(page + most, stop) * HUGE_PAGE)
            for start, stop in edges.reshape(-1, 2).tolist()
            for page in range(start, stop, most)
        ]

    def _fetch(self, span: _Span, tasks: list[tuple[int, int]]) -> list[Future[None]]:
        mapping = span.mapping
        if not mapping.scattered:
            return [self._reads.submit(mapping.read, *task) for task in tasks]
        for low, high in _pieces(span.view) if tasks else ():
            mapping.request(max(low - mapping.address, 0), high - mapping.address)
        return []

    def _release(self, used: list[_Span]) -> None:
        """Start writing these out, once the writes that this thread started last are done."""
        writing: deque[Future[None]] = self._local.__dict__.setdefault("writing", deque())
        earlier = len(writing)
        with self._lock:
            for span in used:
                mapping, pages, _ = span
                mapping.pins[pages] -= 1
                idle = (mapping.pins[pages] == 0) & ~mapping.wanted[pages]
                for task in self._tasks(span, idle | mapping.scattered):
                    writing.append(self._writes.submit(mapping.evict, *task))
        for _ in range(earlier):
            try:
                writing.popleft().result()
            except OSError as error:
                raise NearhitError(f"cannot write to {self._folder}: {error.strerror}") from None


def _pieces(view: np.ndarray) -> Iterator[tuple[int, int]]:
    """Address ranges that cover a view without its large gaps."""
    low, high = byte_bounds(view)
    if view.ndim < 2 or high - low <= 2 * view.nbytes:
        yield low, high
    else:
        for part in np.moveaxis(view, int(np.argmax(np.abs(view.strides))), 0):
            yield from _pieces(part)
