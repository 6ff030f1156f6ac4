"""Where the cache can't pay, `recon` solves exactly and says so."""

import os
import shutil

import numpy as np
import pytest

import nearhit
from benchmarks.reuse.samples import Case, simulator_of
from benchmarks.reuse.trials import drifts
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes.drift import measure_drift
from nearhit.scans.volumes.reading import open_volume
from tests.recon.jobs import TILT, read, simulate


@pytest.fixture(autouse=True)
def as_for_users(monkeypatch):
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)


def solve(folder, name="volume.h5", **options):
    common = {"lamino_angle": TILT, "slices": 20, "iterations": 80, "nodes": 2, "no_checks": True}
    return nearhit.reconstruct(folder / "scan.h5", out=folder / name, **common | options)


def write(folder, size, **scan):
    case = Case(size=size, slices=20, markers=6, marker_radius=0.01, **{"angles": size // 2} | scan)
    write_scan(simulator_of(case), folder / "scan.h5")


def says_so(run):
    return any("solved exactly" in notice for notice in run.notices)


@pytest.mark.parametrize("size", [32, 256])
def test_a_job_that_cannot_gain_is_solved_exactly_unless_the_cache_is_on(size, tmp_path):
    write(tmp_path, size)
    run, exact = solve(tmp_path, slices=32), solve(tmp_path, "exact.h5", slices=32, cache="off")
    assert says_so(run) and not (run.cache or run.lookups or says_so(exact))
    assert np.array_equal(read(run.volumes[0]), read(exact.volumes[0]))
    asked = solve(tmp_path, "asked.h5", cache="on")
    assert asked.cache and asked.lookups and not says_so(asked)


@pytest.mark.parametrize(("size", "memory", "used"), [(32, None, None), (320, "1G", 0.013)])
def test_typing_the_default_tolerance_gives_the_same_job_and_volume(
    size, memory, used, tmp_path, monkeypatch
):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1" if memory else "")
    write(tmp_path, size)
    job = {"iterations": 40, "slices": 32, "memory": memory, "overwrite": True}
    job["save_every"] = 20  # a cached volume's last bits depend on when it was saved
    left_out = solve(tmp_path, **job)
    volume = read(left_out.volumes[0])
    typed = solve(tmp_path, tolerance=0.1, restart=True, **job)
    assert typed.parameters["tolerance"] == left_out.parameters["tolerance"] == used
    assert typed.job == left_out.job and np.array_equal(read(typed.volumes[0]), volume)


@pytest.mark.parametrize("memory", [None, "1G"])
def test_an_untilted_job_is_solved_exactly_even_over_sockets(memory, tmp_path):
    write(tmp_path, 320, tilt=0)
    assert says_so(solve(tmp_path, lamino_angle=0, memory=memory))


@pytest.mark.parametrize(
    "job",
    [
        {"tv_weight": 1.5},
        {"tv_weight": [1, 10], "memory": "1G", "cache": "on"},
        {"weighting": 0.25, "cache": "on"},
        {"tv_weight": 0, "cache": "on"},
        {"detector_blur": 1, "cache": "on"},
        {"region": "100:200,100:200", "cache": "on"},
    ],
    ids=str,
)
def test_a_job_that_a_last_bit_can_move_is_solved_exactly_even_with_the_cache_on(job, tmp_path):
    write(tmp_path, 320)
    run = solve(tmp_path, **job)
    option = "--" + next(iter(job)).replace("_", "-")
    assert not run.cache and says_so(run) and any(option in notice for notice in run.notices)


@pytest.mark.parametrize("over_sockets", [False, True])
def test_a_thin_job_keeps_the_cache_only_over_sockets(over_sockets, tmp_path, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1" * over_sockets)
    write(tmp_path, 320)
    run = solve(tmp_path, slices=8, memory="1G" if over_sockets else None)
    assert run.cache == over_sockets != says_so(run)


@pytest.fixture
def three_cores():
    """Each core's scratch counts against a limit on memory. The nodes inherit this."""
    os.sched_setaffinity(0, sorted(cores := os.sched_getaffinity(0))[-3:])
    yield
    os.sched_setaffinity(0, cores)


def test_a_job_that_the_cache_would_push_onto_the_disk_is_solved_exactly(tmp_path, three_cores):
    write(tmp_path, 320)
    job = {"slices": 128, "iterations": 4, "nodes": 1, "memory": "600M"}
    assert says_so(solve(tmp_path, **job | {"iterations": 60}))
    assert solve(tmp_path, "asked.h5", cache="on", **job).lookups
    assert solve(tmp_path, "roomy.h5", **job | {"memory": "2G", "iterations": 60}).lookups


@pytest.mark.parametrize("name", ["volume.h5", "volume.zarr", "volume.tiff"])
def test_such_a_volume_is_labelled_as_exact(name, tmp_path):
    simulate(tmp_path / "scan.h5", size=32, slices=8)
    run = solve(tmp_path, name)
    with open_volume(run.volumes[0]) as volume:
        assert volume.parameters["tolerance"] is run.parameters["tolerance"] is None


@pytest.mark.parametrize(
    ("scan", "memory"),
    [({}, None), ({"dose": 5000}, None), ({"bright": 5, "dose": 1e6}, "1G")],
    ids=["usual", "noisy", "light markers over sockets"],
)
def test_other_jobs_keep_the_cache(scan, memory, tmp_path, monkeypatch):
    if memory:
        monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    write(tmp_path, 320, **scan)
    run = solve(tmp_path, memory=memory, slices=32)
    assert run.cache and run.lookups and not says_so(run)


@pytest.mark.parametrize(
    "scan", [{"dose": 100}, {"angles": 32}, {"dose": 100, "angles": 32}], ids=str
)
def test_a_scan_of_few_photons_or_views_is_solved_exactly(scan, tmp_path):
    write(tmp_path, 320, **scan)
    run = solve(tmp_path, slices=32, iterations=2, cache="on")
    assert not run.cache and any("could change faint" in notice for notice in run.notices)


@pytest.mark.parametrize("cache", ["auto", "on"])
def test_a_job_with_dense_markers_is_solved_exactly_even_over_sockets(cache, tmp_path, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    write(tmp_path, 320, bright=1000, dose=1e6)
    run = solve(tmp_path, memory="1G", slices=32, iterations=5, cache=cache)
    assert not run.cache and any("far denser" in notice for notice in run.notices)


def test_an_incremental_job_resumes_on_other_nodes(tmp_path, gate):
    write(tmp_path, 320)
    job = {"slices": 32, "iterations": 60}

    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with gate.shut(20), pytest.raises(KeyboardInterrupt):
        solve(tmp_path, progress=interrupt, save_every=7, **job)
    run, exact = solve(tmp_path, nodes=3, **job), solve(tmp_path, "exact.h5", cache="off", **job)
    assert run.resumed_from and run.near_misses and len(run.hits) == 60
    assert 0 < measure_drift(read(run.volumes[0]), read(exact.volumes[0])).whole < 2e-5


def test_a_short_job_on_one_machine_is_solved_exactly(tmp_path):
    write(tmp_path, 320)
    run = solve(tmp_path, slices=32, iterations=20)
    assert says_so(run) and not run.lookups


@pytest.mark.parametrize(("tilt", "cache"), [(6, "on"), (20, "auto")])
def test_a_short_job_over_sockets_is_rounded_and_keeps_features_under_the_noise(
    tilt, cache, tmp_path, monkeypatch
):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    case = Case("beads", 256, tilt, contrast=0.003, bright=10, dose=3e3, angles=96, slices=24)
    write_scan(simulator := simulator_of(case), tmp_path / "scan.h5")
    job = {"lamino_angle": tilt, "rotation_axis": simulator.axis, "iterations": 20, "slices": 24}
    run = solve(tmp_path, memory="1G", cache=cache, **job)
    exact = solve(tmp_path, "exact.h5", no_cache=True, **job)
    phantom, volumes = simulator.phantom, (read(each.volumes[0]) for each in (run, exact))
    *_, contrast = drifts(*volumes, phantom, phantom.contrasts(simulator.truth()))
    assert contrast < 0.03
    assert run.near_misses == run.lookups > 0


@pytest.mark.parametrize("iterations", [30, 80])
def test_a_job_without_tv_gets_hits_or_pays_for_no_lookups(iterations, tmp_path):
    simulate(tmp_path / "scan.h5", size=320, slices=8, angles=32)
    run = solve(tmp_path, tv_weight=0, iterations=iterations)
    assert run.hit_rate > 0.1 or not run.lookups


@pytest.mark.parametrize("began_cached", [True, False])
def test_a_stored_job_goes_on_as_it_began(began_cached, tmp_path, gate, monkeypatch):
    monkeypatch.setenv(ALWAYS_CACHE_VARIABLE, "1" * began_cached)
    simulate(tmp_path / "scan.h5", size=64, slices=8)
    job = {"iterations": 1500, "save_every": 5}

    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with gate.shut(200), pytest.raises(KeyboardInterrupt):
        solve(tmp_path, progress=interrupt, **job)
    monkeypatch.setenv(ALWAYS_CACHE_VARIABLE, "1" * (not began_cached))
    run = solve(tmp_path, **job | {"save_every": 1000})
    assert run.resumed_from[0] >= 5
    assert run.cache == began_cached != says_so(run)


@pytest.mark.parametrize("began_cached", [True, False])
def test_so_does_one_whose_registry_was_lost(began_cached, tmp_path, gate, monkeypatch):
    monkeypatch.setenv(ALWAYS_CACHE_VARIABLE, "1" * began_cached)
    simulate(tmp_path / "scan.h5", size=64, slices=8)

    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with gate.shut(200), pytest.raises(KeyboardInterrupt):
        solve(tmp_path, progress=interrupt, iterations=1500, save_every=5)
    shutil.rmtree(tmp_path / "volume.h5.work/registry")
    monkeypatch.setenv(ALWAYS_CACHE_VARIABLE, "1" * (not began_cached))
    run = solve(tmp_path, iterations=1500)
    assert run.resumed_from and run.cache == began_cached
