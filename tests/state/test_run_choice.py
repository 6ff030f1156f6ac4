"""Which run is the job, after the registry has gone back or an old disk has returned."""

import shutil
from contextlib import closing

import pytest

from nearhit.state import ledger
from nearhit.state.saves.run_choice import choose_run
from nearhit.state.saves.upkeep import discard
from tests.state.rig import JOB, Rig, back_up, recall


@pytest.fixture
def rig(tmp_path):
    with closing(Rig(tmp_path, "abcd")) as rig:
        yield rig


def saved_on(rig, names, iteration):
    """A new run of a registry that knows no other, while only these nodes are up."""
    rig.ledger.delete()
    run = rig.ledger.create(b"spec").run
    only(rig, names)
    rig.save(rig.new_epoch(), iteration)
    return run


def only(rig, names):
    for name in rig.nodes:
        rig.stop(name)
    for number in names:
        rig.start(f"n{number}")


def chosen(rig, **tests):
    lost, _ = choose_run(recall(rig), rig.ledger.read(), **tests)
    return lost and lost.run


def break_save(rig, run):
    min(rig.folder.parent.glob(f"disks/n0/state/{run}/*.pack")).unlink()
    for pack in rig.folder.parent.glob(f"disks/n1/state/{run}/*.pack"):
        pack.unlink()


@pytest.mark.parametrize(("iteration", "is_whole"), [(10, True), (30, True), (30, False)])
def test_the_furthest_whole_save_stands(rig, iteration, is_whole):
    lost = saved_on(rig, "01", iteration)
    saved_on(rig, "23", 20)
    only(rig, "0123")
    if not is_whole:
        break_save(rig, lost)
    assert chosen(rig) == (lost if is_whole and iteration > 20 else None)


def test_a_later_whole_save_replaces_a_further_one_that_is_gone(rig):
    rig.save(rig.new_epoch(), 50)
    restore = back_up(rig)
    discard(rig, JOB)
    later = rig.ledger.create(b"spec").run
    rig.save(rig.new_epoch(), 20)
    restore()
    assert chosen(rig) == later


def test_a_save_out_of_reach_is_waited_for_if_there_is_no_other(rig):
    break_save(rig, lost := saved_on(rig, "01", 30))
    rig.ledger.delete()
    assert chosen(rig) == lost


def test_a_foreign_save_never_displaces_the_callers_own(rig):
    runs = saved_on(rig, "01", 30), saved_on(rig, "23", 20)
    only(rig, "0123")
    assert chosen(rig, is_foreign=lambda each: each.run == runs[0]) is None
    assert chosen(rig, is_foreign=lambda each: each.run == runs[1]) == runs[0]


@pytest.mark.parametrize("registry", ["moves on", "forgets it", "goes back"])
def test_a_cancelled_run_stays_so_however_long_its_disks_were_away(rig, monkeypatch, registry):
    monkeypatch.setattr(ledger, "_ENDED_RUNS", 2)
    cancelled, restore = saved_on(rig, "01", 50), back_up(rig)
    only(rig, "23")
    discard(rig, JOB)
    if registry == "forgets it":
        rig.ledger.note_ended(rig.ledger.read())
        rig.ledger.delete()
    else:
        for _ in range(12 if registry == "moves on" else 0):
            rig.ledger.create(b"spec")
            discard(rig, JOB)
        present = rig.ledger.create(b"spec").run
        rig.save(rig.new_epoch(), 5)
    if registry == "goes back":
        restore()
    disks = rig.folder.parent / "disks"
    kept = shutil.copytree(disks / "n0/state" / cancelled, disks / "kept")
    only(rig, "0123")
    assert chosen(rig) == (present if registry == "goes back" else None)
    if registry != "goes back":
        rig._running["n0"][1].sweep(cancelled)
        assert [*kept.iterdir()] and not (disks / "n0/state" / cancelled).exists()
