"""Jobs under `--memory`, and `nearhit plan`."""

import importlib
import json
import math
import os
import subprocess
import sys
import tracemalloc

import numpy as np
import pytest

import nearhit
from nearhit.backends.host.arrays import Form
from nearhit.checks.geometry.examine import Given, examine
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.sampling import Sampling
from nearhit.cluster.resources import size_text
from nearhit.engine.budget import STREAMED_COPIES
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from nearhit.errors import NearhitError
from nearhit.jobs.queue import room
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver.survey import wide_grid
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.state.disks.protocol import Space
from tests.recon import hooks
from tests.recon.jobs import TILT, command, distance, read, simulate
from tests.recon.known_geometries import balls
from tests.recon.memory_rig import peak_of_a_node

NODES, SLICES = 3, 40


@pytest.fixture
def one_core_a_node():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[os.getpid() % len(cores) :][:NODES])
    yield
    os.sched_setaffinity(0, cores)


def needs_of(simulator, wide=False, **job):
    shape = simulator.angles, TILT, simulator.height, simulator.width
    grid = wide_grid(simulator.width, TILT) if wide else None
    return MemoryNeeds.of(make_geometry(*shape, slices=SLICES, grid=grid), NODES, 1, **job)


def solve(folder, name, **options):
    common = {"lamino_angle": TILT, "slices": SLICES, "iterations": 12, "nodes": NODES}
    return nearhit.reconstruct(folder / "scan.h5", out=folder / name, **common | options)


@pytest.mark.parametrize(("sockets", "stripes"), [("", "ti"), ("1", "none")])
def test_the_least_memory_gives_the_same_volumes(
    tmp_path, one_core_a_node, monkeypatch, sockets, stripes
):
    """A wide sample, stripe removal and a sweep, so that every kind of array is offloaded."""
    if stripes != "none":
        pytest.importorskip("algotom")
    monkeypatch.setenv("NEARHIT_SOCKETS_ONLY", sockets)
    simulator = simulate(tmp_path / "scan.h5", size=66, slices=SLICES, sample_width=2.0)
    needs = needs_of(simulator, wide=True, solves=2, stripes=stripes != "none")
    assert needs.budget(needs.least_memory, "").window
    job = {"tv_weight": [1, 2], "remove_stripe_method": stripes}
    exact = solve(tmp_path, "exact.h5", no_cache=True, **job)
    tight = job | {"memory": needs.least_memory, "save_every": 2}
    limited = solve(tmp_path, "limited.h5", no_cache=True, **tight)
    assert len(limited.saved) >= 3
    for volume, expected in zip(limited.volumes, exact.volumes, strict=True):
        assert distance(read(volume), read(expected)) < 1e-5


@pytest.mark.parametrize(("sockets", "share"), [("", 0.0), ("1", 0.5)])
def test_the_cache_stays_on_while_state_is_offloaded(
    tmp_path, one_core_a_node, monkeypatch, sockets, share
):
    hooks.use(monkeypatch, tmp_path, "streamed", early_hits=True)
    monkeypatch.setenv("NEARHIT_SOCKETS_ONLY", sockets)
    needs = needs_of(simulate(tmp_path / "scan.h5", size=160, slices=SLICES), solves=2)
    with monkeypatch.context() as patch:  # the share counts from the solve's least, not the checks'
        patch.setattr("nearhit.recon.job.memory._BEFORE_THE_SOLVE", 0)
        solving = needs.least_memory + int(share * needs.state)
    limit = max(solving, needs.least_memory)
    assert needs.budget(limit, "").window
    job = {"iterations": 40, "tv_weight": [1, 0]}
    exact = solve(tmp_path, "exact.h5", no_cache=True, **job)
    limited = solve(tmp_path, "limited.h5", memory=limit, tolerance=0.1, **job)
    assert limited.bypassed == 2 * len(limited.hits[0])  # the steps from zero
    assert limited.near_misses == limited.lookups > limited.bypassed
    for volume, expected in zip(limited.volumes, exact.volumes, strict=True):
        assert distance(read(volume), read(expected)) < 0.01


@pytest.mark.parametrize("nodes", [1, NODES])
def test_the_examination_leaves_room_for_the_other_processes(tmp_path, nodes):
    """On all of the machine's cores. The leader's peak is the highest of the workers'."""
    simulate(tmp_path / "scan.h5", size=160, slices=SLICES)
    report = solve(tmp_path, "volume.h5", memory="183M", nodes=nodes, no_cache=True, iterations=2)
    assert report.peak_memory < 130 << 20


def test_the_least_memory_holds_the_largest_examination_of_a_small_job(tmp_path):
    needs = needs_of(simulate(tmp_path / "scan.h5", size=160, slices=SLICES, angles=256))
    report = solve(tmp_path, "volume.h5", memory=needs.least_memory, iterations=2)
    assert report.peak_memory + (53 << 20) < needs.least_memory  # the agent and the cache process


@pytest.mark.parametrize(("height", "width"), [(256, 128), (32, 512), (16, 1024)])
def test_the_plan_holds_the_arrays_of_a_half_turns_examination(height, width):
    angles = np.radians(np.arange(180))
    sampling = Sampling(angles, height, width)
    copy = projector.project(balls(), sampling.angles, 0.0, height, width, width / 2)
    copy = (copy + np.random.default_rng(0).normal(0, 0.007, copy.shape)).astype(np.float32)
    for name in ("scipy.ndimage", "scipy.sparse"):  # they count among the processes
        importlib.import_module(name)
    tracemalloc.start()
    try:
        examine(sampling, Given(0.0), Examiner(sampling, copy).do)
        peak = copy.nbytes + tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < MemoryNeeds.of(make_geometry(angles, 0, height, width), 1, 1).examining


def test_an_agent_does_without_numpy():
    modules = "cluster.launch.process", "state.disks.service", "recon.agent.caretaker"
    code = "".join(f"import nearhit.{name}; " for name in modules)
    subprocess.check_call([sys.executable, "-c", f"{code}import sys; exit('numpy' in sys.modules)"])


@pytest.fixture(scope="module")
def large(tmp_path_factory):
    """So large that one more copy of a node's rows would show."""
    path = tmp_path_factory.mktemp("large") / "scan.h5"
    simulator = simulate(path, size=512, slices=128, angles=48)
    geometry = make_geometry(simulator.angles, TILT, simulator.height, 512, slices=128)
    return path, MemoryNeeds.of(geometry, 2, 1)


@pytest.mark.parametrize("limit", ["least_memory", "iterating_memory", "memory", "sharing_memory"])
def test_all_of_a_nodes_processes_stay_within_its_memory(large, limit, tmp_path):
    scan, needs = large
    limit = getattr(needs, limit)
    peak = peak_of_a_node(scan, limit, tmp_path, slices=128, axis=256, encrypts=False)
    assert 0.5 * limit < peak <= limit


def test_nodes_that_encrypt_count_the_cipher(tmp_path):
    simulator = simulate(scan := tmp_path / "scan.h5", size=160, slices=SLICES, angles=256)
    geometry = make_geometry(simulator.angles, TILT, simulator.height, 160, slices=SLICES)
    needs = MemoryNeeds.of(geometry, 2, 1)
    job = {"slices": SLICES, "axis": 80, "no_checks": False}
    with pytest.raises(NearhitError, match="needs at least"):
        peak_of_a_node(scan, needs.least_memory, tmp_path, **job)
    limit = needs.with_encryption().least_memory
    assert peak_of_a_node(scan, limit, tmp_path, **job) <= limit


def test_a_backprojection_needs_no_room_for_a_solve(tmp_path):
    geometry = make_geometry(np.linspace(0, 6, 1500), 20, 1000, 2048, slices=600, grid=2560)
    solved, direct = (MemoryNeeds.of(geometry, 4, 16, solves, Form.EXACT) for solves in (1, 0))
    assert direct.state <= direct.volume + direct.planes
    assert direct.useful_memory < 0.6 * solved.useful_memory and direct.saves_disk == 0
    needs = needs_of(simulate(tmp_path / "scan.h5", size=66, slices=SLICES), solves=0)
    job = {"reconstruction_type": "fbp", "lamino_angle": TILT, "slices": SLICES, "nodes": NODES}
    for name, limit in (("free.h5", {}), ("least.h5", {"memory": size_text(needs.least_memory)})):
        nearhit.reconstruct(tmp_path / "scan.h5", out=tmp_path / name, **job, **limit)
    assert distance(read(tmp_path / "least.h5"), read(tmp_path / "free.h5")) < 1e-5


def test_a_limit_with_room_for_it_lets_one_machines_nodes_share_their_planes(tmp_path):
    simulate(tmp_path / "scan.h5", size=96, slices=SLICES)
    job = {"no_cache": True, "nodes": 2, "iterations": 40}
    free = solve(tmp_path, "free.h5", **job)
    assert solve(tmp_path, "limited.h5", memory="100G", **job).bytes_sent < 2 * free.bytes_sent


def test_too_little_memory_or_disk_is_refused_before_the_solve(tmp_path, monkeypatch):
    simulate(tmp_path / "scan.h5")
    with pytest.raises(NearhitError, match=r"at least \d+ MiB on each node.*--memory is 100 MiB"):
        solve(tmp_path, "volume.h5", memory="100M")
    monkeypatch.setattr(room, "free_space", lambda _, team: [(team[0], Space(1, 1 << 10))])
    with pytest.raises(NearhitError, match=r"on the disk of .*node0.*1 MiB free"):
        solve(tmp_path, "volume.h5")
    assert os.listdir(tmp_path) == ["scan.h5"]


@pytest.mark.parametrize(("size", "nodes"), [(64, 4), (512, 2), (1024, 64), (2048, 128)])
@pytest.mark.parametrize("cores", [1, 8])
def test_a_job_reserves_the_room_for_near_misses_however_few_its_rows(size, nodes, cores):
    geometry = make_geometry(np.linspace(0, 6, size), 20, size, size, slices=size // 4)
    needs = MemoryNeeds.of(geometry, nodes, cores)
    assert needs.budget(needs.useful_memory, "").streams >= STREAMED_COPIES * needs.first_misses


def held_at_once(needs, budget):
    """The most that the set-up, an iteration or the misfit has in memory, by the budget."""
    frames, setup, planes, rows, misfit = budget.threads
    threads = rows * needs.row_thread + planes * needs.plane_thread
    if budget.window:
        needs = needs.offloaded
        kept = budget.arrays + budget.kernels + budget.data
        band = (needs.solver + needs.totals) * budget.band_rows // needs.rows
        gridding = needs.setup_thread + 4 * needs.plane
        reading = frames * needs.frame_thread + 3 * budget.window
        ring = budget.slots * band * (budget.rows_kept < needs.rows)
        convolving = planes * (needs.plane_thread + needs.paged_plane)
        convolving -= planes * needs.exchanging.planes * bool(budget.streams)  # they are in those
        assert (
            not budget.streams or budget.streams >= budget.stack + planes * needs.exchanging.planes
        )
        iterating = rows * needs.row_thread + max(
            ring + 3 * needs.held // needs.solves // needs.rows, convolving
        )
        iterating += max(budget.stack, budget.streams)
        scratch, (setting_up, _, ending) = gridding - 7 * needs.plane, budget.exchanges
        assert setting_up >= 7 * setup * needs.plane and ending >= max(3 * misfit, 7) * needs.plane
        state = min(budget.arrays, needs.solver, needs.solver * budget.rows_kept // needs.rows)
        return max(
            kept + iterating,
            kept - budget.arrays + state + misfit * scratch + ending,
            budget.kernels + setup * scratch + setting_up,
            reading,
        )
    kept = needs.solver + needs.kernels + budget.data + budget.snapshot
    entries = needs.totals + needs.held + needs.owed + max(budget.stack, budget.streams)
    return max(
        needs.spectra
        + needs.planes
        + needs.volume
        + max(setup * needs.setup_thread, frames * needs.frame_thread),
        kept + entries + threads,
        kept + needs.planes + misfit * needs.setup_thread,
    )


@pytest.mark.parametrize("solves", [1, 4])
def test_no_budget_promises_more_than_its_limit(solves):
    geometry = make_geometry(np.linspace(0, 6, 1500), 20, 1000, 2048, slices=600, grid=2560)
    needs = MemoryNeeds.of(geometry, 4, 16, solves)
    for limit in np.linspace(needs.least_memory, 1.2 * needs.memory, 200).astype(int):
        budget = needs.budget(limit, "")
        assert min(budget.threads) >= 1
        assert min(budget.arrays or 0, budget.kernels, budget.data, budget.stack) >= 0
        assert needs.fixed + held_at_once(needs, budget) <= limit
    assert needs.budget(needs.memory, "").threads[:4] == (16,) * 4
    assert needs.budget(needs.memory, "").snapshot >= needs.saved - needs.volume
    iterating = needs.budget(needs.iterating_memory, "")
    assert iterating.threads.planes == iterating.threads.rows == 16 and not iterating.window
    assert needs.budget(needs.useful_memory, "").threads == (16,) * 5
    assert min(needs.budget(needs.least_memory, "").threads) == 1


def test_state_of_four_times_the_limit_leaves_work_for_the_cores():
    geometry = make_geometry(np.linspace(0, 2 * np.pi, 768, False), 20, 444, 768, slices=192)
    needs = MemoryNeeds.of(geometry, 2, 4)
    threads = needs.budget(430 << 20, "").threads
    assert threads.rows == 4 and threads.planes >= 2
    threads = needs.budget(needs.state // 4, "").threads
    assert min(threads.rows, threads.planes) >= 2


def test_a_state_that_is_mostly_on_disk_gets_replays_and_one_mostly_in_memory_streams():
    geometry = make_geometry(np.linspace(0, 2 * np.pi, 1500, False), 20, 1184, 2048, slices=512)
    few, many = (MemoryNeeds.of(geometry, nodes, 4) for nodes in (2, 16))
    assert few.budget(few.state // 4, "").postponed == 2
    budget = many.budget(4 << 30, "")
    assert budget.streams and 0.9 * many.rows < budget.rows_kept and budget.window


def test_plan_divides_the_state_among_the_nodes(monkeypatch):
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)

    def plan(*words):
        line = command("plan", "--shape", 1500, 1000, 2048, "--lamino-angle", 20, "--slices", 600)
        return subprocess.run([*line, *words], capture_output=True, text=True)

    one, eight = (json.loads(plan("--nodes", n, "--json").stdout) for n in "18")
    assert one["grid"] == [600, 2560, 2560]
    assert one["state"] > 18 * 600 * 2560**2
    ledgers = json.loads(plan("--nodes", "1", "--cache", "on", "--json").stdout)["state"]
    assert eight["state"] == pytest.approx(ledgers / 8, rel=0.02) and one["state"] < 0.85 * ledgers
    assert one["saves_disk"] == 0
    assert eight["scratch_disk"] <= 4 * 600 * 2560**2 / 8  # the data term, which is read only once
    assert json.loads(plan("--nodes", "1", "--memory", "30G", "--json").stdout)["scratch_disk"]
    assert "planes 1 and rows 8." in plan("--nodes", "1", "--memory", "1G").stdout
    assert "needs at least" in plan("--nodes", "1", "--memory", "500M").stderr


def plan_of(*words):
    line = command("plan", "--shape", 768, 444, 768, "--lamino-angle", 20, "--nodes", 1, "--json")
    return json.loads(subprocess.run([*line, *words], capture_output=True, check=True).stdout)


def test_plan_counts_the_form_that_one_machine_solves_in(monkeypatch):
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)
    roomy, exact = (plan_of("--slices", "192", *words) for words in ([], ["--no-cache"]))
    voxels = math.prod(roomy["grid"])
    assert 1.9 < (roomy["state"] - exact["state"]) / voxels < 2.5  # the last step, in half floats
    tight = plan_of("--slices", "192", "--memory", str(exact["iterating_memory"]))
    assert roomy["cache"] and not tight["cache"] and tight["state"] == exact["state"]
    assert plan_of("--slices", "192", "--detector-blur", "1")["cache"] is False
    small = plan_of("--slices", "192", "--memory", "1G")
    assert small["cache"] and 22 < small["state"] / voxels < 23  # with its gradient and kernels


def test_plan_takes_a_thickness_as_recon_does(tmp_path):
    assert plan_of("--thickness", "96") == plan_of("--slices", "96")
    simulate(scan := tmp_path / "scan.h5", size=64, slices=16)
    words = "--thickness", "20um", "--pixel-size", 0.5, "--binning", 1, "--json"
    said = subprocess.check_output(command("plan", scan, "--lamino-angle", TILT, *words))
    assert json.loads(said)["grid"][0] == 20
