"""A save has a guard in every state of its job, against drains and against crashes."""

from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from nearhit.state.disks.store import PackStore
from nearhit.state.saves.idle_guard import IdleGuard
from nearhit.state.saves.leaving import jobs_that_need
from tests.state.rig import JOB, back_up, recall, set_aside

INACTIVE = ["queued", "interrupted", "failed", "registry lost", "registry restored"]
ACTIVE = ["waiting", "restored and waiting", "set aside", "manifest away", "set aside and away"]


def put_in_state(rig, state):
    """With a save of iteration 10, whose manifest is on n0 and n3."""
    rig.save(savers := rig.new_epoch(), 5)
    restore = back_up(rig)
    rig.save(savers, 10)
    if "away" in state:
        rig.stop("n0"), rig.stop("n3")
    if "set aside" in state:
        set_aside(rig.ledger)
        rig.save(rig.new_epoch(), 1)
    elif "restored" in state:
        restore()
    elif state == "registry lost":
        rig.ledger.delete()
    elif state in ("interrupted", "failed"):
        rig.ledger.set_status(None, state)


def let_the_agents_look(rig, is_active):
    view = SimpleNamespace(jobs=[JOB] * is_active, in_order=rig.members())
    rig.roster = SimpleNamespace(view=view)
    for node in view.in_order:
        if node.up:
            guard = IdleGuard(rig, node.name, Path(node.data_dir))
            guard.look(0), guard.look(20)


@pytest.mark.parametrize("fault", ["drain", "crash"])
@pytest.mark.parametrize("state", INACTIVE + ACTIVE)
def test_both_holders_of_a_pack_can_go_one_after_the_other(make_rig, state, fault):
    rig = make_rig("abcdef")
    run = rig.ledger.read().run
    put_in_state(rig, state)
    first, second = (PackStore(Path(rig.nodes[name].data_dir), run) for name in ("n1", "n4"))
    assert set(first.packs()) & set(second.packs())
    for name in "n1", "n4":
        if fault == "drain":
            rig.nodes[name] = replace(rig.nodes[name], draining=True)
            assert jobs_that_need(rig, rig.nodes[name]) == [JOB]
            let_the_agents_look(rig, state in ACTIVE)
            assert not jobs_that_need(rig, rig.nodes[name])
        rig.wipe(name)
        if fault == "crash":
            let_the_agents_look(rig, state in ACTIVE)
    if "away" in state:
        rig.start("n0"), rig.start("n3")
    if record := rig.ledger.read():
        recall(rig).catch_up(record)
    else:
        recall(rig).adopt(run, None)
    rig.ledger.create(b"spec")
    assert rig.resume()[1].iteration == 10


def test_a_queued_jobs_save_gets_the_copies_that_a_later_command_asks_for(rig):
    manifest = rig.save(rig.new_epoch(), 1)
    rig.ledger.create(b"spec", copies=3)
    rig.ledger.create(b"spec")
    let_the_agents_look(rig, False)
    assert {len(rig.holders(tile.pack)) for tile in manifest.tiles} == {3}


@pytest.mark.parametrize("fault", ["drain", "drain under a leader", "crash"])
def test_a_saves_receipt_moves_with_it(make_rig, fault):
    rig = make_rig("abcd")
    rig.stop("n2"), rig.stop("n3")
    restore = back_up(rig)
    manifest = rig.save(savers := rig.new_epoch(), 10)
    rig.start("n2"), rig.start("n3")
    for name in "n1", "n0":
        if fault == "crash":
            rig.wipe(name)
        else:
            rig.nodes[name] = replace(rig.nodes[name], draining=True)
        if "leader" in fault:
            savers[0].restore(manifest)
        else:
            let_the_agents_look(rig, False)
        assert not jobs_that_need(rig, rig.nodes[name])
        rig.wipe(name)
    restore()
    assert recall(rig).catch_up(rig.ledger.read()).saves == [10]
    assert rig.resume()[1].iteration == 10


def test_a_drain_waits_for_no_more_copies_than_the_leader_now_keeps(make_rig):
    rig = make_rig("abcd")
    manifest = rig.save(savers := rig.new_epoch(copies=3), 1)
    rig.ledger.create(b"spec", copies=2)
    savers[0].keep_copies(2)
    rig.nodes["n1"] = replace(rig.nodes["n1"], draining=True)
    savers[0].restore(manifest)
    assert not jobs_that_need(rig, rig.nodes["n1"])
