"""What an epoch that ended during a save leaves on the disks."""

from pathlib import Path


def packs(rig):
    return {path for node in rig.nodes.values() for path in Path(node.data_dir).rglob("*.pack")}


def test_a_recovery_deletes_the_save_that_was_never_committed(rig):
    savers = rig.new_epoch()
    rig.save(savers, 3)
    committed = packs(rig)
    rig.secure(savers, 4)
    assert packs(rig) > committed
    rig.resume()
    assert packs(rig) == committed
    assert rig.resume()[1].iteration == 3
