"""Which scans bear a narrow state."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.reuse.trials import Case, Trial
from nearhit.engine.error_limits import allowance, has_room, narrow_range
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.shades import Shades
from nearhit.lamino.solver.survey import Survey
from tests.engine.team import WAYS, on_team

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


@pytest.mark.usefixtures("one_blas_thread")
@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(("phantom", "stays"), [("chip", True), ("cells", True), ("beads", False)])
def test_all_nodes_widen_once_the_volume_shows_a_dense_part(phantom, stays, way):
    """Their densest parts have 9, 16 and 16 times the plate's density. Only beads stand out."""
    beads = {"bright": 15, "contrast": 0.03, "slices": 24} if phantom == "beads" else {}
    trial, widths = Trial(Case(phantom, 96 if beads else 64, iterations=20, **beads)), {}
    solved = on_team(trial, way, each=lambda engine, done: widths.update({done: engine.narrow}))
    assert widths[1] and solved.narrow == stays
    assert trial.judge(trial.output(solved.volumes[0]), 0, 0).on_course


@pytest.mark.parametrize("risk", [{"iterations": 100}, {"tv": 3, "dose": 3000}], ids=str)
def test_a_regular_chip_widens_where_a_narrow_state_rounds_more(risk):
    trial = Trial(Case("cells", 64, **risk))
    outcome, _, narrow = trial.in_recon()
    assert has_room(trial.problem(), trial.survey) and not narrow and outcome.on_course


def test_a_large_grid_has_a_lower_limit_for_hits_but_the_same_narrow_range():
    def limits(width):
        geometry = make_geometry(np.arange(width) * 2 * np.pi / width, 20, 64, width, weighting=0.5)
        scan = Problem(geometry, (1.0,), 80, True, 0.1), Survey(None, 0.01, 1.0, shades=TISSUE)
        return allowance(*scan, 1.0).for_hits, narrow_range(*scan)

    (small, small_range), (large, large_range) = limits(128), limits(512)
    assert large < small == pytest.approx(1) and large_range == small_range
