"""The job solves what was measured, and says how well and with which geometry."""

import json
import math

import h5py
import numpy as np
import pytest

import nearhit
from nearhit.cli.progress import summary
from nearhit.lamino import projector
from nearhit.lamino.roll import upright
from tests.recon.jobs import distance, read

TURN = np.arange(120) * 3.0


def balls(reach=38, middle=0, count=40):
    rng = np.random.default_rng(1)
    radii = rng.uniform(2.5, 5, (count, 1))
    at = (reach - 5) * np.sqrt(rng.random(count)) * np.exp(2j * np.pi * rng.random(count))
    centres = np.c_[at.real, at.imag, middle + rng.uniform(-4, 4, count)]
    return projector.shapes(projector.Kind.ELLIPSOID, centres, radii, 0.03)


def write(path, sample, tilt=25, height=56, width=96, axis=48.0, roll=0.0, degrees=TURN):
    frames = projector.project(sample, np.radians(degrees), math.radians(tilt), height, width, axis)
    frames = upright(frames, axis, -math.radians(roll))
    with h5py.File(path, "w") as file:
        noise = np.random.default_rng(0).normal(0, 0.007, frames.shape)
        file["exchange/data"] = (frames + noise).astype(np.float32)
        file["exchange/theta"] = degrees
    return path


def solve(scan, tilt=25, name="v.h5", **options):
    options = {"normalised": "attenuation", "nodes": 2, "no_cache": True} | options
    return nearhit.reconstruct(scan, lamino_angle=tilt, out=scan.with_name(name), **options)


def error(report, sample):
    volume = read(report.volumes[0])
    nz, n, _ = volume.shape
    return distance(volume, projector.sample_rows(sample, n, nz).swapaxes(0, 1))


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
