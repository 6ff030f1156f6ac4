"""A cached solve that goes on from a saved state, without its entries."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.reuse.trials import Case, Trial
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread", "narrow_despite_peaks")


def resumed(trial, way, at, ahead, **changes):
    """The volume, and a node's bytes in the iteration after `at`."""
    sent = []

    def each(engine, iteration):
        if iteration == at:
            saved = replace(engine.figures(), **changes)
            engine.stop()
            if ahead:
                engine.make_solves()
            engine.resume(at, saved)
        if engine.team.rank == 1:
            sent.append(engine.team.bytes_sent)

    return on_team(trial, way, each=each).volumes[0], sent[at + 1] - sent[at]


@pytest.mark.parametrize(("way", "at", "ahead"), [("streamed", 10, True), ("offloaded", 40, False)])
def test_its_first_misses_are_rounded(way, at, ahead):
    trial = Trial(Case("particles", 64, iterations=80))
    volume, sent = resumed(trial, way, at, ahead)
    assert sent < 0.85 * resumed(trial, way, at, ahead, paces=[])[1]
    exact = trial.solve_all([1.0])[0][0]
    assert np.linalg.norm(volume - exact) < 0.002 * np.linalg.norm(exact)
