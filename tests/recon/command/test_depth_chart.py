"""The stop for a missing thickness draws where the structure lies, and names no thickness."""

import re

import numpy as np
import pytest

from nearhit.lamino.simulation import projector
from tests.recon.jobs import read
from tests.recon.known_geometries import balls, solve, stop_of, write


def layers_of_beads(heights, reach, count, density=0.03):
    rng = np.random.default_rng(3)
    at = reach * np.sqrt(rng.random(count)) * np.exp(2j * np.pi * rng.random(count))
    centres = np.c_[at.real, at.imag, rng.choice(heights, count)]
    return projector.shapes(projector.Kind.CYLINDER, centres, [2.5, 2.5, 2], density)


def stop(path, tilt=25, **options):
    return stop_of(path, tilt, normalised="attenuation", **options)


def drawn(message, line):
    """The slices whose bars reach this line of the chart, counted from the lowest."""
    *bars, ticks, numbers = message.split("logarithmic scale:\n")[1].splitlines()
    first, second = map(int, numbers.split()[:2])
    columns = np.array([found.start() for found in re.finditer("#", bars[-1 - line])])
    return first + (columns - ticks.index("+")) * (second - first) / 10


def test_the_stop_offers_no_thickness_to_paste(tmp_path):
    message = stop(path := write(tmp_path / "scan.h5", balls()))
    assert "--slices N" in message and "#" in message
    assert not re.search(r"--(slices|lamino-\w+-row) \d", message)
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("binning", [0, 1])
def test_the_chart_places_a_sample_that_lies_off_centre(tmp_path, binning):
    sample = layers_of_beads([0, 11, 22], 50, 150)
    views = {"width": 128, "axis": 61.3, "roll": 2, "degrees": np.arange(180) * 2.0}
    scan, given = write(tmp_path / "scan.h5", sample, height=99, **views), {"binning": binning}
    given["rotation_axis_roll"] = 2
    slices = drawn(stop(scan, **given), 4)
    middle = round((slices[0] + slices[-1]) / 2)
    assert middle == pytest.approx(55 + 11, abs=1)
    first = (middle - 14) >> binning << binning
    rows = {"lamino_start_row": first, "lamino_end_row": first + 30, "slices": 30 >> binning}
    masses = read(solve(scan, **given, **rows).volumes[0]).std(axis=(1, 2))
    assert max(masses[0], masses[-1]) < 0.5 * masses.max()


def test_a_thin_sample_in_large_frames_is_drawn_in_its_place(tmp_path):
    sample = layers_of_beads([-40, -32], 250, 900)
    views = {"width": 640, "axis": 325, "degrees": np.arange(200) * 1.8}
    slices = drawn(stop(write(tmp_path / "scan.h5", sample, height=480, **views)), 5)
    assert slices[[0, -1]] == pytest.approx([265 - 42, 265 - 30], abs=2)


def test_a_faint_layer_apart_from_a_strong_one_is_drawn(tmp_path):
    sample = np.r_[layers_of_beads([-8], 40, 100), layers_of_beads([14], 40, 100, 0.004)]
    assert {40 - 8, 40 + 14} < set(drawn(stop(write(tmp_path / "scan.h5", sample, height=72)), 0))


def test_a_round_rim_shows_a_plain_layer(tmp_path):
    disc = projector.shapes(projector.Kind.CYLINDER, [0, 0, -0.5], [42, 42, 10], 0.02)
    scan = write(tmp_path / "scan.h5", np.r_[disc, layers_of_beads([0], 35, 20)], height=72)
    assert set(range(31, 49)) < set(drawn(stop(scan), 0))


def test_under_a_wrong_tilt_that_is_named_and_nothing_is_drawn(tmp_path):
    message = stop(write(tmp_path / "scan.h5", balls()), tilt=35)
    assert "--lamino-angle 25" in message or "--lamino-angle 24.9" in message
    assert "Fine structure" not in message


def test_noise_gets_no_chart(tmp_path):
    sheet = projector.shapes(projector.Kind.CYLINDER, [0, 0, 0], [400, 400, 8], 0.01)
    message = stop(write(tmp_path / "scan.h5", sheet), rotation_axis=48)
    assert message.endswith("fbp shows in which slices the structure lies")
