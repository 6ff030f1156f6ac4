"""The packs of one run of a job in one folder, and the rules for deleting them.

    DATA_DIR/state/RUN/EPOCH-ITERATION-TOKEN.pack
    DATA_DIR/state/RUN/PACK.EPOCH-TOKEN.part          being written, in that epoch
    DATA_DIR/state/RUN/EPOCH.epoch                    this store has heard of that epoch
    DATA_DIR/state/RUN/EPOCH-ITERATION.receipt        that generation was committed
    DATA_DIR/state/RUN/EPOCH-ITERATION.hint           the same, by another copy of the work folder
    DATA_DIR/state/RUN/receipt.room                   space that is kept for the next receipt

A node's agent and its workers use the same folder, so all that a store knows is in its file names.
"""

import os
import re
import shutil
import threading
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from nearhit.clock import awake
from nearhit.cluster.disk import nfs
from nearhit.cluster.disk.files import draft, sync_folder
from nearhit.state.disks.freeing import freed_later
from nearhit.state.errors import Fenced
from nearhit.state.packs import PackReader, PackWriter
from nearhit.state.steps import reached

PACK_NAME = r"(\d+)-(\d+)-[0-9a-f]+\.pack"
RUN_NAME = r"[^/]+\.[0-9a-f]+"
_PARTIAL_NAME = PACK_NAME + r"\.(\d+)-[0-9a-f]+\.part"
_EPOCH_NAME = r"(\d+)\.epoch"
_RECEIPT_NAME = r"(\d+)-(\d+)\.receipt"
_HINT_NAME = r"\d+-\d+\.hint"
_STATE = "state"
_ROOM, _ROOM_BYTES = "receipt.room", 64 << 10
LISTING_SECONDS = 5.0
_stalled: dict[Path, threading.Thread] = {}
"""Listings that did not end in time. Their folders are passed by until they do."""


class SealedReceipt(NamedTuple):
    """A receipt as it is stored, with the epoch and iteration of the save that it names."""

    epoch: int
    iteration: int
    content: bytes


def is_pack_of(pack: str, epoch: int, iteration: int) -> bool:
    return pack.split("-")[:2] == new_pack_name(epoch, iteration).split("-")[:2]


def new_pack_name(epoch: int, iteration: int) -> str:
    return f"{epoch}-{iteration}-{os.urandom(8).hex()}.pack"


def runs_in(data_dir: Path) -> list[str]:
    return [name for name in names_in(data_dir / _STATE) if re.fullmatch(RUN_NAME, name)]


def handoff_store(cluster_folder: Path, run: str) -> "PackStore":
    """Where a save is left for machines that have yet to be allocated."""
    return PackStore(cluster_folder / "handoff", run)


def shared_stores(cluster_folder: Path | None, run: str) -> list["PackStore"]:
    """Stores inside the cluster's folder, which can be read without a running agent."""
    if cluster_folder is None:
        return []
    handoff = _in_use([handoff_store(cluster_folder, run)])
    return handoff + node_stores(cluster_folder, run)


def node_stores(cluster_folder: Path, run: str, but: Collection[str] = ()) -> list["PackStore"]:
    """Those of the shared stores that are nodes' own, except those of the nodes in `but`."""
    nodes = cluster_folder / "nodes"
    return _in_use([PackStore(nodes / name, run) for name in names_in(nodes) if name not in but])


def _in_use(stores: list["PackStore"]) -> list["PackStore"]:
    """Each may be on a disk of its own. One that is dead or stalled holds nothing for now."""
    found: set[Path] = set()

    def look(folder: Path) -> None:
        with suppress(OSError):
            if names_in(folder):
                found.add(folder)

    looks = {
        store.folder: threading.Thread(target=look, args=(store.folder,), daemon=True)
        for store in stores
        if not ((earlier := _stalled.get(store.folder)) and earlier.is_alive())
    }
    for thread in looks.values():
        thread.start()
    deadline = awake() + LISTING_SECONDS
    for folder, thread in looks.items():
        while thread.is_alive() and awake() < deadline:
            thread.join(0.1)
        if thread.is_alive():
            _stalled[folder] = thread
    return [store for store in stores if store.folder in found]


def names_in(folder: Path) -> list[str]:
    nfs.refresh_way_to(folder)
    try:
        return sorted(os.listdir(folder))
    except (FileNotFoundError, NotADirectoryError):
        return []


class PackStore:
    """The folder in which one disk keeps the packs of one run."""

    def __init__(self, data_dir: Path, run: str) -> None:
        self.data_dir = data_dir
        self.folder = data_dir / _STATE / run

    def packs(self) -> list[str]:
        return [match[0] for match in self._matching(PACK_NAME)]

    def packs_past_its_receipts(self) -> list[str]:
        last = max((int(match[2]) for match in self._matching(_RECEIPT_NAME)), default=-1)
        return [match[0] for match in self._matching(PACK_NAME) if int(match[2]) > last]

    def reader(self, pack: str) -> PackReader:
        nfs.refresh_way_to(self.folder / pack)
        return PackReader(self.folder / pack)

    def writer(self, pack: str, size: int, epoch: int) -> PackWriter:
        self._prepare(epoch)
        partial = self.folder / f"{pack}.{epoch}-{os.urandom(4).hex()}.part"
        return PackWriter(self.folder / pack, partial, size)

    def link(self, pack: str, holder: "PackStore", epoch: int) -> None:
        """Hold the same file as that store does, durably. It then lasts while either keeps it."""
        self._prepare(epoch)
        os.link(holder.folder / pack, self.folder / pack)
        with open(self.folder / pack, "rb") as file:
            os.fsync(file.fileno())  # for its count of links
        sync_folder(self.folder)

    def has_links(self, packs: Collection[str]) -> bool:
        """Whether any of these packs is a file that another folder holds too."""
        for pack in set(self.packs()).intersection(packs):
            with suppress(FileNotFoundError):
                if (self.folder / pack).stat().st_nlink > 1:
                    return True
        return False

    def _prepare(self, epoch: int) -> None:
        nfs.refresh_way_to(self.folder)
        self.folder.mkdir(parents=True, exist_ok=True)
        if not self.fence(epoch):
            for folder in (self.folder.parent, self.data_dir, self.data_dir.parent):
                sync_folder(folder)  # the way to the packs must last as long as they do
            self._mark(epoch)
        self._keep_room_for_a_receipt()

    def fence(self, epoch: int) -> bool:
        """Refuse `epoch` if a later one has been here, and any earlier one from now on.

        Returns whether the store has been used before.
        """
        known = [int(match[1]) for match in self._matching(_EPOCH_NAME)]
        if known and max(known) > epoch:
            raise Fenced(f"Epoch {epoch} has been replaced by epoch {max(known)}")
        if known and epoch not in known:
            with suppress(OSError):  # a full disk still answers; the registry has the last word
                self._mark(epoch)
        return bool(known)

    def last_epoch(self) -> int:
        return max((int(match[1]) for match in self._matching(_EPOCH_NAME)), default=0)

    def receipts(self) -> list[bytes]:
        return self._contents(_RECEIPT_NAME)

    def hints(self) -> list[bytes]:
        return self._contents(_HINT_NAME)

    def _contents(self, pattern: str) -> list[bytes]:
        found = []
        for match in self._matching(pattern):
            with suppress(FileNotFoundError):
                found.append((self.folder / match[0]).read_bytes())
        return found

    def keep_receipt(self, receipt: SealedReceipt) -> bool:
        """Store it durably, in place of those it has passed. False if unused, or unable to."""
        path = self.folder / f"{receipt.epoch}-{receipt.iteration}.receipt"
        try:
            if not (path.exists() and path.read_bytes() == receipt.content):
                self._write_in_the_room(path, receipt.content)
            sync_folder(self.folder)
        except OSError:
            return False
        for match in self._matching(_RECEIPT_NAME):
            is_passed = int(match[1]) <= receipt.epoch and int(match[2]) <= receipt.iteration
            if is_passed and match[0] != path.name:
                (self.folder / match[0]).unlink(missing_ok=True)
        return True

    def collect(
        self,
        epoch: int,
        iteration: int,
        is_needed: Callable[[str], bool],
        receipt: SealedReceipt | None,
        spared_epochs: int = 0,
    ) -> None:
        """Delete what is older than that epoch and iteration, unless the last save may need it.

        No whole pack goes until this disk holds that save's `receipt`, so the newest receipt always
        names a save that exists. A job without a save has none. Any later save is built from the
        last one and from new packs, so the order and the lateness of these calls don't matter.
        The packs of epochs up to `spared_epochs` stay too. So do those of a further save, which the
        job may not know of if its registry was restored while this disk was away.
        """

        def superseded(match: re.Match[str]) -> bool:
            pack = match[0].partition(".")[0] + ".pack"
            return (int(match[1]), int(match[2])) < (epoch, iteration) and not is_needed(pack)

        partial = self._matching(_PARTIAL_NAME)
        self.delete([m[0] for m in partial if superseded(m) or int(m[3]) < epoch])
        if not receipt or self.keep_receipt(receipt):
            last = receipt.iteration if receipt else -1
            further = (m for m in self._matching(_RECEIPT_NAME) if int(m[2]) > last)
            spared_epochs = max([spared_epochs, *(int(match[1]) for match in further)])
            packs = self._matching(PACK_NAME)
            self.delete([m[0] for m in packs if superseded(m) and int(m[1]) > spared_epochs])

    def delete(self, names: list[str]) -> None:
        for name in names:
            reached("collect.deleting", folder=str(self.folder), pack=name)
            (self.folder / name).unlink(missing_ok=True)

    def discard(self) -> None:
        reached("discard.deleting", folder=str(self.folder))
        with freed_later([self.folder]):
            shutil.rmtree(self.folder, ignore_errors=True)  # what stays goes at the next sweep

    def _keep_room_for_a_receipt(self) -> None:
        """Or a disk that fills up could take no receipt, and so never delete a save."""
        if not (self.folder / _ROOM).exists():
            with draft(self.folder, os.urandom(_ROOM_BYTES), durable=False) as room:
                room.rename(self.folder / _ROOM)

    def _write_in_the_room(self, path: Path, content: bytes) -> None:
        written = self.folder / f".draft-{os.urandom(8).hex()}"
        with suppress(FileNotFoundError):
            (self.folder / _ROOM).rename(written)
        try:
            with open(os.open(written, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
                file.write(content)
                file.truncate()
                os.fsync(file.fileno())
            written.rename(path)
        finally:
            written.unlink(missing_ok=True)

    def _mark(self, epoch: int) -> None:
        (self.folder / f"{epoch}.epoch").touch()

    def _matching(self, pattern: str) -> list[re.Match[str]]:
        return [match for name in names_in(self.folder) if (match := re.fullmatch(pattern, name))]
