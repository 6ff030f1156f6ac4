"""Nodes with real sockets, disks and registry, in one process so that tests can steer each step."""

import errno
import os
import shutil
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from nearhit.cluster.agent.departure import Departure
from nearhit.cluster.handle import Cluster, Member
from nearhit.state import steps
from nearhit.state.disks.service import StateService
from nearhit.state.disks.store import PackStore
from nearhit.state.ledger import Ledger
from nearhit.state.packs import end_of_tiles
from nearhit.state.records import Receipt
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.saver import Saver
from nearhit.wire.server import Server

JOB = "job"
hooks: list[Callable[[str, dict], None]] = []


def _dispatch(event, arguments):
    if event == steps.EVENT:
        for hook in list(hooks):
            hook(*arguments)


sys.addaudithook(_dispatch)


def rows_at(iteration: int, kind: str = "x", rows: int = 6) -> dict[str, np.ndarray]:
    """Tiles that differ by kind, iteration and row, so that any mixture shows."""
    return {
        f"{kind}/{y}": np.random.default_rng([ord(kind[0]), iteration, y]).random(3000, np.float32)
        for y in range(rows)
    }


class Rig(Cluster):
    """A cluster whose data folders are outside its own folder, as on separate machines."""

    def __init__(self, root: Path, hosts: str) -> None:
        opened = Cluster.open(root / "cluster", create=True)
        super().__init__(opened.spec, opened.registry, opened.secret, opened.folder)
        self.nodes: dict[str, Member] = {}
        self._running: dict[str, tuple[Server, StateService]] = {}
        self._savers: list[Saver] = []
        for index, host in enumerate(hosts):
            name = f"n{index}"
            data_dir = str(root / "disks" / name)
            self.nodes[name] = Member(name=name, host=host, data_dir=data_dir, disk=f"disk{index}")
            self.start(name)
        self.ledger = Ledger(self.registry, JOB)
        self.ledger.create(b"spec")

    def members(self, max_age: float = 0.0) -> list[Member]:
        self.registry.changes(0)
        return list(self.nodes.values())

    def start(self, name: str) -> None:
        node = self.nodes[name]
        service = StateService(self, Path(node.data_dir), node.disk)
        server = Server("127.0.0.1", self.secret, service.handle)
        self._running[name] = (server, service)
        self.nodes[name] = replace(node, up=True, agent=server.address)

    def stop(self, name: str, noticed: bool = True) -> None:
        for part in self._running.pop(name, ()):
            part.close()
        self.nodes[name] = replace(self.nodes[name], up=not noticed)

    def drain(self, name: str) -> Departure:
        self.nodes[name] = replace(self.nodes[name], draining=True)
        departure = self._running[name][1].departure
        departure.is_draining = True
        return departure

    def wipe(self, name: str) -> None:
        """The node dies and its disk is lost."""
        self.stop(name)
        shutil.rmtree(self.nodes[name].data_dir, ignore_errors=True)
        self.nodes[name] = replace(self.nodes[name], disk=os.urandom(4).hex())

    def close(self) -> None:
        for saver in self._savers:
            saver.close()
        for name in list(self._running):
            self.stop(name)

    def store(self, name: str) -> PackStore:
        return PackStore(Path(self.nodes[name].data_dir), self.ledger.read().run)

    def holders(self, pack: str) -> list[str]:
        return [name for name in self._running if pack in self.store(name).packs()]

    def new_epoch(self, pager=None, memory=1 << 30, copies=None) -> list[Saver]:
        """A saver for each node that is up; the first leads."""
        record = self.ledger.raise_epoch(self.ledger.read(), b"team")
        team = [node for node in self.nodes.values() if node.up]
        savers = [
            Saver(self, JOB, record.epoch, node, team, pager, memory, copies) for node in team
        ]
        self._savers += savers
        return savers

    def secure(self, savers, iteration, kind="x"):
        tiles = list(rows_at(iteration, kind).items())
        shares = [dict(tiles[rank :: len(savers)]) for rank in range(len(savers))]
        return [
            tile
            for saver, share in zip(savers, shares, strict=True)
            for tile in saver.secure(saver.stage(iteration, share, None))
        ]

    def save(self, savers, iteration, carried=()):
        tiles = [*self.secure(savers, iteration), *carried]
        return savers[0].commit(iteration, tiles, f"meta {iteration}".encode())

    def resume(self, repair: bool = True):
        """Raise the epoch and check every tile. Returns the savers and the manifest."""
        savers = self.new_epoch()
        manifest = savers[0].open_saved(self.ledger.read())
        expected = rows_at(manifest.iteration)
        if len(manifest.tiles) > len(expected):
            expected |= rows_at(0, "data")
        loaded = {name: np.zeros_like(row) for name, row in expected.items()}
        savers[-1].load(manifest, loaded)
        assert manifest.meta == f"meta {manifest.iteration}".encode()
        for name, row in expected.items():
            np.testing.assert_array_equal(loaded[name], row)
        if repair:
            savers[0].repair(manifest)
        return savers, manifest


def back_up(rig):
    """Returns a function that restores the registry."""
    records = rig.folder / "registry/records"
    backup = shutil.copytree(records, rig.folder / "backup")
    return lambda: (shutil.rmtree(records), backup.rename(records))


def set_aside(ledger):
    """As 0.4.0 did with a save that stayed out of reach."""

    def without_its_save(record):
        aside = Receipt(record.saved, record.saves, {})
        record = replace(record, set_aside=aside, set_aside_epochs=record.epoch)
        return replace(record, saved=None, saves=[], epoch=record.epoch + 1, team=b"")

    ledger._change(without_its_save)


def recall(rig):
    return Recall(rig, JOB, [node for node in rig.members() if node.up])


def caught_up(rig):
    return recall(rig).catch_up(rig.ledger.read())


def on_disk(rig, node, step, action):
    def hook(reached, details):
        if reached == step and Path(details["folder"]).is_relative_to(rig.nodes[node].data_dir):
            action()

    return hook


def no_space():
    raise OSError(errno.ENOSPC, "No space left on device")


def flip(path: Path, offset: int) -> None:
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 4]), offset)


def spoil(path: Path, offset: int) -> None:
    """Damage that the pack can't mend, since its parity is gone too."""
    flip(path, offset)
    content = path.read_bytes()
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(len(content) - end_of_tiles(content)), end_of_tiles(content))
