"""Files that appear whole or not at all."""

import errno
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from nearhit import waits
from nearhit.cluster.disk import nfs
from nearhit.ownership import FOLDER_MODE

ANOTHER_FOLDER = (
    "choose a folder on another with --work-dir (for a lasting cluster: DIR or --data-dir)"
)
_NO_LINKS = (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS)
_COPIED_AT_ONCE = 16 << 20


@waits.on(waits.FILE)
def sync_folder(folder: Path) -> None:
    """Make changes to the names in a folder durable, and visible to other machines."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
    nfs.announce(folder)


@waits.on(waits.FILE)
def make_folder(folder: Path) -> None:
    """Make a folder and its parents, so that they survive a power loss."""
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(FOLDER_MODE, exist_ok=True)
        sync_folder(folder.parent)


@waits.on(waits.FILE)
@contextmanager
def draft(folder: Path, content: bytes, *, durable: bool, mode: int = 0o666) -> Iterator[Path]:
    """A hidden file in `folder` that holds `content`, to be linked or renamed to its real name."""
    path = folder / f".draft-{os.urandom(8).hex()}"
    try:
        with open(path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.write(content)
            file.flush()
            if durable:
                os.fsync(file.fileno())
        yield path
    finally:
        path.unlink(missing_ok=True)


@waits.on(waits.FILE)
def claim(source: Path, name: Path) -> bool:
    """Give a draft this name unless the name is taken."""
    try:
        os.link(source, name)
    except FileExistsError:
        return source.samefile(name)  # NFS reports a repeated request for a link as a failure
    except OSError as error:
        if error.errno not in _NO_LINKS:
            raise
        raise OSError(f"its file system has no hard links; {ANOTHER_FOLDER}") from None
    return True


@waits.on(waits.FILE)
def link_or_copy(source: Path, target: Path, working: Callable[[], None] = lambda: None) -> None:
    """Durably give a file that never changes a name in another folder, unless that is taken.

    It is copied where links can't cross folders, as on BeeGFS 7 or between file systems.
    `working` is called as that advances.
    """
    make_folder(target.parent)
    try:
        os.link(source, target)
    except OSError as error:
        if error.errno not in (errno.EEXIST, errno.EXDEV, errno.EMLINK, *_NO_LINKS):
            raise
        if not target.exists():
            _copy(source, target, working)
    sync_folder(target.parent)


def _copy(source: Path, target: Path, working: Callable[[], None]) -> None:
    with draft(target.parent, b"", durable=False, mode=0o600) as copy:
        with open(source, "rb") as reader, open(copy, "wb") as writer:
            while chunk := reader.read(_COPIED_AT_ONCE):
                writer.write(chunk)
                writer.flush()
                os.fsync(writer.fileno())  # one long sync at the end would look like a stall
                working()
        copy.rename(target)


@waits.on(waits.FILE)
def create_once(path: Path, content: bytes, mode: int = 0o666) -> bytes:
    """Durably create a file unless it exists, and return what it holds either way."""
    nfs.refresh(path.parent)
    if not path.exists():
        with draft(path.parent, content, durable=True, mode=mode) as source:
            claim(source, path)
        sync_folder(path.parent)
    return path.read_bytes()
