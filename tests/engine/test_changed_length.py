"""A solve whose length changes as it runs, against an exact one that had that length."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from benchmarks.reuse.bead_plates import plate
from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.trials import Case, Trial, local_change
from benchmarks.reuse.worst_spots import worst_spots
from nearhit.engine.error_limits import CLOSING_ITERATIONS
from nearhit.engine.form import Form
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE, choose_form
from nearhit.engine.settling import MOST_TO_SETTLE
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@pytest.mark.parametrize("iterations", [20, 50])
def test_an_early_end_keeps_faint_features_at_the_worst_spots(iterations):
    case = replace(plate("small", 2045), iterations=iterations, contrast=0)
    assert worst_spots(case, "ended").measured < 0.07


def test_an_early_end_keeps_the_solve_that_owes_debts():
    """When they were dropped, a feature beside dense beads changed by 26%."""

    def each(engine, iteration):
        if iteration == 6:
            solves = [*engine.solves]
            engine.set_length(0)
            assert engine.solves == solves and solves

    for way in "streamed", "offloaded":
        _, tally = on_team(Trial(Case("particles", 64)), way, each=each)
        assert len(tally.change) == 6 + CLOSING_ITERATIONS


def test_a_resume_just_before_the_end_leaves_no_larger_error():
    """When the whole volume was rounded to 16 bits there, it was 40 millionths."""
    case = Case("beads", 256, slices=32, angles=192, bright=30, contrast=0, dose=3e6, seed=98002)
    trial = Trial(replace(case, iterations=24))
    with one_node(trial.problem(), trial.survey, trial.data_term, True) as engine:
        engine.run(lambda iteration: iteration == 23 and engine.stop())
        volume = trial.output(engine.backend.volumes[0])
    assert local_change(volume, trial.exact) < 12e-6


@pytest.mark.parametrize(
    ("changes", "exact_on"),
    [
        ({}, (Form.INCREMENTS,)),
        ({"tilt": 35}, ()),
        ({"tilt": 35, "iterations": 36}, (Form.INCREMENTS,)),
        ({"tilt": 35, "tv": 0.3}, (Form.INCREMENTS,)),
        ({"bright": 60}, (Form.INCREMENTS, Form.LEDGERS)),
        ({"tilt": -55, "bright": 5}, (Form.INCREMENTS, Form.LEDGERS)),
        ({"bright": 30, "tilt": 20}, ()),
        ({"bright": 300, "tilt": 20}, (Form.INCREMENTS, Form.LEDGERS)),
    ],
)
def test_solves_whose_faint_features_rounding_moved_are_exact(changes, exact_on, monkeypatch):
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE, raising=False)
    case = Case("beads", 320, slices=64, angles=160, tilt=45, bright=20, contrast=0, dose=1.5e6)
    trial = Trial(replace(case, **changes))
    for route in Form.INCREMENTS, Form.LEDGERS:
        is_exact = choose_form(trial.problem(auto=True), trial.survey, route) is Form.EXACT
        assert is_exact == (route in exact_on)
    asked_for = choose_form(trial.problem(), trial.survey, Form.LEDGERS)
    assert (asked_for is Form.EXACT) == (Form.LEDGERS in exact_on)


@pytest.mark.parametrize("way", ["streamed", "offloaded and streamed"])
def test_a_solve_that_is_lengthened_past_the_covered_iterations_ends_exactly(way, monkeypatch):
    def each(engine, iteration):
        owed[iteration] = engine.owes
        if iteration == 5:
            engine.set_length(30)

    monkeypatch.setattr("nearhit.engine.iteration.MOST_ITERATIONS", 16)
    trial, owed = Trial(Case("chip", 48, iterations=12)), {}
    (volume,), tally = on_team(trial, way, 2, each)
    exact = on_team(trial, way, 1, tolerance=None, iterations=30).volumes[0]
    assert len(tally.hits) == 16 and len(tally.change) == 30 and owed[15] and not owed[16]
    assert local_change(trial.output(volume), trial.output(exact)) < 5e-6


def test_a_short_incremental_solve_keeps_faint_features_at_the_worst_spots():
    """With increments to its end, a feature changed by 24%."""
    case = replace(plate("cube", 2), iterations=10, contrast=0)
    assert worst_spots(case, "incremental").measured < 0.07


def test_an_incremental_solve_that_is_ended_closes_with_exact_steps():
    trial = Trial(Case("chip", 128, slices=32, iterations=8 + CLOSING_ITERATIONS))
    problem = msgspec.structs.replace(trial.problem(auto=True), iterations=80)
    with one_node(problem, trial.survey, trial.data_term) as engine:
        tally = engine.run(lambda iteration: iteration == 8 and engine.set_length(0))
        outcome = trial.judge(trial.output(engine.backend.volumes[0]), 0, 0)
    assert 0 < tally.near_misses < 8 * trial.geometry.convolved_planes
    assert outcome.local < 3e-6, "it is 6 millionths without them"


@pytest.mark.parametrize(
    ("way", "planned", "at", "asked", "made"),
    [
        ("streamed", 80, 50, 0, 50 + CLOSING_ITERATIONS),
        ("offloaded", 80, 5, 0, 5 + CLOSING_ITERATIONS),
        ("streamed", 20, 20, 30, 30),
        ("shared", 20, 15, 0, 20),
    ],
)
def test_a_team_ends_at_the_exact_volume(way, planned, at, asked, made):
    def each(engine, iteration):
        if iteration == at:
            engine.set_length(asked)
        if iteration == at + 3:  # as after a crash, whose next leader finds the same request
            saved, engine.problem = engine.figures(), problem
            engine.resume(iteration, saved)
            engine.set_length(asked)

    trial = Trial(Case("particles", 64, iterations=made))
    problem = msgspec.structs.replace(trial.problem(), iterations=planned)
    (volume,), tally = on_team(trial, way, each=each, iterations=planned)
    exact = trial.solve_all([1.0])[0][0]
    assert len(tally.change) == made
    assert np.linalg.norm(volume - exact) < 0.002 * np.linalg.norm(exact)


SETTLING = {"iterations": MOST_TO_SETTLE, "settles": True}


def test_a_solve_that_settles_keeps_faint_features_at_the_worst_spots():
    case = replace(plate("small", 2045), contrast=0)
    made = on_team(Trial(case), "streamed", 1, **SETTLING).tally.length
    assert made < 80
    assert worst_spots(replace(case, iterations=made), "auto").measured < 0.07


@pytest.mark.parametrize("way", ["shared", "streamed", "offloaded"])
def test_every_team_settles_where_the_exact_solve_does_even_if_it_resumes(way):
    def each(engine, iteration):
        if iteration in (25, made - 5):
            saved, engine.problem = engine.figures(), problem
            engine.resume(iteration, saved)

    trial = Trial(Case("particles", 64))
    problem = msgspec.structs.replace(trial.problem(), **SETTLING)
    exact, tally = on_team(trial, "shared", 1, tolerance=None, **SETTLING)
    made = len(tally.change)
    assert 20 + CLOSING_ITERATIONS < made < 80
    volumes, tally = on_team(trial, way, each=each, **SETTLING)
    assert len(tally.change) == made
    assert np.linalg.norm(volumes - exact) < 0.002 * np.linalg.norm(exact)


def test_a_length_that_is_asked_for_outranks_settling():
    def each(engine, iteration):
        if iteration == 3:
            engine.set_length(MOST_TO_SETTLE)

    _, tally = on_team(Trial(Case("particles", 64)), "shared", 1, each, tolerance=None, **SETTLING)
    assert len(tally.change) == MOST_TO_SETTLE
