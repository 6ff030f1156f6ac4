"""Whole jobs through the cache: on shared memory, over sockets, and offloaded."""

import json
from types import SimpleNamespace

import pytest

import nearhit
from benchmarks.reuse.samples import Case, simulator_of
from benchmarks.reuse.trials import drifts
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from nearhit.errors import NearhitError
from nearhit.jobs.worker import idleness
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes.drift import (
    DRIFT_LIMIT,
    SAMPLE_DRIFT_LIMIT,
    measure_drift,
)
from tests.recon import hooks
from tests.recon.jobs import TILT, read, simulate

every_way = pytest.mark.parametrize("way", ["shared", "streamed", "offloaded"])


def solve(folder, name, **options):
    common = {"lamino_angle": TILT, "slices": 16, "iterations": 24, "nodes": 2, "no_checks": True}
    return nearhit.reconstruct(folder / "scan.h5", out=folder / name, **common | options)


def assert_on_course(run, exact):
    for volume, expected in zip(run.volumes, exact.volumes, strict=True):
        drift = measure_drift(read(volume), read(expected))
        assert drift.whole < DRIFT_LIMIT / 2 and drift.sample < SAMPLE_DRIFT_LIMIT / 2, drift


def assert_contrasts_are_kept(simulator, run, exact, within=0.001):
    phantom, volumes = simulator.phantom, (read(each.volumes[0]) for each in (run, exact))
    whole, _, contrast = drifts(*volumes, phantom, phantom.contrasts(simulator.truth()))
    assert whole < 1.5e-6 and contrast < within


@every_way
def test_late_damage_sends_a_job_back(way, tmp_path, monkeypatch):
    case = Case("chip", 48)
    write_scan(simulator := simulator_of(case), tmp_path / "scan.h5")
    job = {"slices": simulator.slices, "rotation_axis": simulator.axis, "save_every": 5}
    exact = solve(tmp_path, "exact.h5", no_cache=True, **job)
    faults, reason = {"damage": (7, 13, 17)}, "did not match its checksum"
    if (
        way == "offloaded"
    ):  # such damage costs only a refresh, so only other faults send the job back
        faults = {"damage": (6, 8, 12, 14, 16, 18), "fail": (7, 13, 17)}  # half are never redone
        reason = "a test ended the epoch"
    hooks.use(monkeypatch, tmp_path, way, unseen=True, early_hits=True, **faults)
    run = solve(tmp_path, "cached.h5", **job)
    assert run.resumed_from == [5, 10, 15]
    assert all(reason in each.reason for each in run.recoveries)
    assert len(run.hits) == len(run.change) == 24
    assert run.hits_local == "".join(run.hits).count("1")
    assert_on_course(run, exact)


@every_way
def test_beside_dense_markers_a_job_rounds_finely_and_repeats_nothing(way, tmp_path, monkeypatch):
    case = Case("tissue", 48, dose=1e7, bright=10_000, markers=25, marker_radius=0.05, seed=4)
    write_scan(simulator := simulator_of(case), tmp_path / "scan.h5")
    job = {"slices": simulator.slices, "rotation_axis": simulator.axis, "save_every": 1}
    exact = solve(tmp_path, "exact.h5", no_cache=True, **job)
    hooks.use(monkeypatch, tmp_path, way)
    run = solve(tmp_path, "cached.h5", **job)
    assert bool(run.near_misses) == (way != "shared") and len(run.change) == len(run.hits) == 24
    assert_contrasts_are_kept(simulator, run, exact)


@pytest.mark.parametrize("cache", ["forced", "as for users"])
def test_such_a_job_is_as_strict_after_it_resumes(tmp_path, monkeypatch, cache):
    """By then all but the markers has sunk to the level of air, so the state looks even."""
    options = {"bright": 10_000, "markers": 25, "marker_radius": 0.08, "arc": 180, "seed": 167}
    case = Case("tissue", 64, 0, contrast=0.33, dose=1e7, **options)
    write_scan(simulator := simulator_of(case), tmp_path / "scan.h5")
    job = {"lamino_angle": 0, "rotation_axis": simulator.axis, "iterations": 80, "save_every": 5}
    exact = solve(tmp_path, "exact.h5", no_cache=True, **job)
    hooks.use(monkeypatch, tmp_path, "shared", fail=(6, 45))
    if cache == "as for users":
        monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)
    run = solve(tmp_path, "cached.h5", **job)
    assert run.resumed_from
    if cache == "as for users":
        assert measure_drift(read(run.volumes[0]), read(exact.volumes[0])).whole < 1e-7
    # A last bit of the data term moves the exact solve by 6e-7, and these contrasts by 1.6%.
    assert_contrasts_are_kept(simulator, run, exact, within=0.05 if cache == "forced" else 0.02)


@pytest.mark.parametrize("way", ["shared", "streamed", "partly offloaded"])
def test_entries_that_are_damaged_in_every_iteration_are_misses(way, tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=32, slices=8)
    exact = solve(tmp_path, "exact.h5", slices=8, no_cache=True)
    hooks.use(monkeypatch, tmp_path, way, damage=tuple(range(1, 24)), again=True, early_hits=True)
    run = solve(tmp_path, "cached.h5", slices=8)
    assert not run.recoveries and not run.hits_local
    assert_on_course(run, exact)


@pytest.mark.parametrize("file", ["remainders", "owed", "gradient"])
def test_entries_that_their_disk_has_damaged_are_misses(file, tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=64, slices=16)
    exact = solve(tmp_path, "exact.h5", no_cache=True)
    hooks.use(monkeypatch, tmp_path, "offloaded", damage=(12, 16), on_disk=file, early_hits=True)
    run = solve(tmp_path, "cached.h5")
    assert not run.recoveries
    assert_on_course(run, exact)


@pytest.mark.parametrize("way", ["offloaded", "partly offloaded"])
@pytest.mark.parametrize("late", [False, True])
def test_a_total_that_its_disk_keeps_damaging_is_mended_bit_for_bit(
    way, late, tmp_path, monkeypatch
):
    simulate(tmp_path / "scan.h5", size=64, slices=16)
    hooks.use(monkeypatch, tmp_path, way, early_hits=True)
    sound = solve(tmp_path, "cached.h5", nodes=1)  # the same job has the same keys
    volume = read(sound.volumes[0])
    damage = {"damage": (11, 12, 13), "on_disk": "gradient", "again": True, "unseen": late}
    hooks.use(monkeypatch, tmp_path, way, early_hits=True, **damage)
    run = solve(tmp_path, "cached.h5", nodes=1, overwrite=True)
    assert (tmp_path / "struck-13").exists() and not run.recoveries
    assert run.near_misses == sound.near_misses > 0
    assert (read(run.volumes[0]) == volume).all()


TOTAL_AND_MIRROR = "gradient*"


@pytest.mark.parametrize("file", [TOTAL_AND_MIRROR, "volume0"])
def test_a_total_or_state_that_its_disk_has_damaged_is_recovered(file, tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=64, slices=16)
    exact = solve(tmp_path, "exact.h5", no_cache=True)
    hooks.use(monkeypatch, tmp_path, "offloaded", damage=(12,), on_disk=file)
    run = solve(tmp_path, "cached.h5", save_every=5)
    assert run.resumed_from == [10]
    assert "gave back other bytes" in run.recoveries[0].reason
    assert_on_course(run, exact)


def test_a_lasting_bad_spot_under_the_total_is_never_computed_on(tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=64, slices=16)
    hooks.use(
        monkeypatch, tmp_path, "offloaded", damage=(12,), on_disk=TOTAL_AND_MIRROR, again=True
    )
    with pytest.raises(NearhitError, match=r"on node node0, .* gave back other bytes"):
        solve(tmp_path, "cached.h5", nodes=1)


@pytest.mark.parametrize("damage", [(7, 13, 17), (11, 12, 13)])
def test_a_job_that_needs_its_node_outlasts_repeated_damage(damage, tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=64, slices=16)
    exact = solve(tmp_path, "exact.h5", no_cache=True)
    hooks.use(monkeypatch, tmp_path, "offloaded", damage=damage, on_disk="volume0")
    run = solve(tmp_path, "cached.h5", save_every=5)
    assert ["gave back other bytes" in each.reason for each in run.recoveries] == [True] * 3
    assert_on_course(run, exact)


def test_a_job_saves_its_way_past_entries_that_are_always_damaged_in_use(tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=32, slices=8)
    exact = solve(tmp_path, "exact.h5", slices=8, no_cache=True)
    hooks.use(monkeypatch, tmp_path, "streamed", damage=(7,), again=True, unseen=True)
    run = solve(tmp_path, "cached.h5", slices=8, save_every=5)
    assert run.resumed_from[0] == 5 < run.resumed_from[-1]
    assert all("did not match its checksum" in each.reason for each in run.recoveries)
    assert_on_course(run, exact)


def test_a_step_that_always_fails_stops_the_job(tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=32, slices=8)
    hooks.use(monkeypatch, tmp_path, "shared", fail=(7,), again=True)
    with pytest.raises(NearhitError, match=r"without a new save.*a test ended the epoch"):
        solve(tmp_path, "cached.h5", slices=8, save_every=5)


@pytest.fixture(scope="module", params=["offset", "refilled"])
def sweep(request, tmp_path_factory):
    folder, axis = (
        tmp_path_factory.mktemp("sweep"),
        {"offset": 20.5, "refilled": 35.5}[request.param],
    )
    simulate(folder / "scan.h5", slices=16, axis=axis, sample_width=2.5)
    job = {"rotation_axis": axis, "tv_weight": [1, 3]}
    return request.param, folder, job, solve(folder, "exact.h5", no_cache=True, **job)


@every_way
def test_a_sweep_of_a_wide_sample_stays_on_course(sweep, way, tmp_path, monkeypatch):
    kind, folder, job, exact = sweep
    hooks.use(monkeypatch, tmp_path, way, early_hits=True)
    run = solve(folder, f"{way}.h5", **job)
    assert_on_course(run, exact)
    assert {step["convolves"] for step in hooks.steps(tmp_path)} == {kind != "offset"}
    assert (len(hooks.steps(tmp_path)) > 24) == (kind == "refilled")
    assert run.misfit == pytest.approx(exact.misfit, rel=0.02)
    assert run.lookups + run.bypassed == 2 * len("".join(run.hits))  # without the rough solve's
    assert bool(run.hits_local) == (way != "offloaded") and run.lookups
    assert run.near_misses == (way != "shared") * (run.lookups - run.hits_local)


def test_a_streamed_job_reports_its_idle_time_and_no_late_answers(tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=64, slices=16)
    exact = solve(tmp_path, "exact.h5", no_cache=True, iterations=50)
    hooks.use(monkeypatch, tmp_path, "streamed")
    run = solve(tmp_path, "cached.h5", iterations=50, nodes=3, report=tmp_path / "run.json")
    report = json.loads((tmp_path / "run.json").read_text())
    assert exact.late_answers == 0 == report["late_answers"] < report["near_misses"]
    assert 0 <= report["idle"] < 1  # none, if other programs took what the job left
    assert_on_course(run, exact)


@pytest.mark.parametrize(("own", "idle", "unused"), [(10, 300, 30), (10, 5, 5), (41, 300, 0)])
def test_idle_time_is_what_nobody_used_of_a_nodes_cores(own, idle, unused, monkeypatch):
    now = SimpleNamespace(wall=7, own=7, idle=7, iowait=7)
    clock = SimpleNamespace(monotonic=lambda: now.wall, process_time=lambda: now.own)
    monkeypatch.setattr(idleness, "time", clock)
    monkeypatch.setattr(idleness.psutil, "cpu_times", lambda: now)
    counter = idleness.Idleness(4)
    now = SimpleNamespace(wall=17, own=7 + own, idle=6 + idle, iowait=8)
    assert counter.seconds() == (unused, 40)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="by then the step has overwritten the volume"
)
def test_damage_between_the_check_and_the_step_needs_no_rollback(tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5", size=32, slices=8)
    hooks.use(monkeypatch, tmp_path, "streamed", damage=(3,), unseen=True)
    assert not solve(tmp_path, "volume.h5", slices=8, iterations=6, save_every=2).recoveries


@every_way
def test_no_save_owes_debts_though_the_steps_before_it_do(way, tmp_path, monkeypatch):
    write_scan(simulator := simulator_of(Case("chip", 48)), tmp_path / "scan.h5")
    hooks.use(monkeypatch, tmp_path, way, early_hits=True)
    job = {"slices": simulator.slices, "rotation_axis": simulator.axis, "save_every": 10}
    solve(tmp_path, "cached.h5", tolerance=1.0, **job)
    owes = {step["done"]: step["owes"] for step in hooks.steps(tmp_path)}
    assert owes[19] and not owes[10] and not owes[20]
