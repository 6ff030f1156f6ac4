"""Failed saves and surplus copies go without a commit, but never a copy that a save needs."""

import json
import shutil
from pathlib import Path

import pytest

from nearhit.cluster import data_folder
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.state.disks import protocol
from nearhit.state.disks.peers import Peers
from nearhit.state.errors import SaveDelayed
from nearhit.state.packs import KEPT_FREE
from nearhit.state.records import by_pack
from nearhit.state.saves.leaving import jobs_that_need
from nearhit.state.saves.placement import disk_of
from tests.jobs.own_solver import check, launch, stirring
from tests.recon.jobs import wait_for
from tests.state import small_disks
from tests.state.rig import back_up, no_space, on_disk, recall, spoil


def packs(rig):
    return {*rig.folder.parent.glob("disks/*/state/*/*.pack")}


@pytest.mark.parametrize("first", [0, 2], ids=["before any save", "after one"])
def test_a_programs_failed_saves_leave_nothing(make_rig, hooks, first):
    rig, seen = make_rig("ab"), []

    def fail(state):
        state.wait(), seen.append(packs(rig))
        hooks.append(on_disk(rig, "n1", "pack.opened", no_space))
        for iteration in range(3, 6):
            state.save(iteration), state.wait(), seen.append(packs(rig))
        hooks.clear()
        state.save(6)

    check(launch(rig, 1, stirring(first, then=fail)), 0, first)
    assert len(seen) == 4 and all(each == seen[0] for each in seen)


def test_a_disk_that_was_away_loses_its_part_of_a_failed_save_and_can_be_drained(make_rig, hooks):
    rig = make_rig("ab")

    def fail(state):
        hooks.append(lambda step, _: step == "commit.started" and rig.stop("n1"))
        state.save(1), state.wait()
        hooks.clear()
        assert packs(rig)
        rig.start("n1"), rig.drain("n1")
        wait_for(lambda: not jobs_that_need(rig, rig.nodes["n1"]), "its release", 20)
        assert not packs(rig)
        state.save(2)

    check(launch(rig, 1, stirring(0, then=fail)), 0, 0)


def test_a_launch_deletes_an_unfinished_first_save_before_it_makes_its_own(make_rig, hooks):
    rig = make_rig("ab")

    def crash(step, _):
        if step == "commit.started":
            raise RuntimeError("a crash")

    hooks.append(crash)
    launch(rig, 1, stirring(1))
    hooks.clear()
    assert packs(rig)
    check(launch(rig, 1, stirring(0, then=lambda state: state.wait())), 0, 0)
    assert not packs(rig)


def test_a_save_that_a_restored_registry_has_lost_is_no_leftover(rig):
    restore = back_up(rig)
    rig.save(rig.new_epoch(), 10)
    before = packs(rig)
    restore()
    rig.new_epoch()
    rig.new_epoch()[0].clear_away(20, None)
    assert packs(rig) == before


@pytest.mark.parametrize("fate", ["took effect", "was lost", "arrives late"])
def test_a_commit_without_an_answer_keeps_its_packs_until_the_registry_has_ruled(
    rig, hooks, monkeypatch, fate
):
    savers, swap, held, late = rig.new_epoch(), rig.registry.swap, [], []
    savers[0].on_late_commit, savers[0]._ledger._patience = late.append, 0
    monkeypatch.setattr("nearhit.state.saves.saver._SETTLING_SECONDS", 0)
    first = rig.save(savers, 1)

    def silent(*request):
        if not held and fate == "took effect":
            swap(*request)
        held.append(request)
        raise RegistryUnavailable("no answer")

    with monkeypatch.context() as patch:
        patch.setattr(rig.registry, "swap", silent)
        for iteration in 2, 3, 4:
            with pytest.raises(SaveDelayed, match="registry"):
                rig.save(savers, iteration)
            savers[0].clear_away(iteration + 1, first)
            assert {path.name.split("-")[1] for path in packs(rig)} == {"1", "2"}
    running = rig.secure(savers, 2, "running")
    savers[0].clear_failed([3, 4], first)
    assert all(len(rig.holders(tile.pack)) == 2 for tile in running)
    assert any(rig.holders(json.loads(held[0][2])["saved"]["manifest"][2])) == bool(late)
    savers[0].clear_away(5, first)
    assert fate != "arrives late" or not swap(*held[0])
    last = 2 if fate == "took effect" else 1
    assert {path.name.split("-")[1] for path in packs(rig)} == {str(last)}
    assert [manifest.iteration for manifest in late] == [2] * (last == 2)
    assert rig.resume()[1].iteration == last


def test_no_election_finishes_a_commit_that_was_given_up(rig, hooks, monkeypatch):
    """The disks may be slow to delete it."""
    first = rig.save(savers := rig.new_epoch(), 1)
    hooks.append(lambda step, _: step == "commit.copies_checked" and no_space())
    with pytest.raises(OSError):
        rig.save(savers, 2)
    monkeypatch.setattr(savers[0], "_collect", lambda *_: None)
    savers[0].clear_away(3, first)
    assert recall(rig).finish_commit(rig.ledger.read()).saved.iteration == 1


@pytest.fixture
def thrice(make_rig):
    """A save whose only pack of tiles is on n0, n2 and one more disk, since n2 has been away."""
    rig = make_rig("abcd")
    manifest = rig.save([saver := rig.new_epoch()[0]], 1)
    rig.stop("n2"), saver.restore(manifest), rig.start("n2")
    [contents] = by_pack(manifest.tiles)
    [third] = {*rig.holders(contents.pack)} - {"n0", "n2"}
    return rig, saver, manifest, contents, third


def shed(rig, contents, name, keepers):
    disks = [disk_of(rig.nodes[each]) for each in keepers]
    order = protocol.Shed(contents.pack, contents.extents(), disks)
    Peers(rig.secret, rig.ledger.read().run, 1).call(disk_of(rig.nodes[name]), order, 30)


@pytest.mark.parametrize("is_tight", [False, True])
def test_a_third_copy_goes_as_soon_as_room_is_short(thrice, monkeypatch, is_tight):
    rig, saver, manifest, contents, third = thrice
    size = 0 if is_tight else 1 << 40
    small_disks.limit(monkeypatch.setattr, rig.folder.parent / "disks", lambda _: size)
    saver.restore(manifest)
    assert {*rig.holders(contents.pack)} == {"n0", "n2", *[third] * (not is_tight)}


@pytest.mark.parametrize("fault", [None, "is damaged", "is emptied", "is down", "drains"])
def test_however_late_the_order_it_stays_unless_two_others_are_sound(thrice, fault):
    rig, _, _, contents, third = thrice
    path = rig.store("n2").folder / contents.pack
    match fault:
        case "is damaged":
            spoil(path, contents.tiles[0].offset)
        case "is emptied":
            path.unlink()
        case "is down":
            rig.stop("n2", noticed=False)
        case "drains":
            rig.drain("n2")
    shed(rig, contents, third, ["n0", "n2"])
    assert (third in rig.holders(contents.pack)) == bool(fault)


def test_two_disks_never_both_delete_on_each_others_word(thrice, hooks):
    rig, _, _, contents, third = thrice

    def meanwhile():
        hooks.clear()
        shed(rig, contents, "n2", ["n0", third])

    hooks.append(on_disk(rig, third, "collect.deleting", meanwhile))
    shed(rig, contents, third, ["n0", "n2"])
    assert rig.holders(contents.pack) == ["n0", "n2"]


@pytest.mark.parametrize("obstacle", [None, "a copy is damaged", "the node has returned"])
def test_a_departed_nodes_copies_go_once_the_others_are_sound(make_rig, request, obstacle):
    rig = make_rig("aaaa")
    pack = (tile := rig.save(rig.new_epoch()[3:], 1).tiles[0]).pack
    rig.stop("n3")
    (rig.folder / "nodes").mkdir(exist_ok=True)
    left = Path(shutil.move(rig.nodes["n3"].data_dir, rig.folder / "nodes/n3"))
    savers, manifest = rig.resume()
    if obstacle == "a copy is damaged":
        spoil(rig.store(rig.holders(pack)[0]).folder / pack, tile.offset)
    elif obstacle:
        request.addfinalizer(data_folder.lock(left / "lock", "").close)
    savers[0].clear_away(2, manifest)
    savers[0]._departed._collecting.join()
    assert any(left.rglob(pack)) == bool(obstacle)


def test_copies_that_share_a_file_are_restored_as_links(make_rig):
    rig = make_rig("aaa")
    for saver in (savers := rig.new_epoch()):
        saver.shares_files = True
    rig.save(savers, 1)
    before = {path.stat().st_ino for path in packs(rig)}
    rig.stop("n1")
    _, manifest = rig.resume()
    assert all(len(rig.holders(tile.pack)) == 2 for tile in manifest.tiles)
    assert {path.stat().st_ino for path in packs(rig)} == before


def test_no_pack_takes_the_room_that_is_kept_for_the_registry(rig, monkeypatch):
    small_disks.limit(monkeypatch.setattr, rig.folder.parent / "disks", lambda _: KEPT_FREE)
    with pytest.raises(SaveDelayed, match="No space left"):
        rig.save(rig.new_epoch(), 1)
