"""Having the kernel supply fresh memory while cores are idle, ahead of its first use.

In a virtual machine a fresh gigabyte can take a thread two seconds. The threads keep the usual
priority: on a busy machine, one that yields may hold the interpreter's lock for seconds.
"""

import mmap
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import numpy as np

from nearhit.libc import advise
from nearhit.state.offload.pipeline import HUGE_PAGE

_MADV_POPULATE_WRITE = 23


@contextmanager
def touching(arrays: Iterable[np.ndarray], threads: int) -> Iterator[None]:
    """Works through the arrays in the background, until the block ends. No value changes."""
    # In short calls, since no other thread can map or free memory during one.
    pieces = deque(
        memory[start : start + HUGE_PAGE]
        for memory in (a.reshape(-1).view(np.uint8) for a in arrays if a.flags.c_contiguous)
        for start in range(0, len(memory), HUGE_PAGE)
    )
    del arrays  # or they could not be freed before the block ends

    def touch() -> None:
        while True:
            try:
                piece = pieces.popleft()
            except IndexError:
                return
            lead = piece.ctypes.data % mmap.PAGESIZE
            advise(piece.ctypes.data - lead, len(piece) + lead, _MADV_POPULATE_WRITE)

    for _ in range(min(threads, len(pieces))):
        threading.Thread(target=touch, name="first touch", daemon=True).start()
    try:
        yield
    finally:
        pieces.clear()
