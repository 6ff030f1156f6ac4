"""What a roll turns out of the frame's corners is filled from the views that saw it."""

import math
import re
import subprocess

import h5py
import numpy as np
import pytest
from scipy.ndimage import affine_transform, gaussian_filter

from nearhit.checks.geometry.roll import corners_to_fill, measured_slices
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.recon.job.memory import MemoryNeeds
from tests.recon.jobs import command, distance, read
from tests.recon.known_geometries import TURN, solve


def rolled_scan(path, sample, tilt, height, width, roll, degrees=TURN):
    """Cut from a larger detector, so that every pixel is measured."""
    frames = projector.project(
        sample, np.radians(degrees), math.radians(tilt), height + 64, width + 32, width // 2 + 16
    )
    sin, cos = math.sin(math.radians(roll)), math.cos(math.radians(roll))
    turn, pivot = np.array([[cos, -sin], [sin, cos]]), np.array([height // 2, width // 2])
    offset = pivot + np.array([32, 16]) - turn @ pivot
    frames = np.array([affine_transform(each, turn, offset, (height, width)) for each in frames])
    with h5py.File(path, "w") as file:
        file["exchange/data"] = frames + np.random.default_rng(0).normal(0, 0.005, frames.shape)
        file["exchange/theta"] = degrees
    return path


def grains(radius, half_thickness, count, density):
    centres = np.random.default_rng(0).uniform(-1, 1, (count, 3)) * [radius, radius, half_thickness]
    return projector.shapes(projector.Kind.ELLIPSOID, centres, 3, density)


def volumes(folder, sample, tilt, height, width, roll, degrees=TURN, **options):
    options |= {"rotation_axis": width // 2, "no_checks": True}
    for each in roll, 0:
        scan = rolled_scan(folder / f"{each}.h5", sample, tilt, height, width, each, degrees)
        report = solve(scan, tilt, f"v{each}.h5", rotation_axis_roll=each, **options)
        yield gaussian_filter(read(report.volumes[0]), (0, 1, 1))


@pytest.mark.parametrize(("width", "roll"), [(96, 6), (160, -3)])
def test_the_end_slices_of_a_tall_sample(tmp_path, width, roll):
    rod = projector.shapes(projector.Kind.CYLINDER, [0] * 3, [0.44 * width] * 2 + [99], 0.004)
    sample = np.concatenate([rod, grains(0.3 * width, 14, 2 * width, 0.01)])
    rolled, level = volumes(tmp_path, sample, 0, 16, width, roll)
    assert max(distance(rolled[z], level[z]) for z in (0, 1, -2, -1)) < 0.06


def tall_sample():
    rod = projector.shapes(projector.Kind.CYLINDER, [0] * 3, [42, 42, 99], 0.004)
    return np.concatenate([rod, grains(29, 14, 192, 0.01)])


@pytest.mark.parametrize("roll", [6, -3])
def test_a_half_turn_names_the_slices_that_are_measured_and_those_are_right(tmp_path, roll):
    reports = []
    for each in roll, 0:
        scan = rolled_scan(tmp_path / f"{each}.h5", tall_sample(), 0, 16, 96, each, TURN / 2)
        reports.append(solve(scan, 0, f"v{each}.h5", rotation_axis=48, rotation_axis_roll=each))
    first, stop = reports[0].parameters["measured_slices"]
    assert stop - first == pytest.approx(16 - 96 * math.sin(math.radians(abs(roll))), abs=1.5)
    assert any(f"only slices {first} to {stop - 1}" in each for each in reports[0].notices)
    assert "measured_slices" not in reports[1].parameters
    rolled, level = (gaussian_filter(read(each.volumes[0]), (0, 1, 1)) for each in reports)
    assert max(distance(rolled[z], level[z]) for z in range(first, stop)) < 0.06


def test_a_half_turn_stops_if_the_roll_leaves_no_slice_whole(tmp_path):
    scan = rolled_scan(tmp_path / "scan.h5", tall_sample(), 0, 4, 96, 6, TURN / 2)
    with pytest.raises(NearhitError, match="rays of every slice"):
        solve(scan, 0, rotation_axis=48, rotation_axis_roll=6)


@pytest.mark.parametrize(
    ("degrees", "axis", "roll", "options", "slices"),
    [
        (TURN, 48, 6, {}, range(40)),
        (TURN, 10, 6, {"offset_scan": True}, range(31)),
        (TURN, 10, -6, {"offset_scan": True}, range(9, 40)),
        (TURN * 0.75, 30, 6, {}, range(3, 33)),
        (TURN / 2, 48, 6, {"slices": 10}, range(10)),
        (TURN / 2, 48, 6, {"slices": 10, "z_offset": 14}, range(6)),
    ],
)
def test_the_measured_slices_follow_the_axis_and_the_slab(degrees, axis, roll, options, slices):
    geometry = make_geometry(np.radians(degrees), 0, 40, 96, axis, roll_degrees=roll, **options)
    assert measured_slices(geometry) == slices


def test_a_wide_plate(tmp_path):
    plate = projector.shapes(projector.Kind.CYLINDER, [0] * 3, [300, 300, 6], 0.02)
    sample = np.concatenate([plate, grains(60, 3, 120, 0.04)])
    rolled, level = volumes(tmp_path, sample, 20, 36, 96, 20, slices=12)
    middle = np.hypot(*np.mgrid[-48:48, -48:48]) < 43
    assert distance(rolled[:, middle], level[:, middle]) < 0.07


def test_the_memory_for_filling_them_is_counted(tmp_path, monkeypatch):
    shares, of = [], MemoryNeeds.of
    monkeypatch.setattr(MemoryNeeds, "of", lambda *a: shares.append(a[7]) or of(*a))
    scan = rolled_scan(tmp_path / "scan.h5", grains(20, 9, 30, 0.01), 0, 16, 64, 6)
    solve(scan, 0, rotation_axis=32, rotation_axis_roll=6, no_checks=True, iterations=2)
    assert min(shares) > 0.05


def test_rays_that_no_opposite_view_saw_are_not_filled():
    geometry = make_geometry(np.radians(TURN), 0, 16, 96, 16, roll_degrees=6, offset_scan=True)
    corners = corners_to_fill(geometry)
    assert corners is None or not corners[:, 33:].any()


@pytest.mark.parametrize("told_by", ["plan", "the refusal"])
def test_the_least_memory_suffices_for_a_roll_that_is_found(tmp_path, told_by):
    scan = rolled_scan(tmp_path / "scan.h5", grains(30, 20, 150, 0.02), 0, 32, 96, 3)
    if told_by == "plan":
        words = "--normalised", "attenuation", "--lamino-angle", 0, "--nodes", 2, "--no-cache"
        said = subprocess.check_output(command("plan", scan, *words), text=True)
        least = re.search(r"least --memory +(\d+) MiB", said)[1]
    else:
        with pytest.raises(NearhitError, match="at least") as refusal:
            solve(scan, 0, memory="1M", iterations=2)
        least = re.search(r"a roll, it may need (\d+) MiB", str(refusal.value))[1]
    report = solve(scan, 0, memory=f"{least}M", iterations=2, no_checks=True)
    assert report.parameters["rotation_axis_roll"]
