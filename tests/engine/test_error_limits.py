"""Which scans bear a narrow state."""

import numpy as np
import pytest
from msgspec.structs import replace

from nearhit.engine.error_limits import has_room
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.shades import Shades
from nearhit.lamino.solver.survey import Survey

TISSUE = Shades(faintest=0.3, densest=1.0, noise=0.01, faintest_around=0.3, features=0.05)


def bears_narrow(tilt=20, blur=0.0, **shades):
    angles = np.arange(128) * 2 * np.pi / 128
    geometry = make_geometry(angles, tilt, 64, 128, weighting=0.5, blur=blur)
    found = replace(TISSUE, **shades)
    survey = Survey(None, found.noise, 1.0, shades=found)
    return has_room(Problem(geometry, (1.0,), 80, True, 0.1), survey)


@pytest.mark.parametrize("scan", [{}, {"noise": 0.03}], ids=str)
def test_an_ordinary_scan_does(scan):
    assert bears_narrow(**scan)


@pytest.mark.parametrize(
    "scan",
    [{"blur": 1.5}, {"features": 0.0}, {"has_gaps": True}, {"tilt": 0}, {"tilt": 0, "noise": 0.03}],
    ids=str,
)
def test_none_does_in_which_its_rounding_spoilt_faint_features(scan):
    assert not bears_narrow(**scan)
