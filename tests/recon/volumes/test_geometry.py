"""The job solves what was measured, and says how well and with which geometry."""

import json
import math
import subprocess

import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.cli.progress import summary
from nearhit.lamino.simulation import projector
from nearhit.scans.volumes.writing import open_volume
from nearhit.stages.roll import upright
from tests.recon.jobs import command, distance, read
from tests.recon.known_geometries import TURN, balls, error, solve, write


@pytest.fixture(scope="module")
def clean(tmp_path_factory):
    scan = write(tmp_path_factory.mktemp("clean") / "scan.h5", balls())
    return error(solve(scan, rotation_axis=48, slices=24), balls())


def test_a_point_of_a_rolled_frame_goes_where_the_formula_says():
    col, row = np.meshgrid(np.arange(60) - 25.5, np.arange(41) - 20)
    u, v = col * np.cos(0.1) + row * np.sin(0.1), row * np.cos(0.1) - col * np.sin(0.1)

    def spot(u, v):
        return np.exp(-((u - 20) ** 2 + (v + 8) ** 2) / 8)[None]

    np.testing.assert_allclose(upright(spot(u, v), 25.5, 0.1), spot(col, row), atol=2e-3)


def test_a_rolled_axis_is_corrected(tmp_path, clean):
    scan = write(tmp_path / "scan.h5", balls(), axis=50.3, roll=4)
    report = solve(scan, rotation_axis=50.3, rotation_axis_roll=4, slices=24)
    assert error(report, balls()) < 1.3 * clean
    assert report.parameters["rotation_axis_roll"] == 4


@pytest.mark.parametrize(("tilt", "axis"), [(0, 10.3), (25, 44.6)])
def test_a_full_turn_with_the_axis_near_an_edge_gives_the_whole_width(tmp_path, tilt, axis):
    options = {"tilt": tilt, "slices": 24}
    centred = solve(write(tmp_path / "centred.h5", balls(), tilt), rotation_axis=48, **options)
    scan = write(tmp_path / "scan.h5", balls(), tilt, width=56, axis=axis)
    report = solve(scan, name="offset.h5", rotation_axis=axis, **options)
    assert read(report.volumes[0]).shape == (24, 90, 90)
    assert error(report, balls()) < 1.3 * error(centred, balls())


@pytest.mark.parametrize(("tilt", "axis", "reach"), [(0, 20.3, 40), (25, 42.6, 40), (25, 23.4, 80)])
def test_a_full_turn_off_the_centre_is_sharp_to_the_rim(tmp_path, tilt, axis, reach):
    sample, errors = balls(reach, count=reach**2 // 40), []
    for column in 32, axis:
        scan = write(tmp_path / f"{column}.h5", sample, tilt, width=64, axis=column)
        given = {"rotation_axis": column, "slices": 20, "sample_width": "unknown"}
        given["beam"] = "steady"
        volume = read(solve(scan, tilt, f"v{column}.h5", **given).volumes[0])
        truth = projector.sample_rows(sample, 64, 20).swapaxes(0, 1)
        radius = np.hypot(*np.mgrid[-32:32, -32:32])
        rim = (radius > 23) & (radius < 31)
        errors.append(distance(volume[:, rim], truth[:, rim]))
    assert errors[1] < 1.2 * errors[0]


@pytest.mark.parametrize("height", [1, 5])
def test_untilted_row_r_is_slice_r(tmp_path, height):
    scan = write(tmp_path / "scan.h5", balls(middle=4), tilt=0, height=height)
    volume = read(solve(scan, tilt=0, rotation_axis=48).volumes[0])
    rows = read(scan).sum(axis=2).mean(axis=0)
    np.testing.assert_allclose(volume.sum(axis=(1, 2)), rows, rtol=0.1)


@pytest.mark.parametrize("axis", [48, 52])
def test_the_misfit_is_that_of_the_volumes_own_projections(tmp_path, axis):
    scan = write(tmp_path / "scan.h5", balls())
    options = {"rotation_axis": axis, "slices": 24, "no_checks": True, "nodes": 3}
    report = solve(scan, report=tmp_path / "run.json", **options)
    voxels = projector.voxel_shapes(read(report.volumes[0]))
    model = projector.project(voxels, np.radians(TURN[::7]), math.radians(25), 56, 96, axis)
    assert report.misfit == pytest.approx(distance(model, read(scan)[::7]), rel=0.25)
    assert json.loads((tmp_path / "run.json").read_text())["misfit"] == report.misfit
    assert f"misfit {report.misfit:.3g}, rotation axis {axis}.00" in summary(report)


@pytest.mark.parametrize(("name", "middle"), [("v.h5", 0), ("v.zarr", 9), ("v.tiff", -9)])
def test_the_axis_comes_from_the_data_and_the_whole_depth_is_solved(tmp_path, clean, name, middle):
    sample = balls(middle=middle)
    report = solve(
        write(tmp_path / "scan.h5", sample, height=72, axis=50.3), name=name, slices="all"
    )
    with open_volume(report.volumes[0]) as found:
        assert found.shape == (80, 96, 96)
        assert found.parameters == report.parameters
    assert report.parameters["rotation_axis"] == pytest.approx(50.3, abs=0.1)
    assert report.parameters["solved_slices"] == [0, 80]
    assert error(report, sample) < 1.3 * clean
    assert {path.name for path in tmp_path.iterdir()} == {"scan.h5", name}


@pytest.mark.parametrize(("kind", "least"), [("full", 0.6), ("fbp", 0.3)])
def test_a_faint_grain_far_from_the_others_is_in_the_volume(tmp_path, kind, least):
    grain = projector.shapes(projector.Kind.ELLIPSOID, [0, -1, 24], 3.5, 0.003)
    scan = write(tmp_path / "scan.h5", np.r_[balls(), grain], height=72)
    volume = read(solve(scan, reconstruction_type=kind, slices="all").volumes[0])
    assert volume[63:66, 47:50, 47:50].mean() > least * 0.003


@pytest.mark.parametrize(("kind", "radius", "count"), [("BOX", 70, 0), ("CYLINDER", 300, 400)])
def test_a_wide_sample_needs_its_thickness(tmp_path, kind, radius, count):
    sheet = projector.shapes(projector.Kind[kind], [0, 0, -0.5], [radius, radius, 9], 0.02)
    scan = write(tmp_path / "scan.h5", np.r_[sheet, balls(150, -0.5, count)])
    with pytest.raises(NearhitError, match=r"wider than the detector.*--slices N.*--slices all"):
        solve(scan)
    assert list(tmp_path.iterdir()) == [scan]
    for options in {"slices": 18}, {"lamino_start_row": 22, "lamino_end_row": 40}:
        axis = None if count else 48  # a plain sheet shows none, so it is asked for
        report = solve(scan, overwrite=True, rotation_axis=axis, **options)
        assert report.parameters["solved_slices"] == [0, 18]
        assert np.median(read(report.volumes[0])) == pytest.approx(0.02, rel=0.05)


@pytest.mark.parametrize("cut", [{"axis": 30, "height": 64}, {"height": 30}], ids=["side", "rows"])
def test_so_does_a_sample_that_leaves_the_detector_anywhere(tmp_path, cut):
    disc = projector.shapes(projector.Kind.CYLINDER, [0, 0, 0], [42, 42, 8], 0.015)
    with pytest.raises(NearhitError, match="show its thickness"):
        solve(write(tmp_path / "scan.h5", disc, **cut))


@pytest.mark.parametrize("rows", [{}, {"lamino_start_row": 50, "lamino_end_row": 56}])
def test_and_a_tilted_one_in_full_view(tmp_path, rows):
    """The whole depth would cost this foil, which lies off centre, much of its density."""
    foil = projector.shapes(projector.Kind.CYLINDER, [0, 0, 7.5], [30, 30, 3], 0.02)
    scan, common = write(tmp_path / "scan.h5", foil, 45, 64), {"tilt": 45, "rotation_axis": 48}
    with pytest.raises(NearhitError, match=r"is tilted.*--slices N.*--slices all"):
        solve(scan, **common, **rows)
    assert list(tmp_path.iterdir()) == [scan]
    report = solve(scan, slices=6, lamino_start_row=51, lamino_end_row=57, **common)
    assert read(report.volumes[0])[:, 38:58, 38:58].mean() == pytest.approx(0.02, rel=0.03)


def test_all_slices_show_a_wide_samples_structure_and_rows_choose_among_them(tmp_path):
    sample = balls(150, middle=9, count=400)
    scan = write(tmp_path / "scan.h5", sample)
    report = solve(scan, slices="all", iterations=30)
    volume, truth = read(report.volumes[0]), projector.sample_rows(sample, 96, 62).swapaxes(0, 1)
    assert np.corrcoef(volume.ravel(), truth.ravel())[0, 1] > 0.85
    words = ["--slices", "all", "--lamino-start-row", 40, "--lamino-end-row", 44, "--no-cache"]
    words += ["--normalised", "attenuation", "--iterations", 30, "--nodes", 2]
    out = tmp_path / "rows.h5"
    subprocess.check_call(command("recon", scan, "--lamino-angle", 25, "--out", out, *words))
    np.testing.assert_allclose(read(out), volume[40:44], atol=1e-6)


def test_all_slices_keep_a_faint_grain_beside_a_layer_that_needs_the_sheets_mass(tmp_path):
    """Fringes make a coating's pores negative. A floor at zero would empty the other slices."""
    sheet = projector.shapes(projector.Kind.BOX, [0, 0, 0], [400, 400, 12], 0.006)
    coating = balls(120, middle=9, count=900)
    coating[::2, projector.DENSITY] *= -1
    grain = projector.shapes(projector.Kind.ELLIPSOID, [0, -1, -8], 3.5, 0.003)
    scan = write(tmp_path / "scan.h5", np.r_[sheet, coating, grain])
    near = read(
        solve(scan, slices="all", rotation_axis=48, iterations=40, beam="steady").volumes[0]
    )[23]
    assert near[47:50, 47:50].mean() - np.median(near[40:57, 40:57]) > 0.001


@pytest.mark.parametrize(
    ("name", "first", "stop"),
    [("v.h5", 38, 43), ("v.zarr", 10, 41), ("v.tiff", 44, 70), ("v.zarr", 2, 9), ("v.h5", 70, 80)],
)
def test_slices_that_cut_the_sample_are_those_of_the_whole_volume(tmp_path, name, first, stop):
    scan = write(tmp_path / "scan.h5", balls(middle=2), height=72)
    whole = read(solve(scan, name="whole.h5", iterations=8, slices="all").volumes[0])
    rows = {"lamino_start_row": first, "lamino_end_row": stop}
    report = solve(scan, name=name, iterations=8, slices="all", **rows)
    with open_volume(report.volumes[0]) as found:
        np.testing.assert_allclose(found.read(), whole[first:stop], atol=1e-6)


def test_an_axis_that_is_found_near_the_edge_widens_the_volume(tmp_path, clean):
    report = solve(write(tmp_path / "scan.h5", balls(), width=56, axis=10.2), slices=24)
    assert read(report.volumes[0]).shape == (24, 90, 90)
    assert error(report, balls()) < 1.3 * clean


def test_the_found_axis_is_given_in_unbinned_columns(tmp_path):
    report = solve(
        write(tmp_path / "scan.h5", balls(), axis=51.3), binning=1, iterations=2, slices="all"
    )
    assert report.parameters["rotation_axis"] == pytest.approx(51.3, abs=0.2)


def test_what_is_found_is_the_same_on_any_number_of_nodes(tmp_path):
    scan = write(tmp_path / "scan.h5", balls(middle=3), axis=50.3, roll=2)
    options = {"iterations": 20, "slices": "all", "no_checks": True}  # which accepts the roll
    one, ten = (solve(scan, name=f"{n}.h5", nodes=n, **options) for n in (1, 10))
    assert one.parameters["rotation_axis_roll"] == pytest.approx(2, abs=0.2)
    assert one.parameters | {"job": ""} == ten.parameters | {"job": ""}
    assert distance(read(ten.volumes[0]), read(one.volumes[0])) < 1e-4


@pytest.mark.parametrize(
    ("options", "remedy"),
    [
        ({"tilt": -25}, r"--lamino-angle (25|24\.9)"),
        ({"tilt": 22}, r"--lamino-angle (25|24\.9)"),
        ({"rotation_axis": 44}, r"--rotation-axis (48\.0|47\.9)"),
        ({"slices": 6}, "--slices"),
    ],
)
def test_a_wrong_geometry_stops_the_job_and_leaves_nothing(tmp_path, options, remedy):
    scan = write(tmp_path / "scan.h5", balls())
    options = {"slices": "all"} | options
    with pytest.raises(NearhitError, match=remedy):
        solve(scan, **options)
    assert list(tmp_path.iterdir()) == [scan]
    assert solve(scan, no_checks=True, iterations=2, **options).volumes


def test_an_axis_that_nothing_shows_is_asked_for_or_labelled_as_assumed(tmp_path):
    sheet = projector.shapes(projector.Kind.BOX, [0, 0, 0], [400, 400, 9], 0.02)
    scan, options = write(tmp_path / "scan.h5", sheet, axis=53), {"slices": 18, "iterations": 2}
    with pytest.raises(NearhitError, match=r"doesn't show where .* Pass --rotation-axis"):
        solve(scan, **options)
    assert "axis 48.00 (the middle column" in summary(solve(scan, no_checks=True, **options))


def test_a_resumed_job_keeps_what_it_found(tmp_path, gate):
    scan = write(tmp_path / "scan.h5", balls(middle=3), axis=50.3)
    options = {"iterations": 400, "save_every": 20, "slices": "all"}

    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with gate.shut(200), pytest.raises(KeyboardInterrupt):
        solve(scan, progress=interrupt, **options)
    resumed, whole = solve(scan, **options), solve(scan, name="whole.h5", **options)
    assert resumed.resumed_from[-1] >= 20
    assert resumed.misfit == pytest.approx(whole.misfit, rel=1e-3)
    assert distance(read(resumed.volumes[0]), read(whole.volumes[0])) < 1e-4
