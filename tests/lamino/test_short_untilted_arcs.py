"""Untilted, no two views face each other in an arc of a little under half a turn."""

import numpy as np
import pytest

from benchmarks import varied_scans
from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation.projector import Kind, shapes

AXIS = 96.8


def rock(radius, arc, tilt=0):
    rng, degrees = np.random.default_rng(0), np.arange(180) * arc / 180
    half = np.array([radius, 0.9 * radius, 10 if tilt else 19])
    centres, radii = rng.uniform(-0.45, 0.45, (40, 3)) * half, rng.uniform(1.5, 5, (40, 1))
    grains = shapes(Kind.ELLIPSOID, centres, radii, rng.choice([-0.004, 0.005, 0.02], 40))
    sample = np.r_[shapes(Kind.ELLIPSOID, [0, 0, 0], half, 0.01), grains]
    frames = varied_scans._project(sample, degrees, tilt, 64, 192, AXIS, 0)
    return frames + rng.normal(0, 0.05 if radius < 96 else 0.015, frames.shape), degrees


@pytest.mark.parametrize("arc", [170, 175])
@pytest.mark.parametrize("radius", [63, 154, 180])
def test_a_sound_one_goes_on(radius, arc):
    assert verdict(*rock(radius, arc), Given(0, AXIS)).finding is None


@pytest.mark.parametrize("radius", [63, 154])
def test_a_tilted_one_still_stops(radius):
    assert verdict(*rock(radius, 170, tilt=20), Given(0, AXIS)).finding.cause == "tilt"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its outline mirrors either way")
def test_a_whole_turn_of_such_a_sample_on_its_side_stops():
    frames, degrees = rock(154, 360)
    assert verdict(frames.swapaxes(1, 2), degrees, Given(0)).finding
