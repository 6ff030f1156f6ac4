"""Promise 5 on the real solver. `benchmarks/reuse/drift.py` has many more and larger scans."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from benchmarks.reuse.bead_plates import ROUTES, on_route
from benchmarks.reuse.scan_families import draw
from benchmarks.reuse.trials import Case, Trial
from nearhit.cache.turns.planner import Planner
from nearhit.engine.error_limits import default_tolerance
from tests.cache.solvers import COARSE

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    """On a busy machine late hits would become misses, and change the course."""
    monkeypatch.setattr("nearhit.cache.split.stream.DEADLINE", 10.0)


@pytest.fixture
def hits_without_a_tilt(monkeypatch):
    monkeypatch.setattr("nearhit.engine.error_limits._IF_UNDAMPED", 1.0)


@pytest.fixture(scope="module", params=[Case("tissue", 64), Case("chip", 64, weighting=0)], ids=str)
def trial(request):
    return Trial(request.param)


@pytest.mark.parametrize("tolerance", [0.1, 1000])
@pytest.mark.usefixtures("no_faint_part")
def test_many_planes_hit_within_the_drift_limits_at_any_tolerance(trial, tolerance):
    outcome, _ = trial.cached(tolerance=tolerance, detail=COARSE)
    assert outcome.on_course, outcome
    assert outcome.hits > 0.15


@pytest.mark.parametrize("blend", [False, True])
def test_the_default_gates_keep_the_course_at_any_tolerance(trial, blend):
    assert trial.cached(tolerance=1000, blend=blend)[0].on_course


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("tolerance", [0.1, 1000])
def test_near_misses_keep_the_course_and_the_hits(trial, streamed, tolerance, monkeypatch):
    widths, judge = [], Planner.judge

    def noting(planner, *arguments):
        more = judge(planner, *arguments)
        for plan in filter(None, (more, planner.early)):
            widths.append(len(plan.missed) * np.mean(plan.bits))
        return more

    monkeypatch.setattr(Planner, "judge", noting)
    outcome, tally = trial.in_recon(tolerance, streamed=streamed)
    assert outcome.on_course, outcome
    assert outcome.hits > 0.02
    assert len(tally.audits) >= 5
    assert not streamed or sum(widths) < 0.42 * 32 * tally.lookups


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="more would spoil faint features")
def test_half_the_planes_of_a_small_scan_hit_in_recon():
    assert Trial(Case("tissue", 64)).in_recon()[0].hits > 0.5


def test_a_long_solve_with_the_least_damping_keeps_its_course():
    case = Case("tissue", 64, tv=0.3, nonnegative=False, iterations=600)
    outcome, tally = Trial(case).in_recon(streamed=True)
    assert outcome.on_course, outcome
    assert tally.near_misses > 0


def test_noise_that_weak_tv_leaves_does_not_pass_for_structure():
    for outcome in Trial(
        Case("tissue", 64, tv=0, contrast=0.02, width=3, dose=1e6)
    ).on_both_routes():
        assert outcome.on_course, outcome


def test_very_few_views_keep_room_in_the_contrast_of_faint_features():
    for outcome in Trial(Case("chip", 64, angles=3, seed=134)).on_both_routes():
        assert outcome.hits > 0.02
        assert outcome.contrast < 0.05, outcome


def test_a_faint_plate_without_tv_or_weighting_keeps_its_faint_features():
    case = Case(
        "tissue", 64, weighting=0, tv=0, dose=1e5, width=3, contrast=0.05, plate=1.25, seed=51
    )
    for outcome in Trial(case).on_both_routes():
        assert outcome.contrast < 0.05, outcome


def test_a_solve_that_ends_unsettled_does_not_ring_up_to_the_cap():
    """Its steps stay as long as the cap. Without the ceiling: 0.21% drift or more, and 6%."""
    for outcome in Trial(Case("particles", 96, width=2.5, tilt=45, seed=10)).on_both_routes():
        assert outcome.hits > 0.05
        assert outcome.drift < 0.0015 and outcome.contrast < 0.04, outcome


@pytest.mark.parametrize(("contrast", "dose", "seed"), [(0.05, 1e3, 7), (0.07, 2e3, 7)])
def test_a_faint_and_noisy_plate_keeps_room_in_the_contrast(contrast, dose, seed):
    """A narrow state put the first 12% off, and hits the second 6 to 9%."""
    case = Case("chip", width=3, contrast=contrast, plate=1.25, dose=dose, seed=seed)
    outcome = Trial(case).in_recon(streamed=True)[0]
    assert outcome.contrast < 0.045, outcome


@pytest.mark.parametrize(
    "case",
    [
        Case("tissue", 48, weighting=0, tv=0.3, width=3, contrast=0.05, plate=1.25, seed=6049),
        Case("tissue", 32, dose=1e3, width=3, contrast=0.03, plate=1.25, seed=3243),
        Case("tissue", 64, dose=1e3, contrast=0.03, seed=6409),
        Case("chip", 64, width=3, contrast=0.13, plate=1.25, seed=5345),
    ],
    ids=str,
)
def test_small_scans_keep_room_in_the_contrast(case):
    """Their noise passes for structure. These were 10 to 19% off."""
    for outcome in Trial(case).on_both_routes():
        assert outcome.contrast < 0.07, outcome


BEADS = Case("beads", contrast=0.003, bright=10, dose=3e3, slices=24)


@pytest.mark.parametrize(
    "case",
    [
        Case("layers", 96, contrast=0.0005, seed=170),
        replace(BEADS, seed=9),
        replace(BEADS, size=256, slices=48, seed=209),
        Case(
            "matrix", dose=3400, contrast=0.33, bright=1e4, markers=25, marker_radius=0.047,
            angles=96, arc=180, slices=24, seed=715,
        ),
    ],
    ids=[
        "a plain layer above a textured one", "between beads", "between beads, larger",
        "at the edge of single precision",
    ],
)  # fmt: skip
def test_the_faintest_features_keep_their_contrast(case):
    for outcome in Trial(case).on_both_routes():
        assert outcome.on_course, outcome


def noisy_markers(seed, **fields):
    return replace(draw("dense-markers", 128, seed), **{"bright": 1e4, "dose": 2e3} | fields)


UNSEEN = {
    "crowded markers": noisy_markers(13),
    "six markers": noisy_markers(14),
    "short arc": noisy_markers(15),
    "no tilt": draw("dense-markers", 128, 116),
    "shell": Case("shell", 256, tilt=0, dose=5.91867e7, contrast=0.001, arc=130, seed=4),
    "no floor": noisy_markers(637),
    "large markers": Case(
        "tissue", dose=1900, bright=1e4, markers=25, marker_radius=0.049, angles=96, arc=180,
        slices=24, seed=619,
    ),
}  # fmt: skip
"""No view shows the body that holds their features."""
FEW_HITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no room for any")


@cache
def outcomes_of_unseen(name):
    return Trial(UNSEEN[name]).on_both_routes()


@pytest.mark.parametrize("name", UNSEEN)
def test_features_far_under_the_noise_or_streaks_keep_their_contrast(name):
    """Under looser limits they were 12 to 79% off."""
    for outcome in outcomes_of_unseen(name):
        assert outcome.on_course, outcome


@FEW_HITS
@pytest.mark.parametrize(
    "name", ["crowded markers", "six markers", "short arc", "no tilt", "shell"]
)
def test_scans_of_such_features_keep_some_hits(name):
    for outcome in outcomes_of_unseen(name):
        assert outcome.hits > 0.01, outcome


@pytest.mark.parametrize(
    "case",
    [
        Case("chip", dose=1e6, contrast=0.01, seed=7042),
        Case("tissue", 96, dose=1e3, contrast=0.01, seed=2912),
        draw("markers", 128, 5036),
        draw("dense-markers", 128, 9004),
        draw("dense-markers", 128, 20128),
        draw("dense-markers", 128, 40092),
        draw("dense-markers", 128, 40119),
        replace(draw("dense-markers", 128, 9228), arc=360, angles=96, dose=5e4),
        Case(
            "tissue",
            64,
            0,
            contrast=0.33,
            dose=1e7,
            bright=1e4,
            markers=25,
            marker_radius=0.08,
            arc=180,
            seed=2,
        ),
    ],
    ids=[
        "clean and plain",
        "noisy and plain",
        "crowded markers",
        "short arc",
        "dense markers",
        "one marker without a tilt",
        "markers that pass for one body",
        "no floor",
        "merged shadows",
    ],
)
def test_samples_that_pass_for_even_in_some_respects_keep_their_course(case):
    """Under looser limits, these were 12 to 80% off in faint contrast."""
    for outcome in Trial(case).on_both_routes():
        assert outcome.on_course, outcome


@pytest.mark.usefixtures("hits_without_a_tilt")
def test_an_untilted_solve_that_rings_is_not_taken_for_one_whose_step_is_too_long():
    _, tally = Trial(Case("tissue", 96, tilt=0, slices=48, seed=1)).in_recon(streamed=True)
    assert tally.hit_rate > 0.02 and not tally.discarded


def test_with_neither_tilt_nor_weighting_streamed_errors_stay_far_smaller():
    """Inside a tube, a drift of 0.02% was enough to change faint features by 30%."""
    trial = Trial(Case("tissue", 64, tilt=0, weighting=0, dose=1e7))
    outcome = trial.in_recon(streamed=True)[0]
    assert outcome.drift < 5e-5, outcome


@pytest.mark.parametrize(("tilt", "bright"), [(8, 100), (20, 60), (20, 30)])
def test_faint_features_in_line_with_small_markers_keep_their_contrast(tilt, bright):
    """A narrow state puts them 159, 85 and 34% off."""
    case = Case("beads", 256, tilt, contrast=0.01, bright=bright, angles=96, slices=24, seed=2)
    outcome = Trial(case).in_recon()[0]
    assert outcome.on_course and (tilt >= 10 or not outcome.hits), outcome


@pytest.mark.parametrize(("tilt", "seed"), [(0, 4), (20, 16)])
def test_features_under_the_noise_between_markers_keep_their_contrast(tilt, seed):
    """Under the limits of a textured sample, they are 22 and 14% off."""
    for outcome in Trial(replace(BEADS, tilt=tilt, seed=seed)).on_both_routes():
        assert outcome.on_course and (tilt or not outcome.hits), outcome


@pytest.mark.parametrize("tilt", [0, 20])
def test_a_short_solve_keeps_the_contrast_of_features_under_the_noise(tilt):
    trial = Trial(replace(BEADS, tilt=tilt, iterations=20, seed=2))
    for streamed in False, True:
        assert trial.in_recon(default_tolerance(20), streamed=streamed)[0].on_course


@pytest.mark.parametrize(
    "case",
    [
        replace(BEADS, iterations=60, seed=2),
        replace(BEADS, iterations=70, seed=2),
        replace(BEADS, tilt=0, iterations=60, seed=2),
        Case("layers", 96, contrast=0.003, iterations=40, seed=2),
        Case("chip", iterations=60, seed=2),
    ],
    ids=str,
)
def test_a_somewhat_short_solve_keeps_them_too(case):
    trial = Trial(case)
    for streamed in False, True:
        outcome, _ = trial.in_recon(default_tolerance(case.iterations), streamed=streamed)
        assert outcome.on_course and outcome.contrast < 0.05, outcome


@pytest.mark.parametrize(("density", "dose"), [(0.02, 1e4), (0.1, 5e4)])
def test_a_light_part_beside_a_dense_one_keeps_its_faint_features(density, dose):
    """Under the dense part's limits, they are 70 and 16% off."""
    for outcome in Trial(Case("halves", contrast=density, dose=dose, seed=2)).on_both_routes():
        assert outcome.on_course and outcome.contrast < 0.05, outcome


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no view shows it")
def test_a_light_part_that_is_not_found_keeps_them_too():
    """Whether one route spoils them depends on the last bits of its solve."""
    trial = Trial(Case("halves", contrast=0.0003, dose=1e4, seed=2))
    for route in ROUTES:
        assert on_route(trial, route).on_course, route


def test_a_body_whose_features_the_noise_hides_keeps_them_and_its_hits():
    trial = Trial(Case("beads", dose=25, contrast=0.03, bright=0.03, slices=24, seed=1))
    for outcome in trial.on_both_routes():
        assert outcome.on_course and outcome.hits > 0.02, outcome
