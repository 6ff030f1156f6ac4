"""A pipeline over whole rows of paged arrays."""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple, Self

import numpy as np

from nearhit.state.offload.mapping import Mapping
from nearhit.state.offload.pipeline import Allocate, Disk, Part, Pipeline


class _Place(NamedTuple):
    """Of a view that lies on disk. It starts before the file if its first rows are in memory."""

    mapping: Mapping
    start: int
    stop: int
    at: int
    """In its step's buffer."""

    @property
    def part(self) -> Part:
        pieces = self.mapping.pieces(max(self.start, 0), self.stop, self.at - self.start)
        return self.mapping.file, pieces

    @property
    def in_memory(self) -> slice:
        return slice(max(-self.start, 0) // self.mapping.pitch)


class RowPipeline:
    """A `Pipeline` whose steps are lists of views, each `array[i]` or `array[i:j]`.

    `Pager.pipeline` makes it. No two steps may share a row that either changes.
    """

    def __init__(
        self,
        disk: Disk,
        steps: Sequence[Sequence[np.ndarray]],
        mapping_of: Callable[[np.ndarray], Mapping | None],
        exclusively: Callable[[set[Mapping]], Any],
        slots: int,
        allocate: Allocate,
    ) -> None:
        self._steps, self._exits = steps, ExitStack()
        places = self._places = [_places(views, mapping_of) for views in steps]
        on_disk = [place for step in places for place in step.values()]
        sizes = sorted(sum(p.stop - p.start for p in step.values()) for step in places if step)

        def parts_of(step: int) -> list[Part]:
            return [place.part for place in places[step].values()]

        if on_disk:
            size, slots = sizes[-2:][0], min(slots, len(sizes))  # one step may be much the largest
            with ExitStack() as exits:
                exits.enter_context(exclusively({place.mapping for place in on_disk}))
                pipeline = Pipeline(disk, len(steps), parts_of, size, slots, True, allocate)
                self._pipeline, self._exits = exits.enter_context(pipeline), exits.pop_all()
        self._taken: dict[int, list[np.ndarray]] = {}

    def take(self, step: int) -> list[np.ndarray]:
        """The step's views themselves if they are in memory, and otherwise verified copies."""
        arrays = list(self._steps[step])
        if places := self._places[step]:
            buffer = self._pipeline.take(step)
            for number, place in places.items():
                view = arrays[number]
                arrays[number] = np.ndarray(view.shape, view.dtype, buffer, place.at, view.strides)
                if place.start < 0:
                    arrays[number][place.in_memory] = view[place.in_memory]
            self._taken[step] = arrays
        return arrays

    def give(self, step: int, changed: bool | Sequence[bool]) -> None:
        """Give them back. Only copies that are said to have `changed` are stored."""
        if not (places := self._places[step]):
            return
        arrays, parts = self._taken.pop(step), []
        for number, place in places.items():
            if changed if isinstance(changed, bool) else changed[number]:
                parts.append(place.part)
                if place.start < 0:
                    self._steps[step][number][place.in_memory] = arrays[number][place.in_memory]
        self._pipeline.give(step, parts)

    def close(self) -> None:
        """As at the end of the `with` block: wait for the writes, and free the buffers."""
        self._exits.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: Any) -> None:
        self._exits.__exit__(*error)


class Visits:
    """A pipeline for threads that each work on some of its steps, with nobody to wait for them all.

    The first visit opens it, and the last closes it.
    """

    def __init__(self, open_pipeline: Callable[[], RowPipeline], count: int) -> None:
        self._open, self._left, self._lock = open_pipeline, count, threading.Lock()
        self._pipeline: RowPipeline | None = None

    @contextmanager
    def visit(self, step: int, changed: Sequence[bool]) -> Iterator[list[np.ndarray]]:
        """Take a step's arrays, and give them back."""
        with self._lock:
            pipeline = self._pipeline = self._pipeline or self._open()
        yield pipeline.take(step)
        pipeline.give(step, changed)
        with self._lock:
            self._left -= 1
            if not self._left:
                pipeline.close()


def _places(
    views: Sequence[np.ndarray], mapping_of: Callable[[np.ndarray], Mapping | None]
) -> dict[int, _Place]:
    """Those of the views that lie on disk, by their number."""
    places, at = {}, 0
    for number, view in enumerate(views):
        if mapping := mapping_of(view):
            start, stop = mapping.bounds(view)
            assert start % mapping.pitch == 0, "a pipeline takes only whole rows"
            if stop > 0:
                places[number] = place = _Place(mapping, start, stop + -stop % mapping.pitch, at)
                at += place.stop - start
    return places
