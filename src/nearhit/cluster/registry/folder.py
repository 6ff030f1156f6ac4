"""The registry as a folder, on one machine or on a shared file system.

    records/KEY/1, 2, ...    each version: written, fsynced, linked to the next number
    posts/KEY                replaced by rename
    roster/N, N+1, ...       the latest batches of rows
    roster/summary-N         all rows up to batch N

`link` fails if the name exists, which makes it a compare-and-swap. No version is freed until its
key is deleted, so a writer that slept through later versions still finds its number taken. Old
batches are freed, so their writers check afterwards that the number was still a recent one.
"""

import errno
import os
import shutil
import stat
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec

from nearhit import waits
from nearhit.cluster.disk import nfs
from nearhit.cluster.disk.files import claim, draft, make_folder, sync_folder
from nearhit.cluster.registry.base import (
    TAG_SIZE,
    Cursor,
    Record,
    RegistryUnavailable,
    seal,
    unseal,
)
from nearhit.errors import NearhitError

_SUMMARY = "summary-"
_SUMMARY_EVERY = 32
_READ_ATTEMPTS = 20
_BATCHES_KEPT = 64
_MARK = "="  # starts every key's file name, which sets keys apart from drafts and from ".."


@waits.on(waits.REGISTRY | waits.FILE)
class FolderRegistry:
    """A `Registry` in a folder. Every call sees what other machines wrote before it began."""

    def __init__(self, folder: str | Path, secret: bytes = b"", *, create: bool = True) -> None:
        self.operations = 0
        self._folder = Path(folder)
        self._records = self._folder / "records"
        self._posts = self._folder / "posts"
        self._roster = self._folder / "roster"
        self._secret = secret
        self._synced: dict[str, bytes] = {}
        with self._operation():
            parts = self._records, self._posts, self._roster
            if create and not all(part.is_dir() for part in parts):
                make_folder(self._folder)
                for part in parts:
                    self._make(part)
                sync_folder(self._folder)

    def get(self, key: str) -> Record | None:
        folder = self._records / _file_name(key)
        with self._operation():
            nfs.refresh(self._records)  # a missing key is an answer; a missing registry is not
            with self._unless_deleted():
                if not (version := _last_number(folder)):
                    return None
                sealed = (folder / str(version)).read_bytes()
                if self._synced.get(key) != sealed:  # its writer may have died before syncing
                    sync_folder(folder)
                    self._synced[key] = sealed
                return Record(version, unseal(self._secret, key, sealed))
        return None

    def get_all(self, prefix: str) -> dict[str, Record]:
        return {key: record for key in self.keys(prefix) if (record := self.get(key))}

    def swap(self, key: str, version: int, value: bytes) -> bool:
        folder = self._records / _file_name(key)
        with self._operation():
            nfs.refresh(self._records)
            if version == 0:
                self._make(folder)
                sync_folder(self._records)
            elif not _has_version(folder, version):
                return False
            swapped = False
            with self._unless_deleted():
                with self._draft(folder, seal(self._secret, key, value)) as source:
                    swapped = claim(source, folder / str(version + 1))
                if swapped:
                    sync_folder(folder)
        return swapped

    def post(self, key: str, value: bytes) -> None:
        sealed = seal(self._secret, key, value)
        with self._operation(), self._draft(self._posts, sealed, durable=False) as source:
            source.replace(self._posts / _file_name(key))
            nfs.announce(self._posts)

    def peek(self, key: str) -> bytes | None:
        # A post is not synced, so a power loss can leave it torn, which is the same as lost.
        with self._operation(), suppress(FileNotFoundError, NearhitError):
            return unseal(self._secret, key, nfs.read_latest(self._posts / _file_name(key)))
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
        with self._operation(), self._draft(self._roster, sealed) as source:
            while True:
                number = max(_numbers(self._roster), default=0) + 1
                while not claim(source, self._roster / str(number)):
                    number += 1
                if number > max(_numbers(self._roster, _SUMMARY), default=0) - _BATCHES_KEPT:
                    break
                (self._roster / str(number)).unlink(missing_ok=True)  # freed while it slept
            sync_folder(self._roster)
        if number % _SUMMARY_EVERY == 0:
            with suppress(OSError, RegistryUnavailable):  # the next summary will do
                self._summarise()

    def withdraw(self, row: str) -> None:
        """There is nothing to do, since summaries leave out empty rows."""

    def changes(self, cursor: int) -> tuple[int, dict[str, bytes]]:
        known = Cursor.of(cursor)
        with self._operation():
            nfs.refresh(self._roster)
            if known.tag and self._tag(known.position) not in (0, known.tag):
                return 0, {}
            position, rows = self._since(known.position)
            if position == known.position:
                return cursor, rows
            return Cursor(position, self._tag(position)).number, rows

    def _tag(self, batch: int) -> int:
        """The end of its checksum, or 0 if it has been freed."""
        with self._unless_deleted(), open(self._roster / str(batch), "rb", buffering=0) as file:
            file.seek(-TAG_SIZE, os.SEEK_END)
            return int.from_bytes(file.read())
        return 0

    def _since(self, cursor: int) -> tuple[int, dict[str, bytes]]:
        """The last batch and the rows after batch `cursor`, or 0 if there never was that one."""
        rows: dict[str, bytes] = {}
        for _ in range(_READ_ATTEMPTS):
            try:
                if not (self._roster / str(cursor)).exists():  # new here, or far behind
                    last = max(_numbers(self._roster, _SUMMARY), default=0)
                    if last > cursor:
                        cursor, rows = last, rows | self._rows(f"{_SUMMARY}{last}")
                    elif cursor:  # the folder has been restored from a backup
                        return 0, {}
                while (self._roster / str(cursor + 1)).exists():
                    rows |= self._rows(str(cursor + 1))
                    cursor += 1
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ESTALE):
                    raise
                nfs.refresh(self._roster)
            else:
                if not cursor or (self._roster / str(cursor)).exists():
                    break
        return cursor, rows

    def _rows(self, name: str) -> dict[str, bytes]:
        sealed = (self._roster / name).read_bytes()
        return msgspec.msgpack.decode(unseal(self._secret, "roster", sealed), type=dict[str, bytes])

    def _summarise(self) -> None:
        last, rows = self._since(0)
        kept = msgspec.msgpack.encode({row: value for row, value in rows.items() if value})
        with self._draft(self._roster, seal(self._secret, "roster", kept)) as source:
            claim(source, self._roster / f"{_SUMMARY}{last}")
        sync_folder(self._roster)
        old = [str(n) for n in sorted(_numbers(self._roster)) if n <= last - _BATCHES_KEPT]
        old += [f"{_SUMMARY}{n}" for n in _numbers(self._roster, _SUMMARY) if n < last]
        for name in old:  # oldest first: while a batch is there, so are all after it
            (self._roster / name).unlink(missing_ok=True)

    def _make(self, folder: Path) -> None:
        with suppress(FileExistsError):
            folder.mkdir()
            _share(folder, stat.S_IRWXG)

    @contextmanager
    def _draft(self, folder: Path, content: bytes, durable: bool = True) -> Iterator[Path]:
        with draft(folder, content, durable=durable) as made:
            _share(made, stat.S_IRGRP)
            yield made

    @contextmanager
    def _unless_deleted(self) -> Iterator[None]:
        """Leave the block quietly if its key is deleted meanwhile, but not the whole registry."""
        try:
            yield
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ESTALE):
                raise
            nfs.refresh(self._records)

    @contextmanager
    def _operation(self) -> Iterator[None]:
        self.operations += 1
        try:
            yield
        except OSError as error:
            raise RegistryUnavailable(f"the registry in {self._folder} failed: {error}") from None


def _share(path: Path, rights: int) -> None:
    """In a folder that a group can write, one member's umask must not shut the others out."""
    mode = stat.S_IMODE(path.stat().st_mode)
    if mode & rights != rights and path.parent.stat().st_mode & stat.S_IWGRP:
        path.chmod(mode | rights)


def _file_name(key: str) -> str:
    return _MARK + quote(key, safe="")


def _matching(folder: Path, prefix: str) -> list[tuple[str, Path]]:
    start = _file_name(prefix)
    names = (name for name in os.listdir(folder) if name.startswith(start))
    return [(unquote(name.removeprefix(_MARK)), folder / name) for name in names]


def _numbers(folder: Path, prefix: str = "") -> list[int]:
    """The numbers of the files that are named `prefix` and a number."""
    nfs.refresh(folder)
    endings = (name[len(prefix) :] for name in os.listdir(folder) if name.startswith(prefix))
    return [int(ending) for ending in endings if ending.isdigit()]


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
