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
    outcome = measure(Setting(family, *way))
    assert outcome.on_course and not outcome.refused, outcome


@pytest.mark.parametrize(("family", "least"), [("FISTA, declared", 0.45), ("SIRT", 0.3)])
def test_solvers_that_move_steadily_still_hit(family, least):
    assert np.mean([measure(Setting(family, kind, 3)).hits for kind in KINDS]) >= least


@pytest.mark.parametrize(
    ("family", "reason"),
    [("ADMM, inner gradient steps", "more than once"), ("FISTA with restarts", "restarts")],
)
def test_a_false_declaration_is_noticed(family, reason, caplog):
    measure(Setting(family, "tomography", 3), misdeclare=True)
    assert reason in caplog.text


@pytest.mark.parametrize("told", [True, False])
@pytest.mark.parametrize("kind", ["blur", "ramp-weighted"])
def test_a_falsely_declared_denoiser_stays_on_course(kind, told):
    outcome = measure(Setting("Plug-and-play denoiser", kind, 1, 0.1, told, told), misdeclare=True)
    assert outcome.on_course and not outcome.refused, outcome


@pytest.mark.parametrize("told", [True, False])
@pytest.mark.parametrize("kind", ["blur", "ramp-weighted"])
@pytest.mark.parametrize(
    "family", [name for name in FAMILIES if "restarts" in name or "never needed" in name]
)
def test_a_false_declaration_ends_on_course_or_in_an_error(family, kind, told):
    outcome = measure(Setting(family, kind, 1, 0.1, told, told), misdeclare=True)
    assert outcome.on_course or outcome.refused, outcome


@pytest.mark.parametrize(
    "way",
    [("FISTA, declared", "background", 3), ("SigPy's FISTA, declared", "ramp-weighted", 1)],
    ids=lambda way: way[0],
)
def test_the_long_step_after_stale_results_is_not_taken_for_a_restart(way, caplog):
    assert not measure(Setting(*way)).refused
    assert "restarts" not in caplog.text
