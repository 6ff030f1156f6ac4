import shutil

import pytest

from nearhit.cluster.membership.member import Member
from nearhit.state.disks import protocol
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.store import PackStore
from nearhit.state.errors import SaveDelayed
from nearhit.state.saves.placement import disk_of


def test_a_disk_is_not_silent_because_a_regrouping_cancelled_the_call_to_it():
    def cancelled(*_):
        peers.close()
        peers.reopen()
        raise OSError("the connection was closed")

    peers = Peers(b"secret", "job.0", 1)
    peers.call = cancelled
    with pytest.raises(SaveDelayed):
        peers.broadcast(protocol.List({}), [disk_of(Member(name="a"))])
    assert not peers.silent


def test_a_branch_hears_only_of_its_own_disks_packs(monkeypatch):
    disks = [protocol.Disk(f"n{n}", f"disk{n}", "host", ("", n)) for n in range(100)]
    peers, heard = Peers(b"", "job.0", 1), []

    def call(disk, relay, *_):
        ids = {each.id for each in (disk, *relay.onward)}
        operation = relay.operation
        by_disk = operation.verify if isinstance(operation, protocol.List) else operation.unneeded
        heard.append(by_disk.keys() == ids)
        return protocol.Done({each: [] for each in ids})

    monkeypatch.setattr(peers, "call", call)
    peers.broadcast(protocol.Collect(1, {disk.id: ["old"] for disk in disks}, None, 0), disks)
    peers.broadcast(protocol.List({disk.id: {} for disk in disks}), disks)
    assert len(heard) > 2 and all(heard)


def test_a_slow_collection_spares_a_copy_that_was_restored_meanwhile(rig, monkeypatch):
    savers = rig.new_epoch()
    data = rig.secure(savers, 0, "data")
    pack, keep_receipt = data[0].pack, PackStore.keep_receipt
    source = rig.store(rig.holders(pack)[0]).folder / pack
    (slow,) = rig.nodes.keys() - rig.holders(pack)

    def stall(store, receipt):
        if store.folder == rig.store(slow).folder:
            shutil.copy(source, store.folder)
        return keep_receipt(store, receipt)

    monkeypatch.setattr(PackStore, "keep_receipt", stall)
    rig.save(savers, 1, data)
    assert slow in rig.holders(pack)
