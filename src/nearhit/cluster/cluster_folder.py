"""A cluster's folder: what belongs to it, and its format."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import msgspec

from nearhit import waits
from nearhit.cluster import last_user
from nearhit.cluster.disk.files import create_once, make_folder
from nearhit.cluster.registry.base import check_format
from nearhit.errors import NearhitError

FORMAT = 1
MARKER = "nearhit-cluster.json"
_FOLDERS = ("registry", "nodes", "handoff")
_FILES = ("cluster.log", "lock")
_STANDING = "standing"
_MADE = "made-by-nearhit"  # the folder itself was not there before
_OWN_TREES = (
    *(f"registry/{name}" for name in ("records", "posts", "roster")),
    *(f"nodes/*/{name}" for name in ("state", "scratch")),
    "handoff/state",
)
_OWN_FILES = (
    *(f"nodes/*/{name}" for name in ("lock", "disk.json", last_user.NAME, ".draft-*")),
    *(f"nodes/*/logs/{name}.log" for name in ("standby", "worker-*")),
    "registry/ended-*",
    ".draft-*",
    "cluster.log",
)


class _Marker(msgspec.Struct):
    format: int


@waits.on(waits.FILE)
def holds_cluster(folder: Path) -> bool:
    return os.path.exists(folder / MARKER)


@waits.on(waits.FILE)
def prepare(folder: Path, *, create: bool) -> None:
    """Check that the folder holds a cluster of this format; with `create`, make it so."""
    try:
        if create:
            _create(folder)
        elif not holds_cluster(folder):
            raise NearhitError(
                f"{folder} holds no cluster; start one with `nearhit cluster up {folder}`"
            )
        marker = msgspec.json.decode((folder / MARKER).read_bytes(), type=_Marker)
    except (OSError, msgspec.DecodeError) as error:
        raise NearhitError(f"cannot keep a cluster in {folder}: {error}") from None
    check_format(marker.format, FORMAT, f"the cluster in {folder}")


@waits.on(waits.FILE)
def mark_standing(folder: Path) -> None:
    """Record that the cluster outlasts any one command, so that no command deletes it."""
    with suppress(OSError):  # a cluster on a full disk must still start
        create_once(folder / _STANDING, b"")


@waits.on(waits.FILE)
def marked_standing(folder: Path) -> bool:
    """In 0.1.0 there was no mark, but only standing clusters had the other two."""
    marks = (_STANDING, "starting", "nodes/*/volumes")
    return any(any(folder.glob(mark)) for mark in marks)


@waits.on(waits.FILE)
def clear(folder: Path) -> bool:
    """Delete what a private cluster made, by name. Whatever else is in the folder stays.

    Returns whether the cluster made the folder too, which may then be removed.
    """
    made_here = (folder / _MADE).exists() or folder.suffix == ".work"
    for pattern in _OWN_TREES:
        for tree in folder.glob(pattern):
            shutil.rmtree(tree, ignore_errors=True)
    for pattern in _OWN_FILES:
        for file in folder.glob(pattern):
            with suppress(OSError):
                file.unlink()
    for pattern in ("nodes/*/logs", "nodes/*", *_FOLDERS):
        for emptied in folder.glob(pattern):
            with suppress(OSError):
                emptied.rmdir()
    with suppress(OSError):  # this late, since a newcomer would then make a lock of its own
        (folder / "lock").unlink()
    if not any((folder / name).exists() for name in _FOLDERS):
        with suppress(OSError):
            for name in ("secret", _MADE):
                (folder / name).unlink(missing_ok=True)
            (folder / MARKER).unlink()
    return made_here


def _create(folder: Path) -> None:
    existed = folder.is_dir()
    make_folder(folder)
    names = (*_FOLDERS, *_FILES, "secret", "starting", _STANDING, _MADE)
    taken = [name for name in names if os.path.lexists(folder / name)]
    if taken and not holds_cluster(folder):  # `clear` must never delete something of the user's
        raise NearhitError(
            f"{folder} has its own {taken[0]!r}, a name that a cluster needs; use another folder"
        )
    create_once(folder / MARKER, msgspec.json.encode(_Marker(FORMAT)))
    create_once(folder / "secret", os.urandom(32).hex().encode(), mode=0o600)
    if not existed:
        (folder / _MADE).touch()
