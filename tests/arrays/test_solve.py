"""`nearhit.solve`, against the command and the truth."""

import gc
import os
import socket
import subprocess
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor
from functools import cache

import h5py
import numpy as np
import pytest
from scipy.ndimage import gaussian_filter
from threadpoolctl import threadpool_info

import nearhit
from nearhit.engine.iteration import Engine
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.simulation.scan import Simulation, Simulator
from tests.recon.jobs import distance, read

SCANS = {
    "fits": {},
    "wide": {"sample_width": 2, "tilt": -30},
    "refilled": {"sample_width": 2, "axis": 35},
    "offset": {"sample_width": 1.4, "axis": 46.5},
    "untilted": {"tilt": 0, "arc": 180},
}


@cache
def scan(name="fits", size=64, slices=16):
    fields = {"size": size, "slices": slices, "tilt": 20} | SCANS[name]
    simulator = Simulator(Simulation(**fields))
    frames = simulator.attenuation()
    frames.flags.writeable = False
    shape = frames.shape[1:], simulator.slices, simulator.axis
    return frames, nearhit.Geometry(simulator.degrees, fields["tilt"], *shape)


@pytest.fixture
def tallies(monkeypatch):
    """Of the solves that the test runs."""
    found, run = [], Engine.run
    monkeypatch.setattr(Engine, "run", lambda engine: found.append(run(engine)))
    return found


@pytest.mark.parametrize("name", SCANS)
def test_it_gives_the_commands_volume(name, tmp_path, tallies):
    frames, g = scan(name)
    with h5py.File(tmp_path / "scan.h5", "w") as file:
        file["exchange/data"], file["exchange/theta"] = frames, g.angles
    nearhit.reconstruct(
        tmp_path / "scan.h5", lamino_angle=g.lamino_angle, out=tmp_path / "v.h5", slices=g.slices,
        rotation_axis=g.rotation_axis, rotation_axis_roll=0, normalised="attenuation",
        no_checks=True, no_cache=True, nodes=2,
    )  # fmt: skip
    exact = nearhit.solve(frames, g, no_cache=True)
    np.testing.assert_array_equal(exact, read(tmp_path / "v.h5"), strict=True)
    drift = distance(nearhit.solve(frames, g), exact)
    assert not tallies[0].lookups and tallies[1].lookups
    assert 0 < drift < 0.01 if g.lamino_angle else not drift


def test_it_inverts_the_projector():
    g = nearhit.Geometry(np.arange(90) * 4, 20, (44, 64), 20, 30.5)
    z, y, x = np.ogrid[-10:10, -32:32, -32:32]
    balls = [
        (z - c) ** 2 + (y - b) ** 2 + (x - a) ** 2 < 20 for a, b, c in [(9, 3, 2), (-4, 14, -3)]
    ]
    volume = gaussian_filter(balls[0] + 2.0 * balls[1], 1)
    assert distance(nearhit.solve(nearhit.Projector(g).forward(volume), g), volume) < 0.05


def test_it_starts_no_process_opens_no_socket_and_leaves_nothing(monkeypatch):
    frames, g = scan()
    nearhit.solve(frames, g, 1)  # for its imports
    backends, run = [], Engine.run
    monkeypatch.setattr(Engine, "run", lambda e: (backends.append(weakref.ref(e.backend)), run(e)))
    for owner, name in (subprocess, "Popen"), (os, "fork"), (socket, "socket"):
        monkeypatch.setattr(owner, name, None)
    threads, cores = set(threading.enumerate()), os.sched_getaffinity(0)
    gc.disable()
    try:
        nearhit.solve(frames, g, 5)
        assert backends[0]() is None
    finally:
        gc.enable()
    assert set(threading.enumerate()) <= threads and os.sched_getaffinity(0) == cores


def test_a_small_scan_is_solved_exactly_unless_the_cache_is_on(monkeypatch, tallies):
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)
    nearhit.solve(*scan(), 5)
    nearhit.solve(*scan(), 5, tolerance=0.09)
    nearhit.solve(*scan(), 5, cache="on")
    assert [bool(tally.lookups) for tally in tallies] == [False, False, True]


@pytest.mark.timeout(900)  # three minutes of one core, and it waits for a disk
def test_a_solve_is_exact_if_only_the_cache_would_push_it_onto_the_disk(
    monkeypatch, tallies, tmp_path
):
    monkeypatch.setattr("nearhit.arrays.solving.machine_cores", lambda: 3)
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)
    g = nearhit.Geometry(np.arange(160) * 2.25, 20, (60, 320), 128)
    frames = nearhit.Projector(g).forward(
        np.pad(np.full((40, 100, 100), 0.01), [(44,), (110,), (110,)])
    )
    for memory in "2G", "860M", "600M":
        nearhit.solve(frames, g, 60, memory=memory, work_dir=tmp_path)
    assert [bool(tally.lookups) for tally in tallies] == [True, False, True]


@pytest.mark.parametrize("bad", [{"cache": True}, {"cache": "on", "no_cache": True}], ids=str)
def test_a_bad_cache_mode_is_refused(bad):
    with pytest.raises(ValueError, match="cache"):
        nearhit.solve(*scan(), 5, **bad)


@pytest.mark.parametrize("name", ["fits", "wide", "refilled"])
def test_a_start_near_the_end_saves_iterations(name):
    frames, g = scan(name)
    end = nearhit.solve(frames, g, no_cache=True)
    start = nearhit.solve(frames, g, 30, no_cache=True)
    start.flags.writeable = False
    cold, warm = (nearhit.solve(frames, g, 5, initial=x, no_cache=True) for x in (None, start))
    assert distance(warm, end) < 0.6 * distance(cold, end)


def test_overlapping_solves_give_blas_its_threads_back(monkeypatch):
    inside, leave = threading.Semaphore(0), {1: threading.Event(), 2: threading.Event()}
    turns, run = iter(leave.values()), Engine.run

    def wait_then_run(engine):
        turn = next(turns)
        inside.release()
        turn.wait(120)
        return run(engine)

    monkeypatch.setattr(Engine, "run", wait_then_run)
    before = threadpool_info()
    with ThreadPoolExecutor(2) as pool:
        solves = {}
        for iterations in leave:
            solves[iterations] = pool.submit(nearhit.solve, *scan(), iterations)
            assert inside.acquire(timeout=120)
        for iterations, turn in leave.items():  # the first to come is the first to go
            turn.set()
            solves[iterations].result()
    assert [each for each in before if each not in threadpool_info()] == []


def test_a_start_of_zeros_is_the_default():
    cold = nearhit.solve(*scan(), 12, no_cache=True)
    np.testing.assert_array_equal(nearhit.solve(*scan(), 12, initial=0 * cold, no_cache=True), cold)


def test_a_far_start_keeps_the_cache_on_course_and_passes_for_no_overshoot(tallies):
    start = np.random.default_rng(0).random((16, 64, 64)) * nearhit.solve(*scan(), 20).max()
    exact, cached = (nearhit.solve(*scan(), initial=start, no_cache=way) for way in (True, False))
    assert distance(cached, exact) < 0.01
    assert tallies[-1].lookups and not tallies[-2].discarded


def test_a_restart_goes_back_to_the_start(monkeypatch, tallies):
    end, estimate = nearhit.solve(*scan(), no_cache=True), Planes.lipschitz.func
    monkeypatch.setattr(Planes, "lipschitz", property(lambda planes: estimate(planes) / 4))
    volume = nearhit.solve(*scan(), 6, initial=end)
    assert tallies[-1].discarded and distance(volume, end) < 0.02


def test_the_search_for_a_weight_keeps_to_the_memory_too(monkeypatch):
    monkeypatch.setattr("nearhit.arrays.solving.machine_cores", lambda: 3)  # each takes scratch
    g = nearhit.Geometry(np.arange(0, 360, 15), 0, (200, 120), 200)
    frames = np.zeros(g.frames_shape, np.float32)
    frames[:, :, 40:80] = 1
    nearhit.solve(frames, g, 1, 1, memory="350M")
    with pytest.raises(nearhit.NearhitError, match=r"needs .* 350 MiB.* work_dir"):
        nearhit.solve(frames, g, 1, "auto", memory="350M")


def test_what_memory_lacks_goes_to_the_work_dir(tmp_path):
    g = nearhit.Geometry(np.arange(0, 360, 2), 20, (200, 320), 100)
    frames = np.zeros(g.frames_shape, np.float32)
    frames[:, 80:120, 130:190] = 1
    with pytest.raises(nearhit.NearhitError, match=r"needs .* 280 MiB.* work_dir"):
        nearhit.solve(frames, g, 3, no_cache=True, memory="280M")
    exact = nearhit.solve(frames, g, 3, no_cache=True)
    on_disk = {"memory": "280M", "work_dir": tmp_path}
    np.testing.assert_array_equal(nearhit.solve(frames, g, 3, no_cache=True, **on_disk), exact)
    assert distance(nearhit.solve(frames, g, 3, **on_disk), exact) < 0.01
    assert not list(tmp_path.iterdir())


def test_any_real_dtype_and_layout_will_do():
    frames, g = scan()
    other = np.asfortranarray(frames, ">f8")
    np.testing.assert_array_equal(nearhit.solve(other, g, 3), nearhit.solve(frames, g, 3))


@pytest.mark.parametrize("level", [0, 1])
@pytest.mark.parametrize(("views", "tilt", "detector"), [(1, 20, (1, 2)), (9, 0, (1, 33))])
def test_the_smallest_and_emptiest_scans(views, tilt, detector, level):
    g = nearhit.Geometry(np.arange(views) * 20, tilt, detector, 1)
    volume = nearhit.solve(np.full(g.frames_shape, level), g, 12, sample_width="unknown")
    assert volume.shape == nearhit.Projector(g).volume_shape
    assert np.isfinite(volume).all() and volume.any() == bool(level)


@pytest.mark.parametrize(
    ("wrong", "words"),
    [
        ({"device": "tpu"}, 'device must be "cpu" or "cuda", not \'tpu\''),
        ({"geometry": None}, "geometry must be a nearhit.Geometry"),
        ({"frames": np.zeros((3, 4))}, r"frames must have the shape .*\[angle, row, col\]"),
        ({"frames": np.zeros((3, 4, 5), complex)}, "frames must hold real numbers"),
        ({"initial": np.zeros((64, 16, 64))}, r"initial must have the shape \(16, 64, 64\)"),
        ({"initial": np.full((16, 64, 64), np.nan)}, "initial must be finite"),
        ({"iterations": 0}, "iterations must be a positive whole number"),
        ({"iterations": 10**6}, "iterations must be at most"),
        ({"tv_weight": -1}, "tv_weight must not be negative"),
        ({"tv_weight": [1, 2]}, "tv_weight must be a finite number"),
        ({"tv_weight": 1e5}, "tv_weight 100000 is too strong"),
        ({"tolerance": np.nan}, "tolerance must be a finite number"),
        ({"weighting": 2}, "weighting must lie between 0 and 1"),
        ({"memory": "1M"}, "needs at least .* `memory` is 1 MiB"),
    ],
)
def test_a_wrong_argument_is_named(wrong, words):
    frames, g = scan()
    with pytest.raises(nearhit.NearhitError, match=words):
        nearhit.solve(**{"frames": frames, "geometry": g} | wrong)


both_solves = pytest.mark.parametrize("no_cache", [True, False], ids=["exact", "cached"])


@both_solves
@pytest.mark.parametrize("tv_weight", [0.01, 1])
@pytest.mark.parametrize("scale", [2e-20, 1e-15])
def test_the_volume_scales_with_tiny_frames(scale, tv_weight, no_cache):
    frames, g = scan()
    frames = frames / frames.max()
    expected = nearhit.solve(frames, g, tv_weight=tv_weight, no_cache=True)
    found = nearhit.solve(frames * scale, g, tv_weight=tv_weight, no_cache=no_cache)
    assert distance(found.astype(float) / scale, expected) < 1e-4


@both_solves
@pytest.mark.parametrize("scale", [1e-22, 1e-33, 1e-42])
def test_frames_too_small_for_single_precision_are_refused(scale, no_cache):
    frames, g = scan()
    with pytest.raises(nearhit.NearhitError, match="too small for the solver's single precision"):
        nearhit.solve(frames.astype(float) * scale, g, no_cache=no_cache)
