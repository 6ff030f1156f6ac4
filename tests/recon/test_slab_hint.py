"""The stop for a missing thickness names a likely slab, and never chooses one."""

import re

import numpy as np
import pytest

from benchmarks import layered_scans
from benchmarks.slab_hints import judge, stop_of, try_board
from nearhit.lamino.simulation import projector
from tests.recon.jobs import read
from tests.recon.known_geometries import balls, solve, write


def layers_of_beads(heights, reach, count, density=0.03):
    rng = np.random.default_rng(3)
    at = reach * np.sqrt(rng.random(count)) * np.exp(2j * np.pi * rng.random(count))
    centres = np.c_[at.real, at.imag, rng.choice(heights, count)]
    return projector.shapes(projector.Kind.CYLINDER, centres, [2.5, 2.5, 2], density)


def stop(path, tilt=25, **options):
    return stop_of(path, tilt, normalised="attenuation", **options)


def options_in(message):
    named = re.search(r"for those, pass (.*?)\. ", message)[1]
    return {key.replace("-", "_"): int(n) for key, n in re.findall(r"--(\S+) (\d+)", named)}


UNDER_NOISE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="25 photons hide the faintest layer"
)


def test_weak_layers_close_beside_a_strong_one_are_found(tmp_path):
    scan = layered_scans.make(1, 128)
    scan.write(path := tmp_path / "scan.h5")
    assert 25 <= options_in(stop_of(path, scan.tilt))["slices"] <= 39


@pytest.mark.parametrize("seed", [pytest.param(1, marks=UNDER_NOISE), 3, 7])
def test_layers_with_a_tenth_of_the_density_are_within_the_named_slices(tmp_path, seed):
    scan = layered_scans.make(seed, 128)
    scan.write(path := tmp_path / "scan.h5")
    message = stop_of(path, scan.tilt)
    assert judge(message, scan) == "good"
    assert re.search(r"\| *#.*\n  \+-+=+-+\n", message)
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("binning", [0, 1])
def test_the_named_options_solve_a_sample_that_lies_off_centre(tmp_path, binning):
    sample = layers_of_beads([0, 11, 22], 50, 150)
    views = {"width": 128, "axis": 61.3, "roll": 2, "degrees": np.arange(180) * 2.0}
    scan = write(tmp_path / "scan.h5", sample, height=99, **views)
    options = options_in(stop(scan, binning=binning))
    assert options["slices"] << binning == pytest.approx(26, rel=0.1)
    masses = read(solve(scan, binning=binning, **options).volumes[0]).std(axis=(1, 2))
    face = 4 >> binning
    assert masses[:face].mean() == pytest.approx(masses[-face:].mean(), rel=0.3)
    assert masses[:face].mean() > 2 * masses.min()


def test_a_thin_sample_in_large_frames_is_measured_at_full_resolution(tmp_path):
    sample = layers_of_beads([-40, -32], 250, 900)
    views = {"width": 640, "axis": 325, "degrees": np.arange(200) * 1.8}
    options = options_in(stop(write(tmp_path / "scan.h5", sample, height=480, **views)))
    assert options["slices"] == pytest.approx(12, rel=0.1)
    assert options["lamino_start_row"] == pytest.approx(265 - 42, abs=1)


def test_a_faint_layer_that_only_full_resolution_shows_is_kept(tmp_path):
    sample = np.r_[layers_of_beads([-8, 0], 250, 900), layers_of_beads([12], 250, 450, 0.003)]
    views = {"width": 640, "axis": 320, "degrees": np.arange(200) * 1.8}
    options = options_in(stop(write(tmp_path / "scan.h5", sample, height=260, **views)))
    assert options["slices"] == pytest.approx(24, rel=0.1)


@pytest.mark.parametrize(("tilt", "roll"), [(25, 0), (15, 1), (-20, 3)])
def test_a_thin_faint_layer_that_touches_a_strong_one_is_found(tmp_path, tilt, roll):
    sample = np.r_[layers_of_beads([-8, 0], 40, 100), layers_of_beads([4], 40, 50, 0.003)]
    options = options_in(stop(write(tmp_path / "scan.h5", sample, tilt, 72, roll=roll), tilt))
    assert options["slices"] == pytest.approx(16, rel=0.1)


BLURRED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="at 16° a wide board's pores stay blurred"
)


@pytest.mark.parametrize("seed", [60, 61, pytest.param(69, marks=BLURRED)])
def test_a_boards_porous_faces_are_found(seed):
    assert try_board(192, seed)[2] == "good"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a false layer lies 11 rows out")
def test_no_false_layer_widens_the_hint(tmp_path):
    scan = layered_scans.make(8091, 128)
    scan.write(path := tmp_path / "scan.h5")
    assert judge(stop_of(path, scan.tilt), scan) != "too thick"


def test_a_round_rim_shows_a_plain_layer(tmp_path):
    disc = projector.shapes(projector.Kind.CYLINDER, [0, 0, -0.5], [42, 42, 10], 0.02)
    scan = write(tmp_path / "scan.h5", np.r_[disc, layers_of_beads([0], 35, 20)], height=72)
    assert options_in(stop(scan)) == {"slices": pytest.approx(20, rel=0.1)}


def test_under_a_wrong_tilt_that_is_named_and_no_slab(tmp_path):
    message = stop(write(tmp_path / "scan.h5", balls()), tilt=35)
    assert "--lamino-angle 25" in message or "--lamino-angle 24.9" in message
    assert "unbinned slices" not in message


def test_noise_gets_no_slab(tmp_path):
    sheet = projector.shapes(projector.Kind.CYLINDER, [0, 0, 0], [400, 400, 8], 0.01)
    message = stop(write(tmp_path / "scan.h5", sheet), rotation_axis=48)
    assert message.endswith("fbp shows in which slices the structure lies")
