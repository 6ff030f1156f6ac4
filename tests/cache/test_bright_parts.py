"""A few bright values must not set the error budget. `benchmarks/reuse/` has many more cases."""

import msgspec
import numpy as np
import pytest

import nearhit
from benchmarks.reuse.bright_parts import WAYS, Setting, Solve
from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.trials import Case, Trial
from nearhit.lamino.solver.survey import Survey, survey, tv_threshold

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    """On a busy machine late hits would become misses, and change the course."""
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    monkeypatch.setattr("nearhit.cache.split.stream.DEADLINE", 10.0)


def test_a_light_layer_on_a_dense_substrate_keeps_its_faint_features():
    case = Case("tissue", 96, 30, contrast=0.33, dose=1e8, substrate=50, angles=48, slices=36)
    for outcome in Trial(case).on_both_routes():
        assert outcome.on_course and outcome.contrast < 0.07, outcome


def test_unresolved_features_on_a_dense_substrate_keep_their_contrast():
    case = Case("tissue", 96, 30, contrast=0.33, dose=1e8, substrate=50, angles=48, seed=7082)
    assert (outcome := Trial(case).in_recon()[0]).contrast < 0.07, outcome


@pytest.mark.parametrize(
    "case",
    [
        Case("tissue", 64, bright=1000, arc=120, seed=1),
        Case("tissue", 64, bright=300, angles=16, seed=2),
        Case("tissue", 64, bright=100, markers=6, arc=120, tilt=40, nonnegative=False, seed=3),
        Case("tissue", 64, bright=10_000, markers=25, marker_radius=0.05, arc=180, seed=4),
    ],
    ids=str,
)
def test_markers_leave_the_faint_features_beside_them_alone(case):
    trial = Trial(Case(**vars(case) | {"contrast": 0.33, "dose": 1e7}))
    for outcome in trial.on_both_routes():
        assert outcome.on_course and outcome.contrast < 0.07, outcome


def test_tv_that_is_nominal_only_does_not_pass_for_damping():
    """As in a stored job whose survey saw only air."""
    trial = Trial(Case("particles", 48, nonnegative=False, iterations=200))
    volumes = []
    for tolerance in None, 0.1:
        with one_node(trial.problem(tolerance), Survey(None, 0, 0), trial.data_term) as engine:
            tally = engine.run()
            volumes.append(engine.backend.volumes[0].copy())
    assert not tally.near_misses
    assert np.linalg.norm(volumes[1] - volumes[0]) < 0.01 * np.linalg.norm(volumes[0])


def test_a_small_sample_in_clean_air_gets_tv_unless_its_job_was_stored_without():
    geometry, frames = Trial(Case(size=24, iterations=1)).geometry, np.zeros((16, 64, 64))
    frames[:, 30:33, 20:23] = 1
    found = survey(frames, 20)
    assert found.peak == found.noise == 0 < tv_threshold(geometry, found, 1, 1)
    stored = msgspec.json.decode(b'{"grid":null,"noise":0,"peak":0}', type=Survey)
    assert tv_threshold(geometry, stored, 1, 1) == 0


@pytest.mark.parametrize(
    "setting",
    [
        Setting("markers", 231, 48, 24, 120, bound="box", iterations=600, seed=97),
        Setting("markers", 48, 48, 12, iterations=300, side=2, seed=237),
        Setting("markers", 879, 48, 45, 120, bound="box", iterations=80, side=6, seed=5),
        Setting("background", 6977, 96, 12, 90, ramp=True, iterations=300, side=1, seed=1113),
        Setting("half", 30, 64, 24, seed=1),
        Setting("half", 8, 96, 45, iterations=600, seed=104),
        Setting("plate", 34, 48, 45, 90, iterations=300, seed=78),
        Setting("background", 302, 48, 45, 90, iterations=300, seed=115),
    ],
    ids=lambda setting: setting.kind,
)
def test_a_declared_fista_keeps_its_course_beside_bright_parts(setting):
    solve = Solve(setting)
    for way in WAYS:
        assert (outcome := solve.through(way)).on_course, (way, outcome)


@pytest.mark.parametrize("way", ["wrap", "blend"])
@pytest.mark.parametrize(("views", "seed"), [(8, 2), (12, 2), (24, 1)])
def test_corrected_blends_keep_a_light_part_on_course_in_a_scan_of_few_views(way, views, seed):
    outcome = Solve(Setting("most", 1000, 64, views, iterations=80, seed=seed)).through(way)
    assert outcome.on_course, outcome


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    "setting",
    [
        Setting("lumps", 4902, 64, 45, ramp=True, iterations=80, seed=1187),
        Setting("most", 941, 48, 45, ramp=True, bound="box", iterations=300, seed=2047),
        Setting("most", 967, 96, 8, iterations=80, seed=73),
    ],
    ids=["among zeros", "rising from them", "never resolved"],
)
def test_a_light_part_too_small_to_pass_for_a_dim_one_keeps_its_course(way, setting):
    assert (outcome := Solve(setting).through(way)).on_course, outcome


@pytest.mark.parametrize("way", ["wrap", "blend"])
def test_a_light_half_keeps_its_course_in_a_scan_of_eight_views(way):
    assert Solve(Setting("half", 1000, 64, 8, iterations=80, seed=3)).through(way).on_course


@pytest.mark.parametrize("seed", range(20, 44))
def test_a_light_quarter_keeps_its_course_in_a_sample_with_no_air_around_it(seed):
    solve = Solve(Setting("frame", 2486, 48, 8, iterations=80, seed=seed))
    assert all(solve.through(way).on_course for way in WAYS)


def test_a_light_half_keeps_its_course_in_a_ramp_weighted_solve_without_blends():
    assert Solve(Setting("half", 5749, ramp=True, seed=50244)).through("split").on_course


def test_a_light_rim_keeps_its_course_beside_a_dense_part_that_fills_most_of_the_image():
    setting = Setting("most", 3000, 64, 12, iterations=80, seed=227)
    assert Solve(setting).through("wrap").on_course


def test_a_light_part_at_the_bound_keeps_its_course_in_a_scan_of_few_views():
    assert Solve(Setting("half", 471, 64, 12, iterations=80, seed=8009)).through("wrap").on_course


@pytest.mark.parametrize("way", WAYS)
def test_a_dim_part_that_a_large_bright_one_pushes_against_the_bound_keeps_its_course(way):
    for seed in 1, 2, 3:
        assert Solve(Setting("half", 1000, 64, 24, iterations=80, seed=seed)).through(way).on_course


@pytest.mark.parametrize(
    ("way", "setting"),
    [
        ("wrap", Setting("half", 8, 96, 45, iterations=600, seed=104)),
        ("wrap", Setting("plate", 4, 96, 24, 90, bound="box", iterations=400, seed=29)),
        ("split", Setting("half", 3, 96, 12, 180, True, "box", 2500, 1, 56)),
        ("wrap", Setting("half", 219, 64, 24, bound="box", iterations=600, seed=8017)),
        ("wrap", Setting("half", 390, 48, 12, bound="box", iterations=600, seed=20010)),
        ("blend", Setting("half", 203, 64, 12, bound="positive", iterations=600, seed=20025)),
        ("wrap", Setting("half", 340, 48, 12, bound="positive", iterations=600, seed=30007)),
        ("wrap", Setting("most", 3402, 64, 8, iterations=300, seed=2335)),
    ],
)
def test_a_long_solve_keeps_its_course(way, setting):
    assert Solve(setting).through(way).on_course


def test_without_a_bright_part_it_still_hits(monkeypatch):
    """The geometry seeds the keys, and one solve's hits go from 5 to 10% with that seed."""
    solve, connect, outcomes = Solve(Setting("plain", 0, 48)), nearhit.connect, []
    monkeypatch.setattr(
        nearhit, "connect", lambda *a, **k: connect(*a, **k | {"geometry": {"n": len(outcomes)}})
    )
    for _ in range(16):
        outcomes.append(solve.through("wrap"))
    assert all(outcome.on_course and outcome.hits > 0.04 for outcome in outcomes), outcomes
    assert np.mean([outcome.hits for outcome in outcomes]) > 0.07, outcomes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the guards for light parts shut it")
def test_plain_blocks_in_air_hit_too(monkeypatch):
    y, x = np.indices((96, 96)) / 96 - 0.5
    blocks = (abs(x - 0.2) < 0.14) & (abs(y) < 0.25) | (abs(x + 0.17) < 0.18) & (abs(y) < 0.3)
    truth = blocks + 0.2 * (np.hypot(x + 0.17, y) < 0.04)
    monkeypatch.setattr("benchmarks.reuse.bright_parts._sample", lambda _: (truth, blocks))
    assert Solve(Setting("plain", 0, 96, 48, 120, seed=1)).through("wrap").hits > 0.3


def among_markers(size, seed, **options):
    """The exact solve doesn't resolve its features, which are a millionth as dense as those."""
    usual = {"bright": 10_000, "markers": 25, "marker_radius": 0.05, "dose": 1e7, "arc": 180}
    return Trial(Case("tissue", size, contrast=0.33, seed=seed, **usual | options))


@pytest.mark.parametrize("seed", [17077, 2])
def test_features_a_millionth_as_dense_as_many_markers_keep_their_contrast(seed):
    for outcome in among_markers(32, seed).on_both_routes():
        assert outcome.on_course and outcome.contrast < 0.02, outcome


@pytest.mark.parametrize(("seed", "radius"), [(173, 0.05), (167, 0.08)])
def test_markers_still_count_when_all_else_has_sunk_to_the_level_of_air(seed, radius):
    for outcome in among_markers(64, seed, tilt=0, marker_radius=radius).on_both_routes():
        assert outcome.on_course and outcome.contrast < 0.07, outcome


def test_markers_that_crowd_a_small_untilted_scan_leave_the_contrast_alone():
    trial = among_markers(64, 59, tilt=0, markers=60, dose=1e8, arc=120)
    assert trial.in_recon()[0].on_course


@pytest.mark.parametrize(
    "options",
    [
        {"size": 96, "tilt": 10, "iterations": 20, "nonnegative": False, "seed": 1482},
        {"size": 64, "tilt": 20, "iterations": 40, "nonnegative": False, "seed": 1591},
        {"size": 128, "tilt": 45, "iterations": 20, "markers": 200, "dose": 1e4, "contrast": 1.0},
    ],
    ids=["short without a floor", "without a floor", "short"],
)
def test_markers_count_although_their_streaks_never_clear(options):
    usual = {"bright": 10_000, "markers": 25, "marker_radius": 0.08, "dose": 1e7, "arc": 90}
    case = Case("tissue", **usual | {"contrast": 0.33, "seed": 220} | options)
    assert (outcome := Trial(case).in_recon()[0]).contrast < 0.07, outcome


def test_markers_count_although_a_weak_weighting_clears_their_blur_late():
    options = {"bright": 1000, "markers": 400, "arc": 60, "dose": 1e6, "contrast": 0.33}
    case = Case("tissue", 96, weighting=0, seed=465, **options)
    assert (outcome := Trial(case).in_recon()[0]).contrast < 0.07, outcome


@pytest.mark.parametrize("phantom", ["chip", "tissue", "particles"])
def test_an_ordinary_sample_keeps_its_hits_without_the_floor(phantom):
    outcome, tally = Trial(Case(phantom, nonnegative=False)).in_recon()
    assert outcome.on_course and outcome.hits > 0.02 and not tally.discarded, outcome


def test_an_ordinary_solve_does_not_start_again():
    _, tally = Trial(Case("tissue", 64, iterations=20)).in_recon()
    assert not tally.discarded
