"""Promise 5 for users' own solvers: a part of `benchmarks/reuse/families.py`."""

import numpy as np
import pytest

from benchmarks.reuse.families import Setting, measure
from benchmarks.reuse.problems import KINDS
from benchmarks.reuse.solvers import FAMILIES


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize(
    "way",
    [("ramp-weighted", 3, 0.1, True, True), ("background", 4, 1.0, False, False)],
    ids=lambda way: way[0],
)
def test_each_solver_ends_where_it_would_without_the_cache(family, way):
    """Those that no declaration fits are called fixed-step, whose gates must bear them too."""
    solver, setting = FAMILIES[family].declared or "fixed-step", Setting(family, *way)
    announces = setting.gives_iterations or solver == "plain-fista"  # or nothing near would hit
    outcome = measure(setting._replace(gives_iterations=announces), solver)
    may_be_refused = "with restarts" in family  # which no declaration allows
    assert outcome.on_course and (may_be_refused or not outcome.refused), outcome


@pytest.mark.parametrize(
    ("family", "least", "told"),
    [
        ("FISTA, declared", 0.04, True),
        ("SIRT", 0.18, True),
        ("SIRT", 0.18, False),
    ],
)
def test_solvers_that_move_steadily_still_hit(family, least, told):
    hits = [measure(Setting(family, kind, 3, 0.1, told, told)).hits for kind in KINDS]
    assert np.mean(hits) >= least


@pytest.mark.parametrize(
    ("family", "kind", "seed", "split"),
    [
        ("FISTA with a stopping rule", "tomography", 1, False),
        ("FISTA with a stopping rule", "undersampled", 1, True),
        ("ADMM, inner CG at the iterate", "tomography", 4, False),
        ("L-BFGS", "blur", 4, True),
        ("L-BFGS", "tomography", 12, True),
        ("Line search that only shortens", "blur", 3, True),
    ],
)
def test_a_false_declaration_without_marks_does_no_harm(family, kind, seed, split):
    outcome = measure(
        Setting(family, kind, seed, 0.1, True, False), misdeclare="plain-fista", split=split
    )
    assert outcome.on_course, outcome


@pytest.mark.parametrize(
    ("kind", "seed", "split"),
    [
        ("undersampled", 24, False),  # hits kept these three from their only restart
        ("undersampled", 58, False),
        ("ramp-weighted", 26, False),
        ("tomography", 71, False),  # these two restarted on a hit, and their step fell gently
        ("ramp-weighted", 84, True),
    ],
)
def test_a_restart_that_hits_prevent_or_cause_does_no_silent_harm(kind, seed, split):
    setting = Setting("FISTA with restarts", kind, seed, 0.1, True, False)
    outcome = measure(setting, misdeclare="plain-fista", split=split)
    assert outcome.on_course or outcome.refused, outcome


def test_a_line_search_is_not_harmed_while_its_false_declaration_waits_for_evidence():
    family = "Line search that only shortens, never needed"
    outcome = measure(Setting(family, "background", 1), misdeclare="plain-fista")
    assert outcome.on_course or outcome.refused, outcome


def test_steps_that_shrink_quickly_before_the_first_hit_are_no_restart():
    assert not measure(Setting("FISTA, declared", "undersampled", 10)).refused


@pytest.mark.parametrize(
    "family", ["ADMM, inner gradient steps", "FISTA with restarts, never stopping"]
)
def test_a_false_declaration_that_may_not_show_on_blur_does_no_harm(family):
    outcome = measure(Setting(family, "blur", 3), misdeclare="plain-fista")
    assert outcome.on_course and not outcome.refused, outcome


@pytest.mark.usefixtures("no_horizon")
def test_a_solver_that_stops_as_it_restarts_is_noticed_on_closing():
    ways = [("ramp-weighted", seed) for seed in range(302, 307)] + [
        ("tomography", 5, 0.1, True, False)
    ]
    outcomes = [measure(Setting("FISTA with restarts", *way), "plain-fista") for way in ways]
    assert all(each.refused or each.drift + each.iterations < 1e-3 for each in outcomes), outcomes
    assert any(each.refused and each.hits for each in outcomes), outcomes


@pytest.mark.parametrize(
    ("family", "told"),
    [("FISTA with restarts", False), ("FISTA with restarts, never stopping", True)],
)
def test_a_restart_is_noticed_or_does_no_harm(family, told):
    """Which problems restart after a hit depends on the gates."""
    problems = [
        (kind, seed)
        for kind in ("tomography", "ramp-weighted", "undersampled")
        for seed in range(2, 8)
    ]
    outcomes = [
        measure(Setting(family, *each, 0.1, True, told), "plain-fista") for each in problems
    ]
    assert all(each.refused or each.on_course for each in outcomes)


@pytest.mark.parametrize("told", [True, False])
def test_the_low_cap_of_a_long_solve_causes_no_restart(told):
    setting = Setting("FISTA with restarts", "tomography", 3, 0.1, True, told)
    assert measure(setting, misdeclare="plain-fista").on_course


@pytest.mark.parametrize("told", [True, False])
@pytest.mark.parametrize("kind", ["blur", "ramp-weighted"])
def test_a_falsely_declared_denoiser_stays_on_course(kind, told):
    outcome = measure(
        Setting("Plug-and-play denoiser", kind, 1, 0.1, True, told), misdeclare="plain-fista"
    )
    assert outcome.on_course and not outcome.refused, outcome


@pytest.mark.parametrize("told", [True, False])
@pytest.mark.parametrize("kind", ["blur", "ramp-weighted"])
@pytest.mark.parametrize(
    "family", [name for name in FAMILIES if "restarts" in name or "never needed" in name]
)
def test_a_false_declaration_ends_on_course_or_in_an_error(family, kind, told):
    outcome = measure(Setting(family, kind, 1, 0.1, True, told), misdeclare="plain-fista")
    assert outcome.on_course or outcome.refused, outcome


@pytest.mark.parametrize(
    "way",
    [("FISTA, declared", "background", 3), ("SigPy's FISTA, declared", "ramp-weighted", 1)],
    ids=lambda way: way[0],
)
def test_the_long_step_after_stale_results_is_not_taken_for_a_restart(way):
    assert not measure(Setting(*way)).refused


@pytest.mark.parametrize("family", ["FISTA", "FISTA, declared", "Armijo line search", "L-BFGS"])
def test_in_a_solve_lookup_and_put_make_the_decisions_of_wrap(family):
    setting = Setting(family, "tomography", 3)
    solver = FAMILIES[family].declared or "fixed-step"
    assert measure(setting, solver, lookup=True) == measure(setting, solver)


@pytest.mark.parametrize(
    "family", ["FISTA, declared", "ISTA", "Line search that only shortens, never needed"]
)
def test_a_solve_stays_on_course_beside_a_chunk_that_jumps_about(family):
    outcome = measure(
        Setting(family, "blur", 101), FAMILIES[family].declared or "fixed-step", beside=True
    )
    assert outcome.on_course and not outcome.refused, outcome


def test_a_line_search_beside_a_chunk_that_jumps_about_does_no_silent_harm():
    family = "Line search that only shortens, never needed"
    settings = [Setting(family, "tomography", seed) for seed in range(302, 308)]
    outcomes = [measure(each, misdeclare="plain-fista", beside=True) for each in settings]
    assert all(each.refused or each.on_course for each in outcomes), outcomes


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize("seed", [712, 717, 725, 746, 748, 750])
def test_a_true_fista_that_swings_late_gets_no_closing_error(seed, split):
    outcome = measure(Setting("FISTA, declared", "undersampled", seed), split=split, blend=False)
    assert outcome.on_course and not outcome.refused, outcome


@pytest.mark.parametrize(("kind", "seed"), [("undersampled", 601), ("background", 608)])
def test_a_restart_that_hits_cause_in_a_supposed_fixed_step_solver_ends_in_an_error(kind, seed):
    """These stopped early, and ended 2% and 19% off."""
    outcome = measure(Setting("FISTA with restarts", kind, seed), "fixed-step")
    assert outcome.refused or outcome.on_course, outcome


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its path shows no restart")
def test_a_supposed_fixed_step_solver_whose_stop_hits_have_moved_ends_on_course():
    outcome = measure(Setting("FISTA with restarts", "blur", 618), "fixed-step")
    assert outcome.refused or outcome.on_course, outcome
