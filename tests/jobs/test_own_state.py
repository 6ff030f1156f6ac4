"""`nearhit.open_state`: a user's solver resumes with the same bits, and loses nothing."""

import math
import shutil
import threading

import numpy as np
import pytest

import nearhit
from nearhit.errors import NearhitError
from nearhit.jobs.own import declaring
from nearhit.jobs.own import state as module
from nearhit.jobs.own.kind import job_id
from nearhit.jobs.queue import endings
from nearhit.jobs.queue.liveness import statuses
from nearhit.parallel import split
from nearhit.state.disks.store import runs_in
from nearhit.state.ledger import Ledger
from tests.jobs.own_solver import check, launch, stirring
from tests.state.rig import Rig, back_up

JOB = job_id("scan-1")


@pytest.fixture(params=["own disks"])
def cluster(tmp_path, monkeypatch, request):
    """Three nodes. The ranks may write the disk of the first, unless they are `elsewhere`."""
    is_here = request.param != "elsewhere"
    monkeypatch.setattr(module, "_is_own_disk", lambda node: is_here and node.name == "n0")
    yield (rig := Rig(tmp_path, "abc"))
    rig.close()


def packs(cluster):
    return [*cluster.folder.parent.glob("disks/*/state/*/*.pack")]


@pytest.mark.parametrize("cluster", ["own disks", "elsewhere"], indirect=True)
@pytest.mark.parametrize(("before", "after", "lost"), [(1, 3, "n0"), (3, 2, "n1"), (2, 13, "n2")])
def test_it_resumes_on_other_ranks_after_any_disk_is_lost(cluster, before, after, lost):
    check(launch(cluster, before, stirring(3)), 0, 3)
    cluster.wipe(lost)
    check(launch(cluster, after, stirring(5)), 3, 5)
    check(launch(cluster, before, stirring(5)), 5, 5)


@pytest.mark.parametrize(("shape", "axis"), [((100_003,), 0), ((3, 50, 70), 1), ((40, 300), -1)])
def test_any_axis_may_be_shared_and_tiles_are_not_rows(cluster, monkeypatch, shape, axis):
    monkeypatch.setattr(declaring, "TILE_BYTES", 9000)
    check(launch(cluster, 2, stirring(2, shape, axis)), 0, 2, axis)
    check(launch(cluster, 3, stirring(3, shape, axis)), 2, 3, axis)


def test_each_ranks_part_is_whole_tiles_of_a_bounded_size():
    chance = np.random.default_rng(0)
    for _ in range(300):
        shape = tuple(int(10 ** chance.uniform(0, 3.3)) for _ in range(3))
        axis, ranks = int(chance.integers(3)), int(chance.integers(1, 40))
        grid = declaring.declared("x", shape, "f8", axis, "always", ranks).grid
        cuts = {0, *(span.stop for span in split(shape[axis], grid[axis]))}
        assert {span.stop for span in split(shape[axis], ranks)} <= cuts
        assert 8 * math.prod(shape) / math.prod(grid) <= declaring.TILE_BYTES


@pytest.mark.parametrize("cluster", ["own disks", "elsewhere"], indirect=True)
def test_what_exceeds_the_memory_is_worked_on_in_bands_and_saved(cluster, tmp_path):
    shape, options = (90, 1 << 16), {"memory": "64M", "scratch": tmp_path / "scratch"}

    def has_bands(state):
        assert len([*state.bands(state.array("more", shape, "i8", save="never"), halo=1)]) > 10

    check(launch(cluster, 1, stirring(2, shape, then=has_bands), **options), 0, 2)
    check(launch(cluster, 1, stirring(3, shape), **options), 2, 3)


def test_a_crash_keeps_the_last_save(cluster):
    def crash(state):
        assert state.wait() == 3
        raise KeyboardInterrupt

    assert {*map(type, launch(cluster, 2, stirring(3, then=crash)))} == {KeyboardInterrupt}
    check(launch(cluster, 2, stirring(4)), 3, 4)


def only_x(state):
    state.array("x", (11, 700), "i8")
    state.resume()


@pytest.mark.parametrize(
    ("program", "options", "cause"),
    [
        (stirring(4), {"geometry": {"angles": np.arange(3.0) + 1e-9}}, "another geometry"),
        (stirring(4, (11, 701)), {}, "not as (11, 701)"),
        (only_x, {}, "also has data"),
    ],
)
def test_another_problem_is_refused_on_all_ranks_and_changes_nothing(
    cluster, program, options, cause
):
    launch(cluster, 2, stirring(2))
    before = Ledger(cluster.registry, JOB).read()
    for error in launch(cluster, 3, program, **options):
        assert cause in str(error) and f"jobs cancel {cluster.spec} {JOB}" in str(error)
    assert Ledger(cluster.registry, JOB).read() == before
    check(launch(cluster, 2, stirring(3)), 2, 3)


def test_only_finish_deletes_the_saves_and_the_next_launch_begins_anew(cluster):
    launch(cluster, 2, stirring(2))
    assert packs(cluster)
    check(launch(cluster, 2, stirring(3, then=lambda state: state.finish())), 2, 3)
    assert not packs(cluster) and statuses(cluster)[JOB] == "done"
    check(launch(cluster, 2, stirring(1), geometry="another"), 0, 1)


def test_the_job_is_listed_as_running_only_while_it_is(cluster):
    seen = []
    launch(cluster, 2, stirring(1, then=lambda _: seen.append(statuses(cluster)[JOB])))
    for thread in [each for each in threading.enumerate() if each.name == "listener"]:
        thread.join(0.2)
    assert [*seen, statuses(cluster)[JOB]] == ["running", "running", "interrupted"]


@pytest.mark.parametrize("ending", ["cancel", "second launch"])
def test_a_launch_that_is_replaced_or_cancelled_can_save_no_more(cluster, ending):
    def go_on(state):
        state.wait()
        if not state.rank and ending == "cancel":
            endings.cancel(cluster, JOB)
        elif not state.rank:
            check(launch(cluster, 1, stirring(3)), 2, 3)
        state.save(7)
        state.wait()

    assert {*map(type, launch(cluster, 2, stirring(2, then=go_on)))} == {NearhitError}
    check(launch(cluster, 2, stirring(4)), 0 if ending == "cancel" else 3, 4)


@pytest.mark.parametrize("backed_up_at", [0, 1])
def test_the_save_outlasts_a_registry_that_goes_back(cluster, backed_up_at):
    if backed_up_at:
        launch(cluster, 2, stirring(backed_up_at))
    restore = back_up(cluster)
    launch(cluster, 2, stirring(3))
    restore()
    check(launch(cluster, 2, stirring(4)), 3, 4)


def test_a_save_that_is_out_of_reach_is_not_passed_over(cluster):
    launch(cluster, 1, stirring(2))
    for name in "n0", "n1":
        cluster.stop(name)
    assert all("can't be read" in str(each) for each in launch(cluster, 2, stirring(3)))
    for name in "n0", "n1":
        cluster.start(name)
    check(launch(cluster, 2, stirring(3)), 2, 3)


def test_with_one_disk_it_solves_but_does_not_leave_as_if_saved(cluster, caplog):
    for name in "n1", "n2":
        cluster.stop(name)
    for error in launch(cluster, 2, stirring(2)):
        assert "iteration 2 was not saved" in str(error)
    assert "only one node has a disk" in caplog.text
    check(launch(cluster, 2, stirring(2, then=lambda state: state.finish())), 0, 2)


def test_ranks_that_outlive_their_node_write_nothing_more_to_its_disk(cluster):
    def without_it(state):
        state.wait()
        cluster.stop("n0")
        shutil.rmtree(disk := cluster.folder.parent / "disks/n0")
        state._saver.follow_the_nodes()
        state.save(3)
        assert state.wait() == 3 and not runs_in(disk)

    check(launch(cluster, 1, stirring(2, then=without_it)), 0, 2)


def begun(state):
    state.array("x", 5, "f4")
    once = state.array("data", 5, "f4", save="once")
    state.resume()
    state.save(1)
    return once


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        (lambda s: s.save(1), "resume.. must come first"),
        (lambda s: s.resume(), "ask for the arrays"),
        (lambda s: s.array("a/b", 5, "f4"), "letters"),
        (lambda s: s.array("x", (5, 0), "f4"), "positive sizes"),
        (lambda s: s.array("x", 5, object), "plain numbers"),
        (lambda s: s.array("x", 5, "f4", save="twice"), "must be one of"),
        (lambda s: (begun(s), s.array("x", 5, "f4")), "already an array"),
        (lambda s: (begun(s), s.array("y", 5, "f4")), "before resume"),
        (lambda s: (begun(s), s.save(1)), "rising iterations"),
        (lambda s: (begun(s), s.values.update(t=np.float32(1)), s.save(2)), "as it is"),
        (lambda s: begun(s).fill(1), "read-only"),
    ],
)
def test_a_mistake_is_named(cluster, mistake, cause):
    with (
        pytest.raises((NearhitError, ValueError), match=cause),
        nearhit.open_state(cluster, job="scan-1", geometry=None) as state,
    ):
        mistake(state)


def test_ranks_that_disagree_are_refused(cluster):
    def shapes(state):
        state.array("x", 5 + state.rank, "f4")
        state.resume()

    assert all("ranks differ" in str(each) for each in launch(cluster, 2, shapes))
    iterations = stirring(1, then=lambda state: state.save(2 + state.rank))
    assert all("ranks differ" in str(each) for each in launch(cluster, 2, iterations))
    assert Ledger(cluster.registry, JOB).read().saved_iteration == 1


def test_a_geometrys_digest_never_changes_since_saves_hold_it():
    geometry = {"tilt": 20.0, "angles": np.arange(3.0), "shape": (np.int32(4), 5)}
    assert [each[:16] for each in declaring.Geometry.of(geometry)] == [
        "821c3b442ea0920c",
        "8407b168698b2d21",
    ]
