"""A job takes the floor's mass out of a noisy volume, alike however it is run or written."""

import numpy as np
import pytest

import nearhit
from benchmarks.reuse.trials import Case, Trial
from nearhit.lamino.simulation.projector import Kind, mass, project, shapes
from tests.recon.jobs import distance, read

DEGREES = np.arange(96) * 3.75
SAMPLE = shapes(Kind.ELLIPSOID, [[5, -8, 0], [-20, 15, 2]], [[24, 24, 9], [8, 8, 6]], 0.004)


@pytest.fixture(scope="module")
def frames():
    views = project(SAMPLE, np.radians(DEGREES), np.radians(20), 64, 128)
    return (views + np.random.default_rng(0).normal(0, 0.1, views.shape)).astype("f4")


@pytest.fixture(scope="module")
def on_arrays(frames):
    return nearhit.solve(frames, nearhit.Geometry(DEGREES, 20, (64, 128), 24), 30, no_cache=True)


def run(frames, path, **options):
    return nearhit.reconstruct(
        frames, angles=DEGREES, normalised="attenuation", lamino_angle=20, rotation_axis=64,
        rotation_axis_roll=0, slices=24, iterations=30, no_checks=True, out=path / "v.h5",
        **options,
    )  # fmt: skip


def test_the_mass_is_the_true_one(on_arrays):
    assert on_arrays.sum() == pytest.approx(mass(SAMPLE), rel=0.05)


@pytest.mark.parametrize("nodes", [1, 3])
def test_any_team_writes_the_same_bits_and_says_what_it_did(tmp_path, frames, on_arrays, nodes):
    report = run(frames, tmp_path, nodes=nodes, no_cache=True)
    np.testing.assert_array_equal(read(report.volumes[0]), on_arrays)
    assert any("too heavy" in notice for notice in report.notices)


def test_a_region_is_cut_from_the_levelled_volume(tmp_path, frames, on_arrays):
    report = run(frames, tmp_path, nodes=2, no_cache=True, region="30:81,50:99")
    np.testing.assert_array_equal(read(report.volumes[0]), on_arrays[:, 50:99, 30:81])


def test_a_cached_solve_gets_the_same_levels(tmp_path, frames, on_arrays):
    assert distance(read(run(frames, tmp_path, nodes=2, cache="on").volumes[0]), on_arrays) < 0.01


def test_the_fit_does_not_enlarge_a_change_of_a_millionth():
    """On planes of 8 bits it made that about a hundredth."""
    pins = {"bright": 600, "markers": 4, "marker_radius": 0.007}
    trial = Trial(Case("pins", 128, 12, slices=32, angles=100, **pins))
    (solved,), _ = trial.solve_all([1.0])
    high = np.quantile(solved, 0.99)
    moved = solved + np.random.default_rng(0).normal(0, 1e-6 * high, solved.shape).astype("f4")
    before, after = (trial.output(each) - each.swapaxes(0, 1) for each in (solved, moved))
    is_light = solved.swapaxes(0, 1) < high
    assert before.any() and np.abs(after - before)[is_light].max() < 1e-5 * high


def test_a_solve_on_disk_gets_the_same_levels(tmp_path):
    geometry = nearhit.Geometry(DEGREES, 20, (200, 320), 100)
    frames = np.random.default_rng(0).normal(0.002, 0.1, geometry.frames_shape).astype("f4")
    in_memory = nearhit.solve(frames, geometry, 20, no_cache=True)
    on_disk = nearhit.solve(frames, geometry, 20, no_cache=True, memory="280M", work_dir=tmp_path)
    assert in_memory.min() < 0
    np.testing.assert_array_equal(on_disk, in_memory)
