"""A record that has gone back deletes nothing, and is brought up to what the disks hold."""

import errno
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from nearhit.recon.job.parts import Parts
from nearhit.state.disks.service import StateService
from nearhit.state.errors import Fenced
from nearhit.state.ledger import finding_key
from nearhit.state.saves.idle_guard import IdleGuard
from nearhit.state.saves.upkeep import delete_saves, discard
from tests.state.rig import JOB, back_up, flip, recall


def test_the_newest_save_and_its_geometry_come_back(rig):
    restore, key = back_up(rig), finding_key(rig.ledger.read().run, "settled")
    rig.registry.swap(key, 0, b"geometry")
    for iteration in (1, 2, 3):
        rig.save(savers := rig.new_epoch(), iteration)
    restore()
    flip(next(rig.store("n0").folder.glob("*.receipt")), 40)
    record = recall(rig).catch_up(rig.ledger.read())
    assert (record.saves, rig.registry.get(key).value) == ([1, 2, 3], b"geometry")
    assert recall(rig).catch_up(record) == record
    with pytest.raises(Fenced):
        rig.save(savers, 4)
    assert rig.resume()[1].iteration == 3


def test_an_alias_that_a_command_adds_during_an_epoch_reaches_the_disks(rig):
    run = rig.ledger.read().run
    rig.registry.swap(finding_key(run, "settled"), 0, b"geometry")
    rig.save(savers := rig.new_epoch(), 1)
    rig.registry.swap(finding_key(run, "alias"), 0, b"another id")
    rig.save(savers, 2)
    assert [recall(rig).finding(run, name) for name in ("settled", "alias")] == [
        b"geometry",
        b"another id",
    ]


def commit_without_receipts(rig, hooks, savers, iteration):
    def stop(step, _):
        if step == "commit.swapped":
            raise KeyboardInterrupt

    hooks.append(stop)
    with pytest.raises(KeyboardInterrupt):
        rig.save(savers, iteration)
    hooks.clear()


@pytest.mark.parametrize("shown_by", ["a command", "a new epoch"])
def test_a_save_that_missed_its_receipts_gets_them_before_it_is_relied_on(rig, hooks, shown_by):
    restore = back_up(rig)
    rig.save(savers := rig.new_epoch(), 1)
    commit_without_receipts(rig, hooks, savers, 2)
    if shown_by == "a command":
        recall(rig).catch_up(rig.ledger.read())
    else:
        rig.resume()
    restore()
    recall(rig).catch_up(rig.ledger.read())
    assert rig.resume()[1].iteration == 2


def test_a_disk_that_cannot_take_the_receipt_keeps_the_save_before(rig, monkeypatch):
    restore, rename = back_up(rig), Path.rename
    old = rig.save(savers := rig.new_epoch(), 1)

    def fail_for_receipts(path, target):
        if target.suffix == ".receipt":
            raise OSError(errno.EIO, "Input/output error")
        return rename(path, target)

    monkeypatch.setattr(Path, "rename", fail_for_receipts)
    rig.save(savers, 2)
    assert {len(rig.holders(tile.pack)) for tile in old.tiles} == {2}
    restore()
    recall(rig).catch_up(rig.ledger.read())
    assert rig.resume()[1].iteration == 2


@pytest.mark.parametrize("registry", ["restored", "lost"])
def test_a_commit_outlasts_the_loss_of_its_receipts_and_of_the_registry(rig, hooks, registry):
    restore = back_up(rig)
    rig.save(savers := rig.new_epoch(copies=3), 1)
    commit_without_receipts(rig, hooks, savers, 2)
    if registry == "restored":
        restore()
        recall(rig).catch_up(rig.ledger.read())
    else:
        rig.ledger.delete()
        (disks := recall(rig)).adopt(disks.later_runs(None)[0].run, None)
        rig.ledger.create(b"spec")
    savers, manifest = rig.resume()
    assert (manifest.iteration, savers[0].copies) == (2, 3)


def test_a_disk_that_a_save_has_filled_takes_its_receipt_and_frees_the_save_before(
    rig, hooks, monkeypatch
):
    restore, really_open = back_up(rig), os.open
    old = rig.save(savers := rig.new_epoch(), 1)

    def open_no_new_file(path, flags, *more, **named):
        if flags & os.O_CREAT and not os.path.exists(path):
            raise OSError(errno.ENOSPC, "No space left on device")
        return really_open(path, flags, *more, **named)

    with monkeypatch.context() as patch:
        hooks.append(
            lambda step, _: step == "commit.swapped" and patch.setattr(os, "open", open_no_new_file)
        )
        rig.save(savers, 2)
    assert not any(rig.holders(tile.pack) for tile in old.tiles)
    restore()
    recall(rig).catch_up(rig.ledger.read())
    assert rig.resume()[1].iteration == 2


def test_a_save_of_iteration_0_in_a_later_epoch_gets_its_own_receipt(rig):
    restore = back_up(rig)
    rig.save(rig.new_epoch(), 0)
    rig.save(rig.resume()[0], 0)
    last = rig.ledger.read().saved
    restore()
    assert recall(rig).catch_up(rig.ledger.read()).saved == last


def restore_without_receipts(rig):
    rig.save(savers := rig.new_epoch(), 1)
    restore = back_up(rig)
    for iteration in (2, 3, 4):
        rig.save(savers, iteration)
    restore()
    for name in rig.nodes:
        for receipt in list(rig.store(name).folder.glob("*.receipt")):
            receipt.unlink()


def test_so_do_saves_without_receipts_as_0_2_0_made_them(rig):
    restore_without_receipts(rig)
    recall(rig).catch_up(rig.ledger.read())
    assert rig.resume()[1].iteration == 4


@pytest.mark.parametrize("fault", ["a tile is lost", "a manifest is changed"])
def test_but_not_one_that_is_incomplete_or_damaged(rig, fault):
    restore_without_receipts(rig)
    packs = [pack for name in rig.nodes for pack in rig.store(name).folder.glob("*.pack")]
    manifests = [pack for pack in packs if b'{"iteration":4' in pack.read_bytes()]
    if fault == "a tile is lost":
        for pack in set(packs) - set(manifests):
            pack.unlink()
    else:
        manifests[0].write_bytes(manifests[0].read_bytes().replace(b'tion":4', b'tion":5'))
    assert recall(rig).catch_up(record := rig.ledger.read()) == record


def test_a_later_run_outlasts_the_record_of_an_earlier_one(rig):
    discard(rig, JOB)
    restore, run = back_up(rig), rig.ledger.create(b"spec").run
    rig.save(rig.new_epoch(), 1)
    restore()
    for node in rig.nodes.values():
        service = StateService(rig, Path(node.data_dir), node.disk)
        service.sweep(run)
        service.close()
    record, disks = rig.ledger.read(), recall(rig)
    assert [later.run for later in disks.later_runs(record)] == [run]
    disks.adopt(run, record)
    assert rig.ledger.create(b"spec").run == run
    assert rig.resume()[1].iteration == 1


def test_ending_a_run_leaves_the_next_one_alone(rig):
    first = rig.ledger.read().run
    discard(rig, JOB, first)
    rig.ledger.create(b"spec")
    rig.save(rig.new_epoch(), 1)
    discard(rig, JOB, first)
    rig.ledger.set_status(None, "failed", run=first)
    assert rig.resume()[1].iteration == 1


def test_a_finished_run_goes_on_the_commands_word(rig):
    rig.save(rig.new_epoch(), 1)
    stores, run = [rig.store(name) for name in rig.nodes], rig.ledger.read().run
    rig.ledger.delete()
    delete_saves(rig, run)
    assert all(store.packs() for store in stores)
    delete_saves(rig, run, finished=True)
    assert not any(store.folder.exists() for store in stores)


def test_finished_parts_outlast_a_restored_record(rig, tmp_path):
    parts, restore, run = Parts(str(tmp_path)), back_up(rig), rig.ledger.read().run
    parts.declare(run, 0)
    with parts.naming(run, 0, ["part"]):
        parts.folder(JOB).mkdir(parents=True)
        (part := parts.folder(JOB) / "part").touch()
    rig.ledger.set_status(0, "done")
    for change in (
        restore,
        rig.new_epoch,
        lambda: rig.ledger.set_status(None, "failed"),
        rig.ledger.mark_discarded,
        lambda: rig.ledger.create(b"spec"),
        lambda: rig.ledger.set_status(None, "done"),
    ):
        change()
        parts.sweep(rig.registry, again=True)
        assert part.exists()
    rig.ledger.create(b"spec", overwrites=[run])
    parts.sweep(rig.registry, again=True)
    assert part.exists()
    rig.ledger.set_status(None, "done")
    parts.sweep(rig.registry, again=True)
    assert not part.exists()


@pytest.mark.parametrize("record", ["lost", "older"])
def test_an_idle_save_is_guarded_by_its_receipt(rig, record):
    rig.save(savers := rig.new_epoch(), 1)
    restore = back_up(rig)
    rig.save(savers, 2)
    restore()
    if record == "lost":
        rig.ledger.delete()
    for name in ("n0", "n1"):
        rig.wipe(name)
        rig.start(name)
        rig.roster = SimpleNamespace(view=SimpleNamespace(jobs=(), in_order=rig.members()))
        for node in rig.members():
            IdleGuard(rig, node.name, Path(node.data_dir)).look(0)
    disks, found = recall(rig), rig.ledger.read()
    if found:
        disks.catch_up(found)
    else:
        disks.adopt(disks.later_runs(None)[0].run, None)
    rig.ledger.create(b"spec")
    assert rig.resume()[1].iteration == 2


@pytest.mark.parametrize("epochs", [1, 2])
def test_parts_that_a_restored_run_writes_again_replace_the_first(rig, epochs):
    parts, restore = Parts(str(rig.store("n0").data_dir)), back_up(rig)

    def finish(name):
        record = rig.ledger.read()
        parts.declare(record.run, record.epoch)
        with parts.naming(record.run, record.epoch, [name]):
            parts.folder(JOB).mkdir(parents=True, exist_ok=True)
            (parts.folder(JOB) / name).touch()
        rig.ledger.set_status(record.epoch, "done")

    def left():
        parts.sweep(rig.registry, again=True)
        return [part.name for part in parts.folder(JOB).iterdir()]

    for _ in range(epochs):
        rig.new_epoch()
    finish("v_y00000")
    restore()
    recall(rig).catch_up(rig.ledger.read())
    rig.new_epoch()
    assert left() == ["v_y00000"]
    finish("v_y00032")
    assert left() == ["v_y00032"]


@pytest.mark.parametrize(("epochs", "down", "resumed"), [(0, (), 2), (1, (), 2), (0, ["n1"], 1)])
def test_a_commit_without_receipts_outlasts_a_backup_of_the_save_before(
    rig, hooks, epochs, down, resumed
):
    """But a save that may never have reached two disks doesn't replace one that has."""
    rig.save(savers := rig.new_epoch(), 1)
    restore = back_up(rig)
    commit_without_receipts(rig, hooks, rig.new_epoch() if epochs else savers, 2)
    restore()
    for name in down:
        rig.stop(name)
    recall(rig).finish_commit(rig.ledger.read())
    assert rig.resume()[1].iteration == resumed


@pytest.mark.parametrize("end", ["done", "cancelled"])
def test_a_lost_run_is_ahead_of_a_new_one_unless_the_user_began_again(rig, end):
    rig.ledger.set_status(None, "done") if end == "done" else discard(rig, JOB)
    restore, lost = back_up(rig), rig.ledger.create(b"spec").run
    rig.save(rig.new_epoch(), 50)
    restore()
    rig.ledger.create(b"spec")
    rig.save(rig.new_epoch(), 5)
    later = recall(rig).later_runs(rig.ledger.read())
    assert [each.run for each in later] == [lost] * (end == "done")


def test_a_restart_gives_up_an_unseen_run_of_any_epoch_but_not_one_that_follows_it(rig):
    for _ in range(3):
        savers = rig.new_epoch()
    rig.save(savers, 50)
    rig.ledger.delete()
    assert not recall(rig).later_runs(rig.ledger.create(b"spec", restart=True))
    restore = back_up(rig)
    discard(rig, JOB)
    following = rig.ledger.create(b"spec", restart=True).run
    rig.save(rig.new_epoch(), 5)
    restore()
    assert [each.run for each in recall(rig).later_runs(rig.ledger.read())] == [following]


def test_nor_one_that_began_after_it_had_ended_and_was_forgotten(rig):
    rig.ledger.delete()
    rig.ledger.create(b"spec", restart=True)
    rig.save(rig.new_epoch(), 5)
    restore = back_up(rig)
    discard(rig, JOB)
    rig.ledger.note_ended(rig.ledger.read())
    rig.ledger.delete()
    following = rig.ledger.create(b"spec").run
    rig.save(rig.new_epoch(), 3)
    restore()
    assert [each.run for each in recall(rig).later_runs(rig.ledger.read())] == [following]


@pytest.mark.parametrize("has_alias", [True, False])
def test_another_copys_receipts_explain_its_save_too(rig, has_alias):
    if (run := rig.ledger.read().run) and has_alias:
        rig.registry.swap(finding_key(run, "alias"), 0, b"its request")
    rig.save(rig.new_epoch(), 3)
    for receipt in [*rig.folder.parent.glob("disks/*/state/*/*.receipt")]:
        receipt.rename(receipt.with_suffix(".hint"))
    assert recall(rig).furthest_unexplained(run) == (0 if has_alias else 3)


@pytest.mark.parametrize("status", ["running", "cancelled"])
def test_going_over_to_a_lost_run_neither_stops_a_job_nor_revives_it(rig, status):
    lost = rig.ledger.read().run
    rig.save(rig.new_epoch(), 50)
    rig.ledger.delete()
    seen = rig.ledger.create(b"spec")
    if status == "cancelled":
        rig.ledger.mark_discarded()
    record = recall(rig).adopt(lost, seen, goes_on=True)
    assert (record.status, record.run) == (status, lost if status == "running" else seen.run)


def test_no_receipt_goes_before_a_commit_that_an_election_finishes(rig, hooks, monkeypatch):
    rig.save(savers := rig.new_epoch(), 1)
    restore = back_up(rig)
    commit_without_receipts(rig, hooks, savers, 2)
    restore()
    monkeypatch.setattr(type(rig.ledger), "commit", lambda *_: None)
    recall(rig).finish_commit(record := rig.ledger.read())
    assert recall(rig).furthest(record.run) == 1
