"""The limits that `ulimit` or a batch system sets on this process, and on those that it starts."""

import ctypes
import os
import re
import resource
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from nearhit.errors import NearhitError

_SHARE = 16  # of the address space, for a cache and again for malloc: threads and arrays need most
_HUGE_PAGE = 2 << 20
_MALLOC_ARENA = 64 << 20  # of address space, which glibc reserves for each thread that allocates
_M_ARENA_MAX = -8
_NO_MEMORY = "Cannot allocate memory|MemoryError|Unable to allocate|start new thread|map segment"


class _Limit(NamedTuple):
    """`signs` is a pattern for the text of the failures that it causes."""

    kind: int
    name: str
    flag: str
    signs: str


_LIMITS = (
    _Limit(resource.RLIMIT_AS, "address space", "-v", _NO_MEMORY),
    _Limit(resource.RLIMIT_DATA, "data", "-d", _NO_MEMORY),
    _Limit(resource.RLIMIT_FSIZE, "files and shared memory", "-f", "File too large"),
)


def most_shared_memory() -> int:
    """The largest block of shared memory to ask for. It counts as a file, and is mapped whole."""
    most = min(_soft(resource.RLIMIT_FSIZE), _soft(resource.RLIMIT_AS) // _SHARE)
    return most - most % _HUGE_PAGE


def allow_all_files() -> None:
    """Raise this process's limit on open files as far as it may."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


@contextmanager
def heeding() -> Iterator[None]:
    """Spare a limited address space, and name the limit in any failure that it may have caused.

    Failures are known by their text, because that is all that comes back from the nodes.
    """
    if (space := _soft(resource.RLIMIT_AS)) < sys.maxsize and "MALLOC_ARENA_MAX" not in os.environ:
        arenas = max(1, space // _SHARE // _MALLOC_ARENA)
        os.environ["MALLOC_ARENA_MAX"] = str(arenas)
        if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
            mallopt(_M_ARENA_MAX, arenas)
    try:
        yield
    except Exception as error:
        cause = (
            str(error) if isinstance(error, NearhitError) else f"{type(error).__name__}: {error}"
        )
        blamed = [
            f"This command's {limit.name} may take at most {_soft(limit.kind) / 2**20:,.1f} MiB; "
            f"lift that limit with `ulimit {limit.flag} unlimited`, or in the batch system"
            for limit in _LIMITS
            if _soft(limit.kind) < sys.maxsize and re.search(limit.signs, cause)
        ]
        if not blamed or blamed[0] in cause:
            raise
        raise NearhitError(". ".join([" ".join(cause.split()), *blamed])) from error


def _soft(kind: int) -> int:
    soft = resource.getrlimit(kind)[0]
    return sys.maxsize if soft == resource.RLIM_INFINITY else soft
