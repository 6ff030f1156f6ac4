"""Less than a full turn can show a false axis or roll, so the user is asked about what it shows."""

import re
import subprocess
from types import SimpleNamespace

import h5py
import numpy as np
import pytest

import nearhit
from benchmarks import layered_scans, varied_scans
from benchmarks.awkward_scans import opaque
from nearhit import NearhitError
from nearhit.lamino.simulation.projector import Kind, shapes
from tests.lamino.samples import balls
from tests.recon.arcs import AXIS, write
from tests.recon.jobs import command

GIVEN = {"lamino_angle": 25, "slices": 16, "iterations": 2, "nodes": 1}


def used(scan, **options):
    report = nearhit.reconstruct(scan, out=scan.with_name("v.h5"), **GIVEN | options)
    return report.parameters["rotation_axis"], report.parameters["rotation_axis_roll"]


@pytest.mark.parametrize(("arc", "kind"), [(180, "full"), (270, "fbp")])
def test_the_command_names_an_arcs_axis_and_auto_accepts_it(tmp_path, arc, kind):
    line = command("recon", write(tmp_path, arc), "--out", tmp_path / "v.h5", "--nodes", 1)
    line += ["--lamino-angle", "25", "--slices", "16", "--reconstruction-type", kind]
    asked = subprocess.run(line, capture_output=True, text=True)
    assert asked.returncode == 1
    assert "at column 33." in asked.stderr and "--rotation-axis auto" in asked.stderr
    assert not (tmp_path / "v.h5").exists()
    done = subprocess.run([*line, "--rotation-axis", "auto"], capture_output=True, text=True)
    assert "rotation axis 33." in done.stdout


def test_auto_does_not_accept_an_arcs_roll(tmp_path):
    scan = write(tmp_path, 180, roll=3)
    for axis in "auto", AXIS:
        with pytest.raises(NearhitError, match=r"--rotation-axis-roll (2\.9|3\.0)\d? to accept"):
            used(scan, rotation_axis=axis)
    found = used(scan, rotation_axis="auto", rotation_axis_roll=3)
    assert found == pytest.approx((AXIS, 3), abs=0.1)


def small(seed):
    """A small sample over an untilted half turn, as attenuation."""
    sample = np.r_[
        shapes(Kind.ELLIPSOID, [0, 0, 0], [19, 17, 12], 0.006), balls(12, -8, 8, 30, 0.006, seed)
    ]
    degrees = np.arange(160) * 1.125
    frames = varied_scans._project(sample, degrees, 0, 32, 128, 66.3, 0)
    frames = frames + np.random.default_rng(seed).normal(0, 0.008, frames.shape)
    return SimpleNamespace(attenuation=lambda: frames, degrees=degrees, tilt=0, axis=66.3)


def used_for(scan, tmp_path, **options):
    with h5py.File(path := tmp_path / "scan.h5", "w") as file:
        file["exchange/data"], file["exchange/theta"] = scan.attenuation(), scan.degrees
    given = {"lamino_angle": scan.tilt, "slices": "all", "normalised": "attenuation"}
    given["sample_width"] = "unknown"
    return used(path, **given, **options)


ASKS = "(less than a full turn can mislead|a sample can feign one)"
# Rounding changes the photon counts that 116271 draws, and its false axis stands out in only some
# draws (a clarity of 6.3 to 6.8, where 6.5 is needed). Either stop must ask for the axis.
ASKS_FOR_THE_AXIS = rf"({ASKS}|doesn't show where its rotation axis is)\. Pass --rotation-axis "


@pytest.mark.parametrize(
    ("make", "seed", "axis"),
    [(opaque, 247, "auto"), (small, 23, "auto"), (small, 108, "auto"),
     (opaque, 108, None), (opaque, 1185, None), (layered_scans.make, 116271, None)],
)  # fmt: skip
def test_an_arc_that_misleads_is_never_solved_with_what_it_shows(tmp_path, make, seed, axis):
    scan = make(seed)
    try:
        found = used_for(scan, tmp_path, rotation_axis=axis)
    except NearhitError as stop:
        assert re.search(ASKS_FOR_THE_AXIS if seed == 116271 else ASKS, str(stop))
    else:
        assert found == (pytest.approx(scan.axis, abs=0.6), 0)


@pytest.mark.parametrize("seed", [108, 7665, 7777])
def test_auto_accepts_no_false_axis(tmp_path, seed):
    axis, _ = used_for(scan := opaque(seed), tmp_path, rotation_axis="auto")
    assert axis == pytest.approx(scan.axis, abs=0.6)


@pytest.mark.xfail(strict=True, raises=NearhitError, reason="it asks about a false roll")
def test_an_opaque_bar_gives_a_tilted_half_turn_no_roll(tmp_path):
    assert used_for(opaque(247), tmp_path, rotation_axis="auto")[1] == 0


def test_a_full_turn_asks_only_for_its_roll_even_if_some_frames_were_blocked(tmp_path):
    with h5py.File(scan := write(tmp_path, 360, roll=3), "a") as file:
        file["exchange/data"][40:50] = 100
    with pytest.raises(nearhit.OpenQuestions) as stop:
        used(scan)
    [question] = stop.value.questions
    assert used(scan, **question.answers[0].options) == pytest.approx((AXIS, 3), abs=0.15)


def test_trials_and_plans_take_auto(tmp_path):
    scan, given = write(tmp_path, 180), {"lamino_angle": 25, "rotation_axis": "auto"}
    found = nearhit.find_geometry(
        scan, "try", out=tmp_path / "v.h5", center_search_width=3, **given
    )
    assert found.suggestion == pytest.approx(AXIS, abs=0.3)
    line = command("plan", scan, "--lamino-angle", 25, "--rotation-axis")
    assert subprocess.run([*line, "auto"], capture_output=True).returncode == 0
    assert b"a column or `auto`" in subprocess.run([*line, "middle"], capture_output=True).stderr
