"""The state service of a node's agent: takes, serves, checks, restores and deletes packs."""

import logging
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from nearhit.cluster.agent.departure import Departure
from nearhit.cluster.disk.files import sync_folder
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local_disks
from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map
from nearhit.state.disks import protocol
from nearhit.state.disks.gather import Gatherer, Source, is_intact
from nearhit.state.disks.holdings import holdings
from nearhit.state.disks.peers import Peers, cause
from nearhit.state.disks.protocol import Done, Refused, Request, Working
from nearhit.state.disks.store import PackStore, handoff_store, runs_in, shared_stores
from nearhit.state.errors import Fenced
from nearhit.state.ledger import Ledger, job_of
from nearhit.state.packs import BLOCK_SIZE, PAGE, Block, aligned_buffer
from nearhit.state.records import LEAST_COPIES
from nearhit.wire.connection import Connection
from nearhit.wire.frames import WireError

SWEEP_SECONDS = 60.0
_IDLE_SECONDS = 120.0
_WORKING_SECONDS = 0.5

_log = logging.getLogger(__name__)


class StateService:
    """Serves one node's disk to the other nodes. Pass `handle` to a `wire.server.Server`.

    At start, and then every minute, it deletes the state of runs that have finished or been
    discarded. That covers whatever ended while this node was down.
    """

    def __init__(
        self, cluster: Cluster, data_dir: Path, disk: str, departure: Departure | None = None
    ) -> None:
        self._cluster = cluster
        self._data_dir = Path(data_dir)
        self._disk = disk
        self.departure = departure or Departure()
        self._shedding: list[str] = []
        """Packs that may be about to go, so that no listing has them."""
        self._closed = threading.Event()
        threading.Thread(target=self._keep_sweeping, name="sweep", daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def handle(self, connection: Connection) -> None:
        connection.settimeout(_IDLE_SECONDS)
        buffer = aligned_buffer()
        while True:
            request = protocol.receive(connection, Request)
            try:
                self._answer(connection, request, buffer)
            except WireError:
                raise
            except (OSError, NearhitError) as error:
                protocol.send(connection, Refused(cause(error), isinstance(error, Fenced)))

    def sweep(self, run: str) -> None:
        ledger = Ledger(self._cluster.registry, job_of(run))
        if ledger.has_ended(run, ledger.read()):
            self._discard(run)

    def _discard(self, run: str) -> None:
        """Also for ranks that this machine no longer has."""
        for folder in (self._data_dir, *local_disks.own_folders(self._cluster)):
            PackStore(folder, run).discard()

    def _keep_sweeping(self) -> None:
        while not self._closed.is_set():
            for run in runs_in(self._data_dir):
                try:
                    self.sweep(run)
                except (OSError, NearhitError) as error:
                    _log.warning("cannot tell whether %s is still needed: %s", run, error)
            self._closed.wait(SWEEP_SECONDS)

    def _answer(self, connection: Connection, request: Request, buffer: memoryview) -> None:
        if request.disk != self._disk:
            raise OSError("another disk now answers at its address")
        store = PackStore(self._data_dir, request.run)
        peers = Peers(self._cluster.secret, request.run, request.epoch)
        match request.operation:
            case protocol.Read(pack, offset, size, trickle, mended):
                if trickle:
                    connection.trickle()
                with store.reader(pack) as reader:
                    (reader.read_mended if mended else reader.read)(offset, buffer[:size])
                protocol.send(connection, Done(), buffer[:size])
                return
            case protocol.Relay() as relay:
                protocol.send(connection, Done(self._relay(connection, relay, store, peers)))
                return
            case protocol.Measure():
                free = shutil.disk_usage(self._data_dir).free
                space = protocol.Space(self._data_dir.stat().st_dev, free)
                protocol.send(connection, Done(space=space))
                return
            case protocol.Recall():
                held = holdings(self._data_dir, job_of(request.run))
                protocol.send(connection, Done(holdings=held))
                return
            case protocol.Put() as put:
                _take(connection, put, store, peers.epoch_to_write, buffer)
            case protocol.Link(pack, data_dir):
                store.link(pack, PackStore(Path(data_dir), request.run), peers.epoch_to_write)
            case protocol.Restore() as restore:
                self._restore(connection, restore, store, peers)
            case protocol.Shed() as shed:
                self._shed(shed, store, peers, _telling(connection))
        self.departure.check_present()
        protocol.send(connection, Done(is_draining=self.departure.is_draining))

    def _shed(
        self, shed: protocol.Shed, store: PackStore, peers: Peers, working: Callable[[], None]
    ) -> None:
        """The copy is hidden before the keepers are asked. So a keeper that then drains, or sheds
        its own, doesn't count on this one, however late the order has come."""
        pack, keepers = shed.pack, [disk for disk in shed.keepers if disk.id != self._disk]
        verify = {disk.id: {pack: shed.extents} for disk in keepers}
        self._shedding.append(pack)
        try:
            held = peers.broadcast(protocol.List(verify, if_staying=True), keepers, working)
            if sum(pack in packs for packs in held.values()) >= max(len(keepers), LEAST_COPIES):
                store.delete([pack])
        finally:
            self._shedding.remove(pack)

    def _relay(
        self, connection: Connection, relay: protocol.Relay, store: PackStore, peers: Peers
    ) -> dict[str, list[str]]:
        working, hidden = _telling(connection), self._shedding.copy()

        def here() -> list[str]:
            if peers.epoch is not None:
                store.fence(peers.epoch)
            match relay.operation:
                case protocol.Collect(iteration, unneeded, receipt, spared):
                    named, epoch = set(unneeded.get(self._disk, ())), peers.epoch_to_write
                    store.collect(epoch, iteration, lambda pack: pack not in named, receipt, spared)
                case protocol.KeepReceipt(receipt):
                    if not store.keep_receipt(receipt) and store.packs():
                        raise OSError("its disk can't take a receipt")
                case protocol.Sweep(finished=True):
                    self._discard(peers.run)
                case protocol.Sweep() if store.folder.exists():
                    self.sweep(peers.run)
                case protocol.List(if_staying=True) if self.departure.is_draining:
                    return []
                case protocol.List(by_disk, if_staying) if by_disk is not None:
                    verify = by_disk.get(self._disk, {})
                    asked = [pack for pack in store.packs() if pack in verify]
                    if asked and if_staying:
                        sync_folder(store.folder)
                    return [p for p in asked if is_intact(store, p, verify[p], working)]
            return store.packs()

        def own() -> dict[str, list[str]]:
            packs = [pack for pack in here() if pack not in hidden]
            self.departure.check_present()
            return {self._disk: packs}

        def onward() -> dict[str, list[str]]:
            return peers.broadcast(relay.operation, relay.onward, working)

        mine, theirs = parallel_map(lambda part: part(), [own, onward], 2)
        return mine | theirs

    def _restore(
        self, connection: Connection, restore: protocol.Restore, store: PackStore, peers: Peers
    ) -> None:
        folder = self._cluster.folder
        target = store
        if restore.hand_off:
            if folder is None:
                raise OSError("its cluster has no shared folder")
            target = handoff_store(folder, peers.run)
        elif restore.links and self._link(restore.pack, store, peers):
            return

        def sources() -> Iterator[Source]:
            yield store
            yield from restore.sources
            yield from shared_stores(folder, peers.run)

        def advancing(rate: float, left: int) -> None:
            protocol.send(connection, Working(rate, left))

        with Gatherer(peers, restore.pack, sources(), trickle=not restore.hand_off) as gatherer:
            gatherer.copy_to(target, restore.extents, advancing, unless_intact=restore.hand_off)

    def _link(self, pack: str, store: PackStore, peers: Peers) -> bool:
        """To any node's copy on this device, though that node be down. False if it has one."""
        folders = (Path(node.data_dir) for node in self._cluster.members(SWEEP_SECONDS))
        nodes = [PackStore(folder, peers.run) for folder in folders]
        for holder in [*nodes, *shared_stores(self._cluster.folder, peers.run)]:
            with suppress(OSError):
                if (holder.folder / pack).exists():
                    store.link(pack, holder, peers.epoch_to_write)
                    return True
        return False


def _telling(connection: Connection) -> Callable[[], None]:
    """A function that tells the caller, now and then, that its request is advancing."""
    told = time.monotonic()

    def working() -> None:
        nonlocal told
        if time.monotonic() - told > _WORKING_SECONDS:
            told = time.monotonic()
            protocol.send(connection, Working())

    return working


def _take(
    connection: Connection, put: protocol.Put, store: PackStore, epoch: int, buffer: memoryview
) -> None:
    """After a failure the rest is still received, so that the sender gets to hear the reason."""
    failure: OSError | None = None
    with store.writer(put.pack, put.size, epoch) as writer:
        protocol.send(connection, Working())
        while extents := protocol.receive(connection, protocol.Data).extents:
            block = Block(extents)
            if not (0 < block.size <= BLOCK_SIZE and PAGE <= block.offset <= put.size - block.size):
                raise WireError("a block lies outside its pack")
            data = buffer[: block.size]
            connection.receive_into(data)
            if failure is None:
                try:
                    if block.damaged(data):
                        raise OSError("a tile was damaged on its way")
                    writer.write(block.offset, data)
                except OSError as error:
                    failure = error
            protocol.send(connection, Working(writer.rate))
        if failure:
            raise failure
        store.fence(epoch)
        writer.finish()
