"""Deleting large files without waiting for the disk to free them, which takes 0.2 s for each GB.

A file's blocks are freed by whoever closes it last. See journal/decisions/saving/deleting-saves.md.
"""

import os
import shutil
import subprocess
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import islice
from pathlib import Path

LEAST_BYTES = 128 << 20
_MOST_FILES = 64
_HELD_SECONDS = 2.0
"""So that a command ends first. Its last changes of the disk would queue behind the freeing."""
_SPARE_ROOM = 4
"""The disk must have so many times the files' size free, since the next job may count its room."""


@contextmanager
def freed_later(folders: Sequence[Path]) -> Iterator[None]:
    """For a block that deletes these folders. A process of its own frees their large packs."""
    with ExitStack() as stack:
        held, size = list[int](), 0
        for folder in folders:
            with suppress(OSError):
                large = (p for p in folder.glob("*.pack") if p.stat().st_size >= LEAST_BYTES)
                for path in islice(large, _MOST_FILES - len(held)):
                    size += path.stat().st_size
                    if _SPARE_ROOM * size < shutil.disk_usage(folder).free:
                        held.append(os.open(path, os.O_RDONLY))
                        stack.callback(os.close, held[-1])
        yield
        # NFS and FUSE keep an open file under a hidden name, and so its folder too.
        left = [folder for folder in folders if held and os.path.exists(folder)]
        closer = _holding(held) if held and not left else None
    if closer:
        timer = threading.Timer(_HELD_SECONDS, _end, [closer])
        timer.daemon = True
        timer.start()
    for folder in left:
        shutil.rmtree(folder, ignore_errors=True)


def _end(closer: "subprocess.Popen[bytes]") -> None:
    with closer:
        closer.kill()


def _holding(files: list[int]) -> "subprocess.Popen[bytes] | None":
    """A process that has these files open until it is ended, or this one is."""
    with suppress(OSError):
        quiet = subprocess.DEVNULL
        return subprocess.Popen(
            ["cat"], stdin=subprocess.PIPE, stdout=quiet, stderr=quiet, pass_fds=files, cwd="/"
        )
    return None
