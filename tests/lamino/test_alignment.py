"""Finding the views' shifts, on arrays from the ray projector."""

import math
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.alignment.plan import Plan
from nearhit.alignment.search import find_shifts
from nearhit.checks.geometry.sampling import binned_by
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation.phantoms import volume_phantom
from nearhit.lamino.simulation.projector import Kind, shapes
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.lamino.solver.survey import survey
from nearhit.stages.phase import Paganin
from nearhit.stages.roll import upright
from nearhit.stages.shifts import moved

BOARD = {"phantom": "board", "size": 128, "slices": 20, "height": 56, "sample_width": 2.5}


def found(simulator, frames=None):
    frames = simulator.attenuation() if frames is None else frames
    plan, tilt = Plan(simulator.angles, *frames.shape[1:]), simulator.simulation.tilt
    g = make_geometry(
        simulator.angles, tilt, *frames.shape[1:],
        slices=simulator.slices, grid=survey(frames[::8], tilt).grid,
    )  # fmt: skip
    copies = (np.array([binned_by(frames[at], plan.factor) for at in b]) for b in plan.batches())

    def cut(window, views):
        return np.array([window.of(frames[at]) for at in views])

    with ThreadPoolExecutor(1) as pool:
        result = find_shifts(plan, g, copies, pool, cut=cut, knows_axis=False, knows_roll=False)
    return result, plan.memory(g)


def lattice(jitter):
    line = np.arange(-160, 160, 8.0)
    cells = shapes(Kind.BOX, np.stack(np.meshgrid(line, line, [-4, 4]), -1).reshape(-1, 3), 2, 5)
    sample = volume_phantom(np.concatenate([cells, shapes(Kind.BOX, [0, 0, 0], [160, 160, 8], 1)]))
    return Simulator(Simulation(**BOARD, jitter=jitter), sample)


@pytest.mark.parametrize(
    "changes",
    [
        {"jitter": 3.0},
        {"angles": 300, "axis": 75.3, "tilt": -25.0},
        {"phantom": "particles", "sample_width": 0.8, "tilt": 0.0, "arc": 180.0},
    ],
    ids=["up to ten pixels", "more views than the copy holds, off centre", "half a level turn"],
)
def test_shifts_are_found_to_a_tenth_of_a_pixel(changes):
    simulator = Simulator(Simulation(**BOARD | {"jitter": 1.5} | changes))
    (shifts, doubt), _ = found(simulator)
    assert not doubt and np.std(shifts - simulator.shifts) < 0.1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only opposite views check one another"
)
def test_the_wobble_of_an_untilted_wide_sample_is_found():
    wide = {"phantom": "particles", "tilt": 0.0, "slices": 100, "sample_width": 1.5, "jitter": 2.0}
    simulator = Simulator(Simulation(**BOARD | wide))
    assert np.std(found(simulator)[0].shifts - simulator.shifts) < 0.2


@pytest.mark.parametrize(("phantom", "arc"), [("particles", 360.0), ("chip", 180.0)])
def test_a_wide_untilted_sample_is_doubted_if_pixels_of_wobble_remain(phantom, arc):
    wide = {"phantom": phantom, "tilt": 0.0, "slices": 100, "sample_width": 1.5, "jitter": 3.0}
    simulator = Simulator(Simulation(**BOARD | wide, arc=arc))
    (shifts, doubt), _ = found(simulator)
    assert "odd and the even" in doubt or np.std(shifts - simulator.shifts) < 0.2


@pytest.mark.parametrize("count", [126, 128])
def test_views_that_face_each_other_are_in_the_same_half(count):
    halves = Plan(np.arange(count) * 2 * np.pi / count, 56, 128).halves()
    assert sorted(np.concatenate([views for views, _ in halves])) == list(range(count))
    assert all(set(views) == set((views + count // 2) % count) for views, _ in halves)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="dipping beds look alike")
@pytest.mark.parametrize(("phantom", "arc"), [("tissue", 360.0), ("board", 180.0)])
def test_the_rise_and_fall_of_an_untilted_wide_sample_are_found(phantom, arc):
    wide = {"phantom": phantom, "tilt": 0.0, "slices": 100, "sample_width": 1.5, "jitter": 2.0}
    simulator = Simulator(Simulation(**BOARD | wide, arc=arc))
    assert np.std(found(simulator)[0].shifts[:, 1] - simulator.shifts[:, 1]) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="dipping beds look alike")
def test_the_rise_and_fall_of_an_offset_scan_are_found():
    fields = {"phantom": "particles", "slices": 24, "height": 32, "sample_width": 1.3}
    simulator = Simulator(Simulation(**fields, tilt=0.0, axis=34.0, jitter=1.0))
    g = nearhit.Geometry(np.degrees(simulator.angles), 0, (32, 128), 32, rotation_axis=34)
    assert np.std((nearhit.find_shifts(simulator.attenuation(), g) - simulator.shifts)[:, 1]) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="smooth noise passes for detail")
def test_faint_untilted_views_are_aligned_behind_a_phase_filter():
    faint = {"phantom": "particles", "sample_width": 0.7, "dose": 1000, "attenuation": 0.03}
    simulator = Simulator(Simulation(**faint, slices=24, tilt=0.0, jitter=1.0))
    (shifts, doubt), _ = found(
        simulator, -np.log(Paganin(6).apply(np.exp(-simulator.attenuation())))
    )
    assert not doubt and np.std(shifts - simulator.shifts) < 0.5


def test_filtered_faint_views_are_doubted_or_no_worse():
    faint = {"phantom": "particles", "sample_width": 0.7, "dose": 1000, "attenuation": 0.03}
    simulator = Simulator(Simulation(**faint, slices=24, tilt=0.0, jitter=1.0, seed=4))
    frames = -np.log(Paganin(3).apply(np.exp(-simulator.attenuation())))
    (shifts, doubt), _ = found(simulator, frames)
    assert doubt or np.std(shifts - simulator.shifts) < np.std(simulator.shifts)


def test_shifts_are_those_on_a_rolled_detector():
    steady, shaky = (Simulator(Simulation(**BOARD, jitter=jitter)) for jitter in (0, 2))
    frames = moved(upright(steady.attenuation(), 64, -math.radians(4)), shaky.shifts)
    assert np.std(found(steady, frames)[0].shifts - shaky.shifts) < 0.1


def test_a_single_view_that_jumped_far_is_brought_back():
    steady, shifts = Simulator(Simulation(**BOARD)), np.zeros((128, 2))
    shifts[70] = 14, -9
    result, _ = found(steady, moved(steady.attenuation(), shifts))
    assert np.abs(result.shifts - shifts).max() < 0.5


def test_shifts_of_over_a_quarter_of_the_frame_are_doubted():
    steady, shifts = Simulator(Simulation(**BOARD)), np.zeros((128, 2))
    shifts[70] = 0, 16
    assert "quarter" in found(steady, moved(steady.attenuation(), shifts))[0].doubt


def test_a_regular_chip_is_left_alone_if_steady_and_doubted_if_not():
    (shifts, doubt), _ = found(lattice(0))
    assert not doubt and not shifts.any()
    assert found(lattice(2))[0].doubt


@pytest.mark.parametrize(("jitter", "limit"), [(0, 0), (1, 0.5)])
def test_noise_is_not_aligned_but_a_shaky_stage_is_found_under_it(jitter, limit):
    faint = {"phantom": "particles", "sample_width": 0.8, "dose": 300, "attenuation": 0.03}
    simulator = Simulator(Simulation(**BOARD | faint, jitter=jitter))
    (shifts, doubt), _ = found(simulator)
    assert not doubt and np.std(shifts - simulator.shifts) <= limit


def mesh(jitter, pitch=9.0, reach=160, **changes):
    line, rng = np.arange(-reach, reach, pitch), np.random.default_rng(0)
    vias = np.stack(np.meshgrid(line, line, 0), -1).reshape(-1, 3)
    parts = (
        shapes(Kind.BOX, np.outer(line, [1, 0, 0]) - [0, 0, 5], [1.6, reach, 2], 5),
        shapes(Kind.BOX, np.outer(line, [0, 1, 0]) - [0, 0, -5], [reach, 1.6, 2], 5),
        shapes(Kind.BOX, vias[rng.random(len(vias)) < 0.5], [1.5, 1.5, 3], 7),
    )
    simulation = Simulation(**BOARD | changes, jitter=jitter)
    return Simulator(simulation, volume_phantom(np.concatenate(parts)))


def test_a_fine_mesh_in_wide_frames_keeps_no_wobble():
    simulator = mesh(2, 12.0, 600, size=520, angles=128)
    assert np.std(found(simulator)[0].shifts - simulator.shifts) <= 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its rays leave a window's grid")
def test_a_large_mesh_is_aligned_under_a_slight_tilt():
    simulator = mesh(1, 13.0, 500, size=300, angles=64, tilt=10.0)
    assert np.std(found(simulator)[0].shifts - simulator.shifts) <= 0.1


def test_a_steady_mesh_whose_axis_is_a_period_off_the_middle_is_left_alone():
    simulator = mesh(0, 13.0, 300, size=160, angles=72, axis=67.0, tilt=25.0)
    (shifts, doubt), _ = found(simulator)
    assert not doubt and not shifts.any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="jitter hides its axis in every copy")
def test_a_shaky_one_is_fitted_about_its_axis_too():
    fields = {"size": 200, "angles": 72, "axis": 86.2, "tilt": 32.3, "dose": 300, "seed": 26}
    simulator = mesh(3, 10.81, 300, **fields)
    with mock.patch("nearhit.alignment.search.Model") as model:
        model.return_value.fit.return_value = None  # what follows from a wrong axis is erratic
        found(simulator)
    first = model.call_args_list[0].args[0]
    assert (first.axis + 0.5) * 200 / first.width - 0.5 == pytest.approx(fields["axis"], abs=2)


def test_a_team_aligns_such_a_mesh_too(tmp_path):
    simulator = mesh(2, 12.0, 400, size=520, angles=96, height=40, tilt=25.0)
    write_scan(simulator, scan := tmp_path / "scan.h5")
    job = {"lamino_angle": 25, "slices": 20, "iterations": 1, "nodes": 2, "no_checks": True}
    nearhit.reconstruct(scan, out=tmp_path / "v.h5", align=True, rotation_axis=260, **job)
    assert np.std(np.loadtxt(tmp_path / "v.shifts.txt")[:, -2:] - simulator.shifts) <= 0.1


@pytest.mark.parametrize("pitch", [10.0, 12.0, 13.0, 15.0])
def test_no_view_of_a_mesh_stays_a_period_away(pitch):
    (shifts, doubt), _ = found(simulator := mesh(3, pitch))
    assert not doubt and np.abs(shifts - simulator.shifts).max() < 1


@pytest.mark.parametrize(("jitter", "limit"), [(0, 0), (2, 0.1)])
def test_a_mesh_that_fills_the_corners_of_the_frame_feigns_no_wobble(jitter, limit):
    simulator = mesh(jitter)
    (shifts, doubt), _ = found(simulator)
    assert not doubt and np.std(shifts - simulator.shifts) <= limit


def test_the_search_takes_the_memory_that_its_plan_states():
    simulator = mesh(1)  # it needs the finest copy
    frames = simulator.attenuation()
    tracemalloc.start()
    _, stated = found(simulator, frames)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert stated / 2 < peak < stated


def test_a_scan_of_a_few_rows_is_refused():
    with pytest.raises(NearhitError, match="--align needs at least"):
        Plan(np.arange(180.0), 2, 640)
