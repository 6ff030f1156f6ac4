"""Moving tiles between the solver's arrays and the layout of a pack."""

import threading
from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Executor
from contextlib import nullcontext
from typing import Any

import numpy as np

from nearhit import waits
from nearhit.parallel import parallel_map
from nearhit.state.disks.store import PackStore, new_pack_name
from nearhit.state.offload.pager import Pager
from nearhit.state.packs import (
    EXTENT_SIZE,
    PAGE,
    Advancing,
    Block,
    Extent,
    PackReader,
    PackWriter,
    aligned_buffer,
    blocks,
    checksum,
    whole_pages,
)
from nearhit.state.records import Tile
from nearhit.state.saves.disk_rates import SLOW

Buffer = np.ndarray | bytes | bytearray | memoryview

_PACKS = 32
"""A mapping has room for the padding of so many packs. Pages that are never used cost nothing."""
_USUAL_PADDING = 128 * PAGE


def as_array(buffer: Buffer) -> np.ndarray:
    return buffer if isinstance(buffer, np.ndarray) else np.frombuffer(buffer, np.uint8)


def _views(array: np.ndarray, start: int, stop: int) -> Iterator[np.ndarray]:
    """Views that cover elements `start:stop` of the array in C order, whatever its strides."""
    if array.ndim <= 1 or array.flags.c_contiguous:
        yield (array if array.ndim == 1 else array.reshape(-1))[start:stop]
        return
    row = array[0].size
    while start < stop:
        index, inside = divmod(start, row)
        if inside or stop - start < row:
            count = min(row - inside, stop - start)
            yield from _views(array[index], inside, inside + count)
        else:
            count = (stop - start) // row * row
            yield array[index : index + count // row]
        start += count


class Arrays:
    """Arrays, each at its offset in a pack."""

    def __init__(self, placed: Mapping[int, np.ndarray], pager: Pager | None) -> None:
        self._placed = placed
        self._offsets = sorted(placed)
        self._pager = pager

    def copy(self, block: Block, data: memoryview, *, to_arrays: bool) -> None:
        pairs = list(self._pairs(block, data))
        views = [view for view, _ in pairs]
        with self._pager.using(views) if self._pager else nullcontext():
            for view, packed in pairs:
                np.copyto(*((view, packed) if to_arrays else (packed, view)))

    def _pairs(self, block: Block, data: memoryview) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        for extent in block.extents:
            offset = self._offsets[bisect_right(self._offsets, extent.offset) - 1]
            array = self._placed[offset]
            packed = np.frombuffer(block.part(data, extent), array.dtype)
            start = (extent.offset - offset) // array.itemsize
            for view in _views(array, start, start + packed.size):
                yield view, packed[: view.size].reshape(view.shape)
                packed = packed[view.size :]


@waits.on(waits.PEER)
class Snapshots:
    """Lends memory for staged packs up to `limit`, and keeps it: fresh pages cost more to fill.

    Packs lie one after another in one mapping, which is used again once all are back.
    """

    def __init__(self, limit: int) -> None:
        self.limit = limit
        self._memory = memoryview(b"")
        self._end = self._lent = self._loans = 0
        self._lock = threading.Lock()

    def reserve(self) -> memoryview:
        """The memory from which packs will be lent. Call it before the first loan."""
        self._memory = aligned_buffer(self.limit + _PACKS * _USUAL_PADDING)
        return self._memory

    def resize(self, limit: int) -> None:
        """A lower limit gives up the memory, once the packs that are in it are gone."""
        with self._lock:
            if limit < self.limit:
                self._memory = memoryview(b"")
            self.limit = limit

    def borrow(self, size: int, padding: int) -> memoryview | None:
        """The `padding` within `size` is not held against the limit."""
        with self._lock:
            if self._lent + size - padding > self.limit:
                return None
            if self._end + size > len(self._memory):
                self._memory, self._end = aligned_buffer(self.limit + _PACKS * padding), 0
            self._lent += size - padding
            self._loans += 1
            self._end += size
            return self._memory[self._end - size : self._end]

    def give_back(self) -> None:
        with self._lock:
            self._loans -= 1
            if not self._loans:
                self._end = self._lent = 0


@waits.on(waits.PEER)
class Staged:
    """Some tiles, laid out as a pack.

    `fill` copies them: to memory if `snapshots` has room, and otherwise to this node's disk, not
    yet synced. Until then they are read from the caller's arrays, which must not change.
    """

    def __init__(
        self,
        store: PackStore,
        epoch: int,
        iteration: int,
        tiles: Mapping[str, Buffer],
        pager: Pager | None = None,
    ) -> None:
        self.pack = new_pack_name(epoch, iteration)
        self.iteration = iteration
        self.size = PAGE
        self.holders: tuple[str, ...] = ()
        """The nodes that have made it durable, once they are enough."""
        self._store = store
        self._epoch = epoch
        self._places: dict[str, range] = {}  # where each tile's extents start
        placed = {}
        for name, buffer in tiles.items():
            if (array := as_array(buffer)).size:
                placed[self.size] = array
            self._places[name] = range(self.size, self.size + array.nbytes, EXTENT_SIZE)
            self.size += whole_pages(array.nbytes)
        self._arrays: Arrays | None = Arrays(placed, pager)
        self._blocks = list(
            blocks(
                Extent(start, min(EXTENT_SIZE, place.stop - start))
                for place in self._places.values()
                for start in place
            )
        )
        self._memory: memoryview | None = None
        self._snapshots: Snapshots | None = None
        self._writer: PackWriter | None = None
        self._reader: PackReader | None = None
        self._durable = False

    @property
    def tiles(self) -> list[Tile]:
        """Their checksums are known once they have been copied or sent."""
        sums = {e.offset: e.checksum for block in self._blocks for e in block.extents}
        return [
            Tile(name, p.stop - p.start, self.pack, p.start, tuple(map(sums.__getitem__, p)))
            for name, p in self._places.items()
        ]

    def fill(self, snapshots: Snapshots, pool: Executor | None, may_use_disk: bool = True) -> None:
        padding = self.size - sum(place.stop - place.start for place in self._places.values())
        self._snapshots, self._memory = snapshots, snapshots.borrow(self.size, padding)
        if self._memory is None:
            if not may_use_disk:
                raise OSError(SLOW)
            self._writer = self._store.writer(self.pack, self.size, self._epoch)
            self._reader = PackReader(self._writer.partial)
        local: Any = threading.local()

        def copy(number: int) -> None:
            offset = self._blocks[number].offset
            if self._memory is not None:
                self._take(number, self._memory[offset:])
            elif self._writer:
                local.buffer = getattr(local, "buffer", None) or aligned_buffer()
                self._writer.write(offset, self._take(number, local.buffer))

        parallel_map(copy, range(len(self._blocks)), pool)
        self._arrays = None

    def contents(self, check: Callable[[], None]) -> Iterator[tuple[Block, memoryview]]:
        """Each block with its bytes, valid until the next. `check` may raise between them."""
        memory, reader, buffer = self._memory, self._reader, aligned_buffer()
        for number, block in enumerate(self._blocks):
            check()
            if memory is not None:
                data = memory[block.offset :][: block.size]
            elif reader is not None:
                reader.read(block.offset, data := buffer[: block.size])
            else:
                data = self._take(number, buffer)
            yield self._blocks[number], data

    def _take(self, number: int, buffer: memoryview) -> memoryview:
        """Copy a block from the caller's arrays into `buffer`, and note its checksums."""
        if self._arrays is None:
            raise ValueError("These tiles have been released")
        block = self._blocks[number]
        self._arrays.copy(block, data := buffer[: block.size], to_arrays=False)
        extents = [e._replace(checksum=checksum(block.part(data, e))) for e in block.extents]
        self._blocks[number] = Block(extents)
        return data

    def keep_here(
        self, check: Callable[[], None], before_sync: Callable[[], None], advancing: Advancing
    ) -> None:
        """Make the copy on this node's disk durable, unless one of the callbacks raises."""
        if self._durable:
            return
        if self._memory is not None:
            with self._store.writer(self.pack, self.size, self._epoch) as writer:
                for block, data in self.contents(check):
                    writer.write(block.offset, data)
                    advancing(writer.rate, self.size - block.offset - block.size)
                before_sync()
                writer.finish()
        else:
            unsynced, self._writer = self._writer, None
            if unsynced is None:  # after a failed fsync, a second one would report success
                raise OSError("its disk has failed to keep these tiles")
            with unsynced:
                advancing(unsynced.rate, 0)
                before_sync()
                unsynced.finish()
        self._durable = True

    def release(self) -> None:
        """Free the memory or the unsynced file. Copies that are already durable stay."""
        self._arrays = None
        memory, self._memory = self._memory, None
        reader, self._reader = self._reader, None
        if memory is not None and self._snapshots:
            self._snapshots.give_back()
        if reader:
            reader.close()
        if self._writer:
            self._writer.close()
