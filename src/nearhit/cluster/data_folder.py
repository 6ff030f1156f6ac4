"""A node's data folder: who may use it, and the identity of what it holds."""

import fcntl
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from nearhit import ownership, waits
from nearhit.cluster.disk.files import ANOTHER_FOLDER, create_once, draft, make_folder
from nearhit.cluster.registry.base import check_format
from nearhit.errors import NearhitError

FORMAT = 1


class ClusterBusy(NearhitError):
    """Another process is using the folder."""


class _Label(msgspec.Struct):
    format: int
    cluster: str = ""
    disk: str = ""


@waits.on(waits.FILE)
def lock(path: Path, busy: str, *, shared: bool = False, patience: float = 0.0) -> BinaryIO:
    """Held until the file is closed or every process that inherited it has died."""
    file = open(path, "a+b")  # noqa: SIM115
    deadline = time.monotonic() + patience
    while True:
        try:
            fcntl.flock(file, (fcntl.LOCK_SH if shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
            return file
        except BlockingIOError:
            if time.monotonic() >= deadline:
                file.close()
                raise ClusterBusy(busy) from None
            time.sleep(0.02)
        except OSError as error:
            file.close()
            raise NearhitError(
                f"the file system of {path.parent} has no working locks ({error.strerror}); "
                f"{ANOTHER_FOLDER}"
            ) from None


def check_own(path: Path) -> None:
    ownership.check_folder(path, "give the node a data folder of your own")


@waits.on(waits.FILE)
def in_use(path: Path, patience: float = 0.0) -> bool:
    """Whether a running node has this data folder."""
    try:
        lock(path / "lock", "", patience=patience).close()
    except FileNotFoundError:
        return False
    except ClusterBusy:
        return True
    return False


@waits.on(waits.FILE)
def holds_disk(path: Path, disk: str) -> bool:
    """Whether this is that node's data folder, and not another machine's of the same name."""
    try:
        return msgspec.json.decode((path / "disk.json").read_bytes(), type=_Label).disk == disk
    except (OSError, msgspec.DecodeError):
        return False


@waits.on(waits.FILE)
class DataFolder:
    """Makes the folder if need be, and keeps other nodes out of it.

    A label with the cluster's `former` identity, which gave a quick test of a short secret, is
    renewed.
    """

    def __init__(self, path: Path, cluster: str, former: str | None = None) -> None:
        self.path = path
        self._label = path / "disk.json"
        busy = f"a running node uses {path}; give this one its own --name or --data-dir"
        try:
            make_folder(path)
            check_own(path)
            (path / "logs").mkdir(exist_ok=True)
            self._lock = lock(path / "lock", busy, patience=2.0)
            fresh = msgspec.json.encode(_Label(FORMAT, cluster, os.urandom(8).hex()))
            label = msgspec.json.decode(create_once(self._label, fresh), type=_Label)
        except (OSError, msgspec.DecodeError) as error:
            raise NearhitError(f"cannot use the data folder {path}: {error}") from None
        check_format(label.format, FORMAT, f"the data folder {path}")
        if label.cluster not in (cluster, former):
            raise NearhitError(
                f"{path} belongs to another cluster; remove it or use another folder"
            )
        self.disk, self._cluster = label.disk, cluster
        self._read_at = 0, 0
        if label.cluster != cluster:
            self._write_label(label.disk)

    @property
    def wiped(self) -> bool:
        return not os.path.exists(self._label)

    def relabel(self) -> None:
        """Give a copy of another node's folder an identity of its own, if its disk allows."""
        self._write_label(os.urandom(8).hex())

    def _write_label(self, disk: str) -> None:
        fresh = msgspec.json.encode(_Label(FORMAT, self._cluster, disk))
        with suppress(OSError), draft(self.path, fresh, durable=True) as source:
            source.replace(self._label)

    def follow_label(self) -> bool:
        """Whether `disk` has changed. Nodes that share a folder despite its lock stay one disk."""
        before = self.disk
        with suppress(OSError, msgspec.DecodeError):
            found = self._label.stat()
            if self._read_at != (stamp := (found.st_ino, found.st_mtime_ns)):
                self.disk = msgspec.json.decode(self._label.read_bytes(), type=_Label).disk
                self._read_at = stamp
        return self.disk != before

    def close(self) -> None:
        self._lock.close()
