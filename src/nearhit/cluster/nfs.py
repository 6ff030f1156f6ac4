"""Making one machine's files visible to another at once, on NFS with its default options.

An NFS client remembers which names a folder has and lacks, and for up to a minute does not ask
whether the folder has changed. Opening the folder makes it ask, so readers call `refresh`. The
answer is the folder's change time, which moves only once in each tick of the server's clock. A
change in the same tick as the one before would never be noticed, so writers call `announce`.
"""

import functools
import os
import time
from contextlib import suppress
from pathlib import Path

_PAUSES = (0, *(0.001 * 2**step for step in range(11)))  # ticks last from 1 ms to 1 s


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


def announce(folder: Path) -> None:
    """After a change to a folder on NFS, move its change time on to a later tick."""
    with suppress(OSError):  # the change itself has been made
        if not _is_nfs(folder.stat().st_dev):
            return
        changed = refresh(folder).st_ctime_ns
        for pause in _PAUSES:
            time.sleep(pause)
            os.utime(folder)
            if folder.stat().st_ctime_ns != changed:
                return


@functools.cache
def _is_nfs(device: int) -> bool:
    number = f"{os.major(device)}:{os.minor(device)}".encode()
    mounts = Path("/proc/self/mountinfo").read_bytes().splitlines()
    return any(mount.split()[2] == number and b" - nfs" in mount for mount in mounts)
