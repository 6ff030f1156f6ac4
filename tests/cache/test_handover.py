"""Chunks of a linear operator that change client."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from threading import Barrier

import numpy as np
import pytest

import nearhit
from nearhit.cache.client import Cache
from nearhit.cache.linear import handover
from nearhit.cache.linear.places import Places
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.remote.notes import Notes
from nearhit.cluster.launch import local
from tests.cache.chunks import CHUNKS, DECLARED, ITERATIONS, TRUTH, exactly, normal, solve
from tests.cache.remote_rig import paused
from tests.cache.solvers import drift
from tests.cache.storage_rig import eventually, scrape

CLIENTS = 3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("cluster"), CLIENTS, cache_memory=64 << 20) as up:
        yield up


@pytest.fixture
def hits(cluster, monkeypatch, request):
    """The local and remote hits of an ISTA whose chunks each move with this chance."""
    for module in ("operator_entries", "remote.cluster_side"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)
    monkeypatch.setattr("nearhit.cache.remote.transport.peers.Peer.answers_within", lambda *_: True)
    monkeypatch.setattr("nearhit.cache.remote.fetch.FetchTimes.within", lambda *_: True)
    monkeypatch.setattr("nearhit.cache.remote.cluster_side._fetch_work", lambda _: 0.0)
    for module in ("notes", "cluster_side"):
        monkeypatch.setattr(f"nearhit.cache.remote.{module}.PATIENCE", 10.0)

    def run(
        chance, differs=lambda client: {}, name=lambda client: None, tick=lambda: None, truth=TRUTH
    ):
        options = {"job": request.node.name, "geometry": chance, "tolerance": 0.1}
        options["cost_rule"] = False
        owners, random = np.arange(CHUNKS) % CLIENTS, np.random.default_rng(0)

        def many(xs):
            owners[:] = (owners + (random.random(CHUNKS) < chance)) % CLIENTS
            results = np.empty_like(xs)
            for client, operator in enumerate(operators):
                own = np.flatnonzero(owners == client)
                results[own] = np.reshape(operator.many(xs[own], own), xs[own].shape)
            return results

        with ExitStack() as stack:
            caches = [
                stack.enter_context(
                    nearhit.connect(cluster, node=f"node{i}", **options | differs(i))
                )
                for i in range(CLIENTS)
            ]
            operators = [c.linear(normal, **DECLARED, name=name(i)) for i, c in enumerate(caches)]
            x = solve(many, lambda: [*map(Cache.next_iteration, caches), tick()], truth=truth)
            stats = [cache.stats() for cache in caches]
        assert drift(x, solve(exactly, truth=truth)) < 0.002
        assert max(each["store"]["entries"] for each in stats) <= 4 * CHUNKS
        return [sum(each[name] for each in stats) for name in ("hits_local", "hits_remote")]

    return run


@pytest.mark.parametrize("sockets", ["", "1"])
@pytest.mark.parametrize("chance", [0.2, 1])
def test_a_new_owner_gets_the_hits_that_the_last_would_have(hits, monkeypatch, sockets, chance):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, sockets)
    (staying, none), (own, remote) = hits(0), hits(chance)
    assert none == 0 and remote > 0.5 * chance * staying
    assert own + remote > 0.9 * staying > 0.45 * CHUNKS * ITERATIONS


def test_results_come_over_a_link_too_slow_for_any_lookup_to_wait_for(hits, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    monkeypatch.setattr(
        "nearhit.cache.remote.transport.peers.Peer.answers_within", lambda *_: False
    )
    own, remote = hits(1)
    assert own + remote > 0.4 * CHUNKS * ITERATIONS and remote > own


@pytest.mark.parametrize("what", ["job", "geometry", "name"])
def test_nothing_follows_a_chunk_into_another_scope(hits, what):
    if what == "name":
        assert hits(1, name=str) == [0, 0]
    else:
        assert hits(1, lambda client: {what: f"other {client}"}) == [0, 0]


@pytest.mark.parametrize("resumed", [0, 5])
def test_two_like_solves_under_one_job_take_nothing_from_each_other(hits, caplog, resumed):
    def remote_hits(truth, first):
        """The second begins at a later call, and then runs in step with the first."""
        told, steps = {"iterations": range(first, first + ITERATIONS)}, count(first)
        for _ in range(first):
            together.wait()

        def tick():
            return next(steps) < ITERATIONS and together.wait()

        return hits(0.2, lambda _: told, tick=tick, truth=truth)[1]

    together, second = Barrier(2, timeout=60), TRUTH.copy()
    second[:, 0] += 0.01
    with ThreadPoolExecutor(2) as pool:
        early, late = pool.map(remote_hits, [TRUTH, second], [0, resumed])
    assert late == 0 and early <= 2 * CHUNKS * bool(resumed)  # until the second leaves any note
    assert any("several solves under one `job`" in each for each in caplog.messages)


def test_a_resumed_solve_gets_remote_hits_once_it_has_answered_a_roll_call(hits):
    assert (
        hits(0.2, lambda _: {"iterations": range(21, 21 + ITERATIONS)})[1]
        > 0.05 * CHUNKS * ITERATIONS
    )


def test_a_killed_launchs_claims_cost_its_relaunch_only_some_hits(hits, monkeypatch, caplog):
    steps = count(1)
    with monkeypatch.context() as killed, pytest.raises(ZeroDivisionError):
        killed.setattr(handover.Handover, "close", lambda *_: None)
        hits(0.2, tick=lambda: 1 / (20 - next(steps)))
    assert hits(0.2)[1] > 0.03 * CHUNKS * ITERATIONS and not caplog.messages


def test_solves_in_turn_under_one_job_keep_their_hits(hits, caplog):
    (_, first), (_, second) = hits(0.2), hits(0.2)
    assert second > 0.9 * first > 0 and not caplog.messages


def test_each_note_replaces_the_last(hits, cluster):
    before = sum(scrape(member)["keys"] for member in cluster.members())
    hits(0.5)
    limit = before + 2 * CHUNKS
    eventually(lambda: sum(scrape(member)["keys"] for member in cluster.members()) <= limit)


@pytest.mark.parametrize("damage", [lambda text: text[:-9], lambda text: b"\x96" + bytes(6)])
def test_a_note_that_makes_no_sense_costs_only_hits(hits, monkeypatch, damage):
    decode = handover._decode
    monkeypatch.setattr(handover, "_decode", lambda text: decode(damage(text)))
    assert hits(1) == [0, 0]


def test_notes_rest_while_none_arrives(hits, monkeypatch):
    asked, left = [], []
    monkeypatch.setattr(Places, "follows", lambda *_: True)
    monkeypatch.setattr(
        Notes, "latest", lambda _, scopes, *__: asked.append(1) or [None] * len(scopes)
    )
    monkeypatch.setattr(handover, "_text", lambda place, now: left.append(now))
    hits(1, lambda client: {"cost_rule": True})
    assert 3 * CLIENTS <= len(asked) < 0.2 * CLIENTS * ITERATIONS
    assert max(left) >= 32 and len(set(left)) < 0.2 * ITERATIONS


def test_a_paused_index_costs_only_hits(hits, cluster, monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 0.05)
    monkeypatch.setattr("nearhit.cache.remote.notes.PATIENCE", 0.05)
    pids = eventually(lambda: all(now := [m.pids.cache for m in cluster.members()]) and now)
    with ExitStack() as stack:
        for pid in pids:
            stack.enter_context(paused(pid))
        own, remote = hits(0.1)
    assert own > 0 == remote


def test_a_scale_may_be_a_numpy_number_when_other_nodes_are_asked(cluster):
    x, job = np.ones(1000, np.float32), {"job": "scale", "geometry": {}, "tolerance": 0.1}
    with (
        nearhit.connect(cluster, node="node0", **job) as maker,
        nearhit.connect(cluster, node="node1", **job) as taker,
    ):
        maker.operator("f").put(x, 2 * x, scale=np.linalg.norm(x))
        assert maker.flush()
        eventually(lambda: taker.operator("f").lookup(x, scale=np.linalg.norm(x)) is not None)
