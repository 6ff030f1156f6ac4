"""Handing rows and layers to other nodes, when a team shares its work anew."""

import mmap
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import AbstractContextManager

import numpy as np

from nearhit.libc import advise
from nearhit.parallel import parallel_map
from nearhit.state.arrays import Array
from nearhit.state.offload.pager import in_memory
from nearhit.team.mesh import Mesh

Using = Callable[[list[np.ndarray]], AbstractContextManager[None]]
"""Brackets work on views that may lie on a disk."""


def link_rates(mesh: Mesh, size: int) -> np.ndarray:
    """Collective. The bytes a second between each rank and the next, as all swap `size` bytes."""
    sides = [peer for peer in (mesh.rank - 1, mesh.rank + 1) if 0 <= peer < mesh.size]
    tag, seconds = ("probe", mesh.next_call(), 0), np.zeros((2, mesh.size))
    mesh.barrier()
    began, probe = time.perf_counter(), np.zeros(size, np.uint8)

    def swap(peer: int) -> None:
        mesh.post(peer, tag, probe)
        mesh.receive(peer, tag)
        seconds[int(peer > mesh.rank), min(peer, mesh.rank)] = time.perf_counter() - began

    parallel_map(swap, sides, len(sides))
    return np.asarray(size / mesh.allreduce(seconds).max(0)[:-1])


def move_rows(
    mesh: Mesh,
    spans: tuple[Sequence[slice], Sequence[slice]],
    source: np.ndarray,
    target: np.ndarray,
    using: Using,
    pool: Executor,
) -> None:
    """Collective. Fill `target` with this node's rows of the second `spans`, from the first's."""
    (old, new), call = spans, mesh.next_call()
    had, has = old[mesh.rank], new[mesh.rank]
    sending = []
    for row, peer in _holders(new, had):
        if peer != mesh.rank:
            with using([values := source[row - had.start]]):
                sending.append(mesh.post(peer, ("moved row", call, row), values.copy()))

    def fill(place: tuple[int, int]) -> None:
        row, peer = place
        into = target[row - has.start]
        if peer == mesh.rank:
            values = source[row - had.start]
        else:
            values = mesh.receive(peer, ("moved row", call, row)).view(into.dtype)
        with using([into, values]):
            into[...] = values.reshape(into.shape)

    parallel_map(fill, sorted(_holders(old, has), key=lambda each: each[1] != mesh.rank), pool)
    for message in sending:
        message.result()


def move_layers(
    mesh: Mesh, owners: tuple[np.ndarray, np.ndarray], array: Array, table: dict[int, np.ndarray]
) -> None:
    """Collective. Make the `table` of a dealt array in memory follow the second `owners`."""
    (old, new), call = owners, mesh.next_call()
    moved = np.flatnonzero(old != new).tolist()
    given = {layer: table.pop(layer) for layer in moved if old[layer] == mesh.rank}
    sending = [mesh.post(int(new[n]), ("moved layer", call, n), given[n]) for n in given]
    for layer in (layer for layer in moved if new[layer] == mesh.rank):
        message = mesh.receive(int(old[layer]), ("moved layer", call, layer))
        table[layer] = in_memory(array.shape[1:], array.dtype)
        table[layer][...] = message.view(array.dtype).reshape(array.shape[1:])
    for future, values in zip(sending, given.values(), strict=True):
        future.result()
        _free_pages(values)


def _free_pages(values: np.ndarray) -> None:
    """Of a view into an array that stays."""
    lead = -values.ctypes.data % mmap.PAGESIZE
    if (pages := (values.nbytes - lead) // mmap.PAGESIZE) > 0:
        advise(values.ctypes.data + lead, pages * mmap.PAGESIZE, mmap.MADV_DONTNEED)


def _holders(spans: Sequence[slice], rows: slice) -> Iterator[tuple[int, int]]:
    """Each of these rows, with the rank that holds it."""
    wanted = np.arange(rows.start, rows.stop)
    ranks = np.searchsorted([span.stop for span in spans], wanted, "right")
    return zip(wanted.tolist(), ranks.tolist(), strict=True)
