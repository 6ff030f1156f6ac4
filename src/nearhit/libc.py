"""Calls into the C library that Python lacks, or has only in some builds."""

import ctypes
import errno
import mmap
import os
import weakref
from ctypes import c_int, c_long, c_size_t, c_void_p
from pathlib import Path

HUGE_PAGE = 2 << 20
_MFD_CLOEXEC = 1
_MAP_FIXED = 0x10
_AT_FDCWD, _RENAME_NOREPLACE, _RENAME_EXCHANGE = -100, 1, 2
_MADV_POPULATE_WRITE, _MADV_COLLAPSE = 23, 25
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
_MAP_FAILED = c_void_p(-1).value
_MEMFD_SYSCALLS = {"x86_64": 319, "aarch64": 279, "ppc64le": 360}

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = c_void_p, c_size_t, c_int, c_int, c_int, c_long
_libc.mmap.restype = c_void_p
_libc.munmap.argtypes = c_void_p, c_size_t
_libc.mincore.argtypes = c_void_p, c_size_t, c_void_p
_libc.madvise.argtypes = c_void_p, c_size_t, c_int


def memfd_create(name: str) -> int:
    """A nameless file in memory. conda-forge's Python has no `os.memfd_create`."""
    if hasattr(_libc, "memfd_create"):
        file: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC)
    else:  # glibc before 2.27
        file = _libc.syscall(_MEMFD_SYSCALLS[os.uname().machine], name.encode(), _MFD_CLOEXEC)
    if file < 0:
        raise _last_error()
    return file


def map_aligned(file: int, size: int, alignment: int, writable: bool) -> tuple[memoryview, int]:
    """A shared mapping of a file, and its address, which is a multiple of `alignment`.

    Unlike `mmap.mmap` it keeps no descriptor open. It is unmapped when its last view is dropped.
    """
    reserved = _libc.mmap(None, size + alignment, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    if reserved == _MAP_FAILED:
        raise _last_error()
    address = reserved + -reserved % alignment
    memory = (ctypes.c_ubyte * size).from_address(address)
    unmap = weakref.finalize(memory, _libc.munmap, reserved, size + alignment)
    unmap.atexit = False  # type: ignore[misc]  # threads may still be reading it then
    protection = mmap.PROT_READ | mmap.PROT_WRITE * writable
    if _libc.mmap(address, size, protection, mmap.MAP_SHARED | _MAP_FIXED, file, 0) == _MAP_FAILED:
        raise _last_error()
    view = memoryview(memory).cast("B")
    return view if writable else view.toreadonly(), address


def advise(address: int, size: int, advice: int) -> None:
    """`madvise`, which the kernel may decline. Unlike Python's, it lets other threads run."""
    _libc.madvise(address, size, advice)


def populate_huge(address: int, size: int) -> None:
    """Give shared memory one huge page, by collapsing, which needs a small one to be present.

    Every step is advice: where the kernel declines, pages arrive on first touch.
    """
    advise(address, mmap.PAGESIZE, _MADV_POPULATE_WRITE)
    advise(address, size, _MADV_COLLAPSE)
    advise(address, size, _MADV_POPULATE_WRITE)


def is_resident(mapping: memoryview, offset: int) -> bool:
    """Whether a byte of what `map_aligned` gave is in memory. Reading it would bring it in."""
    page = ctypes.addressof(mapping.obj) + offset - offset % mmap.PAGESIZE  # type: ignore[arg-type]
    state = ctypes.c_ubyte()
    return not _libc.mincore(page, 1, ctypes.byref(state)) and bool(state.value & 1)


def allocate(file: int, size: int) -> None:
    """Give a file its blocks, if its file system can. `os.posix_fallocate` would write to each."""
    _libc.fallocate(file, 0, c_long(0), c_long(size))


def exchange(first: Path, second: Path) -> bool:
    """Swap two names in one step. False if the file system can't, as NFS can't."""
    return _rename(first, second, _RENAME_EXCHANGE)


def rename_to_free_name(path: Path, name: Path) -> bool:
    """Raises `FileExistsError` if it is taken. False if the file system can't, as NFS can't."""
    return _rename(path, name, _RENAME_NOREPLACE)


def _rename(first: Path, second: Path, flags: int) -> bool:
    if not hasattr(_libc, "renameat2"):  # glibc before 2.28
        return False
    if not _libc.renameat2(_AT_FDCWD, bytes(first), _AT_FDCWD, bytes(second), flags):
        return True
    if (error := _last_error()).errno in (errno.EINVAL, errno.ENOSYS, errno.EOPNOTSUPP):
        return False
    raise error


def return_freed_arrays() -> None:
    """Or each thread's heap keeps tens of megabytes of the arrays that it has freed."""
    _libc.mallopt(_M_MMAP_THRESHOLD, 1 << 20)


def limit_heaps(count: int) -> None:
    """Call it before starting threads. New ones would take ever new heaps, up to eight a core.

    Each keeps some megabytes at its end even when it is empty, which `trim_heaps` can't free.
    """
    _libc.mallopt(_M_ARENA_MAX, count)


def keep_freed_arrays() -> None:
    """Or messages and frames all land in fresh pages, which the kernel must first clear."""
    _libc.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
    _libc.mallopt(_M_TRIM_THRESHOLD, 256 << 20)


def trim_heaps() -> None:
    """Give back the pages of small arrays that have been freed."""
    _libc.malloc_trim(0)


def _last_error() -> OSError:
    return OSError(number := ctypes.get_errno(), os.strerror(number))
