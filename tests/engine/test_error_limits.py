"""Nothing that a user types, and nothing that a survey finds, raises the limit on errors."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from nearhit.engine.error_limits import allowance, tolerance_for
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.shades import Shades
from nearhit.lamino.solver.survey import Survey

GEOMETRY = make_geometry(np.arange(128) * 2 * np.pi / 128, 20, 64, 128, weighting=0.5)
EVEN = Shades(faintest=0.3, densest=1.0)
shares = st.floats(0, 1)


def detail(shades=EVEN, iterations=80, tolerance=None, noise=0.01):
    problem = Problem(GEOMETRY, (1.0,), iterations, True, tolerance_for(tolerance, iterations))
    return allowance(problem, Survey(None, noise, 1.0, shades=shades), 1.0).detail


@given(shares, shares, shares, shares)
def test_no_survey_raises_it(faintest, hidden, lightest_part, noise):
    assert detail(Shades(faintest, 1.0, hidden, lightest_part), noise=noise) <= detail()


def test_any_gaps_lower_it_however_clean_their_air():
    """Among pins in air, under a high dose, the whole limit foresaw changes of 15%."""
    assert detail(Shades(0.3, 1.0, hidden=1e-6)) < 0.2 * detail()


@pytest.mark.parametrize("iterations", [40, 60, 80, 200])
@pytest.mark.parametrize("tolerance", [0.099, 0.1, 0.2, 1000])
def test_no_tolerance_raises_it(tolerance, iterations):
    assert detail(iterations=iterations, tolerance=tolerance) == detail(iterations=iterations)


@pytest.mark.parametrize(("iterations", "used"), [(200, 0.1), (80, 0.1), (60, 0.042), (40, 0.013)])
def test_typing_the_default_tolerance_is_leaving_it_out(iterations, used):
    assert tolerance_for(0.1, iterations) == tolerance_for(None, iterations) == used
    assert tolerance_for(0.0, iterations) == 0
