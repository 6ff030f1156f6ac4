"""The split operator, with threads as the nodes of a group."""

import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

import nearhit
from tests.cache.solvers import COARSE
from tests.cache.thread_groups import Threads

PLANES, NY, NX = 12, 20, 48
SPECTRA = 1 / (1 + np.arange(NY * NX) / 4).reshape(NY, 1, NX) / (1 + np.arange(PLANES))[:, None]
MATRIX = np.linalg.qr(np.random.default_rng(0).standard_normal((PLANES, PLANES)))[0].astype("f4")


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.split.stream.DEADLINE", 10.0)


def solve(
    cuts=(0, NY),
    options=lambda rank: {},
    meddle=lambda *_: None,
    shrinks=(0.0,),
    solver="plain-fista",
    on_compute=lambda missed: None,
):
    """FISTA for each shrinkage. Returns the volumes, each node's misses, and node 0's figures."""
    nodes = len(cuts) - 1
    board, barrier = [None] * nodes, threading.Barrier(nodes, timeout=30)
    truth = np.random.default_rng(1).random((NY, PLANES, NX), np.float32)
    truth *= SPECTRA[:, :1] ** 0.75

    def node(rank):
        rows = slice(*cuts[rank : rank + 2])
        data = MATRIX.T @ (SPECTRA[rows] * (MATRIX @ truth[rows]))
        x, v = np.zeros((2, len(shrinks), *data.shape), np.float32)
        outs, misses = np.empty((len(shrinks), PLANES, len(data), 1, NX), np.float32), []
        hits = np.ones((len(shrinks), 80, PLANES), bool)

        def compute(missed):
            misses.append(missed.tolist())
            on_compute(missed)
            hits[stream, i, missed] = False
            exact = SPECTRA[rows] * (MATRIX @ v[stream])
            outs[stream, missed, :, 0] = exact.swapaxes(0, 1)[missed]

        settings = {"tolerance": 0.1, "iterations": 80, "cost_rule": False, "memory": 1 << 24}
        settings |= options(rank)
        detail = settings.pop("detail", COARSE)
        with nearhit.connect(None, job="j", geometry={}, **settings) as cache:
            op = cache.split_operator(
                "planes",
                Threads(rank, board, barrier),
                locations=PLANES,
                rows=(rows.start, rows.stop),
                shape=(NY, 1, NX),
                norm=1.0,
                streams=len(shrinks),
                blend=True,
                solver=solver,
                detail=detail,
            )
            for i in range(80):
                meddle(rank, i, cache, outs)
                for stream, shrink in enumerate(shrinks):
                    out = outs[stream]
                    op.apply(op.keys(v[stream], MATRIX[:, None]), out, compute, stream=stream)
                    gradient = MATRIX.T @ out[:, :, 0].swapaxes(0, 1) - data
                    new = np.maximum(v[stream] - gradient - shrink, 0)
                    x[stream], v[stream] = new, new + i / (i + 3) * (new - x[stream])
                cache.next_iteration()
            return x, misses, op.stats() | {"hits": hits}

    with ThreadPoolExecutor(nodes) as pool:
        volumes, misses, stats = zip(*pool.map(node, range(nodes)), strict=True)
    assert all(each == misses[0] for each in misses), "nodes disagreed on what to compute"
    return np.concatenate(volumes, axis=1), stats[0]


def drift(x, **options):
    exact, stats = solve(options=lambda rank: {"tolerance": 0}, **options)
    assert stats["bypassed"] == 80 * PLANES * len(x)
    return max(np.linalg.norm(a - b) / np.linalg.norm(b) for a, b in zip(x, exact, strict=True))


@pytest.mark.parametrize("cuts", [(0, NY), (0, 7, 7, 8, NY)])
@pytest.mark.usefixtures("no_faint_part")
def test_many_planes_hit_and_the_solve_stays_on_course(cuts):
    x, stats = solve(cuts)
    assert drift(x) < 0.01
    assert stats["hits_local"] > 0.25 * stats["lookups"]
    assert stats["hits"].sum() == stats["hits_local"]


def test_the_usual_gates_keep_a_solve_with_bright_values_far_closer():
    x, stats = solve()
    assert drift(x) < 0.001
    assert stats["hits_local"] > 0.02 * stats["lookups"]


@pytest.mark.usefixtures("no_faint_part")
def test_nodes_that_would_decide_differently_still_agree():
    def options(rank):
        return {"tolerance": 0.1 - 0.03 * rank}

    x, stats = solve((0, 5, 12, NY), options)
    assert drift(x) < 0.01
    assert stats["hits_local"] > 0


def test_the_least_of_the_nodes_details_counts():
    def hits(*details):
        options = [{"detail": each} for each in details]
        return solve((0, 9, NY), options.__getitem__)[1]["hits"].tolist()

    assert hits(COARSE, 1e-3) == hits(1e-3, 1e-3) != hits(COARSE, COARSE)


def test_a_detail_that_one_node_lacks_is_refused_on_all():
    with pytest.raises(nearhit.NearhitError, match="not on rank 1"):
        solve((0, 9, NY), lambda rank: {"detail": None if rank else COARSE})


@pytest.mark.usefixtures("no_faint_part")
def test_a_piece_that_one_node_has_damaged_is_a_miss_for_all():
    def meddle(rank, iteration, cache, outs):
        if (rank, iteration) == (1, 40):
            memory = cache._context.store._own_entries.arena.memory
            np.frombuffer(memory, np.uint8)[::500] ^= 1

    x, stats = solve((0, 9, NY), meddle=meddle)
    hits = stats["hits"][0].sum(1)
    assert hits[40] == 0
    assert hits[44:].mean() > PLANES * 0.35
    assert drift(x) < 0.01


@pytest.mark.usefixtures("no_faint_part")
def test_a_late_piece_is_a_miss(monkeypatch):
    monkeypatch.setattr("nearhit.cache.split.stream.DEADLINE", 1e-12)
    x, stats = solve((0, 9, NY))
    assert stats["hits_local"] == 0
    assert drift(x) < 1e-5


@pytest.mark.usefixtures("no_faint_part")
def test_if_one_node_is_short_of_memory_all_miss_what_it_lacks():
    x, stats = solve((0, 9, NY), lambda rank: {"memory": 1 << (24 if rank else 16)})
    assert stats["hits_local"] < solve((0, 9, NY))[1]["hits_local"]
    assert drift(x) < 0.01


def test_nodes_step_aside_together_when_reuse_costs_more_than_it_saves(monkeypatch):
    monkeypatch.setattr("nearhit.cache.split.payoff._GRACE", 0.0)
    x, stats = solve((0, 9, NY), lambda rank: {"cost_rule": True})
    assert stats["bypassed"] > stats["lookups"]
    assert "has lost" in stats["stepped_aside"]
    assert stats["seconds_saved"] < 0
    assert drift(x) < 0.01


@pytest.mark.usefixtures("no_faint_part")
def test_the_cost_rule_keeps_every_hit_while_reuse_pays(monkeypatch):
    """On a clock that a busy machine can't disturb: a plane takes 10 ms, and each look 1 ms."""
    clock = SimpleNamespace(now=0.0)

    def spend(seconds):
        clock.now += seconds
        return clock.now

    clock.perf_counter = lambda: spend(0.001)
    monkeypatch.setattr("nearhit.cache.split.operator.time", clock)
    _, stats = solve(
        options=lambda rank: {"cost_rule": True},
        on_compute=lambda missed: spend(0.01 * len(missed)),
    )
    assert stats["hits_local"] == solve()[1]["hits_local"] > 0
    assert stats["seconds_saved"] > 0


@pytest.mark.usefixtures("no_faint_part")
def test_each_stream_of_a_sweep_stays_on_its_own_course():
    shrinks = (1e-6, 1.5e-6, 2e-6)
    x, stats = solve((0, 9, NY), shrinks=shrinks)
    assert drift(x, shrinks=shrinks) < 0.01
    assert stats["hits"].mean((1, 2)).min() > 0.25


@pytest.mark.usefixtures("no_faint_part")
def test_a_solver_that_is_declared_fixed_step_gets_only_close_blends():
    x, stats = solve((0, 9, NY), solver="fixed-step")
    assert stats["hits_local"] > 0.3 * stats["lookups"]
    assert drift(x) < 0.002


@pytest.mark.parametrize("arrays", [1, 2])
def test_a_repeated_call_gets_its_own_streams_answer(arrays):
    data = np.random.default_rng(0).standard_normal((2, 3, NY, NX), np.float32)
    xs, outs, gains = np.zeros_like(data), np.zeros_like(data), np.float32(SPECTRA[:, 0])
    layout = {"locations": 3, "rows": (0, NY), "shape": (NY, NX), "streams": 2, "blend": True}

    def apply(stream):
        x, out = xs[stream], outs[stream % arrays]

        def compute(missed):
            out[missed] = gains * x[missed]

        op.apply(op.keys_of(x), out, compute, stream=stream)
        return out.copy()

    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        op = cache.split_operator("n", None, solver="fixed-step", detail=COARSE, **layout)
        for _ in range(120):
            first = [apply(0), apply(1)]
            np.testing.assert_array_equal([apply(0), apply(1), apply(0)], [*first, first[0]])
            xs += gains * data - first
            cache.next_iteration()
        assert bool(cache.stats()["hits_local"])
