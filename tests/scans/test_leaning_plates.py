"""Under a tilt, the path through a plate that isn't level repeats only every full turn."""

import numpy as np
import pytest

from nearhit.scans.mends import Mends
from tests.scans.test_screening_passers import TIME, mends_for, rod


def plate(degrees, tilt, lean, azimuth):
    slope = np.tan(np.radians(lean)) / np.tan(np.radians(tilt))
    path = 1 / (1 + slope * np.cos(np.radians(degrees - azimuth)))
    return path[:, None, None] + rod(degrees, 10, 20, 0.05)


@pytest.mark.parametrize("azimuth", [0, 45, 180])
@pytest.mark.parametrize("tilt, lean, arc", [(20, 0.3, 360), (10, 2, 360), (20, 2, 270)])
def test_a_leaning_plate_is_no_beam(tmp_path, tilt, lean, arc, azimuth):
    degrees = np.arange(120) * arc / 120
    assert mends_for(tmp_path / "s.h5", plate(degrees, tilt, lean, azimuth), degrees) == Mends()


NO_REPEAT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="both only darken")


@pytest.mark.parametrize(
    "arc, azimuth",
    [(360, 0), (360, 90), (360, 180), (360, 270), pytest.param(180, 0, marks=NO_REPEAT)],
)
def test_a_decay_behind_it_is_followed(tmp_path, arc, azimuth):
    degrees = np.arange(120) * arc / 120
    lines = plate(degrees, 20, 2, azimuth) + 0.1 * TIME[:, None, None]
    beam = mends_for(tmp_path / "s.h5", lines, degrees).beam or 1
    np.testing.assert_allclose(-np.log(beam), 0.1 * TIME, atol=0.005)
