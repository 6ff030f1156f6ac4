"""`nearhit.open_state` fails loudly, on all ranks, and only for itself."""

import gc
import os
import shutil
import weakref
from concurrent.futures import ThreadPoolExecutor
from dataclasses import InitVar, dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pytest

import nearhit
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs.own import state as module
from nearhit.jobs.own.kind import job_id
from nearhit.jobs.queue import endings
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.saves.own_disk import OwnDisk
from tests.cluster.rig import eventually
from tests.jobs.own_solver import check, launch, stirring
from tests.state.rig import Rig, back_up

JOB = job_id("scan-1")


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(module, "_is_own_disk", lambda node: node.name == "n0")
    yield (rig := Rig(tmp_path, "abc"))
    rig.ledger.delete()
    rig.close()


def refused(results, cause):
    return all(isinstance(each, NearhitError) and cause in str(each) for each in results)


@dataclass
class Lasso:
    weight: float
    tilt: InitVar[float] = 20.0

    def __post_init__(self, tilt):
        self.slope = tilt / 45

    @cached_property
    def plan(self):
        return object()


@dataclass
class Ridge(Lasso):
    pass


class Rows(NamedTuple):
    size: int


class Columns(NamedTuple):
    size: int


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (Lasso(0.5), Ridge(0.5)),
        (Lasso(0.5), Lasso(0.5, 35.0)),
        (Rows(3), Columns(3)),
        (np.zeros(2, [("a", "f4")]), np.zeros(2, [("b", "f4")])),
    ],
)
def test_geometries_differ_in_all_that_they_hold(cluster, first, second):
    launch(cluster, 1, stirring(2), geometry=first)
    assert refused(launch(cluster, 2, stirring(3), geometry=second), "another geometry")
    getattr(first, "plan", None)
    check(launch(cluster, 2, stirring(3), geometry=first), 2, 3)


def test_whole_numbers_may_have_any_type(cluster):
    numbers = {"copies": 3.0, "iterations": np.int64(80), "memory": 1e8}
    check(launch(cluster, 2, stirring(2), **numbers), 0, 2)
    check(launch(cluster, 2, stirring(3), copies=np.uint8(2), iterations=None), 2, 3)
    assert JOB in list_jobs(cluster.registry)


@pytest.mark.parametrize(
    "options",
    [{"copies": 2.5}, {"copies": "3"}, {"iterations": -1}, {"memory": np.inf}, {"job": "\udcb5"}],
)
def test_a_bad_argument_is_refused_before_anything_is_stored(cluster, options):
    keys = cluster.registry.keys("")
    assert refused(launch(cluster, 2, stirring(2), **options), "")
    assert cluster.registry.keys("") == keys


@pytest.mark.parametrize("mistake", ["a name that is not UTF-8", "no number"])
def test_one_ranks_error_of_any_kind_reaches_all(cluster, mistake):
    def then(state):
        state.values["scan"] = os.fsdecode(b"5\xb5m") if "UTF" in mistake else ""
        state.save(5 if "UTF" in mistake or not state.rank else None)

    errors = launch(cluster, 2, stirring(1, then=then))
    assert refused(errors, str(errors[0]))


def store_as_is(cluster, key, **fields):
    stored = cluster.registry.get(key)
    value = msgspec.json.encode(msgspec.json.decode(stored.value) | fields)
    assert cluster.registry.swap(key, stored.version, value)


def test_what_0_6_0_stored_unchecked_is_resumed_listed_and_cancelled(cluster):
    cluster.ledger.delete()
    launch(cluster, 1, stirring(2))
    store_as_is(cluster, f"ledger/{JOB}", copies=3.0)
    check(launch(cluster, 1, stirring(3)), 2, 3)
    store_as_is(cluster, f"spec/{JOB}", iterations=None)
    cluster.registry.post(f"progress/{JOB}", b'{"id": "a", "iterations": null}')
    assert [job.id for job in nearhit.list_jobs(cluster.spec)] == [JOB]
    endings.cancel(cluster, JOB)
    assert Ledger(cluster.registry, JOB).read().discarded


@pytest.mark.parametrize("damage", ["a field", "a byte"])
def test_an_unreadable_record_harms_only_its_own_job(cluster, damage, caplog):
    launch(cluster, 1, stirring(2), job="other")
    store_as_is(cluster, f"ledger/{job_id('other')}", copies=2.5 if damage == "a field" else 2)
    if damage == "a byte":
        folder = cluster.folder / f"registry/records/=ledger%2F{job_id('other')}"
        last = max(folder.iterdir(), key=lambda version: int(version.name))
        last.write_bytes(last.read_bytes()[:-1])
    check(launch(cluster, 1, stirring(2, then=lambda state: state.finish())), 0, 2)
    assert JOB in list_jobs(cluster.registry) and job_id("other") in caplog.text


def test_the_ledger_stores_nothing_that_it_cannot_read(cluster):
    before = cluster.ledger.read()
    with pytest.raises(NearhitError, match="copies"):
        cluster.ledger.create(b"spec", copies=2.5)
    assert cluster.ledger.read() == before


def test_the_block_raises_if_its_last_save_failed_long_before(cluster):
    def replaced(state):
        state.wait()
        if not state.rank:
            launch(cluster, 1, stirring(2))
        state.save(7)
        assert state._ranks.mesh.ended.wait(60)

    assert refused(launch(cluster, 2, stirring(2, then=replaced)), "iteration 7 was not saved")


def test_the_block_raises_if_saving_the_loaded_iteration_again_failed(cluster):
    def again(state):
        for name in "n1", "n2":
            cluster.stop(name)
        state._saver.follow_the_nodes()
        state.save(2)

    launch(cluster, 1, stirring(2))
    assert refused(launch(cluster, 1, stirring(2, then=again)), "iteration 2 was not saved")


def test_a_restored_registry_does_not_hide_the_next_solves_save(cluster):
    launch(cluster, 1, stirring(5))
    restore = back_up(cluster)
    launch(cluster, 1, stirring(5, then=lambda state: state.finish()))
    launch(cluster, 1, stirring(2), geometry="next")
    restore()
    check(launch(cluster, 2, stirring(3), geometry="next"), 2, 3)


def test_another_geometrys_lost_save_does_not_displace_ones_own(cluster):
    launch(cluster, 1, stirring(5), geometry="earlier")
    disks, away = cluster.folder.parent / "disks", cluster.folder.parent / "away"
    disks.rename(away)
    Ledger(cluster.registry, JOB).delete()
    launch(cluster, 1, stirring(2))
    shutil.copytree(away, disks, dirs_exist_ok=True)
    check(launch(cluster, 1, stirring(3)), 2, 3)


def test_a_job_that_begins_again_while_it_is_being_forgotten_stays(cluster, monkeypatch):
    launch(cluster, 1, stirring(1, then=lambda state: state.finish()))
    monkeypatch.setattr(endings, "KEPT", 0)
    monkeypatch.setattr(endings, "discard", lambda *_: launch(cluster, 1, stirring(2)))
    endings.forget_old_jobs(cluster)
    assert Ledger(cluster.registry, JOB).read().saved_iteration == 2


def test_a_cancel_in_a_copy_of_the_clusters_folder_condemns_nothing(cluster, tmp_path):
    launch(cluster, 1, stirring(2))
    copy = Cluster.open(shutil.copytree(cluster.folder, tmp_path / "copy"))
    run = Ledger(copy.registry, JOB).read().run
    endings.cancel(copy, JOB)
    assert not (ledger := Ledger(copy.registry, JOB)).has_ended(run, ledger.read())


@pytest.mark.parametrize("is_resumed", [False, True])
def test_an_earlier_view_cannot_change_an_array_that_is_saved_once(cluster, is_resumed):
    def program(state):
        state.array("x", 4, "f4")
        flat = state.array("data", (4, 4), "f4", save="once").reshape(-1)
        if not state.resume():
            state.save(1)
        flat[0] += state.rank == 1
        state.save(2)

    if is_resumed:
        launch(cluster, 2, program)
    assert refused(launch(cluster, 2, program), "data is saved once, but has changed")
    assert Ledger(cluster.registry, JOB).read().saved_iteration == 1


def damage_scratch(name):
    for link in Path("/proc/self/fd").iterdir():
        if link.exists() and link.readlink().match(f"{name}-*"):
            with open(link, "r+b", 0) as file:
                os.pwrite(file.fileno(), b"\x55", 5 << 20)


@pytest.mark.parametrize("then", ["bands", "save", "finish", "leaving"])
def test_a_look_at_an_offloaded_array_hides_no_damage(cluster, tmp_path, then):
    def program(state):
        x = state.array("looked", (64, 1 << 18), "f4")
        state.resume()
        for rows in state.bands(x):
            x[rows] += 1
        state.save(1)
        state.wait()
        damage_scratch("looked")
        assert x.max() > 1 or x.min() < 1
        steps = {"bands": lambda: [*state.bands(x)], "save": lambda: state.save(2)}
        {**steps, "finish": state.finish, "leaving": list}[then]()

    assert refused(launch(cluster, 1, program, memory="64M", scratch=tmp_path), "other bytes")
    assert Ledger(cluster.registry, JOB).read().saved_iteration == 1


def test_damaged_scratch_that_was_looked_at_gets_into_no_save(cluster, tmp_path):
    def program(state):
        x = state.array("x", (64, 1 << 18), "f4")
        weights = state.array("weights", x.shape, "f4", save="never")
        state.resume()
        for rows in state.bands(weights):
            weights[rows] = 1
        state.save(1)
        state.wait()
        damage_scratch("weights")
        for rows in state.bands(x):
            x[rows] += weights[rows]
        state.save(2)
        state.wait()

    assert refused(launch(cluster, 1, program, memory="64M", scratch=tmp_path), "other bytes")
    assert Ledger(cluster.registry, JOB).read().saved_iteration == 1


@pytest.mark.parametrize(
    ("in_band", "save"),
    [(None, "always"), (0, "always"), (130, "always"), (319, "never"), (200, "once")],
)
def test_a_forked_child_and_its_parent_keep_their_own_values(cluster, tmp_path, in_band, save):
    def fork(state, x):
        expected, (waiting, going) = x[:, ::999].copy(), os.pipe()
        if not (child := os.fork()):
            os.close(going)
            os.read(waiting, 1)
            is_kept = np.array_equal(x[:, ::999], expected)
            for rows in state.bands(x):
                x[rows] = -1
            os._exit(0 if is_kept else 1)
        os.close(waiting)
        return child, going

    def program(state):
        x = state.array("x", (320, 70_001), "f4", save=save)
        state.array("y", 1, "f4")
        state.resume()
        for iteration in 1, 2, 3:
            if in_band is None and iteration == 2:
                child, going = fork(state, x)
            for rows in state.bands(x):
                if iteration == 2 and in_band in range(rows.start, rows.stop):
                    child, going = fork(state, x)
                x[rows] += 1
        state.save(3)
        os.close(going)
        return os.waitpid(child, 0)[1], x.min(), x.max()

    assert launch(cluster, 1, program, memory="64M", scratch=tmp_path) == [(0, 3, 3)]


def test_threads_share_the_bands_beside_an_idle_child(cluster, tmp_path):
    def program(state):
        x, (waiting, going) = state.array("x", (320, 70_001), "f4"), os.pipe()

        def add(half):
            for rows in state.bands(half):
                half[rows] += 1

        if not (child := os.fork()):
            os.close(going)
            os._exit(len(os.read(waiting, 1)))
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(add, np.split(x, 4)))
        os.close(going), os.close(waiting), os.waitpid(child, 0)
        return x.min(), x.max()

    assert launch(cluster, 1, program, memory="64M", scratch=tmp_path) == [(1, 1)]


def test_a_child_that_has_ended_costs_no_copy(cluster, tmp_path, monkeypatch):
    def program(state):
        x = state.array("x", (64, 1 << 18), "f4")
        for rows in state.bands(x):
            x[rows] += 1
            if rows.stop == 64:
                os.waitpid(os.fork() or os._exit(0), 0)
        return len([*state.bands(x)]) > 1

    monkeypatch.delattr("nearhit.state.offload.mapping.Mapping.move_to")
    assert launch(cluster, 1, program, memory="64M", scratch=tmp_path) == [True]


def test_a_forked_child_that_leaves_the_block_ends_nothing(cluster):
    def then(state):
        state.wait()
        if not (child := os.fork()):
            state.__exit__(SystemExit)
            os._exit(0)
        os.waitpid(child, 0)
        state.save(3)
        assert state.wait() == 3

    check(launch(cluster, 1, stirring(2, then=then)), 0, 2)


def test_bands_are_cut_by_the_memory_that_they_span(cluster, tmp_path):
    def program(state):
        x = state.array("x", (96, 512, 512), "f4")
        assert max(rows.stop - rows.start for rows in state.bands(x[:, 0])) <= 4
        next(state.bands(x.swapaxes(0, 1)))

    assert refused(launch(cluster, 1, program, memory="64M", scratch=tmp_path), "needs memory=")


def test_a_write_that_was_given_up_keeps_no_memory():
    class Staged:
        size = 0

        def keep_here(self, check, *_):
            memory = np.zeros(1)
            held.append(weakref.ref(memory))
            while True:
                check()

    def closed():
        raise OSError

    held, disk = [], OwnDisk(closed)
    gc.disable()
    try:
        with pytest.raises(OSError):
            disk.keep(Staged(), None)
        disk.settle()
        assert held[0]() is None
    finally:
        gc.enable()


@pytest.mark.parametrize("waits", [False, True])
def test_a_closed_state_keeps_no_array_for_the_collector(cluster, waits):
    def solve():
        with nearhit.open_state(cluster, job="j", geometry={}) as state:
            x = state.array("x", (64, 1 << 14), "f4")
            for iteration in range(state.resume(), 3):
                state.save(iteration + 1)
            if waits:
                state.wait()
            state.finish()
        return weakref.ref(x.base)

    gc.disable()
    try:
        held = solve()
        assert eventually(lambda: held() is None, 20)
    finally:
        gc.enable()
