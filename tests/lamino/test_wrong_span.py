"""Angles whose span is not the one that the stage turned."""

import numpy as np
import pytest

from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry.examine import Given
from nearhit.checks.geometry.sampling import Sampling
from nearhit.checks.geometry.span import stretch
from nearhit.lamino.simulation.projector import Kind, shapes
from tests.lamino.open_cases import still
from tests.lamino.samples import balls
from tests.lamino.views import seen


def turn(span, views=180):
    return np.arange(views) * span / views


@pytest.mark.parametrize(("tilt", "height"), [(0, 24), (15, 48)])
@pytest.mark.parametrize("radius", [40, 70], ids=["in view", "wide"])
@pytest.mark.parametrize(("turned", "remedy"), [(180, "halve"), (360, "double")])
def test_the_other_span_stops_and_is_named(tilt, height, radius, turned, remedy):
    sample = balls(radius, -10, 10, radius**2 // 20)
    frames = seen(sample, turn(turned), tilt, height)
    for axis in None, 50.3:
        found = verdict(frames, turn(540 - turned), Given(tilt, axis)).finding
        assert f"{remedy} the listed angles" in found.message()
        assert verdict(frames, turn(turned), Given(tilt, axis)).finding is None


def four_fold():
    places = np.outer(1j ** np.arange(4), [12, 22 + 9j, 30 + 20j]).ravel()
    return shapes(Kind.ELLIPSOID, np.c_[places.real, places.imag, np.tile([-4, 0, 4], 4)], 2.5, 0.1)


SYMMETRIC = {
    "four-fold": four_fold(),
    "square": shapes(Kind.BOX, [0, 0, 0], [25, 25, 6], 0.01),
    "disc beside the axis": shapes(Kind.CYLINDER, [3, 1, 0], [30, 30, 6], 0.01),
}


@pytest.mark.parametrize("tilt", [0, 12])
@pytest.mark.parametrize("span", [180, 360])
@pytest.mark.parametrize("name", SYMMETRIC)
def test_a_symmetric_sample_goes_on(name, span, tilt):
    frames = seen(SYMMETRIC[name], turn(span), tilt, 36)
    assert verdict(frames, turn(span), Given(tilt, 50.3)).finding is None


@pytest.mark.parametrize("turned", [200, 324, 400, *still("no two views face each other", 162)])
def test_an_untilted_span_that_is_a_tenth_off_stops(turned):
    frames, listed = seen(balls(40, -10, 10, 80), turn(turned), 0, 24), 180 * round(turned / 180)
    found = verdict(frames, turn(listed), Given(0, 50.3)).finding
    assert found and "times as far as the angles say" in found.message()
    assert found.value == pytest.approx(turned / listed, abs=0.02)
    assert verdict(frames, turn(turned), Given(0, 50.3)).finding is None


@pytest.mark.parametrize("teeth", [9, 15, 21, 33])
@pytest.mark.parametrize("views", [76, 180])
def test_a_gear_with_mirror_images_at_many_angles_goes_on(teeth, views):
    places = np.outer(np.exp(2j * np.pi * np.arange(teeth) / teeth), [25, 36 + 9j]).ravel()
    gear = shapes(Kind.ELLIPSOID, np.c_[places.real, places.imag, np.tile([-4, 4], teeth)], 2, 0.01)
    frames = seen(gear, turn(180, views), 0, 24)
    assert stretch(frames, Sampling(np.radians(turn(180, views)), 24, 96)) is None


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="each view of a plain shape is its own mirror image"
)
def test_an_untilted_bar_over_a_full_turn_listed_as_a_half_one_stops():
    frames = seen(shapes(Kind.BOX, [0, 0, 0], [30, 10, 6], 0.01), turn(360), 0, 24)
    assert verdict(frames, turn(180), Given(0, 50.3)).finding
