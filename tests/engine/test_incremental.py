"""One machine's default solve keeps its gradient, and convolves only steps, in half floats."""

from functools import cache

import numpy as np
import pytest

from benchmarks.reuse.bead_plates import on_route, plate
from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.trials import Case, Trial
from nearhit.engine import iteration
from nearhit.engine.backend import Sums
from nearhit.engine.incremental import IncrementalSolve
from nearhit.lamino.solver.survey import tv_threshold
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread")
EXACT_STEPS = 11


@cache
def trial():
    return Trial(Case("tissue", 70, slices=36))


def local_change(volume):
    return trial().judge(trial().output(volume), 0, 0).local


def solved(data_term, each=lambda engine, done: None):
    with one_node(trial().problem(auto=True), trial().survey, data_term) as engine:
        tally = engine.run(lambda done: each(engine, done))
        return engine.backend.volumes[0].copy(), tally


@pytest.mark.usefixtures("each_width")
def test_all_but_a_few_steps_are_increments_and_the_volume_is_nearly_exact():
    volume, tally = solved(trial().data_term)
    planes = trial().geometry.convolved_planes
    assert tally.near_misses == (80 - EXACT_STEPS) * planes == 80 * planes - tally.bypassed
    assert 0 < local_change(volume) < 8e-6


def test_the_volume_is_the_same_on_any_number_of_nodes_and_beside_another_weight():
    (three, _), tally = on_team(trial(), "shared", cache_must_pay=True, tv_weights=(1.0, 0.5))
    assert np.array_equal(three, solved(trial().data_term)[0])
    assert tally.hits == ["0" * trial().geometry.convolved_planes] * 80


def test_a_solve_goes_on_from_its_state_alone():
    volume, tally = solved(trial().data_term, lambda engine, i: i in (36, 37) and engine.stop())
    assert tally.bypassed == (EXACT_STEPS + 3) * trial().geometry.convolved_planes
    assert local_change(volume) < 8e-6


@pytest.mark.parametrize("factor", [0.0, 2.0**-40, 2.0**40])
def test_the_scans_units_do_not_matter(factor, monkeypatch):
    usual, _ = solved(trial().data_term)
    monkeypatch.setattr(iteration, "tv_threshold", lambda *given: factor * tv_threshold(*given))
    volume, _ = solved(np.float32(factor) * trial().data_term)
    assert np.allclose(volume, factor * usual, rtol=0, atol=1e-4 * factor * usual.max())


def test_features_beside_beads_keep_their_contrast():
    outcome = on_route(Trial(plate("deep", 0)), "incremental")
    assert outcome.contrast < 0.03 and 0 < outcome.local < 15e-6, outcome


class Passes:
    """Steps of given lengths."""

    def __init__(self, lengths):
        self.lengths, self.kinds = iter(lengths), ""

    def convolve(self):
        self.kinds += "E"

    def convolve_step(self, gain):
        self.kinds += "i"

    def step(self, done, shortening, scale):
        return Sums(next(self.lengths) ** 2, 1, 0, 0)


@pytest.mark.parametrize(
    ("jump", "kinds"), [(2, "EEiiiii"), (100, "EEiiEii"), (1e-3, "EEiiiEi"), (0, "EEiiiEE")]
)
def test_a_step_that_would_leave_the_range_of_half_floats_is_followed_by_a_refresh(jump, kinds):
    solve = IncrementalSolve(passes := Passes([1, 1, 1, *[jump] * 4]), 1, 80)
    for done in range(50, 57):
        solve.step(done, 1.0, False)
        solve.judge(solve.measure(), done + 1, 80)
    assert passes.kinds == kinds
