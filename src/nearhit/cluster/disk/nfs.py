"""Making one machine's files visible to another at once, on NFS with its default options.

An NFS client remembers which names a folder has and lacks, and for up to a minute does not ask
whether the folder has changed. Opening the folder makes it ask, so readers call `refresh`. The
answer is the folder's change time, which moves only once in each tick of the server's clock. A
change in the same tick as the one before would never be noticed, so writers call `announce`.
"""

import errno
import functools
import os
import re
import time
from contextlib import suppress
from pathlib import Path

from nearhit import waits

_READ_ATTEMPTS = 20
_PAUSES = (0, *(0.001 * 2**step for step in range(11)))  # ticks last from 1 ms to 1 s


@waits.on(waits.FILE)
def refresh(folder: Path) -> os.stat_result:
    """Make the next look-ups in this folder see what other machines have done."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        return os.fstat(descriptor)
    finally:
        os.close(descriptor)


def refresh_way_to(path: Path) -> None:
    """`refresh` every folder above `path` that exists and can be read."""
    for folder in reversed(path.absolute().parents):
        with suppress(OSError):
            refresh(folder)


@waits.on(waits.FILE)
def read_latest(path: Path) -> bytes:
    """Read a file that other machines keep replacing."""
    for _ in range(_READ_ATTEMPTS):
        refresh(path.parent)
        try:
            with open(path, "rb") as file:
                content = file.read()
                _return_delegation(file.fileno())
                return content
        except OSError as error:
            if error.errno != errno.ESTALE:  # it was replaced during the read
                raise
    raise OSError(errno.ESTALE, os.strerror(errno.ESTALE), str(path))


@waits.on(waits.FILE)
def announce(folder: Path) -> None:
    """After a change to a folder on NFS, move its change time on to a later tick."""
    with suppress(OSError):  # the change itself has been made
        if not _nfs_type(folder.stat().st_dev):
            return
        changed = refresh(folder).st_ctime_ns
        for pause in _PAUSES:
            time.sleep(pause)
            os.utime(folder)
            if folder.stat().st_ctime_ns != changed:
                return


def _return_delegation(descriptor: int) -> None:
    """An NFS 4 server lets a reader keep using a file without asking. Touching it ends that.

    Otherwise the file's next writer waits a tenth of a second for the server to recall it.
    """
    if _nfs_type(os.fstat(descriptor).st_dev) == b"nfs4":
        with suppress(OSError):
            os.utime(descriptor)


@functools.cache
def _nfs_type(device: int) -> bytes | None:
    number = f"{os.major(device)}:{os.minor(device)}".encode()
    mounts = Path("/proc/self/mountinfo").read_bytes()
    found = re.search(rb"(?m)^\S+ \S+ %b .* - (nfs4?) " % number, mounts)
    return found[1] if found else None
