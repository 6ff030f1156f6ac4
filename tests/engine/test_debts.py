"""What a cached solve still owes when it stops, and rounding beside parts that are far denser."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.trials import Case, Trial, local_change
from benchmarks.reuse.worst_spots import risks_in, worst_spots
from nearhit.backends.cpu.misses import CodedMisses
from nearhit.cache.local.codes import OWED, PIECE, WHOLE, kept_bytes
from nearhit.engine.error_limits import steps_of_set_up
from nearhit.scans.volumes.drift import CONTRAST_LIMIT
from tests.engine.team import on_team
from tests.recon.hooks import hit_early

pytestmark = pytest.mark.usefixtures("one_blas_thread")

PLATE = {"slices": 24, "tilt": 45, "contrast": 0, "bright": 110, "dose": 659004, "seed": 9132002}


def test_a_resume_and_an_early_end_keep_faint_features_beside_dense_beads():
    """One changed by 29%, when codes overflowed and the save owed what they had lost."""
    case = Case("beads", 256, angles=192, iterations=36, **PLATE)
    assert worst_spots(case, "cut-short").measured < CONTRAST_LIMIT


def owners_debt(engine):
    """Its norm, in a unit of its own. A piece has what is owed, the debt's bytes and their unit."""
    passes = engine.solves[0].passes
    tables = np.array([*getattr(passes, "entries", passes).owed.values()])
    pieces = tables.reshape(-1, kept_bytes(PIECE, OWED))
    units = pieces[:, 3 * PIECE : 3 * PIECE + 4].view(np.float32)
    return np.linalg.norm(pieces[:, 2 * PIECE : 3 * PIECE].view(np.int8) * units)


@pytest.mark.parametrize("fast_links", [False, True])
@pytest.mark.parametrize("banded", [False, True])
def test_two_steps_after_its_notice_a_solve_has_cleared_most_of_its_debt(banded, fast_links):
    trial, debts, owes = Trial(Case("chip", 64)), {}, {}
    way = {"streamed": True, "banded": banded, "fast_links": fast_links}
    with one_node(trial.problem(), trial.survey, trial.data_term, **way) as engine:
        while engine.iteration < 25:
            engine.iterate()
            if engine.iteration == 22:
                engine.clear_debts()
            if not banded:
                engine.solves[0].wind_down()  # or the next step's answers would be under way
            debts[engine.iteration], owes[engine.iteration] = owners_debt(engine), engine.owes
    assert [iteration for iteration in owes if not owes[iteration]] == [1, 24]
    assert debts[24] < 0.4 * min(debts[22], debts[23])


@pytest.mark.parametrize("way", ["streamed", "offloaded and streamed"])
@pytest.mark.parametrize("told_after", [18, 19, 20])
def test_a_solve_that_is_lengthened_at_its_end_drops_no_debts(way, told_after):
    def each(engine, iteration):
        if iteration == told_after:
            solves, owed = engine.solves, engine.owes
            engine.set_length(30)
            assert engine.solves is solves or not owed

    trial = Trial(Case("chip", 48, iterations=20))
    (volume,), _ = on_team(trial, way, 2, each)
    exact = on_team(trial, way, 1, tolerance=None, iterations=30).volumes[0]
    assert local_change(trial.output(volume), trial.output(exact)) < 5e-6


@pytest.mark.parametrize("banded", [False, True])
def test_the_debts_that_a_damaged_entry_drops_spoil_no_feature(banded):
    trial = Trial(Case("beads", 128, 45, slices=24, angles=96, contrast=0, bright=17, dose=1e6))
    with one_node(trial.problem(), trial.survey, trial.data_term, True, banded=banded) as engine:
        engine.run(lambda iteration: iteration in (20, 45, 74) and engine.stop())
        volume = trial.output(engine.backend.volumes[0])
    assert risks_in(volume, trial.exact, trial.simulator.truth()).max() < CONTRAST_LIMIT


@pytest.mark.parametrize("way", ["shared", "streamed"])
def test_a_solve_that_winds_down_has_repaid_its_hits(way, monkeypatch):
    hit_early(monkeypatch.setattr)
    stops = {}

    def each(engine, iteration):
        if iteration >= 15 and engine.team.rank not in stops and engine.wind_down():
            stops[engine.team.rank] = iteration
            engine.stop()

    _, tally = on_team(Trial(Case("chip", 48, iterations=24)), way, 2, each, tolerance=1.0)
    assert "1" in tally.hits[15] and "1" not in tally.hits[16]
    assert stops == {0: 17, 1: 17}


@pytest.mark.parametrize("route", ["rounded", "fast", "offloaded", "fast offloaded", "forgetful"])
def test_no_piece_beside_dense_beads_is_rounded_far_too_coarsely(route, monkeypatch):
    answer, units, forgets = CodedMisses._answer, [], route == "forgetful"
    banded = forgets or "offloaded" in route

    def note(self, plane, source, target, *others, **options):
        answer(self, plane, source, target, *others, **options)
        if engine.iteration >= 16 and self._bits.answers < WHOLE:
            heads = target.reshape(-1, 2 + PIECE // 8 * self._bits.answers)[:, :2].view("u2")
            unit = (np.uint32((heads & 0x7FFE).max()) << 16).view(np.float32)
            norm = self.rounding.allowed if banded else self.plan.errors[1, plane]
            g, norm = trial.geometry, norm / (64 if forgets else 1)
            units.append(unit * g.n / (6**0.5 * norm * engine.backend.lipschitz * np.cos(g.tilt)))

    monkeypatch.setattr(CodedMisses, "_answer", note)
    trial = Trial(Case("beads", 128, angles=96, **PLATE | {"bright": 40 if forgets else 60}))
    way = {"streamed": not forgets, "banded": banded, "fast_links": "fast" in route}
    with one_node(trial.problem(auto=forgets), trial.survey, trial.data_term, **way) as engine:
        while engine.iteration < 40:
            engine.iterate()
    assert 0.5 < max(units) < 8


def test_scaled_codes_leave_the_first_iterations_whole():
    """In 16 bits they moved a feature beside a thin, dense pin by 68%."""
    trial, rounded = Trial(Case("chip", 64)), []
    with one_node(trial.problem(), trial.survey, trial.data_term, True, fast_links=True) as engine:
        engine.run(lambda _: rounded.append(engine.figures().near_misses))
    assert not rounded[3] and rounded[10]


def test_a_denser_part_does_not_make_the_set_up_coarser():
    """When it did, features beside a thin pin changed by up to 30%."""
    trial = Trial(Case("tissue", 32))
    shades = replace(trial.survey.shades, densest=11 * trial.survey.shades.faintest)
    surveys = trial.survey, replace(trial.survey, shades=shades)
    plain, with_a_pin = (steps_of_set_up(trial.problem(), each, 1.0) for each in surveys)
    assert shades.densest > 1.5 * trial.survey.shades.densest and with_a_pin == plain > (0, 0)
