"""Arrays that live on local disk once a memory budget is spent."""

import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

import numpy as np
from numpy.typing import DTypeLike

from nearhit.cluster.disk.direct import open_direct
from nearhit.cluster.disk.space import reserve
from nearhit.errors import NearhitError
from nearhit.state.errors import DiskFailed, TransferFailed
from nearhit.state.offload import forks
from nearhit.state.offload.banded import Banded
from nearhit.state.offload.checked_file import CheckedFile, MirroredFile
from nearhit.state.offload.mapping import Mapping
from nearhit.state.offload.pipeline import HUGE_PAGE, Allocate, Disk, in_huge_pages
from nearhit.state.offload.rows import RowPipeline
from nearhit.state.packs import PAGE, aligned_buffer, whole_pages

_PAGES_A_TASK = 2
_QUEUE_DEPTH = 6
_PAUSE = 0.01

Item = TypeVar("Item")


def in_memory(shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
    """A zeroed, aligned array that is never offloaded."""
    count = math.prod(shape)
    memory = aligned_buffer(max(count * np.dtype(dtype).itemsize, PAGE))
    return np.frombuffer(memory, dtype, count).reshape(shape)


class _Span(NamedTuple):
    """The huge pages of a file that a view touches."""

    mapping: Mapping
    pages: range


def _ranges(pages: list[int]) -> list[tuple[int, int]]:
    """Byte ranges that cover these rising pages, each of which is one task."""
    runs: list[list[int]] = []
    for page in pages:
        if runs and runs[-1][1] == page and page - runs[-1][0] < _PAGES_A_TASK:
            runs[-1][1] += 1
        else:
            runs.append([page, page + 1])
    return [(start * HUGE_PAGE, stop * HUGE_PAGE) for start, stop in runs]


class Pager:
    """Hands out zeroed arrays, of which as much stays in memory as the budget has room for.

    Those asked for first get the memory. Memory and disk come back when an array and its views are
    gone. On top of the budget come the parts in use, being read ahead, and being written behind.

    Iterations pass over the arrays in a `pipeline`, by direct I/O. Anything else works on them in
    place, inside `using` or `stream`, which costs five times the CPU time. The two take turns.

    What comes back from the disk is verified. Once a transfer has failed, no array can be trusted,
    and every `using` raises `DiskFailed`.
    """

    def __init__(self, folder: Path, budget: int | None, is_strict: bool = False) -> None:
        """If it `is_strict`, what was touched outside `using` is verified too, on its next use."""
        self._folder, self._is_strict = Path(folder), is_strict
        self.budget = budget
        self._charges: dict[int, int] = {}  # resident bytes, by their owner's id
        self._mappings: dict[int, Mapping] = {}
        self._lock = threading.Condition()
        self._reads = ThreadPoolExecutor(_QUEUE_DEPTH, "prefetch")
        self._writes = ThreadPoolExecutor(_QUEUE_DEPTH, "write-behind")
        self._disk = Disk(self._reads, self._writes)
        self._writing: dict[int, list[Future[None]]] = {}  # by the thread that started them
        self._uses: dict[int, tuple[int, list[_Span]]] = {}  # by their id, with their thread
        self._abandoned: list[list[_Span]] = []  # still pinned, until the next use
        self._failure: OSError | None = None

    def array(
        self,
        name: str,
        shape: tuple[int, ...],
        dtype: DTypeLike,
        own: int | None = None,
        *,
        rows: int | None = None,
        mirrored: bool = False,
    ) -> np.ndarray:
        """An ordinary array, right to read and write at any time, for use in ranges of rows.

        Only what is touched inside `using` or `stream` is verified, and then taken out of memory.
        With a budget of its `own`, it takes nothing from the pager's.

        For use in a `pipeline`, give the most `rows` to keep in memory. If any lie on disk, each
        row is padded to whole pages. A `mirrored` array has them there twice, so that it outlives
        damage, and may be used only in pipelines.
        """
        size = math.prod(shape) * np.dtype(dtype).itemsize
        with self._lock:
            room = self._room(own)
            if not size or (size <= room and (rows is None or shape[0] <= rows)):
                whole = np.frombuffer(aligned_buffer(max(size, PAGE)), np.uint8, size)
                self._charge(whole, size if own is None else 0)
                return whole.view(dtype).reshape(shape)
            row = size // shape[0]
            pitch = HUGE_PAGE if rows is None else whole_pages(row)
            resident = room - room % pitch
            if rows is not None:
                size, resident = shape[0] * pitch, min(resident, rows * pitch)
            file = self._open(name, size - resident)
            if mirrored:
                file = MirroredFile(file, self._open(f"{name}.mirror", size - resident))
            mapping = Mapping(file, size, resident, pitch, self._is_strict)
            self._mappings[id(whole := mapping.as_bytes())] = mapping
            self._charge(whole, resident if own is None else 0)
        used = whole if rows is None else whole.reshape(shape[0], pitch)[:, :row]
        return used.view(dtype).reshape(shape)

    def banded(
        self,
        name: str,
        shape: tuple[int, ...],
        dtype: DTypeLike,
        bands: Sequence[slice],
        own: int | None = None,
        block_bytes: int = 0,
        overlaps: bool = True,
    ) -> Banded:
        """An array for use in `bands` of its second axis, and in groups along its first."""
        with self._lock:
            room, open_file = self._room(own), partial(self._open, name)
            array = Banded(shape, dtype, bands, block_bytes, room, open_file, self._disk, overlaps)
            self._charge(array, array.resident if own is None else 0)
        return array

    def pipeline(
        self, steps: Sequence[Sequence[np.ndarray]], slots: int, allocate: Allocate = in_huge_pages
    ) -> RowPipeline:
        """Begin a pass with so many buffers. Until it is closed, its arrays have no other use."""
        return RowPipeline(self._disk, steps, self._mapping_of, self._unmapped, slots, allocate)

    @contextmanager
    def using(
        self, views: Iterable[np.ndarray], upcoming: Iterable[np.ndarray] = ()
    ) -> Iterator[None]:
        """Bracket work on `views`, while `upcoming` is read in the background. Thread-safe."""
        if not self._mappings:
            yield
            return
        self._release_abandoned()
        used, ahead = self._spans(views), self._spans(upcoming)
        with self._lock:
            self._lock.wait_for(lambda: not any(span.mapping.pipelines for span in used + ahead))
            self._claim(used)
            self._uses[id(used)] = threading.get_ident(), used
            reading: set[Future[None]] = set()
            for mapping, pages in used:
                reading.update(mapping.moves[page] for page in pages)
                for page in pages:
                    mapping.pins[page] += 1
                mapping.wanted.difference_update(pages)
            self._claim(ahead)
        try:
            for future in reading:
                future.result()
            self._check()
            yield
        except GeneratorExit:
            # The collector may close a `stream` in a thread that holds any lock, such as a pool's.
            self._abandoned.append(used)
            raise
        except BaseException:
            self._release(used)
            raise
        self._release(used)

    def stream(
        self,
        items: Sequence[Item],
        views_of: Callable[[Item], Iterable[np.ndarray]],
        ahead: int = 1,
        may_change: bool = False,
    ) -> Iterator[Item]:
        """Each item in turn, with its views in use and those of the next `ahead` being read."""
        for index, item in enumerate(items):
            if may_change:
                self.part_from_forks(views_of(item))
            upcoming = [view for n in items[index + 1 :][:ahead] for view in views_of(n)]
            with self.using(views_of(item), upcoming):
                yield item

    def set_aside(self, owner: object, most: int) -> int:
        """So many bytes of the budget, or what is left of it, for as long as the `owner` lives."""
        with self._lock:
            self._charge(owner, size := min(most, self._room(None)))
        return size

    def forgive(self, views: Iterable[np.ndarray], on_damage: Callable[[], None]) -> None:
        """Call `on_damage`, instead of failing, before damage to these views' arrays is used."""
        for mapping, _ in self._spans(views):
            mapping.file.on_damage = on_damage

    def watch_forks(self, array: np.ndarray) -> None:
        """Forked children keep its values, if `part_from_forks` comes before each change."""
        if mapping := self._mapping_of(array):
            forks.watch(mapping)

    def note_frozen(self, array: np.ndarray) -> None:
        if mapping := self._mapping_of(array):
            forks.note_frozen(mapping)

    def part_from_forks(self, views: Iterable[np.ndarray]) -> None:
        """Leave their files to any children that still have them."""
        for mapping in filter(forks.is_lent, (span.mapping for span in self._spans(views))):
            with self._alone_with(mapping):
                if not forks.is_lent(mapping):  # another thread was first
                    continue
                wait(set(mapping.moves.values()))
                changed = _ranges(sorted(mapping.wanted))  # if two bands share a page
                wait([self._start(self._writes, mapping, mapping.evict, *each) for each in changed])
                mapping.wanted.clear()
                self._check()
                try:
                    mapping.move_to(self._open("an array that a forked process has", mapping.size))
                except OSError as error:
                    self._failure = self._failure or error
            self._check()

    @contextmanager
    def _alone_with(self, mapping: Mapping) -> Iterator[None]:
        """Once other threads have finished their bands of it. They begin none meanwhile."""
        self._release_abandoned()
        with self._lock:
            own = (used for thread, used in self._uses.values() if thread == threading.get_ident())
            if any(span.mapping is mapping for used in own for span in used):
                raise NearhitError(
                    "a process that was forked inside a bands() loop still has this array, so no "
                    "inner loop can take it. Join that process first"
                )
            self._lock.wait_for(lambda: not mapping.pipelines)
            mapping.pipelines += 1
        try:
            while any(mapping.pins):
                time.sleep(_PAUSE)
                self._release_abandoned()
            yield
        finally:
            with self._lock:
                mapping.pipelines -= 1
                self._lock.notify_all()

    def is_offloaded(self, view: np.ndarray) -> bool:
        """Whether any of it lies on the disk."""
        return bool(self._spans([view]))

    def rows_in_memory(self, array: np.ndarray) -> int:
        """How many of a whole array's rows stay there. They are its first."""
        mapping = self._mapping_of(array)
        return -mapping.bounds(array)[0] // mapping.pitch if mapping else len(array)

    def close(self) -> None:
        self._reads.shutdown()
        self._writes.shutdown()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @contextmanager
    def _unmapped(self, mappings: set[Mapping]) -> Iterator[None]:
        """Within this, none of their pages is in memory."""
        self._release_abandoned()
        with self._lock:
            mapped = [mapping for mapping in mappings if not mapping.pipelines]
            for mapping in mappings:
                mapping.pipelines += 1
        try:
            for mapping in mapped:
                with self._lock:
                    while any(mapping.pins):
                        self._lock.wait()
                wait(set(mapping.moves.values()))
                mapping.wanted.clear()
                left = _ranges(mapping.pages_in(0, mapping.size))
                wait([self._start(self._writes, mapping, mapping.evict, *each) for each in left])
                mapping.moves.clear()
            self._check()
            yield
        finally:
            with self._lock:
                for mapping in mappings:
                    mapping.pipelines -= 1
                self._lock.notify_all()

    def _open(self, name: str, size: int) -> CheckedFile:
        """A nameless file with its space reserved, so that the disk can't fill up under it."""
        path = self._folder / f"{name}-{os.urandom(8).hex()}"
        file = None
        try:
            self._folder.mkdir(parents=True, exist_ok=True)
            file = open_direct(path, os.O_RDWR | os.O_CREAT)
            path.unlink()
            reserve(file, max(size, PAGE), fill=True)
        except OSError as error:
            if file is not None:
                os.close(file)
            raise DiskFailed(
                f"{self._folder} can't take {-(-size >> 20)} MiB for {name}: {error.strerror}. "
                "Free some room there or allow more --memory, and run the command again to resume."
            ) from None
        return CheckedFile(file)

    def _room(self, own: int | None) -> int:
        budget = (1 << 62) if self.budget is None else self.budget
        return max(budget - sum(self._charges.copy().values()), 0) if own is None else own

    def _charge(self, owner: object, resident: int) -> None:
        self._charges[id(owner)] = resident
        weakref.finalize(owner, self._forget, id(owner))

    def _forget(self, key: int) -> None:
        """Takes no lock: the collector may call it in a thread that the lock's holder waits for."""
        self._mappings.pop(key, None)
        del self._charges[key]

    def _mapping_of(self, view: np.ndarray) -> Mapping | None:
        return self._mappings.get(id(view.base)) if view.size else None

    def _spans(self, views: Iterable[np.ndarray]) -> list[_Span]:
        spans = []
        for view in views:
            if mapping := self._mapping_of(view):
                low, high = (max(at, 0) for at in mapping.bounds(view))
                if high:
                    spans.append(_Span(mapping, range(low // HUGE_PAGE, -(-high // HUGE_PAGE))))
        return spans

    def _claim(self, spans: list[_Span]) -> None:
        """Start reading whatever nobody has asked for yet."""
        for mapping, pages in spans:
            unread = _ranges(mapping.idle(pages))
            mapping.wanted.update(pages)
            for start, stop in unread:
                self._start(self._reads, mapping, mapping.read, start, stop)

    def _start(
        self,
        pool: ThreadPoolExecutor,
        mapping: Mapping,
        move: Callable[[int, int], None],
        start: int,
        stop: int,
    ) -> Future[None]:
        """Each page's moves keep their order, so none changes while it is being summed."""
        pages = range(start // HUGE_PAGE, stop // HUGE_PAGE)
        earlier = {mapping.moves[page] for page in pages if page in mapping.moves}

        def run() -> None:
            wait(earlier)
            try:
                if not self._failure:  # the kernel takes a page whose write failed for written
                    move(start, stop)
            except OSError as error:
                self._failure = self._failure or error

        mapping.moves |= dict.fromkeys(pages, future := pool.submit(run))
        return future

    def _check(self) -> None:
        if error := self._failure:
            raise TransferFailed(f"the disk of {self._folder} failed: {error.strerror}")

    def _release_abandoned(self) -> None:
        with suppress(IndexError):
            while self._abandoned:
                self._release(self._abandoned.pop())

    def _release(self, used: list[_Span]) -> None:
        """Start writing these out, and wait for the writes that this thread started last."""
        writing = []
        with self._lock:
            del self._uses[id(used)]
            for mapping, pages in used:
                for page in pages:
                    mapping.pins[page] -= 1
                idle = _ranges(mapping.idle(pages))
                with suppress(RuntimeError):  # closed, by a failure that abandoned a `stream`
                    writing += [self._start(self._writes, mapping, mapping.evict, *r) for r in idle]
            earlier = self._writing.get(threading.get_ident(), [])
            self._writing[threading.get_ident()] = writing
            self._lock.notify_all()
        for future in earlier:
            future.result()
        self._check()
