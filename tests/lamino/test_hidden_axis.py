"""Axes that the views' spectra don't show: at the detector's edge, and under the noise."""

import numpy as np
import pytest

from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.projector import Kind, shapes
from tests.lamino.samples import balls
from tests.lamino.views import TURN, seen


@pytest.mark.parametrize("axis", [1.4, 3.2, 88.7])
@pytest.mark.parametrize("views", [180, 181])
def test_an_untilted_axis_at_the_edge_is_found(axis, views):
    turn = np.arange(views) * 360 / views
    found = verdict(seen(balls(80, -4, 4, 300), turn, 0, 8, axis=axis), turn, Given(0))
    assert found.finding is None
    assert found.axis == pytest.approx(axis, abs=0.05)


@pytest.mark.parametrize("tilt", [0, 25])
def test_specks_under_the_noise_never_get_the_middle_column(tilt):
    specks = shapes(Kind.ELLIPSOID, [[9, 14, 0], [-17, 3, 1], [5, -20, -1]], 1.2, 0.12)

    def examined(axis):
        frames = seen(specks, TURN, tilt, 24, 64, axis)
        frames += np.random.default_rng(2).normal(0, 0.2, frames.shape)
        return verdict(frames, TURN, Given(tilt))

    assert examined(38.3).finding.cause == "no axis"
    assert examined(32).finding.cause == "no axis"


def half_turn_of_discs(axis, rows=4):
    """A wide disc with pores and grains, in few rows."""
    rng, degrees = np.random.default_rng(4), np.arange(400) * 0.45
    at = 190 * np.sqrt(rng.random(90)) * np.exp(2j * np.pi * rng.random(90))
    sizes = np.c_[np.repeat(rng.uniform(1, 6, (90, 1)), 2, axis=1), np.full(90, 20)]
    table = np.r_[
        shapes(Kind.CYLINDER, [0, 0, 0], [200, 200, 20], 0.0025),
        shapes(Kind.CYLINDER, np.c_[at.real, at.imag, 0 * at.real], sizes, 0.002),
    ]
    frames = projector.project(table, np.radians(degrees), 0, rows, 512, axis)
    return frames + rng.normal(0, 0.007, frames.shape), degrees


@pytest.mark.parametrize("columns", [np.r_[180:184], np.r_[300:309], np.r_[120:123, 330:333]])
@pytest.mark.parametrize("flaw", ["stuck", "offset"])
def test_stripes_that_stand_still_neither_hide_the_axis_nor_pass_for_it(flaw, columns):
    frames, degrees = half_turn_of_discs(250.3)
    noise = np.random.default_rng(0).normal(0, 0.007, frames[..., columns].shape)
    frames[..., columns] = noise if flaw == "stuck" else frames[..., columns] + 0.6
    found = verdict(frames, degrees, Given(0))
    assert (found.finding, found.axis) == (None, pytest.approx(250.3, abs=0.3))
    assert verdict(frames, degrees, Given(0, 256)).finding.cause == "axis"


@pytest.mark.parametrize("beside", [0.3, 1, 2.5])
@pytest.mark.parametrize("arc", [180, 360])
def test_a_thin_pin_near_the_axis_is_not_taken_for_a_stripe(beside, arc):
    pin = shapes(Kind.CYLINDER, [beside, 0, 0], [3, 3, 12], 0.3)
    degrees = TURN * arc / 360
    found = verdict(seen(pin, degrees, tilt=0), degrees, Given(0))
    assert found.axis == pytest.approx(50.3, abs=0.15)
