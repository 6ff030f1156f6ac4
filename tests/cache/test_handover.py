"""Chunks that change client in every iteration."""

import time
from contextlib import ExitStack

import numpy as np
import pytest

import nearhit
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.solve import handover
from nearhit.cluster.launch import local
from tests.cache.remote_rig import paused
from tests.cache.solvers import COARSE, drift, fista, normal
from tests.cache.storage_rig import eventually, scrape

CHUNKS, ITERATIONS = 3, 60


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("cluster"), 3, cache_memory=64 << 20) as up:
        yield up


@pytest.fixture
def solve(cluster, monkeypatch, request):
    """FISTA with three clients, which pass each chunk on by `shift` in every iteration."""
    for module in ("operator_entries", "remote.cluster_side"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)
    monkeypatch.setattr("nearhit.cache.remote.transport.peers.RoundTrip.within", lambda *_: True)
    monkeypatch.setattr("nearhit.cache.remote.fetch.FetchTimes.within", lambda *_: True)
    monkeypatch.setattr(handover, "_COST", 0.0)

    def run(shift, solver="plain-fista"):
        options = {
            "geometry": shift,
            "tolerance": 0.1,
            "iterations": ITERATIONS,
            "cost_rule": False,
        }
        with ExitStack() as stack:
            caches = [
                stack.enter_context(
                    nearhit.connect(cluster, job=request.node.name, node=f"node{i}", **options)
                )
                for i in range(3)
            ]
            wrapped = [
                cache.operator("n", True, solver=solver, detail=COARSE).wrap(normal)
                for cache in caches
            ]
            done = []

            def end_iteration():
                done.append([cache.next_iteration() for cache in caches])
                time.sleep(0.003)  # as a barrier would

            def apply(x, p):
                return wrapped[(p + shift * len(done)) % 3](x, p)

            x = fista(apply, end_iteration, CHUNKS, ITERATIONS)
            stats = [cache.stats() for cache in caches]
        assert drift(x, fista(normal, chunks=CHUNKS, iterations=ITERATIONS)) < 0.01
        assert max(each["store"]["entries"] for each in stats) <= 4 * CHUNKS
        return [sum(each[name] for each in stats) for name in ("hits_local", "hits_remote")]

    return run


@pytest.mark.parametrize("sockets", ["", "1"])
@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
@pytest.mark.usefixtures("convex_prior")
def test_a_new_owner_gets_the_hits_that_the_last_would_have(solve, monkeypatch, sockets, solver):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, sockets)
    (staying, none), (own, remote) = solve(0, solver), solve(1, solver)
    assert none == 0 and remote > own
    assert (
        own + remote
        > 0.75 * staying
        > (0.1 if solver == "plain-fista" else 0.15) * CHUNKS * ITERATIONS
    )


def test_each_note_replaces_the_last(solve, cluster):
    before = sum(scrape(member)["keys"] for member in cluster.members())
    solve(1)
    limit = before + 3 * 4 * CHUNKS + 8 * CHUNKS  # the clients' entries, and a few notes
    eventually(lambda: sum(scrape(member)["keys"] for member in cluster.members()) <= limit)


@pytest.mark.parametrize("damage", [lambda text: text[:-9], lambda text: b"\x97" + bytes(7)])
def test_a_note_that_makes_no_sense_costs_only_hits(solve, monkeypatch, damage):
    decode = handover._decode
    monkeypatch.setattr(handover, "_decode", lambda text: decode(damage(text)))
    assert solve(1)[1] == 0


def test_a_paused_index_costs_only_hits(solve, cluster, monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 0.05)
    with ExitStack() as stack:
        for member in cluster.members():
            stack.enter_context(paused(member.pids.cache))
        assert solve(1)[1] == 0


def test_a_scale_may_be_a_numpy_number_when_other_nodes_are_asked(cluster):
    x, job = np.ones(1000, np.float32), {"job": "scale", "geometry": {}, "tolerance": 0.1}
    with (
        nearhit.connect(cluster, node="node0", **job) as maker,
        nearhit.connect(cluster, node="node1", **job) as taker,
    ):
        maker.operator("f").put(x, 2 * x, scale=np.linalg.norm(x))
        assert maker.flush()
        eventually(lambda: taker.operator("f").lookup(x, scale=np.linalg.norm(x)) is not None)
