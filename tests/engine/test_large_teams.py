"""The engine as it runs on hundreds of nodes: in groups, and with very few rows on each."""

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.team.groups import GROUPS_VARIABLE
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread", "early_hits")


@pytest.mark.parametrize(("way", "nodes"), [("stacked", 13), ("offloaded", 5)])
def test_an_exact_solve_through_relays_gives_the_bits_of_one_process(way, nodes, monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, "3")
    trial = Trial(Case("chip", 32, iterations=6))
    found = on_team(trial, way, nodes, tolerance=None).volumes
    np.testing.assert_array_equal(found[0], trial.solve_all([1.0])[0][0])


@pytest.mark.parametrize("way", ["streamed", "offloaded and streamed"])
def test_a_cached_solve_through_relays_hits_and_keeps_its_course(way, monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, "2")
    trial = Trial(Case("particles", 64, iterations=30))
    (found,), tally = on_team(trial, way, 5)
    exact = trial.solve_all([1.0])[0][0]
    assert ("1" in "".join(tally.hits)) == ("offloaded" not in way)
    assert np.linalg.norm(found - exact) < 0.005 * np.linalg.norm(exact)
