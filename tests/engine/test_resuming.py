"""A cached solve that goes on from a saved state, without its entries."""

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@pytest.mark.parametrize(("way", "at", "ahead"), [("streamed", 10, True), ("offloaded", 40, False)])
def test_it_hits_again_and_ends_at_the_exact_volume(way, at, ahead):
    def each(engine, iteration):
        if iteration == at:
            saved = engine.figures()
            engine.stop()
            if ahead:
                engine.make_solves()
            engine.resume(at, saved)

    trial = Trial(Case("particles", 64, iterations=80))
    (volume,), tally = on_team(trial, way, each=each)
    exact = trial.solve_all([1.0])[0][0]
    assert np.linalg.norm(volume - exact) < 0.002 * np.linalg.norm(exact)
    assert ("1" in "".join(tally.hits[at:])) == ("offloaded" not in way)
