"""Axes that the views' spectra don't show: at the detector's edge, and under the noise."""

import numpy as np
import pytest

from benchmarks.geometry_checks import verdict
from nearhit.checks.geometry.examine import Given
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
