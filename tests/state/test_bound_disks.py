"""A disk that a commit counts is there when the commit takes effect."""

import pytest
from msgspec.structs import replace

from nearhit.state.errors import SaveDelayed, StateLost
from nearhit.state.saves import leaving
from tests.state.rig import JOB

STEPS = ["commit.started", "commit.manifest_stored", "commit.copies_checked"]


def needing(rig, name, is_saving=True):
    return leaving.jobs_that_need(rig, rig.nodes[name], rig.drain(name), lambda _: is_saving)


def once_at(hooks, step, action):
    hooks.append(lambda reached, _: reached == step and (hooks.clear(), action()))


@pytest.mark.parametrize("has_save", [False, True])
@pytest.mark.parametrize("step", STEPS)
def test_holders_stay_for_a_save_that_is_being_committed(make_rig, hooks, step, has_save):
    rig, answers = make_rig("abcd"), []
    savers = rig.new_epoch()
    if has_save:
        rig.save(savers[1:2], 1)  # on n1 and n3
    once_at(hooks, step, lambda: answers.extend(needing(rig, name) for name in ("n0", "n2")))
    manifest = rig.save(savers[:1], 2)
    assert answers == [[JOB], [JOB]]
    savers[0].restore(manifest)
    assert not needing(rig, "n0") and not needing(rig, "n2")
    rig.wipe("n0"), rig.wipe("n2"), rig.wipe("n1")
    assert rig.resume(repair=False)[1].iteration == 2


@pytest.mark.parametrize("leaving", [["n2"], ["n0", "n2"]])
@pytest.mark.parametrize("step", STEPS)
def test_a_leader_that_seemed_dead_does_not_count_holders_that_left(make_rig, hooks, step, leaving):
    """Their agents still answer, as they do until they have shut down."""
    rig = make_rig("abcd")
    rig.save((savers := rig.new_epoch())[1:2], 1)

    def leave():
        assert not any(needing(rig, name, is_saving=False) for name in leaving)

    once_at(hooks, step, leave)
    if len(leaving) == 2:
        with pytest.raises((SaveDelayed, StateLost)):
            rig.save(savers[:1], 2)
    else:
        rig.save(savers[:1], 2)
    for name in {*leaving, "n0"}:
        rig.wipe(name)
    assert rig.resume(repair=False)[1].iteration == 3 - len(leaving)


def test_a_node_stays_if_the_commit_gets_in_just_before_it_leaves(make_rig, monkeypatch):
    rig = make_rig("abcd")
    tiles, departure = rig.secure((savers := rig.new_epoch())[:1], 1), rig.drain("n2")
    saver, leave_if = savers[1], departure.leave_if  # its manifest goes to n1 and n3
    monkeypatch.setattr(
        departure, "leave_if", lambda is_free: saver.commit(1, tiles, b"") and leave_if(is_free)
    )
    assert needing(rig, "n2", is_saving=False) == [JOB]


def test_a_node_that_has_left_takes_no_pack(make_rig):
    rig = make_rig("abcd")
    savers = rig.new_epoch()
    assert not needing(rig, "n2")
    assert "n2" not in rig.secure(savers[:1], 1)[0].holders


def test_a_save_that_is_given_up_frees_its_holders(make_rig):
    rig = make_rig("abcd")
    rig.secure((savers := rig.new_epoch())[:1], 1)
    assert needing(rig, "n2") == [JOB]
    savers[0].clear_away(2, None)
    assert not needing(rig, "n2")


def test_a_worker_stops_sending_its_packs_to_a_node_that_drains(make_rig):
    rig = make_rig("abcd")
    worker = rig.new_epoch()[:1]
    rig.drain("n2")
    assert ["n2" in rig.secure(worker, n)[0].holders for n in (1, 2)] == [True, False]


def test_a_program_writes_its_nodes_folder_only_while_that_node_stays_and_serves_it(make_rig):
    rig = make_rig("abcd")
    saver, first = rig.new_epoch()[0], rig.store("n0")

    def writes_there(iteration):
        saver.follow_the_nodes()
        return rig.save([saver], iteration).tiles[0].pack in first.packs()

    before = rig.nodes["n0"]
    rig.drain("n0")
    assert not writes_there(1)
    rig.stop("n0")
    rig.nodes["n0"] = replace(before, data_dir=f"{before.data_dir}-new", disk="new")
    rig.start("n0")
    assert not writes_there(2)
    rig.stop("n0")
    rig.nodes["n0"] = before
    rig.start("n0")
    assert writes_there(3)
