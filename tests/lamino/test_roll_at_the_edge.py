"""An untilted turn about an axis near the detector's edge, where opposite views share little."""

import numpy as np
import pytest

from benchmarks import varied_scans
from benchmarks.geometry_checks import verdict
from nearhit.lamino.checks.examine import Given
from nearhit.lamino.simulation.projector import Kind, shapes

TURN = np.arange(160) * 2.25


def rock(axis, roll=0.0, degrees=TURN, noise=0.007):
    rng = np.random.default_rng(3)
    centres, radii = rng.uniform(-1, 1, (100, 3)) * [70, 70, 16], rng.uniform(1.5, 6, (100, 1))
    grains = shapes(Kind.ELLIPSOID, centres, radii, rng.choice([-0.002, 0.005, 0.01], 100))
    sample = np.r_[shapes(Kind.ELLIPSOID, [0, 0, 0], [128, 115, 32], 0.005), grains]
    lines = varied_scans._project(sample, degrees, 0, 64, 160, axis, roll)
    return lines + rng.normal(0, noise, lines.shape)


@pytest.mark.parametrize("axis, roll", [(16.3, 1), (143.6, -1), (8.3, 3)])
def test_the_roll_is_found_and_a_wrong_one_stops(axis, roll):
    frames = rock(axis, roll)
    found = verdict(frames, TURN, Given(0))
    assert found.finding is None
    assert (found.axis, found.roll) == pytest.approx((axis, roll), abs=0.1)
    assert verdict(frames, TURN, Given(0, axis, 0.0)).finding.cause == "roll"
    assert verdict(frames, TURN, Given(0, axis, roll)).finding is None


@pytest.mark.parametrize("axis", [6.3, 8.3])
def test_an_upright_axis_is_not_taken_for_a_horizontal_one(axis):
    found = verdict(rock(axis), TURN, Given(0))
    assert (found.finding, found.roll) == (None, 0)
    assert found.axis == pytest.approx(axis, abs=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="noise hides the shared columns")
def test_a_noisy_scan_does_not_go_on_without_its_roll():
    found = verdict(rock(36.3, 0.7, noise=0.08), TURN, Given(0, 36.3))
    assert found.finding or found.roll == pytest.approx(0.7, abs=0.3)
