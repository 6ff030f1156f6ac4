"""Reserving disk space for a file.

`os.posix_fallocate` is not used. Where the file system cannot allocate (NFS before 4.2), the C
library imitates it by writing one byte in every block, with a round trip to the server for each.
"""

import ctypes
import errno
import mmap
import os

from nearhit import waits
from nearhit.cluster.disk.direct import write_at

_ZEROS_AT_ONCE = 4 << 20
_fallocate = ctypes.CDLL(None, use_errno=True).fallocate
_fallocate.argtypes = (ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64)


@waits.on(waits.FILE)
def reserve(descriptor: int, size: int, *, fill: bool = False, kept_free: int = 0) -> None:
    """Give an empty file `size` bytes, or raise OSError if the disk has no room for them.

    Where the file system cannot allocate, the room is only checked, unless `fill` asks for it to
    be taken by writing zeros. The disk must be left with `kept_free` bytes.
    """
    if kept_free:
        _check_room(descriptor, size + kept_free)
    while _fallocate(descriptor, 0, 0, size):
        code = ctypes.get_errno()
        if code in (errno.EOPNOTSUPP, errno.ENOSYS, errno.EINVAL):
            _check_room(descriptor, size)
            if fill:
                _write_zeros(descriptor, size)
            os.ftruncate(descriptor, size)
            return
        if code != errno.EINTR:
            raise OSError(code, os.strerror(code))
    if kept_free:  # another file may have been given its room at the same time
        _check_room(descriptor, kept_free)


def _check_room(descriptor: int, size: int) -> None:
    disk = os.fstatvfs(descriptor)
    if disk.f_blocks and disk.f_bavail * disk.f_frsize < size:  # some report no size at all
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def _write_zeros(descriptor: int, size: int) -> None:
    zeros = memoryview(mmap.mmap(-1, _ZEROS_AT_ONCE))  # whole pages, as direct I/O needs
    end = -(-size // mmap.PAGESIZE) * mmap.PAGESIZE
    for offset in range(0, end, _ZEROS_AT_ONCE):
        write_at(descriptor, zeros[: end - offset], offset)
    os.fsync(descriptor)
