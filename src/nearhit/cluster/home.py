"""A cluster's folder: what belongs to it, and its format."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import msgspec

from nearhit.cluster.files import create_once, make_folder
from nearhit.cluster.registry import check_format
from nearhit.errors import NearhitError

FORMAT = 1
MARKER = "nearhit-cluster.json"
_FOLDERS = ("registry", "nodes", "handoff")
_FILES = ("secret", "cluster.log", "starting", "lock")


class _Marker(msgspec.Struct):
    format: int


def holds_cluster(folder: Path) -> bool:
    return os.path.exists(folder / MARKER)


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


def clear(folder: Path) -> None:
    """Delete what a cluster made, and the folder itself if nothing else is in it."""
    for name in _FOLDERS:
        shutil.rmtree(folder / name, ignore_errors=True)
    with suppress(OSError):
        for name in _FILES:
            (folder / name).unlink(missing_ok=True)
        if not any((folder / name).exists() for name in _FOLDERS):
            (folder / MARKER).unlink()
            folder.rmdir()


def _create(folder: Path) -> None:
    make_folder(folder)
    taken = [name for name in (*_FOLDERS, *_FILES) if os.path.lexists(folder / name)]
    if taken and not holds_cluster(folder):  # `clear` must never delete something of the user's
        raise NearhitError(
            f"{folder} has its own {taken[0]!r}, a name that a cluster needs; use another folder"
        )
    create_once(folder / MARKER, msgspec.json.encode(_Marker(FORMAT)))
    create_once(folder / "secret", os.urandom(32).hex().encode(), mode=0o600)
