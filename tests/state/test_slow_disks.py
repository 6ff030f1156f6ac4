"""Saves go round a disk that is far slower than others, but only if others can stand in."""

import threading
from pathlib import Path

import numpy as np
import pytest

from nearhit.state import packs
from nearhit.state.disks import service
from nearhit.state.errors import SaveDelayed
from tests.state import rig as rigs
from tests.state.rig import no_space, on_disk

TILES = {str(n): np.random.default_rng(n).bytes(packs.BLOCK_SIZE) for n in range(6)}


@pytest.fixture
def slow_down(monkeypatch, hooks):
    """By a clock of each thread's own, blocks take 10 ms, or 1 s on the disks that are named."""
    clock = threading.local()
    monkeypatch.setattr(packs, "awake", lambda: getattr(clock, "now", 0.0))

    def slow_down(*nodes):
        def hook(step, details):
            if step == "pack.writing":
                is_slow = Path(details["folder"]).parents[1].name in nodes
                clock.now = packs.awake() + (1.0 if is_slow else 0.01)

        rigs.hooks.append(hook)

    return slow_down


def holders_of_a_save(saver, iteration=1):
    manifest = saver.commit(
        iteration, saver.secure_all(saver.stage_all(iteration, TILES, None)), b""
    )
    saver.load(manifest, loaded := {name: bytearray(len(tile)) for name, tile in TILES.items()})
    assert loaded == TILES
    return set(manifest.tiles[0].holders)


def test_a_slow_partner_is_passed_by_and_keeps_no_part_of_the_pack(make_rig, slow_down):
    rig = make_rig("abcd")
    saver, *_ = rig.new_epoch()
    slow_down("n2")
    rigs.hooks.append(in_turn("n0", "n2"))
    holders = holders_of_a_save(saver)
    assert len(holders) == 2 and "n0" in holders and "n2" not in holders
    assert saver.slow_disks == ["n2"]


def in_turn(first, second):
    """A hook by which the second disk begins once the first is done, so both rates are known."""
    done = threading.Event()

    def hook(step, details):
        node = Path(details.get("folder", "/a/b/c")).parents[1].name
        if (step, node) == ("pack.durable", first):
            done.set()
        if (step, node) == ("pack.writing", second):
            done.wait(5)

    return hook


def test_a_node_whose_own_disk_is_slow_sends_both_copies_away(make_rig, slow_down):
    saver, *_ = make_rig("abcd").new_epoch()
    slow_down("n0")
    rigs.hooks.append(in_turn("n2", "n0"))
    holders = holders_of_a_save(saver)
    assert len(holders) == 2 and "n0" not in holders and saver.slow_disks == ["n0"]


def test_a_node_stages_on_its_slow_disk_only_once(make_rig, slow_down):
    saver, *_ = make_rig("abcd").new_epoch(memory=0)
    slow_down("n0")
    assert "n0" in holders_of_a_save(saver, 1)
    assert "n0" not in holders_of_a_save(saver, 2) and saver.slow_disks == ["n0"]


@pytest.mark.parametrize(("hosts", "slow"), [("ab", ["n1"]), ("abcd", ["n0", "n1", "n2", "n3"])])
def test_slow_disks_are_used_if_there_are_no_better(make_rig, slow_down, hosts, slow):
    saver, *_ = make_rig(hosts).new_epoch()
    slow_down(*slow)
    assert "n0" in holders_of_a_save(saver) and not saver.slow_disks


def test_a_slow_disk_is_used_after_all_if_the_others_are_full(make_rig, slow_down):
    rig = make_rig("abcd")
    saver, *_ = rig.new_epoch()
    slow_down("n2")
    rigs.hooks.append(in_turn("n0", "n2"))
    rigs.hooks.extend(on_disk(rig, node, "pack.opened", no_space) for node in ("n1", "n3"))
    assert holders_of_a_save(saver) == {"n0", "n2"}


def test_a_node_stages_on_its_slow_disk_again_if_the_others_have_filled(make_rig, slow_down):
    rig = make_rig("abc")
    saver, *_ = rig.new_epoch(memory=0)
    slow_down("n0")
    holders_of_a_save(saver, 1)
    rigs.hooks.append(on_disk(rig, "n1", "pack.opened", no_space))
    with pytest.raises(SaveDelayed):
        holders_of_a_save(saver, 2)
    assert holders_of_a_save(saver, 3) == {"n0", "n2"}


def blocks_written_to(node):
    written = []

    def hook(step, details):
        if step == "pack.writing" and Path(details["folder"]).parents[1].name == node:
            written.append(details["pack"])

    rigs.hooks.append(hook)
    return written


def holders_after_a_repair(rig, manifest):
    leader, *_ = rig.new_epoch()
    leader.repair(manifest)
    return set(rig.holders(manifest.tiles[0].pack))


def a_save_of(saver):
    return saver.commit(1, saver.secure_all(saver.stage_all(1, TILES, None)), b"")


@pytest.mark.parametrize("slow", ["n1", "n3"])
def test_a_lost_copy_is_not_restored_onto_a_disk_that_proves_slow(make_rig, slow_down, slow):
    rig = make_rig("abcd")
    manifest = a_save_of(rig.new_epoch()[0])
    rig.wipe("n2")
    slow_down(slow)
    assert holders_after_a_repair(rig, manifest) == {"n0", "n1", "n3"} - {slow}


@pytest.mark.parametrize("lost", ["n0", "n1"])
def test_a_later_epoch_writes_nothing_to_a_disk_that_is_known_to_be_slow(make_rig, slow_down, lost):
    rig = make_rig("abcd")
    slow_down("n2")
    rigs.hooks.append(in_turn("n0", "n2"))
    manifest = a_save_of(rig.new_epoch()[0])
    assert manifest.tiles[0].holders == ("n0", "n1")
    rig.wipe(lost)
    leader, *_ = rig.new_epoch()
    leader.go_round({"n2"} if lost == "n0" else ())  # as the team tells a new leader
    written = blocks_written_to("n2")
    leader.repair(manifest)
    assert not written and set(rig.holders(manifest.tiles[0].pack)) == {"n0", "n1", "n3"} - {lost}


def test_a_node_does_not_stage_on_its_slow_disk_again_in_a_later_epoch(make_rig, slow_down):
    rig = make_rig("abcd")
    slow_down("n0")
    holders_of_a_save(rig.new_epoch(memory=0)[0], 1)
    assert "n0" not in holders_of_a_save(rig.new_epoch(memory=0)[0], 2)


@pytest.mark.parametrize(("slow", "full"), [(["n1", "n3"], []), (["n1"], ["n3"]), (["n3"], ["n1"])])
def test_a_lost_copy_goes_to_a_slow_disk_if_there_is_no_better(make_rig, slow_down, slow, full):
    rig = make_rig("abcd")
    manifest = a_save_of(rig.new_epoch()[0])
    rig.wipe("n2")
    slow_down(*slow)
    rigs.hooks.extend(on_disk(rig, node, "pack.opened", no_space) for node in full)
    assert len(holders_after_a_repair(rig, manifest)) == 2


def test_commits_do_not_wait_for_a_repair_to_read_a_slow_disk(make_rig, monkeypatch):
    rig, read = make_rig("abcd"), []
    manifest = a_save_of(rig.new_epoch()[0])
    monkeypatch.setattr(
        service, "is_intact", lambda store, *_: not read.append(store.data_dir.name)
    )
    leader, *_ = rig.new_epoch()
    leader.go_round({"n2"})
    leader.repair(manifest)
    assert "n2" not in read
    leader.scrub(manifest)
    assert "n2" in read
