"""Between saves, the last one gets its second copies back."""

import pytest

from nearhit.state.saves.guard import CopyGuard


@pytest.fixture
def guarded(make_rig):
    """n0 solves alone, so the other disks are those of spares."""
    rig = make_rig("aaa")
    saver = rig.new_epoch()[0]
    manifest = rig.save([saver], 1)
    guard = CopyGuard(saver)
    guard.follow(manifest)
    guard.look(0)
    packs = [manifest.tiles[0].pack, rig.ledger.read().saved.manifest.pack]
    assert [rig.holders(pack) for pack in packs] == [["n0", "n1"]] * 2
    return rig, guard, lambda: [rig.holders(pack) for pack in packs]


def test_a_lost_holder_is_replaced_at_once(guarded):
    rig, guard, holders = guarded
    rig.wipe("n1")
    guard.look(1)
    assert (holders(), guard.problem) == ([["n0", "n2"]] * 2, "")
    rig.wipe("n0")
    rig.resume(repair=False)


def test_a_holder_that_is_back_with_an_empty_disk_before_anyone_looks(guarded):
    rig, guard, holders = guarded
    rig.wipe("n1")
    rig.start("n1")
    guard.look(1)
    assert [len(nodes) for nodes in holders()] == [2, 2]


def test_files_that_vanish_from_a_node_that_stays_up(guarded):
    rig, guard, holders = guarded
    for path in rig.store("n1").folder.glob("*.pack"):
        path.unlink()
    guard.look(31)
    assert [len(nodes) for nodes in holders()] == [2, 2]


def test_without_a_second_disk_the_user_is_told_until_one_joins(guarded):
    rig, guard, holders = guarded
    rig.wipe("n1")
    rig.wipe("n2")
    guard.look(1)
    assert "not on two disks" in guard.problem and not guard.lost
    rig.start("n2")
    guard.look(1.25)
    assert (holders(), guard.problem) == ([["n0", "n2"]] * 2, "")


def test_with_both_copies_gone_it_asks_for_a_new_save(guarded):
    rig, guard, _ = guarded
    rig.wipe("n0")
    rig.wipe("n1")
    guard.look(1)
    assert guard.lost
