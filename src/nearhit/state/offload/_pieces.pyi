import numpy as np

def check(buffer: memoryview, pieces: np.ndarray, sums: np.ndarray, notes: bool, /) -> bool:
    """Whether each piece has its one of the uint64 `sums`, or is zeros if that is 0.

    With `notes`, the sums are set instead.
    """

def open_queue() -> int:
    """A queue for asynchronous I/O in the kernel, or 0 if that gives none."""

def close_queue(queue: int, /) -> None: ...
def move(queue: int, file: int, buffer: memoryview, pieces: np.ndarray, write: bool, /) -> int:
    """Returns the bytes moved. Raises `OSError`, once whatever was started has ended."""
