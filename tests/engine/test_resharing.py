"""Rows and planes that move between the nodes in the middle of a solve."""

import gc
import weakref
from functools import cache

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread")

SPEEDS = np.array([[1, 0.01, 1], [0.01, 0.01, 1], [1, 0.3, 0.01]])


@cache
def trial():
    return Trial(Case("chip", 64, iterations=80))


def moving_after(iterations, held=None):
    """What every node does after each iteration. It notes whether its old rows are still `held`."""
    due = {}

    def each(engine, iteration):
        backend, rank = engine.backend, engine.team.rank
        if iteration in iterations:
            due[rank] = SPEEDS[iterations.index(iteration) % len(SPEEDS)]
        if rank in due and engine.wind_down():
            old, speeds = backend.local.partition, due.pop(rank)
            before = [weakref.ref(a.base) for a in (backend.data_term, *backend.arrays().values())]
            engine.stop()
            new = old.with_counts(old.rows_for(speeds, 3), old.planes_for(speeds, 3))
            backend.reshare(new, backend.store.budget)
            if held is not None:
                held.extend(each() is not None for each in before)

    return each


@pytest.mark.parametrize("way", ["streamed", "stacked"])
def test_an_exact_sweep_gives_the_same_bits_however_its_rows_move(way):
    exact = {"tolerance": None, "iterations": 9, "tv_weights": (1.0, 3.0)}
    moved = on_team(trial(), way, each=moving_after([1, 3, 4, 8]), **exact)
    assert np.array_equal(moved.volumes, on_team(trial(), "shared", nodes=1, **exact).volumes)


def test_a_cached_solve_stays_on_course_and_counts_every_iteration():
    (volume,), tally = on_team(trial(), "streamed", each=moving_after([2, 30, 41, 77]))
    assert trial().judge(trial().output(volume), 0, 0).local < 50e-6
    assert len(tally.hits) == 80 and "1" in "".join(tally.hits[43:])


@pytest.mark.parametrize("tolerance", [None, 0.1])
def test_nothing_keeps_the_old_rows_in_memory(tolerance):
    held = []
    gc.disable()
    try:
        on_team(
            trial(), "streamed", each=moving_after([3], held), tolerance=tolerance, iterations=6
        )
    finally:
        gc.enable()
    assert len(held) == 12 and not any(held)
