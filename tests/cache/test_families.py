"""Promise 5 for users' own solvers: a part of `benchmarks/reuse/families.py`."""

import numpy as np
import pytest

from benchmarks.reuse.families import Setting, measure
from benchmarks.reuse.problems import KINDS
from benchmarks.reuse.solvers import FAMILIES


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.wrap.DEADLINE", 10.0)


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize(
    "way",
    [("ramp-weighted", 3, 0.1, True, True), ("background", 4, 1.0, False, False)],
    ids=lambda way: way[0],
)
def test_each_solver_ends_where_it_would_without_the_cache(family, way):
    outcome = measure(Setting(family, *way))
    assert outcome.on_course, outcome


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
