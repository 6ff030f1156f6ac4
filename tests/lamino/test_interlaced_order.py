"""Interlaced turns whose list of angles was sorted."""

import numpy as np
import pytest

from nearhit.lamino.checks.examine import Given
from tests.lamino.test_examine import TURN, balls, seen, sheet, verdict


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
