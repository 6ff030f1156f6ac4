"""A run says when it could not get a wide sample's densities."""

import numpy as np
import pytest

from nearhit.lamino.simulation import projector
from nearhit.scans.volumes.writing import open_volume
from tests.recon.fringes import plate, spots
from tests.recon.jobs import read
from tests.recon.known_geometries import solve, write

GIVEN = {"tilt": 20, "rotation_axis": 32, "slices": 16, "beam": "steady"}


def scan_of(path, sample, tilt=20, height=56):
    return write(path / "scan.h5", sample, tilt, height, 64, 32.0)


def test_weaker_fringes_get_a_notice(tmp_path):
    report = solve(scan_of(tmp_path, np.r_[plate(), spots([0.02, -0.02])]), **GIVEN)
    assert any("--allow-negative" in notice for notice in report.notices)


@pytest.mark.parametrize("sample", [spots([0.03]), np.r_[plate(), spots([0.03])]])
def test_grains_in_air_or_on_a_plate_go_on(tmp_path, sample):
    report = solve(scan_of(tmp_path, sample), **GIVEN)
    assert "mean_density_estimated" not in report.parameters


@pytest.mark.parametrize(("half_width", "is_estimated"), [(100, True), (18, False)])
def test_an_untilted_volume_records_whether_its_mean_density_is_an_estimate(
    tmp_path, half_width, is_estimated
):
    scan = scan_of(tmp_path, plate(half_width), 0, 8)
    report = solve(scan, 0, rotation_axis=32, iterations=5, sample_width="unknown", beam="steady")
    assert any("densities are relative" in notice for notice in report.notices) == is_estimated
    with open_volume(report.volumes[0]) as volume:
        assert volume.parameters.get("mean_density_estimated", False) == is_estimated


def test_so_does_that_of_a_light_plate_beside_dense_grains(tmp_path):
    sheet = projector.shapes(projector.Kind.BOX, [0, 0, -0.5], [64, 64, 24], 0.0005)
    grains = projector.shapes(projector.Kind.ELLIPSOID, [[10, 0, 0], [-5, 12, 0]], 6, 0.3)
    scan = scan_of(tmp_path, np.r_[sheet, grains], 0, 48)
    report = solve(scan, 0, rotation_axis=32, iterations=5, sample_width="unknown", beam="steady")
    assert report.parameters.get("mean_density_estimated")


def test_a_mat_of_fibres_a_pixel_thick_goes_on(tmp_path):
    rng = np.random.default_rng(0)
    centres, turns = rng.uniform(-1, 1, (600, 3)) * [130, 130, 3], rng.uniform(0, np.pi, 600)
    mat = projector.shapes(projector.Kind.ELLIPSOID, centres, [25, 0.5, 0.5], 0.2, turns)
    assert solve(scan_of(tmp_path, mat), **GIVEN | {"slices": 12}, nodes=1).volumes


TILTED = pytest.mark.xfail(raises=AssertionError, strict=True, reason="the floor lifts its streaks")


@pytest.mark.parametrize(
    ("tilt", "reach", "radius", "density"),
    [
        (0, 0, 3, 0.7),
        (0, 25, 3, 0.5),
        (0, 0, 12, 0.1),
        (3, 12, 3, 0.7),
        (0, 50, 3, 0.7),
        (0, 46, 8, 0.1),
        (2, 48, 3, 0.3),
        (20, 25, 3, 0.0),
        pytest.param(20, 25, 3, 0.7, marks=TILTED),
    ],
)
def test_a_light_sample_keeps_its_density_beside_a_dense_pin(
    tmp_path, tilt, reach, radius, density
):
    centres, sizes = [[0, 0, -0.5], [reach, 0, -0.5]], [[56, 56, 8], [radius, radius, 8]]
    sample = projector.shapes(projector.Kind.CYLINDER, centres, sizes, [0.001, density])
    scan = write(tmp_path / "s.h5", sample, tilt, 20 + 2 * tilt)
    volume = read(solve(scan, tilt, rotation_axis=48, slices=16, sample_width=112).volumes[0])
    y, x = np.mgrid[-48:48, -48:48]
    body = (np.hypot(y, x - reach) > radius + 7) & (np.hypot(y, x) < 40)
    assert volume[4:12, body].mean() == pytest.approx(0.001, rel=0.1)


@pytest.mark.parametrize(("density", "is_noted"), [(0.7, True), (0.01, False)])
def test_a_run_says_that_a_dense_pins_streaks_may_raise_a_light_body(tmp_path, density, is_noted):
    centres, sizes = [[0, 0, -0.5], [25, 0, -0.5]], [[56, 56, 8], [3, 3, 8]]
    sample = projector.shapes(projector.Kind.CYLINDER, centres, sizes, [0.001, density])
    report = solve(write(tmp_path / "s.h5", sample, 20, 60), 20, rotation_axis=48, slices=16)
    assert any("cast streaks" in notice for notice in report.notices) == is_noted


def test_an_untilted_one_whose_slices_are_not_given_keeps_its_density(tmp_path):
    sizes, densities = [[56, 56, 8], [3, 3, 8]], [0.001, 0.7]
    sample = projector.shapes(projector.Kind.CYLINDER, np.zeros((2, 3)), sizes, densities)
    scan = write(tmp_path / "s.h5", sample, 0, 20)
    volume = read(solve(scan, 0, rotation_axis=48, sample_width=112).volumes[0])
    radius = np.hypot(*np.mgrid[-48:48, -48:48])
    assert volume[6:14, (radius > 10) & (radius < 40)].mean() == pytest.approx(0.001, rel=0.1)


def test_so_does_one_whose_tips_alone_leave_the_view(tmp_path):
    body = projector.shapes(projector.Kind.BOX, [0, 0, 0], [53, 15, 8], 0.003)
    pin = projector.shapes(projector.Kind.CYLINDER, [0, 6, 0], [4, 4, 8], 0.5)
    run = solve(write(tmp_path / "s.h5", np.r_[body, pin], 0, 20), 0, rotation_axis=48)
    volume = read(run.volumes[0])[6:14, 37:59]
    assert volume[..., np.r_[10:36, 60:86]].mean() == pytest.approx(0.003, rel=0.04)
