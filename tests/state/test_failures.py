"""Crashes at every step, and disks, wires and leaders that misbehave."""

import itertools
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import get_args

import numpy as np
import pytest
from msgspec.structs import replace

from nearhit.state import steps
from nearhit.state.disks import peers, protocol
from nearhit.state.disks.store import PackStore
from nearhit.state.errors import Fenced, SaveDelayed, StateLost
from nearhit.state.saves.upkeep import available
from nearhit.wire import WireError, WireTimeout
from nearhit.wire.connection import Connection
from tests.state.rig import JOB, flip, no_space, on_disk, rows_at, spoil


class Crash(WireError):
    """Ends an agent's connection without a reply, and a worker's call without a result."""


def crash_at(rig, hooks, position, victim):
    """From the step at `position` on, `victim`'s disk is gone and no worker takes another step."""
    count = itertools.count()
    passed = []

    def hook(step, details):
        number = next(count)
        if number == position:
            passed.append(step)
            rig.stop(victim, noticed=False)
        if number >= position:
            raise Crash
        passed.append(step)

    hooks.append(hook)
    return passed


@pytest.mark.parametrize("victim", ["n0", "n1"])
def test_a_crash_at_any_step_of_a_save_and_another_after_recovery(make_rig, hooks, victim):
    seen = set()
    for position in itertools.count():
        rig = make_rig("aaaa")
        savers = rig.new_epoch()
        data = rig.secure(savers[:1], 0, "data")
        rig.save(savers[:2], 10, data)
        passed = crash_at(rig, hooks, position, victim)
        with suppress(Crash, SaveDelayed, StateLost):
            rig.save(savers[:2], 20, data)
        hooks.clear()
        seen.update(passed)
        rig.wipe(victim)
        expected = 20 if "commit.swapped" in passed else 10
        assert rig.resume()[1].iteration == expected, passed

        rig.wipe(rig.holders(data[0].pack)[position % 2])
        assert rig.resume()[1].iteration == expected, passed
        rig.close()
        if len(passed) <= position:
            break
    saving = ("pack.", "save.", "commit.", "collect.")
    assert seen == {step for step in get_args(steps.Step) if step.startswith(saving)}


def test_a_crash_at_any_step_of_recovery(make_rig, hooks):
    """The recovering workers die, and so does the spare that is taking second copies."""
    seen = set()
    for position in itertools.count():
        rig = make_rig("aaaa")
        rig.save(rig.new_epoch()[:1], 10)
        rig.wipe("n2")
        passed = crash_at(rig, hooks, position, "n1")
        with suppress(Crash, SaveDelayed, StateLost):
            rig.resume()
        hooks.clear()
        seen.update(passed)
        rig.wipe("n1")
        _, manifest = rig.resume()
        assert manifest.iteration == 10
        assert rig.holders(manifest.tiles[0].pack) == ["n0", "n3"]
        rig.close()
        if len(passed) <= position:
            break
    assert seen >= {s for s in get_args(steps.Step) if s.startswith(("recover.", "repair."))}


def test_no_save_is_acknowledged_or_collected_before_both_copies_are_synced(rig, hooks):
    events = []
    hooks.append(lambda step, details: events.append((step, details.get("pack"))))
    savers = rig.new_epoch()
    rig.save(savers, 1)
    events.clear()
    rig.save(savers, 2)
    secured = [(index, pack) for index, (s, pack) in enumerate(events) if s == "save.secured"]
    assert len(secured) == 4
    for index, pack in secured:
        assert events[:index].count(("pack.durable", pack)) == 2
    order = [step for step, _ in events]
    assert secured[-1][0] < order.index("commit.swapped") < order.index("collect.deleting")


@pytest.mark.parametrize("step", ["commit.started", "commit.copies_checked", "commit.swapped"])
def test_a_paused_leader_cannot_harm_the_next_epoch(rig, hooks, step):
    old = rig.new_epoch()
    data = rig.secure(old, 0, "data")
    rig.save(old, 10, data)

    def overtake(reached, _):
        if reached == step:
            hooks.clear()
            rig.save(rig.resume()[0], 20, data)

    hooks.append(overtake)
    if step == "commit.swapped":
        rig.save(old, 15, data)
    else:
        with pytest.raises(Fenced):
            rig.save(old, 30, data)
    assert rig.resume()[1].iteration == 20


def test_stores_refuse_an_old_epoch_even_after_a_restart(rig):
    old = rig.new_epoch()
    rig.save(old, 1)
    staged = old[0].stage(2, rows_at(2), None)
    rig.resume()
    rig.stop("n1"), rig.start("n1")
    with pytest.raises(Fenced):
        old[0].secure(staged)
    assert rig.holders(staged.pack) == []


def test_a_disk_restored_from_an_old_copy_counts_only_for_what_it_holds(rig, tmp_path):
    savers = rig.new_epoch()
    rig.save(savers, 1)
    disk = rig.nodes["n1"].data_dir
    shutil.copytree(disk, tmp_path / "backup")
    data = rig.secure(savers, 0, "data")
    rig.save(savers, 2, data)
    rig.stop("n1")
    shutil.rmtree(disk)
    shutil.copytree(tmp_path / "backup", disk)
    rig.start("n1")

    rig.save(savers, 3, data)  # no new epoch: the commit itself restores the carried tiles
    assert all(len(rig.holders(tile.pack)) == 2 for tile in data)
    rig.wipe("n0")
    assert rig.resume()[1].iteration == 3


def test_another_disk_at_a_partners_address_is_not_that_partner(make_rig):
    rig = make_rig("aa")
    rig.nodes["n1"] = replace(rig.nodes["n1"], agent=rig.nodes["n0"].agent)
    with pytest.raises(SaveDelayed, match="n1: another disk"):
        rig.save(rig.new_epoch(), 1)


def test_different_damage_in_both_copies_is_mended(rig):
    manifest = rig.save(rig.new_epoch()[:1], 1)
    for node, tile in zip(["n0", "n1"], manifest.tiles, strict=False):
        spoil(rig.store(node).folder / tile.pack, tile.offset + 17)
    rig.resume()
    rig.wipe("n1")
    rig.resume()


@pytest.mark.parametrize("damage", ["header", "truncated", "manifest"])
def test_a_damaged_copy_is_passed_over_and_replaced(rig, damage):
    manifest = rig.save(rig.new_epoch()[:1], 1)
    tile = rig.ledger.read().saved.manifest if damage == "manifest" else manifest.tiles[-1]
    path = rig.store("n0").folder / tile.pack
    if damage == "truncated":
        path.write_bytes(path.read_bytes()[: tile.offset])
    elif damage == "header":
        flip(path, 12)
    else:
        spoil(path, tile.offset)
    rig.resume()
    rig.wipe("n1")
    rig.resume()


def test_a_tile_damaged_in_both_copies_is_refused_by_name(rig):
    savers = rig.new_epoch()
    rig.save(savers[:1], 1)
    tile = rig.save(savers[:1], 2).tiles[3]
    for node in tile.holders:
        spoil(rig.store(node).folder / tile.pack, tile.offset)
    with pytest.raises(StateLost, match=r"(?s)iteration 2.*x/0 to x/5 .*n0 and n1.*checksum"):
        rig.resume()


def test_losing_both_holders_is_refused_until_one_returns(rig):
    rig.save(rig.new_epoch(), 1)
    rig.stop("n1"), rig.stop("n2")
    what = "2 tiles from x/1 to x/4 (saved on n1 and n2)"
    assert available(rig, JOB, rig.ledger.read(), [rig.nodes["n0"]]) == [what]
    with pytest.raises(StateLost) as refusal:
        rig.resume()
    assert what in str(refusal.value)
    rig.start("n2")
    assert rig.resume()[1].iteration == 1


def test_holders_that_are_slow_to_answer_have_not_lost_the_save(rig, monkeypatch):
    """Two losses in a row would stop the job."""
    rig.save(rig.new_epoch()[:1], 1)
    saver, record = rig.new_epoch()[2], rig.ledger.read()

    def too_slow(*_):
        raise WireTimeout("nothing moved for 2 s")

    with monkeypatch.context() as patch:
        patch.setattr(peers.Connection, "open", too_slow)
        with pytest.raises(TimeoutError, match="too slow"):
            saver.open_saved(record)
        assert available(rig, JOB, record, [rig.nodes["n0"]])
    assert rig.resume()[1].iteration == 1


@pytest.mark.parametrize("slow", [["n0"], ["n0", "n1"]])
def test_a_load_takes_the_other_copy_or_waits_for_a_holder_that_is_slow_to_accept(
    rig, monkeypatch, slow
):
    rig.save(rig.new_epoch()[:1], 1)
    saver, record, connect = rig.new_epoch()[2], rig.ledger.read(), Connection.open

    def slowly(address, *more):
        if address in [rig.nodes[name].agent for name in slow] and time.monotonic() < until:
            raise WireTimeout("nothing moved for 2 s")
        return connect(address, *more)

    monkeypatch.setattr(peers.Connection, "open", slowly)
    until = time.monotonic() + 0.4
    manifest = saver.open_saved(record, saver.read_manifest(record))
    until = time.monotonic() + 0.4
    saver.load(manifest, loaded := {name: 0 * row for name, row in rows_at(1).items()})
    np.testing.assert_equal(loaded, rows_at(1))


def test_a_save_is_not_committed_if_a_tile_that_it_carries_over_is_gone(make_rig):
    rig = make_rig("aaaa")
    savers = rig.new_epoch()
    data = rig.secure(savers[2:3], 0, "data")
    rig.wipe("n2"), rig.wipe("n0")
    with pytest.raises(StateLost, match="no disk holds 6 tiles from data/0"):
        rig.save(savers[:1], 1, data)
    assert rig.ledger.read().saved is None


def test_a_tile_damaged_on_the_wire_is_not_acknowledged(make_rig, monkeypatch):
    rig = make_rig("aa")
    (saver, _) = rig.new_epoch()
    staged = saver.stage(1, rows_at(1), None)
    send = protocol.send

    def noisy(connection, message, *data):
        send(connection, message, *(bytes([part[0] ^ 1]) + bytes(part[1:]) for part in data))

    with monkeypatch.context() as patch:
        patch.setattr(protocol, "send", noisy)
        with pytest.raises(SaveDelayed, match="n1: a tile was damaged on its way"):
            saver.secure(staged)
    assert rig.holders(staged.pack) == ["n0"]
    saver.commit(1, saver.secure(staged), b"meta 1")
    rig.wipe("n0")
    rig.resume(repair=False)


def test_a_damaged_message_is_not_obeyed(rig, monkeypatch):
    savers = rig.new_epoch()
    data = rig.secure(savers, 0, "data")
    name, send = data[0].pack.encode(), Connection.send

    def noisy(self, header, message, *rest):
        if b"Collect" in message:
            message = message.replace(name, name[:-1] + b"j")
        send(self, header, message, *rest)

    monkeypatch.setattr(Connection, "send", noisy)
    rig.save(savers, 1, data)
    rig.resume(repair=False)


def test_a_damaged_list_of_tiles_is_not_committed(rig):
    savers = rig.new_epoch()
    first, *rest = rig.secure(savers, 1)
    with pytest.raises(SaveDelayed, match="damaged"):
        savers[0].commit(1, [replace(first, offset=first.offset ^ 4096), *rest], b"")
    assert rig.ledger.read().saved is None


@pytest.mark.parametrize("step", ["pack.opened", "pack.writing", "pack.written"])
@pytest.mark.parametrize("full", ["n0", "n1"])
@pytest.mark.parametrize("memory", [0, 1 << 20])
def test_a_full_disk_is_bypassed_or_else_named(rig, hooks, step, full, memory):
    savers = rig.new_epoch(memory=memory)
    hooks.append(on_disk(rig, full, step, no_space))
    manifest = rig.save(savers, 1)
    assert all(set(tile.holders) == set(rig.nodes) - {full} for tile in manifest.tiles)

    hooks.append(on_disk(rig, "n2", step, no_space))
    with pytest.raises(SaveDelayed, match="n2: No space left"):
        rig.save(savers, 2)
    assert not list(rig.folder.parent.rglob("*.part"))
    hooks.clear()
    assert rig.resume()[1].iteration == 1


def test_tiles_that_can_be_staged_nowhere_are_safe_before_the_solver_goes_on(rig, hooks):
    saver, tiles = rig.new_epoch(memory=0)[0], rows_at(1)
    hooks.append(on_disk(rig, "n0", "pack.opened", no_space))
    packs = saver.stage_all(1, tiles, None)
    for tile in tiles.values():
        tile[:] = 0
    saver.commit(1, saver.secure_all(packs), b"meta 1")
    rig.wipe("n1")
    rig.resume(repair=False)


def test_a_failed_other_host_is_not_replaced_by_a_copy_on_this_one(make_rig, hooks):
    rig = make_rig("aab")
    hooks.append(on_disk(rig, "n2", "pack.opened", no_space))
    with pytest.raises(SaveDelayed, match="n2: No space left"):
        rig.save(rig.new_epoch(), 1)


@pytest.fixture
def stalled(rig, hooks):
    """A `secure` whose partner's disk has stopped answering."""
    stuck, released = threading.Event(), threading.Event()
    hooks.append(on_disk(rig, "n1", "pack.written", lambda: (stuck.set(), released.wait())))
    (saver, *_) = rig.new_epoch()

    def start():
        future = pool.submit(saver.secure, saver.stage(1, rows_at(1), None))
        assert stuck.wait(30)
        return saver, future

    with ThreadPoolExecutor(1) as pool:
        yield start
        released.set()


def test_a_stalled_partner_is_replaced(stalled, monkeypatch):
    monkeypatch.setattr(peers, "STALL_SECONDS", 2.0)
    _, future = stalled()
    assert future.result(30)[0].holders == ("n0", "n2")


@pytest.mark.parametrize("step", ["pack.writing", "pack.written"])
def test_a_stalled_own_disk_is_passed_by_and_never_keeps_a_wrong_copy(
    rig, hooks, monkeypatch, step
):
    monkeypatch.setattr(peers, "STALL_SECONDS", 2.0)
    released, stalls = threading.Event(), itertools.count()
    passed = itertools.count(-1 if step == "pack.writing" else 0)  # the header gets through

    def stall():
        if next(passed) >= 0 and not released.is_set():
            next(stalls), released.wait()

    hooks.append(on_disk(rig, "n0", step, stall))
    (saver, *_) = rig.new_epoch()
    first = rig.secure([saver], 1)
    assert rig.secure([saver], 2)[0].holders in [("n1", "n2"), ("n2", "n1")]
    assert next(stalls) == 1
    released.set()
    while list(rig.store("n0").folder.glob("*.part")):
        time.sleep(0.01)
    saver.commit(1, first, b"meta 1")
    assert ("n0" in rig.holders(first[0].pack)) == (step == "pack.written")
    rig.resume()


@pytest.mark.parametrize("noticed", [False, True])
def test_a_silent_agent_is_not_waited_for_at_every_commit(rig, monkeypatch, noticed):
    savers = rig.new_epoch()
    rig.stop("n2", noticed)
    called = []
    call = peers.Peers.call

    def counted(self, disk, *arguments):
        called.append(disk.node)
        return call(self, disk, *arguments)

    monkeypatch.setattr(peers.Peers, "call", counted)
    for iteration in (1, 2, 3):
        rig.save(savers, iteration)
    assert called.count("n2") == (0 if noticed else 1)
    rig.wipe("n0")
    assert rig.resume(repair=False)[1].iteration == 3


def test_a_stalled_save_says_what_it_waits_for_and_can_be_cancelled(stalled, monkeypatch):
    monkeypatch.setattr(peers, "STALL_SECONDS", 600.0)
    saver, future = stalled()
    deadline = time.monotonic() + 30
    while saver.waiting_for != "the disk of n1":
        assert time.monotonic() < deadline
        time.sleep(0.01)
    saver.close()
    with pytest.raises(SaveDelayed, match="cancelled"):
        future.result(30)


def test_a_save_says_that_it_waits_for_disks_while_they_delete_older_ones(rig, monkeypatch):
    savers, waits = rig.new_epoch(), []
    monkeypatch.setattr(PackStore, "collect", lambda *_: waits.append(savers[0].waiting_for))
    rig.save(savers, 1)
    assert set(waits) == {"the nodes' disks to delete older saves"}


def test_a_commit_waits_for_a_running_repair_and_a_late_repair_does_no_harm(rig, hooks):
    savers = rig.new_epoch()
    data = rig.secure(savers, 0, "data")
    rig.save(savers, 1, data)
    rig.wipe("n2")
    savers, manifest = rig.resume(repair=False)
    tiles = [*rig.secure(savers, 2), *data]
    order, commits = [], []

    def commit_meanwhile(step, _):
        order.append(step)
        if step == "repair.started" and not commits:
            commits.append(pool.submit(savers[0].commit, 2, tiles, b"meta 2"))
            time.sleep(0.1)

    with ThreadPoolExecutor(1) as pool:
        hooks.append(commit_meanwhile)
        savers[0].repair(manifest)
        commits[0].result()
    assert order.index("repair.finished") < order.index("commit.started")
    savers[0].repair(manifest)
    assert rig.holders(manifest.tiles[0].pack) == []
    rig.wipe("n0")
    assert rig.resume(repair=False)[1].iteration == 2
