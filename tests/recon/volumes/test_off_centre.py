"""An axis a little off the middle keeps the fast convolution, and a sharp rim."""

import numpy as np
import pytest

from nearhit.backends.host.arrays import Form
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry, missing_arc
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver.survey import Survey, choose_grid, tv_threshold
from nearhit.recon.job.memory import MemoryNeeds
from tests.recon.jobs import distance, read
from tests.recon.known_geometries import TURN, balls, error, solve, write


@pytest.mark.parametrize(("offset", "slow"), [(0.04, False), (-0.07, False), (0.1, True)])
def test_only_an_axis_far_off_the_middle_takes_the_slow_solve(offset, slow):
    wide, turn = Survey(1280, 0.01, 1, ("left", "right")), np.radians(np.arange(360))
    assert choose_grid(wide, turn, 25, 1024, 511.5 + 1024 * offset)[1] == slow


@pytest.mark.parametrize("lost, offset_scan", [(15, True), (120, True), (180, False)])
def test_an_offset_scan_that_lost_frames_keeps_its_width(lost, offset_scan):
    cut, turn = Survey(None, 0.01, 1, ("left",)), np.radians(np.arange(lost, 360))
    assert choose_grid(cut, turn, 25, 1024, 150)[1] == offset_scan


def test_the_rim_is_sharp_on_any_number_of_nodes(tmp_path):
    sample = balls(80, count=160)
    truth = projector.sample_rows(sample, 96, 20).swapaxes(0, 1)
    radius = np.hypot(*np.mgrid[-48:48, -48:48])
    rim, volumes = (radius > 35) & (radius < 47), []
    for number, (axis, nodes) in enumerate([(48, 1), (40.2, 1), (40.2, 3)]):
        scan = write(tmp_path / f"{number}.h5", sample, height=72, axis=axis)
        report = solve(scan, name=f"v{number}.h5", rotation_axis=axis, slices=20, nodes=nodes)
        volumes.append(read(report.volumes[0]))
    centred, off = (distance(volume[:, rim], truth[:, rim]) for volume in volumes[:2])
    assert off < 1.2 * centred
    assert distance(volumes[2], volumes[1]) < 1e-4


@pytest.mark.parametrize("in_a_plate", [False, True])
def test_a_rough_solve_through_the_cache_keeps_the_drift_low(in_a_plate, tmp_path, monkeypatch):
    """Balls in air look like markers, so that solve starts again without the cache."""
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    plate = projector.shapes(projector.Kind.CYLINDER, [0, 0, 0], [80, 80, 9], 0.012 * in_a_plate)
    sample = np.concatenate([balls(80, count=160), plate])
    scan = write(tmp_path / "scan.h5", sample, height=72, axis=41.2)
    options = {"rotation_axis": 41.2, "slices": 20, "nodes": 3}
    exact, cached = solve(scan, **options), solve(scan, name="c.h5", no_cache=False, **options)
    assert distance(read(cached.volumes[0]), read(exact.volumes[0])) < 0.005
    assert len(cached.hits) == 80 + cached.discarded
    assert not in_a_plate or (cached.hits_local and not cached.discarded)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they could hide a light body")
@pytest.mark.parametrize("denser", [1, 3])
def test_sparse_particles_in_air_get_hits(denser, tmp_path):
    sample = balls()
    sample[:, projector.DENSITY] *= denser
    scan = write(tmp_path / "scan.h5", sample)
    assert solve(scan, rotation_axis=48, slices=20, no_cache=False).hit_rate > 0.07


def test_the_volume_is_the_same_with_the_least_memory(tmp_path):
    scan = write(tmp_path / "scan.h5", balls(60), width=64, axis=27.4)
    geometry = make_geometry(np.radians(TURN), 25, 56, 64, 27.4, 20, grid=80)
    assert geometry.refilled
    options = {"rotation_axis": 27.4, "slices": 20, "iterations": 10}
    least = MemoryNeeds.of(geometry, 2, 1, form=Form.EXACT).least_memory
    limited = solve(scan, name="limited.h5", memory=least, **options)
    assert distance(read(limited.volumes[0]), read(solve(scan, **options).volumes[0])) < 1e-4


def test_an_offset_scan_is_smoothed_for_the_noise_of_half_the_views():
    found = Survey(None, 0.01, 1)
    offset = make_geometry(np.radians(TURN), 45, 80, 100, 0, 20, offset_scan=True)
    centred = make_geometry(np.radians(TURN), 45, 80, offset.n, None, 20)
    ratio = tv_threshold(offset, found, 1, 1) / tv_threshold(centred, found, 1, 1)
    assert ratio == pytest.approx(2**0.5, rel=0.02)


@pytest.mark.parametrize(
    "tilt, axis, lost, stops",
    [(0, 90, 55, False), (0, 930, 70, True), (25, 90, 70, False), (25, 90, 180, True),
     (0, 450, 180, False)],
)  # fmt: skip
def test_only_an_axis_near_the_edge_needs_most_of_a_turn(tilt, axis, lost, stops):
    assert bool(missing_arc(np.radians(np.arange(lost, 360)), tilt, 1024, axis)) == stops


def test_an_offset_scan_that_lacks_a_third_of_its_turn_stops(tmp_path):
    scan = write(tmp_path / "scan.h5", balls(60), width=72, axis=11.4, degrees=TURN[:81])
    with pytest.raises(NearhitError, match="120 degrees of the turn have no usable projection"):
        solve(scan, rotation_axis=11.4, slices=20)


def far_side_scan(folder, tilt, height, axis):
    """A half turn, in which a sample beside the axis swings only towards the far edge."""
    sample = balls(19, count=12)
    sample[:, projector.CENTRE] += [0, np.sign(48 - axis) * 42, 0]
    degrees = np.arange(120) * 1.5
    return sample, write(folder / "scan.h5", sample, tilt, height, axis=axis, degrees=degrees)


@pytest.mark.parametrize("tilt, height, axis, size", [(20, 64, 22, 146), (0, 20, 64, 128)])
def test_a_half_turn_keeps_a_sample_on_the_far_side(tmp_path, tilt, height, axis, size):
    sample, scan = far_side_scan(tmp_path, tilt, height, axis)
    report = solve(scan, tilt, slices=20, rotation_axis="auto" if tilt else axis)
    assert read(report.volumes[0]).shape == (20, size, size)
    assert error(report, sample) < 0.25


def test_also_if_the_detector_cuts_the_sample_elsewhere(tmp_path):
    sample, scan = far_side_scan(tmp_path, 20, 36, 22)
    report = solve(scan, 20, slices=20, rotation_axis=22)
    assert read(report.volumes[0]).shape == (20, 146, 146)
    assert error(report, sample) < 0.35


def test_also_if_it_is_as_faint_as_a_beams_changes(tmp_path):
    body = projector.shapes(projector.Kind.ELLIPSOID, [0, 54, 0], [12, 12, 8], 0.0006)
    pin = projector.shapes(projector.Kind.ELLIPSOID, [0, 0, 0], 6, 0.05)
    scan = write(tmp_path / "scan.h5", np.r_[body, pin], 0, 20, axis=26, degrees=TURN / 2)
    volume = read(solve(scan, 0, rotation_axis=26).volumes[0])
    truth = projector.sample_rows(body, 138, 20).swapaxes(0, 1)
    assert volume[truth > 0].mean() == pytest.approx(truth[truth > 0].mean(), rel=0.2)


@pytest.mark.parametrize("axis, far, radius, size", [(26, 54, 12, 138), (33, 41, 6, 96)])
def test_a_full_turn_keeps_a_far_part_that_is_too_faint_to_show(tmp_path, axis, far, radius, size):
    body = projector.shapes(
        projector.Kind.ELLIPSOID, [0, far, 0], [radius] * 2 + [8], 7e-3 / radius
    )
    pin = projector.shapes(projector.Kind.ELLIPSOID, [0, 0, 0], 6, 0.1)
    scan = write(tmp_path / "scan.h5", np.r_[body, pin], 0, 20, axis=axis)
    volume = read(solve(scan, 0, rotation_axis=axis, nodes=1).volumes[0])
    assert volume.shape == (20, size, size)
    truth = projector.sample_rows(body, size, 20).swapaxes(0, 1)
    assert volume[truth > 0].mean() == pytest.approx(truth[truth > 0].mean(), rel=0.1)


@pytest.mark.parametrize("degrees", [TURN / 2, TURN], ids=["half turn", "full turn"])
def test_a_dense_pin_does_not_hide_a_light_sample_far_from_the_axis(tmp_path, degrees):
    body = projector.shapes(projector.Kind.ELLIPSOID, [0, 42, 0], [20, 24, 8], 0.003)
    pin = projector.shapes(projector.Kind.CYLINDER, [0, 0, 0], [3, 3, 10], 0.7)
    scan = write(tmp_path / "scan.h5", np.r_[body, pin], 0, 20, axis=26, degrees=degrees)
    volume = read(solve(scan, 0, rotation_axis=26).volumes[0])
    assert volume.shape == (20, 138, 138)
    truth = projector.sample_rows(body, 138, 20).swapaxes(0, 1)
    assert distance(volume[truth > 0], truth[truth > 0]) < 0.15
