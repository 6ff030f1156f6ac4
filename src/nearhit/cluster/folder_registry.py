"""The registry as a folder, on one machine or on a shared file system.

    records/KEY/1, 2, ...    each version: written, fsynced, linked to the next number
    posts/KEY                replaced by rename
    roster/1, 2, ...         batches of rows
    roster/summary           all rows up to a recent batch, which spares a newcomer the history

`link` fails if the name exists, which makes it a compare-and-swap. No number is freed until its
key is deleted, so a writer that slept through later versions still finds its number taken.
"""

import errno
import os
import shutil
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec

from nearhit.cluster import nfs
from nearhit.cluster.files import claim, draft, make_folder, sync_folder
from nearhit.cluster.registry import Record, RegistryUnavailable, seal, unseal
from nearhit.errors import NearhitError

_SUMMARY_EVERY = 32
_READ_ATTEMPTS = 20
_MARK = "="  # starts every key's file name, which sets keys apart from drafts and from ".."


class FolderRegistry:
    """A `Registry` in a folder. Every call sees what other machines wrote before it began."""

    def __init__(self, folder: str | Path, secret: bytes = b"") -> None:
        self.operations = 0
        self._folder = Path(folder)
        self._records = self._folder / "records"
        self._posts = self._folder / "posts"
        self._roster = self._folder / "roster"
        self._secret = secret
        self._synced: dict[str, bytes] = {}
        with self._operation():
            if not self._roster.is_dir():
                make_folder(self._folder)
                for part in (self._records, self._posts, self._roster):
                    part.mkdir(exist_ok=True)
                sync_folder(self._folder)

    def get(self, key: str) -> Record | None:
        folder = self._records / _file_name(key)
        with self._operation():
            nfs.refresh(self._records)  # a missing key is an answer; a missing registry is not
            try:
                if not (version := _last_number(folder)):
                    return None
                sealed = (folder / str(version)).read_bytes()
                if self._synced.get(key) != sealed:  # its writer may have died before syncing
                    sync_folder(folder)
                    self._synced[key] = sealed
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ESTALE):
                    raise
                nfs.refresh(self._records)
                return None
        return Record(version, unseal(self._secret, key, sealed))

    def swap(self, key: str, version: int, value: bytes) -> bool:
        folder = self._records / _file_name(key)
        with self._operation():
            nfs.refresh(self._records)
            if version == 0:
                folder.mkdir(exist_ok=True)
                sync_folder(self._records)
            elif not _has_version(folder, version):
                return False
            with draft(folder, seal(self._secret, key, value), durable=True) as source:
                if not claim(source, folder / str(version + 1)):
                    return False
            sync_folder(folder)
        return True

    def post(self, key: str, value: bytes) -> None:
        sealed = seal(self._secret, key, value)
        with self._operation(), draft(self._posts, sealed, durable=False) as source:
            source.replace(self._posts / _file_name(key))
            nfs.announce(self._posts)

    def peek(self, key: str) -> bytes | None:
        # A post is not synced, so a power loss can leave it torn, which is the same as lost.
        with self._operation(), suppress(FileNotFoundError, NearhitError):
            return unseal(self._secret, key, _read_latest(self._posts / _file_name(key)))
        return None

    def keys(self, prefix: str) -> list[str]:
        with self._operation():
            found = {key for key, _ in _matching(self._posts, prefix)}
            found |= {key for key, at in _matching(self._records, prefix) if _has_version(at, 1)}
        return sorted(found)

    def delete(self, prefix: str) -> None:
        with self._operation():
            for _, path in _matching(self._posts, prefix):
                path.unlink(missing_ok=True)
            nfs.announce(self._posts)
            for key, path in _matching(self._records, prefix):
                self._synced.pop(key, None)
                with suppress(FileNotFoundError):  # renamed first, so no old version shows
                    doomed = path.rename(self._records / f".deleted-{os.urandom(8).hex()}")
                    sync_folder(self._records)
                    shutil.rmtree(doomed, ignore_errors=True)

    def publish(self, rows: Mapping[str, bytes]) -> None:
        sealed = seal(self._secret, "roster", msgspec.msgpack.encode(dict(rows)))
        with self._operation():
            with draft(self._roster, sealed, durable=True) as source:
                number = _last_number(self._roster) + 1
                while not claim(source, self._roster / str(number)):
                    number += 1
            sync_folder(self._roster)
        if number % _SUMMARY_EVERY == 0:
            sealed = seal(self._secret, "summary", msgspec.msgpack.encode(self.changes(0)))
            with suppress(OSError), draft(self._roster, sealed, durable=False) as source:
                source.replace(self._roster / "summary")

    def changes(self, cursor: int) -> tuple[int, dict[str, bytes]]:
        rows: dict[str, bytes] = {}
        with self._operation():
            nfs.refresh(self._roster)
            if cursor == 0:
                with suppress(FileNotFoundError, NearhitError):  # the batches say the same
                    summary = _read_latest(self._roster / "summary")
                    cursor, rows = msgspec.msgpack.decode(unseal(self._secret, "summary", summary))
            while (path := self._roster / str(cursor + 1)).exists():
                rows |= msgspec.msgpack.decode(unseal(self._secret, "roster", path.read_bytes()))
                cursor += 1
        return cursor, rows

    @contextmanager
    def _operation(self) -> Iterator[None]:
        self.operations += 1
        try:
            yield
        except OSError as error:
            raise RegistryUnavailable(f"the registry in {self._folder} failed: {error}") from None


def _file_name(key: str) -> str:
    return _MARK + quote(key, safe="")


def _matching(folder: Path, prefix: str) -> list[tuple[str, Path]]:
    start = _file_name(prefix)
    names = (name for name in os.listdir(folder) if name.startswith(start))
    return [(unquote(name.removeprefix(_MARK)), folder / name) for name in names]


def _read_latest(path: Path) -> bytes:
    """On NFS a read fails if another machine replaces the file meanwhile, so it is tried again."""
    for _ in range(_READ_ATTEMPTS):
        nfs.refresh(path.parent)
        try:
            return path.read_bytes()
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise
    raise OSError(errno.ESTALE, os.strerror(errno.ESTALE), str(path))


def _has_version(folder: Path, version: int) -> bool:
    with suppress(FileNotFoundError):
        nfs.refresh(folder)
    return (folder / str(version)).exists()


def _last_number(folder: Path) -> int:
    """Numbers have no gaps, so doubling and halving finds the last in O(log n) look-ups."""
    nfs.refresh(folder)
    present, absent = 0, 1
    while (folder / str(absent)).exists():
        present, absent = absent, absent * 2
    while absent - present > 1:
        middle = (present + absent) // 2
        if (folder / str(middle)).exists():
            present = middle
        else:
            absent = middle
    return present
