"""When a team shares its rows and planes anew."""

import numpy as np
import pytest

from benchmarks.sharing import TRACES, replay

NODES = 16


def speeds(slow, noise=0.05, iterations=80, seed=0):
    """`slow(iteration)` gives a factor for some ranks."""
    slowness = np.exp(np.random.default_rng(seed).normal(0, noise, (iterations, NODES)))
    for iteration, row in enumerate(slowness):
        for rank, factor in slow(iteration).items():
            row[rank] *= factor
    return slowness


def test_one_node_in_four_at_half_speed_costs_little_more_than_its_lost_speed():
    ratio, moves, partition = replay(
        speeds(lambda _: dict.fromkeys([1, 2, 9, 15], 2), 0.01), 3e9, 0
    )
    assert len(moves) == 1 and moves[0] <= 6
    assert (16 / 14) / (2 * ratio) > 0.85
    assert partition.row_counts[9] == pytest.approx(2048 / 28, rel=0.1)


@pytest.mark.parametrize(
    "slowness",
    [
        *(speeds(lambda _: {}, noise, seed=seed) for noise in (0.05, 0.3) for seed in range(3)),
        speeds(lambda n: {3: 30 if n == 20 else 1}),
        speeds(lambda n: {3: 5 if n == 0 else 1}),
        speeds(lambda n: {n % NODES: 3}),
        speeds(lambda n: {3: 2 if n > 72 else 1}),
    ],
    ids=[*["noise"] * 6, "one pause", "a cold start", "moves on", "near the end"],
)
def test_slowness_that_does_not_last_moves_nothing(slowness):
    assert replay(slowness)[1] == []


def test_a_node_that_recovers_gets_its_rows_back():
    _, moves, partition = replay(speeds(lambda n: {5: 8 if n < 30 else 1}, iterations=300), 3e9, 0)
    assert moves[0] <= 5 and partition.row_counts[5] > 100


def test_nothing_moves_through_links_that_would_take_longer_than_it_saves():
    assert replay(speeds(lambda _: {5: 2}), rate=1e6)[1] == []


def test_where_links_set_the_pace_more_cores_earn_no_more_rows():
    cores = np.array([2] + [1] * (NODES - 1))
    ratio, _, partition = replay(speeds(lambda _: {0: 0.5}), rest=9, growth=2, cores=cores.tolist())
    assert ratio < 0.75 and partition.growth < 1.2


def test_it_gains_on_some_real_machines_and_loses_on_none():
    ratios = [replay(np.array(t) / 100)[0] for name, t in TRACES.items() if name.startswith("slab")]
    assert min(ratios) < 0.97 and max(ratios) <= 1
