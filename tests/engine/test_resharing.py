"""Rows and planes that move between the nodes in the middle of a solve."""

import gc
from functools import cache

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from tests.engine.team import moving_after, on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@cache
def trial():
    return Trial(Case("chip", 64, iterations=80))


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
