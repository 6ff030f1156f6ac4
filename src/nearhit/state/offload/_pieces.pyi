import numpy as np

def open_queue() -> int:
    """A queue for asynchronous I/O in the kernel, or 0 if that gives none."""

def close_queue(queue: int, /) -> None: ...
def move(queue: int, file: int, buffer: memoryview, pieces: np.ndarray, write: bool, /) -> int:
    """Returns the bytes moved. Raises `OSError`, once whatever was started has ended."""
