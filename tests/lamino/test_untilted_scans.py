"""A tilt of 0 goes on if it is true, whatever the steps, and stops if it is not."""

import numpy as np
import pytest

from benchmarks.geometry_checks import make, right_geometry, verdict
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation.projector import Kind, shapes
from tests.lamino.open_cases import still
from tests.lamino.views import TURN, seen


def repeated(times):
    return np.repeat(TURN / 2, times) + np.random.default_rng(0).normal(0, 0.002, 120 * times)


def ramped():
    ramp = np.linspace(0.02, 1, 12)
    along = np.cumsum(np.r_[0, ramp, np.ones(100), ramp[::-1]])
    return along * 179 / along[-1]


@pytest.mark.parametrize(
    "degrees", [repeated(2), repeated(4), repeated(12), ramped()], ids=["2", "4", "12", "ramp"]
)
def test_short_steps_at_the_ends_of_a_half_turn_invent_no_tilt_or_roll(degrees):
    rods = [(38, 0, 0, 0.02), (5, 15, 4, 0.02), (3, -11, 15, -0.02), (7, 0, -19, 0.01)]
    table = [shapes(Kind.CYLINDER, [x, y, 0], [r, r, 300], mu) for r, x, y, mu in rods]
    table.append(shapes(Kind.ELLIPSOID, [0, 0, 0], 4, 0.06))
    frames = seen(np.concatenate(table), degrees, tilt=0, height=16, axis=48)
    frames += np.random.default_rng(1).normal(0, 0.01, frames.shape) * np.exp(frames / 2)
    found = verdict(frames, degrees, Given(0, 48))
    assert (found.finding, found.roll) == (None, 0)


@pytest.mark.parametrize(
    "seed", [77035, 77036, 77049, 77051, 77085, *still("noise hides the tilt", 77025)]
)
def test_no_tilt_stops_a_tilted_scan_whose_views_barely_agree(seed):
    scan = make(seed)
    given = right_geometry(scan)._replace(tilt=0.0, slab=None)
    found = verdict(scan.attenuation(), scan.degrees, given).finding
    assert found and (found.cause, found.value) == ("tilt", pytest.approx(scan.tilt, rel=0.25))


@pytest.mark.parametrize("seed", [77011, 77098, 77111])
def test_a_faint_untilted_scan_goes_on(seed):
    scan = make(seed)
    assert verdict(scan.attenuation(), scan.degrees, right_geometry(scan)).finding is None
