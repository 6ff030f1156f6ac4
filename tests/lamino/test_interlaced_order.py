"""Interlaced turns whose list of angles was sorted."""

import numpy as np
import pytest

from benchmarks import varied_scans
from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation.projector import Kind, project, shapes
from tests.lamino.samples import balls
from tests.lamino.views import TURN, seen, sheet


@pytest.mark.parametrize("turns", [2, 3])
def test_interlaced_frames_with_sorted_angles_stop(turns):
    taken = np.argsort(np.arange(len(TURN)) % turns, kind="stable")
    assert verdict(sheet()[taken], TURN, Given(25, 50.3)).finding.cause == "order"
    assert verdict(sheet()[taken], TURN[taken], Given(25, 50.3)).finding is None


@pytest.mark.parametrize("passes", [2, 3, 5])
def test_an_untilted_interlaced_half_turn_with_sorted_angles_stops(passes):
    half, given = TURN / 2, Given(0, 50.3)
    frames = seen(balls(40, -4, 4, 60), half, tilt=0, height=10)
    taken = np.argsort(np.arange(len(half)) % passes, kind="stable")
    assert verdict(frames[taken], half, given).finding.cause == "order"
    assert verdict(frames[taken], half[taken], given).finding is None


@pytest.mark.parametrize("views", [120, 121])
def test_a_sample_that_repeats_every_quarter_turn_goes_on(views):
    half, quarter = np.arange(views) * 180 / views, balls(40, -4, 4, 15)
    frames = sum(seen(quarter, half + turn, tilt=0, height=10) for turn in (0, 90, 180, 270))
    frames += np.random.default_rng(1).normal(0, 0.02, frames.shape)
    assert verdict(frames, half, Given(0, 50.3)).finding is None


def untilted_turns(turns):
    frames = seen(balls(40, -4, 4, 60), tilt=0, height=10)
    taken = np.argsort(np.arange(len(TURN)) % turns, kind="stable")
    assert verdict(frames[taken], TURN[taken], Given(0, 50.3)).finding is None
    return verdict(frames[taken], TURN, Given(0, 50.3)).finding


@pytest.mark.parametrize("turns", [3, 5, 7])
def test_an_odd_number_of_untilted_turns_with_sorted_angles_stops(turns):
    assert untilted_turns(turns).cause == "order"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a cut shadow has no centre of mass")
def test_three_untilted_turns_of_a_wide_sample_with_sorted_angles_stop():
    scan = varied_scans.make(91030)
    along = np.argsort(scan.degrees % 360)
    frames = scan.attenuation()[along[np.argsort(np.arange(len(along)) % 3, kind="stable")]]
    assert verdict(frames, scan.degrees[along] % 360, Given(0, scan.axis)).finding


def test_a_wide_symmetric_sample_just_beside_the_axis_goes_on():
    fold, views = 12, 400
    rng, angles = np.random.default_rng(0), np.arange(views) * 2 * np.pi / views
    places = np.outer(np.exp(2j * np.pi * np.arange(fold) / fold), [25, 40 + 20j, 55j]).ravel()
    centres = np.c_[places.real + 0.3, places.imag, np.tile([-4, 0, 4], fold)]
    frames = project(shapes(Kind.ELLIPSOID, centres, 4, 0.03), angles, 0, 16, 96, 48.3)
    frames += rng.normal(0, 0.01, frames.shape)
    assert verdict(frames, np.degrees(angles), Given(0, 48.3)).finding is None


@pytest.mark.parametrize("power", [1, 0.7])
@pytest.mark.parametrize("fold", [3, 5])
@pytest.mark.parametrize("count", [2, 20])
def test_a_symmetric_sample_is_not_taken_for_interlaced_turns(fold, power, count):
    part = balls(40, -4, 4, count, density=0.2)
    frames = sum(seen(part, TURN + 360 * k / fold, tilt=0, height=10) for k in range(fold))
    hardened = (1 + frames) ** power - 1
    assert verdict(hardened, TURN, Given(0, 50.3)).finding is None
