"""Opening and deleting the files of drafts, which lie where other users may be able to write.

No link below the output's own folder is followed, and no file that has another name is changed.
"""

import errno
import os
import shutil
import stat
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from nearhit import waits

VOLUME, COMPRESSED = "volume", "compressed"
"""Whatever may be published has a name that begins with one of these."""


@contextmanager
def opened(
    root: Path, path: Path, flags: int, opener: Callable[..., int] = os.open
) -> Iterator[int]:
    """The descriptor of an existing file or folder below `root`. No flag may change it."""
    try:
        file = opener(path, flags | os.O_NOFOLLOW)
        if os.readlink(f"/proc/self/fd/{file}") != str(path):  # a link, but perhaps above `root`
            os.close(file)
            with ExitStack() as stack:
                stack.callback(os.close, folder := _open_folder(root, path.parent))
                file = opener(path.name, flags | os.O_NOFOLLOW, dir_fd=folder)
    except OSError as error:
        if error.errno in (errno.ELOOP, errno.ENOTDIR):
            raise OSError(f"a link or a stray file is in the way of {path}; remove it") from None
        raise
    try:
        if flags & os.O_WRONLY and os.fstat(file).st_nlink > 1:
            raise OSError(f"{path} was given another name while it was being written")
        yield file
    finally:
        os.close(file)


def _open_folder(root: Path, path: Path) -> int:
    folder = os.open(root, os.O_PATH)
    for name in path.parts[len(root.parts) :]:
        try:
            inner = os.open(name, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=folder)
        finally:
            os.close(folder)
        folder = inner
    return folder


@waits.on(waits.VOLUME)
def delete(root: Path, path: Path) -> None:
    """Remove a name below `root`, with all that is in it, as far as this user may."""
    with suppress(OSError), ExitStack() as stack:
        stack.callback(os.close, parent := _open_folder(root, path.parent))
        with suppress(OSError):
            for _, inner, files, folder in os.fwalk(path.name, dir_fd=parent):
                if any(name.startswith((VOLUME, COMPRESSED)) for name in inner + files):
                    inner.clear()
                    _discard_volumes(folder)
        shutil.rmtree(path.name, ignore_errors=True, dir_fd=parent)
        os.unlink(path.name, dir_fd=parent)


def _discard_volumes(folder: int) -> None:
    """They are moved first, so that none is published half deleted."""
    while names := [name for name in os.listdir(folder) if name.startswith((VOLUME, COMPRESSED))]:
        for name in names:
            with suppress(FileNotFoundError):  # its publisher has renamed it
                moved = f"deleted.{os.urandom(4).hex()}"
                os.rename(name, moved, src_dir_fd=folder, dst_dir_fd=folder)
                _free(folder, moved)


def _free(folder: int, name: str) -> None:
    """A writer that hangs would keep a nameless file's room on the disk."""
    with suppress(OSError), ExitStack() as stack:
        if stat.S_ISREG(os.lstat(name, dir_fd=folder).st_mode):
            file = os.open(name, os.O_WRONLY | os.O_NOFOLLOW, dir_fd=folder)
            stack.callback(os.close, file)
            os.unlink(name, dir_fd=folder)
            if not os.fstat(file).st_nlink:
                os.ftruncate(file, 0)
