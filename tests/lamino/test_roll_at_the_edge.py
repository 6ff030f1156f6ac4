"""An untilted turn about an axis near the detector's edge, where opposite views share little."""

import numpy as np
import pytest

from benchmarks import varied_scans
from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation.projector import Kind, shapes

TURN = np.arange(160) * 2.25


def rock(axis, roll=0.0, noise=0.007, rows=64):
    rng = np.random.default_rng(3)
    centres, radii = rng.uniform(-1, 1, (100, 3)) * [70, 70, 16], rng.uniform(1.5, 6, (100, 1))
    grains = shapes(Kind.ELLIPSOID, centres, radii, rng.choice([-0.002, 0.005, 0.01], 100))
    sample = np.r_[shapes(Kind.ELLIPSOID, [0, 0, 0], [128, 115, 32], 0.005), grains]
    lines = varied_scans._project(sample, TURN, 0, rows, 160, axis, roll)
    return lines + rng.normal(0, noise, lines.shape)


@pytest.mark.parametrize("axis, roll", [(16.3, 1), (143.6, -1), (8.3, 3)])
def test_the_roll_is_found_and_a_wrong_one_stops(axis, roll):
    frames = rock(axis, roll)
    found = verdict(frames, TURN, Given(0))
    assert found.finding is None
    assert (found.axis, found.roll) == pytest.approx((axis, roll), abs=0.1)
    assert verdict(frames, TURN, Given(0, axis, 0.0)).finding.cause == "roll"
    assert verdict(frames, TURN, Given(0, axis, roll)).finding is None


@pytest.mark.parametrize("seed", [3, 4, 5])
def test_an_upright_axis_is_not_taken_for_a_horizontal_one(seed):
    """This sample's top is nearly the mirror image of its bottom."""
    rng, half, degrees = np.random.default_rng(seed), [192, 172.8, 48], np.arange(240) * 1.5
    sample = shapes(Kind.ELLIPSOID, [0, 0, 0], half, 1 / 300)
    while len(sample) <= 100:
        place, radius = rng.uniform(-1, 1, 3), rng.uniform(1.5, 12)
        if np.linalg.norm(place) < 0.7:
            density = rng.choice([-0.4, 0.5, 1, 2]) / 300
            sample = np.r_[sample, shapes(Kind.ELLIPSOID, place * half, radius, density)]
    lines = varied_scans._project(sample, degrees, 0, 96, 240, 12.3, 0)
    found = verdict(lines + rng.normal(0, 0.01, lines.shape), degrees, Given(0))
    assert (found.finding, found.roll) == (None, 0)
    assert found.axis == pytest.approx(12.3, abs=0.1)


@pytest.mark.parametrize("axis, roll", [(36.3, 0.7), (36.3, 0), (121.6, -1), (10.3, 1.3)])
def test_a_noisy_scan_does_not_go_on_without_its_roll(axis, roll):
    found = verdict(rock(axis, roll, noise=0.08), TURN, Given(0, axis))
    assert (found.finding, found.roll) == (None, pytest.approx(roll, abs=0.3))


def test_a_roll_that_the_views_leave_open_is_asked_for():
    frames = rock(8.3, 1.5, noise=0.08, rows=16)
    finding = verdict(frames, TURN, Given(0, 8.3)).finding
    assert finding and "or --rotation-axis-roll 0 if" in finding.message()
    assert verdict(frames, TURN, Given(0, 8.3, 1.5)).finding is None


@pytest.mark.parametrize("axis", [20.3, 40.3])
def test_an_uneven_beam_does_not_hide_an_axis_that_grains_show(axis):
    frames = 0.2 * rock(axis, rows=32) + np.linspace(0, 0.4, 160)
    assert verdict(frames, TURN, Given(0)).axis == pytest.approx(axis, abs=0.1)


def test_an_ovals_far_rim_is_not_taken_for_the_axis():
    frames = rock(8.3, noise=0.15, rows=32)
    found = verdict(frames, TURN, Given(0))
    assert found.finding.cause == "no axis" if found.axis is None else abs(found.axis - 8.3) < 1
    assert verdict(frames, TURN, Given(0, 8.3, 0.0)).finding is None
