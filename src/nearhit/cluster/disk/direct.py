"""Direct I/O, which passes the page cache by, wherever the file system accepts it.

Some file systems refuse it when a file is opened. Others, such as Lustre, refuse each transfer that
is not in whole pages of the kernel, which may be 64 KiB. Either way the file then goes through the
page cache, so no caller needs to know which alignment a disk wants.
"""

import errno
import fcntl
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path


def open_direct(path: Path | str, flags: int, dir_fd: int | None = None) -> int:
    try:
        return os.open(path, flags | os.O_DIRECT, 0o600, dir_fd=dir_fd)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return os.open(path, flags, 0o600, dir_fd=dir_fd)


def is_direct(file: int) -> bool:
    return bool(fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DIRECT)


def direct_or_cached(file: int, transfer: Callable[[], int]) -> int:
    """Make a `transfer`. If it is refused, switch the file to the page cache and make it again."""
    try:
        return transfer()
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    fcntl.fcntl(file, fcntl.F_SETFL, fcntl.fcntl(file, fcntl.F_GETFL) & ~os.O_DIRECT)
    return transfer()


def read_at(file: int, into: memoryview, offset: int) -> int:
    """Returns how many bytes were read."""
    return direct_or_cached(file, partial(os.preadv, file, [into], offset))


def write_at(file: int, data: memoryview, offset: int) -> None:
    while data:
        written = direct_or_cached(file, partial(os.pwrite, file, data, offset))
        data, offset = data[written:], offset + written
