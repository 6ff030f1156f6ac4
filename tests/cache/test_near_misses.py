"""Misses that travel as rounded differences, with threads as the nodes."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import nearhit
from nearhit.cache.split.near_misses import Stages
from tests.cache.solvers import COARSE
from tests.cache.split_nodes import (
    CUTS,
    MATRIX,
    NX,
    NY,
    OPERATORS,
    PLANES,
    RNG,
    Node,
    distance,
    fista,
)

pytestmark = pytest.mark.usefixtures("no_faint_part")
TRUTH = RNG.random((NY, PLANES, NX), np.float32)


def planes_of(rows):
    return (MATRIX @ rows).swapaxes(0, 1)[:, :, None]


def exact(volume):
    return MATRIX.T @ (np.array(OPERATORS) @ planes_of(volume)[:, :, 0]).swapaxes(0, 1)


DATA = exact(TRUTH)


def conjugate_gradient(normal, data, total):
    x, residual, direction = np.zeros_like(data), data, data
    square = total(residual * residual)
    for _ in range(150):
        image = normal(direction)
        length = square / total(direction * image)
        x, residual = x + length * direction, residual - length * image
        square, last = total(residual * residual), square
        direction = residual + square / last * direction
    return x


def solve(
    method=fista,
    solver="plain-fista",
    meddle=lambda *_: None,
    watch=False,
    pool=None,
    **options,
):
    """The volume, the last node's figures, and its bytes as a share of whole locations'."""
    board, barrier = [None] * (len(CUTS) - 1), threading.Barrier(len(CUTS) - 1, timeout=30)

    def node(rank):
        group, rows = Node(rank, board, barrier), slice(*CUTS[rank : rank + 2])
        out = np.full((PLANES, len(DATA[rows]), 1, NX), np.nan, np.float32)
        settings = {
            "tolerance": 0.1,
            "iterations": 80,
            "cost_rule": False,
        } | options
        damped, calls = settings.pop("damped", False), []

        def operate(p, whole, *_):
            whole[:, 0] = OPERATORS[p] @ whole[:, 0]

        def normal(v):
            def compute(missed):
                out[missed] = planes_of(v)[missed]
                group.exchange(missed.tolist(), out, operate, out)

            def make(_, take):
                take(slice(None), np.ascontiguousarray(planes_of(v)))

            meddle(rank, len(calls), op._streams[0].near, out)
            calls.append(None)
            stages = Stages(make, group.exchange, operate, damped)
            op.apply(op.keys(v, MATRIX[:, None]), out, compute, pool, stages=stages)
            cache.next_iteration()
            return MATRIX.T @ out[:, :, 0].swapaxes(0, 1)

        with nearhit.connect(None, job="j", geometry={}, **settings) as cache:
            op = cache.split_operator(
                "planes",
                group,
                locations=PLANES,
                rows=(rows.start, rows.stop),
                shape=(NY, 1, NX),
                norm=1.0,
                blend=False,
                solver=solver,
                detail=COARSE,
                watch=watch,
            )
            x = method(normal, DATA[rows], lambda a: float(group.allreduce(a.sum(dtype=float))))
            return x, op.stats(), group.sent / max(len(calls) * out.nbytes, 1)

    with ThreadPoolExecutor(len(board)) as nodes:
        volumes, stats, shares = zip(*nodes.map(node, range(len(board))), strict=True)
    return np.concatenate(volumes), stats[-1], shares[-1]


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.split.results.DEADLINE", 10.0)


def test_fista_stays_on_course_with_a_fraction_of_the_bytes():
    x, stats, share = solve()
    assert distance(x, fista(exact, DATA, None)) < 0.01
    assert stats["near_misses"] + stats["hits_local"] == stats["lookups"] == 79 * PLANES
    assert stats["hits_local"] > 0.15 * stats["lookups"]
    assert share < 8.5 / 32  # nothing damps this solve, so it takes 8 bits


def test_a_damped_solver_gets_fewer_bits_for_inputs_than_for_answers():
    x, stats, _ = solve(damped=True)
    assert distance(x, fista(exact, DATA, None)) < 0.01
    assert min(stats["streams"][0]["bits"]) <= 3 < min(solve()[1]["streams"][0]["bits"])


def test_under_the_cautious_gates_a_solver_whose_steps_bend_gets_no_rounding():
    x, stats, _ = solve(conjugate_gradient, solver="fixed-step", watch=True)
    assert distance(x, TRUTH) < 1e-3
    assert stats["near_misses"] == 0 < stats["lookups"]


def test_a_solver_that_is_not_watched_converges_under_the_cautious_gates():
    x, stats, share = solve(conjugate_gradient, solver="fixed-step")
    assert distance(x, TRUTH) < 1e-3
    assert stats["near_misses"] > 0.5 * stats["lookups"]
    assert share < 0.9


@pytest.mark.parametrize("what", ["held", "owned", "result"])
def test_a_location_with_a_damaged_piece_travels_whole(what):
    def meddle(rank, call, near, out):
        if (rank, call) == (3, 30):
            owned = near._owned[3][1][0]
            stored = {"held": near._held_rows[3], "owned": owned, "result": out[3]}[what]
            stored.view(np.uint32)[0, 0] ^= 1 << 30

    x, stats, _ = solve(meddle=meddle)
    assert stats["lookups"] - stats["hits_local"] - stats["near_misses"] == 1
    assert distance(x, fista(exact, DATA, None)) < 0.01


def test_a_hit_that_is_damaged_is_found_while_the_misses_travel():
    hits = np.array(solve()[1]["streams"][0]["hits"], bool)
    call = np.flatnonzero(hits.any(1) & ~hits.all(1))[-1]
    place = hits[call].argmax()

    def meddle(rank, number, _, out):
        if (rank, number) == (3, call):
            out[place].view(np.uint32)[0, 0] ^= 1 << 30

    with ThreadPoolExecutor(8) as pool:
        x, stats, _ = solve(meddle=meddle, pool=pool)
    assert not stats["streams"][0]["hits"][call][place]
    assert stats["lookups"] - stats["hits_local"] - stats["near_misses"] == 1
    assert distance(x, fista(exact, DATA, None)) < 0.01


def test_on_a_link_as_fast_as_memory_misses_travel_whole(monkeypatch):
    monkeypatch.setattr("nearhit.cache.policy.rounding._READS", 1e9)
    x, stats, _ = solve(cost_rule=True)
    assert stats["near_misses"] == 0
    assert distance(x, fista(exact, DATA, None)) < 0.01


@pytest.mark.parametrize(("piece", "rounded"), [(2 * NX, True), (2 * NX + 2, False)])
def test_rows_that_would_be_mostly_padding_travel_whole(monkeypatch, piece, rounded):
    monkeypatch.setattr("nearhit.cache.policy.rounding._READS", 0)
    monkeypatch.setattr("nearhit.cache.split.operator.PIECE", piece)
    assert bool(solve(cost_rule=True)[1]["near_misses"]) == rounded


def test_a_tolerance_of_zero_is_exact():
    x, stats, share = solve(tolerance=0)
    assert (stats["near_misses"], share) == (0, 1)
    assert distance(x, fista(exact, DATA, None)) < 1e-5
