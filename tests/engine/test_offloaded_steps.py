"""An offloaded cached solve, which rounds its steps and keeps no ledger."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from benchmarks.reuse.worst_spots import case_of, worst_spots
from nearhit.cache.local.codes import TREND, Codes, Table, code_bytes, pass_rows
from nearhit.engine.offloaded import OffloadedSolve
from tests.engine import team
from tests.recon.hooks import spent

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@cache
def trial():
    return Trial(Case("chip", 48, slices=32, iterations=24))


def as_one_machines_default(nodes, each=None, **budget):
    def changed(*arguments):
        return replace(spent(*arguments), **budget)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("nearhit.engine.offloaded.COARSEST", 1e9)  # or so short a solve is exact
        patch.setattr(team, "spent", changed)
        patch.setattr("nearhit.backends.cpu.fista.MOST_KEPT", 100)
        return team.on_team(trial(), "offloaded", nodes, each, cache_must_pay=True)


@pytest.mark.parametrize("nodes", [1, 2])
def test_one_machine_carries_nothing_and_replays_the_same_bits(nodes):
    def each(engine, iteration):
        for solve in engine.solves:
            assert isinstance(solve, OffloadedSolve)
            assert not (solve.passes.remainders or solve.passes.owed)

    volumes, tally = as_one_machines_default(nodes, each)
    assert tally.near_misses == 6 * trial().geometry.convolved_planes  # the rest are refreshes
    exact = trial().solve_all([1.0])[0][0]
    assert np.linalg.norm(volumes[0] - exact) < 1e-5 * np.linalg.norm(exact)
    np.testing.assert_array_equal(as_one_machines_default(nodes, postponed=0).volumes, volumes)


@pytest.mark.parametrize("route", ["offloaded", "forgetful"])
def test_faint_features_at_the_worst_spots_keep_their_contrast(route):
    worst = worst_spots(case_of("well", 96, 40, 7400), route)
    assert worst.local > 0 and worst.measured < 0.05


@pytest.mark.parametrize("units", [None, np.float32([0.5])], ids=["scaled", "stepped"])
def test_remainders_keep_the_losses_of_steps_from_adding_up(units):
    steps = np.random.default_rng(0).normal(0, 10, (100, 1, 3, 256)).astype(np.float32)
    table, total = Table(1, 256, TREND), np.zeros(steps.shape[1:])
    kept = np.zeros((1, 3, table.row_bytes), np.uint8)
    codes = Codes(np.zeros((1, 3, code_bytes(256, 8)), np.uint8), 256, 8, units=units)
    for step in steps:
        pass_rows(step, (update := table.update()).sender(kept, codes), write=False)
        update.check("the remainders")
        pass_rows(sent := np.empty_like(step), codes.reader(), write=True)
        total += sent
    one_loss = np.std(sent - step) / np.sqrt(2)  # the last step also repays the one before
    assert 0.5 * one_loss < np.std(total - steps.sum(0)) < 1.2 * one_loss
