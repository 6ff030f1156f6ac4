"""Having the kernel supply fresh memory while cores are idle, ahead of its first use.

In a virtual machine a fresh gigabyte can take a thread two seconds. The threads keep the usual
priority: on a busy machine, one that yields may hold the interpreter's lock for seconds.
"""

import threading
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import numpy as np

from nearhit import _touch
from nearhit.state.offload.pipeline import HUGE_PAGE


@contextmanager
def touching(arrays: Iterable[np.ndarray], threads: int) -> Iterator[None]:
    """Works through the arrays in the background, until the block ends. No value changes."""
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
            _touch.touch(piece)

    for _ in range(min(threads, len(pieces))):
        threading.Thread(target=touch, name="first touch", daemon=True).start()
    try:
        yield
    finally:
        pieces.clear()
