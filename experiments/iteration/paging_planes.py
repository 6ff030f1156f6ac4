"""Two ways to keep a node's planes on disk: mapping the plain array, or storing it in bands.

    python experiments/iteration/paging_planes.py [FOLDER]

Each makes an iteration's three passes (write by rows, change by planes, read by rows) and gives the
memory back as it goes. The product uses bands. An array that is only used by rows is shown too,
since the product maps those.
"""

import mmap
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from nearhit.state.offload.pager import Pager

SHAPE = (144, 384, 2, 1024)
BANDS = [slice(y, y + 16) for y in range(0, SHAPE[1], 16)]
GROUPS = [range(p, p + 8) for p in range(0, SHAPE[0], 8)]
SIZE = 4 * int(np.prod(SHAPE))


def mapped(folder):
    """Small pages: a band touches a little of every plane, so huge ones would bring in all."""
    with open(folder / "planes", "w+b") as file:
        os.posix_fallocate(file.fileno(), 0, SIZE)
        memory = mmap.mmap(file.fileno(), SIZE)
        memory.madvise(mmap.MADV_RANDOM)
        array = np.frombuffer(memory, np.float32).reshape(SHAPE)

        def visit(view, action):
            for piece in view:
                start = piece.ctypes.data - array.ctypes.data
                for offset in range(start, start + piece.nbytes, 128 << 10):
                    memory.madvise(mmap.MADV_WILLNEED, offset, 128 << 10)
            result = action(view)
            memory.flush()
            memory.madvise(mmap.MADV_DONTNEED)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return result

        for band in BANDS:
            visit(array[:, band], lambda view: view.fill(1))
        for group in GROUPS:
            visit(array[group.start : group.stop], lambda view: np.add(view, 1, out=view))
        return [visit(array[:, band], np.min) for band in BANDS]


def banded(folder):
    room = np.empty((len(GROUPS[0]), *SHAPE[1:]), np.float32)
    with Pager(folder, 0) as pager:
        array = pager.banded("planes", SHAPE, np.float32, BANDS)
        for view in array.bands(read=False, write=True):
            view.fill(1)
        groups = [np.array(group) for group in GROUPS]
        with array.layers(groups, write=False) as read, array.layers(groups, write=True) as write:
            for number in range(len(groups)):
                read(number, room)
                room += 1
                write(number, room)
        return [view.min() for view in array.bands(read=True, write=False)]


def by_rows_only(folder):
    with Pager(folder, 0) as pager:
        views = np.split(pager.array("volume", SHAPE, np.float32), len(GROUPS))
        for view in pager.stream(views, lambda view: [view]):
            view.fill(1)
        for view in pager.stream(views, lambda view: [view]):
            view += 1
        return [view.min() for view in pager.stream(views, lambda view: [view])]


if __name__ == "__main__":
    for design in (mapped, banded, by_rows_only) * 2:
        with tempfile.TemporaryDirectory(dir=sys.argv[1] if sys.argv[1:] else None) as scratch:
            wall, cpu = time.perf_counter(), time.process_time()
            assert set(design(Path(scratch))) == {2}
            wall, cpu = time.perf_counter() - wall, time.process_time() - cpu
        print(f"{design.__name__:13} {SIZE >> 20} MiB: {wall:5.2f} s, {cpu:5.2f} CPU s")
