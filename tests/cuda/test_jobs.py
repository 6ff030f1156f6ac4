"""`--device cuda` through the command and through Python, in whole jobs and under faults."""

import json
import subprocess
import sys

import numpy as np
import pytest

import nearhit
from nearhit.backends.cuda import depth, self_check
from nearhit.backends.cuda.programs import Program
from nearhit.errors import NearhitError
from tests.cuda import faults
from tests.recon.jobs import TILT, command, distance, read, simulate, start_recon

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 12, "no_cache": True}


@pytest.fixture(scope="module")
def scan(tmp_path_factory):
    simulate(path := tmp_path_factory.mktemp("scan") / "chip.h5")
    return path


@pytest.fixture(scope="module")
def on_cpu(scan):
    return nearhit.reconstruct(scan, out=scan.with_name("cpu.h5"), **OPTIONS)


def test_the_command_solves_on_one_card_and_saves_on_two_disks(scan, on_cpu, tmp_path):
    words = "--device", "cuda", "--iterations", 12, "--save-every", 5, "--report", tmp_path / "r"
    process = start_recon(scan, tmp_path / "v.h5", *words)
    output = process.communicate()[0]
    assert process.returncode == 0, output
    report = json.loads((tmp_path / "r").read_text())
    assert (report["device"], report["nodes"], report["saved"]) == ("cuda", 1, [0, 5, 10])
    assert report["cache"] and distance(read(tmp_path / "v.h5"), read(on_cpu.volumes[0])) < 0.01


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_cuda_error_is_a_lost_worker(scan, on_cpu, tmp_path, monkeypatch, stand_in, nodes):
    faults.use(monkeypatch, tmp_path, "breaks_once")
    monkeypatch.setenv("STAND_IN_CARDS", "2")
    more = {"device": "cuda", "nodes": nodes, "save_every": 5}
    report = nearhit.reconstruct(scan, out=tmp_path / "v.h5", **OPTIONS | more)
    assert report.resumed_from[0] == 5 and f"GPU {nodes - 1} failed" in report.notices[-1]
    assert distance(read(tmp_path / "v.h5"), read(on_cpu.volumes[0])) < 1e-4
    assert report.misfit == pytest.approx(on_cpu.misfit, rel=1e-3)


def test_a_card_starts_from_a_volume(scan, on_cpu, tmp_path):
    options = OPTIONS | {"initial": on_cpu.volumes[0], "iterations": 3}
    for device in ("cpu", "cuda"):
        nearhit.reconstruct(scan, out=tmp_path / f"{device}.h5", device=device, **options)
    assert distance(read(tmp_path / "cuda.h5"), read(tmp_path / "cpu.h5")) < 1e-4


def test_a_card_solves_a_region(tmp_path):
    simulate(scan := tmp_path / "scan.h5", size=256, slices=4, angles=121, tilt=0)
    options = {"lamino_angle": 0, "iterations": 3, "region": "90:150,40:100", "no_checks": True}
    options["approximate_region"] = True
    for device in ("cpu", "cuda"):
        report = nearhit.reconstruct(scan, out=tmp_path / f"{device}.h5", device=device, **options)
    assert report.parameters["coarse_voxel"] == 1
    assert distance(read(tmp_path / "cuda.h5"), read(tmp_path / "cpu.h5")) < 1e-3


def test_a_node_without_a_card_is_left_out(scan, on_cpu, tmp_path, monkeypatch, stand_in):
    faults.use(monkeypatch, tmp_path, "is_missing_on_one_node")
    report = nearhit.reconstruct(scan, out=tmp_path / "v.h5", device="cuda", nodes=3, **OPTIONS)
    assert report.nodes == 2 and "node1: --device cuda found no" in report.recoveries[0].reason
    assert distance(read(tmp_path / "v.h5"), read(on_cpu.volumes[0])) < 1e-4


@pytest.mark.parametrize("fault", ["is_broken", "always_breaks"])
def test_a_card_that_always_fails_stops_the_job(scan, tmp_path, monkeypatch, stand_in, fault):
    faults.use(monkeypatch, tmp_path, fault)
    with pytest.raises(NearhitError, match=r"on node node\d, GPU 0 failed: cudaErrorECC"):
        nearhit.reconstruct(scan, out=tmp_path / "v.h5", device="cuda", **OPTIONS)


@pytest.mark.parametrize(("first", "then"), [("cpu", "cuda"), ("cuda", "cpu")])
def test_a_job_resumes_on_the_other_device(scan, on_cpu, tmp_path, monkeypatch, first, then):
    options = OPTIONS | {"out": tmp_path / "v.h5", "no_cache": False, "save_every": 5}
    options["tolerance"] = 0.1
    with monkeypatch.context() as patch, pytest.raises(NearhitError) as stopped:
        faults.use(patch, tmp_path, "stops_the_job")
        nearhit.reconstruct(scan, device=first, **options)
    assert "stopped by a test" in str(stopped.value)
    report = nearhit.reconstruct(scan, device=then, **options)
    assert (report.device, report.resumed_from) == (then, [5])
    assert distance(read(tmp_path / "v.h5"), read(on_cpu.volumes[0])) < 0.01


def test_a_filtered_backprojection(scan, tmp_path):
    options = {"lamino_angle": TILT, "slices": 16, "reconstruction_type": "fbp", "detector_blur": 1}
    for device in "cpu", "cuda":
        nearhit.reconstruct(scan, out=tmp_path / f"{device}.h5", device=device, **options)
    assert 0 < distance(read(tmp_path / "cuda.h5"), read(tmp_path / "cpu.h5")) < 1e-4


def frames_of(width, axis):
    """A plate that is so many pixels wide, on a detector of 40."""
    angles, rng = np.arange(0, 360, 9), np.random.default_rng(0)
    whole = nearhit.Geometry(angles=angles, lamino_angle=TILT, detector=(16, 96), slices=8)
    disc = np.hypot(*np.mgrid[-48:48, -48:48]) < width / 2
    plate = 0.01 * (1 + rng.random((2, 24, 24))).repeat(4, 0).repeat(4, 1).repeat(4, 2) * disc
    g = nearhit.Geometry(
        angles=angles, lamino_angle=TILT, detector=(16, 40), slices=8, rotation_axis=axis
    )
    return nearhit.Projector(whole).forward(plate)[..., 48 - axis : 88 - axis], g


@pytest.mark.parametrize(
    ("width", "axis", "options"),
    [
        (90, 17, {}),
        (50, 10, {}),
        (30, 20, {"ray_weights": "counts", "initial": np.full((8, 40, 40), 0.01)}),
    ],
    ids=["wide and refilled", "offset", "weighted and warm"],
)
def test_solve_gives_the_cpus_volume(width, axis, options):
    cpu, card = (
        nearhit.solve(*frames_of(width, axis), 8, device=device, no_cache=True, **options)
        for device in ("cpu", "cuda")
    )
    assert 0 < distance(card, cpu) < 2e-4


def test_solve_gives_the_cpus_levels():
    frames, geometry = frames_of(30, 20)
    frames = frames + np.random.default_rng(0).normal(0, frames.max(), frames.shape)
    cpu, card = (
        nearhit.solve(frames, geometry, 20, device=device, no_cache=True)
        for device in ("cpu", "cuda")
    )
    assert cpu.min() < 0 and distance(card, cpu) < 2e-3


def test_plan_gives_the_memory_that_the_job_then_needs(
    scan, on_cpu, tmp_path, monkeypatch, stand_in
):
    words = "--lamino-angle", TILT, "--slices", 16, "--sample-fits", "--device", "cuda", "--json"
    planned = json.loads(subprocess.check_output(command("plan", scan, *words)))
    assert planned["saves_disk"] and planned["gpu_memory"] > planned["least_gpu_memory"]
    monkeypatch.setenv("CUPY_GPU_MEMORY_LIMIT", str(planned["gpu_memory"] * 3 // 4))
    more = {"device": "cuda", "no_cache": False}
    report = nearhit.reconstruct(scan, out=tmp_path / "v.h5", **OPTIONS | more)
    assert "solved exactly, nor for some of its arrays" in report.notices[-1]
    assert distance(read(tmp_path / "v.h5"), read(on_cpu.volumes[0])) < 1e-4


def test_without_cupy_nothing_is_started(scan, tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "cupy", None)
    with pytest.raises(NearhitError, match=r"needs CuPy\. Install it with pip install 'nearhit"):
        nearhit.reconstruct(scan, out=tmp_path / "v.h5", device="cuda", **OPTIONS)
    assert not list(tmp_path.iterdir())


def test_without_a_card_the_error_names_the_cause(monkeypatch, stand_in):
    monkeypatch.setenv("STAND_IN_CARDS", "0")
    with pytest.raises(NearhitError, match=r"no NVIDIA GPU.*cudaErrorNoDevice.*--device cpu"):
        nearhit.solve(*frames_of(30, 20), device="cuda")


@pytest.mark.parametrize(
    ("idle", "what"),
    [
        ("tv_step", "step of TV"),
        ("columns", "convolution"),
        ("add_parts", "key"),
        ("pay_planes", "small solve"),
        ("answer_plane", "small solve"),
    ],
)
def test_a_card_that_miscalculates_is_refused(monkeypatch, idle, what):
    kernel = Program.kernel

    def spoilt(self, name, *shape, **more):
        return (lambda *_: None) if name == idle else kernel(self, name, *shape, **more)

    monkeypatch.setattr(Program, "kernel", spoilt)
    with pytest.raises(NearhitError, match=f"not to be trusted: a {what}"):
        self_check.checked_card.__wrapped__(0)


def test_so_is_one_that_miscalculates_only_at_the_jobs_size(monkeypatch):
    self_check.checked_card(0)
    scales = depth.convolved_scales
    monkeypatch.setattr(depth, "convolved_scales", lambda g: 1.01 * scales(g))
    with pytest.raises(NearhitError, match="not to be trusted: the transform along z"):
        nearhit.solve(*frames_of(30, 20), device="cuda")
