import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from nearhit.recon.comm import silence
from nearhit.recon.comm.mesh import Mesh, MeshBroken
from nearhit.recon.comm.scatter import share_long
from nearhit.recon.worker.listener import Listener


def on_each_rank(size, task, *options):
    doors = [Listener("127.0.0.1", "127.0.0.1", b"a secret of the mesh tests") for _ in range(size)]
    finished = threading.Barrier(size)

    def run(rank):
        mesh = Mesh(rank, [f"node{n}" for n in range(size)], *options)
        doors[rank].open_mesh(1, mesh, [listener.endpoint for listener in doors])
        try:
            return task(mesh)
        finally:
            finished.wait(60)
            mesh.end("the test is over")

    with ThreadPoolExecutor(size) as pool:
        return list(pool.map(run, range(size)))


def test_a_sum_passes_through_every_level_of_the_tree():
    sums = on_each_rank(12, lambda mesh: mesh.allreduce(np.array([1.0, mesh.rank])).tolist())
    assert sums == [[12, 66]] * 12


@pytest.mark.parametrize("size", [0, 5, 2 << 20, (4 << 20) + 1])
def test_a_posted_array_arrives_whole(size):
    array = np.random.default_rng(size).integers(0, 256, size, np.uint8)

    def task(mesh):
        sending = mesh.post(1 - mesh.rank, ("test", 0, 2), array)
        received = mesh.receive(1 - mesh.rank, ("test", 0, 2))
        sending.result()
        return received

    assert all(np.array_equal(received, array) for received in on_each_rank(2, task))


@pytest.mark.parametrize("size", [0, 3, 1 << 20])
def test_a_long_message_reaches_every_rank_and_costs_the_leader_no_more_than_twice(size):
    message = np.random.default_rng(size).bytes(size)

    def task(mesh):
        received = share_long(mesh, b"" if mesh.rank else message).tobytes()
        mesh.barrier()
        return received == message and mesh.bytes_sent < 2 * size + 100

    assert on_each_rank(7, task) == [True] * 7


def test_a_lost_peer_ends_the_wait_and_is_named():
    def task(mesh):
        if mesh.rank:
            return mesh.end("gone")
        with pytest.raises(MeshBroken, match="node1"):
            mesh.receive(1, ("never", 0, 0))
        return "raised"

    assert on_each_rank(2, task)[0] == "raised"


@pytest.mark.parametrize("starved", [False, True])
def test_a_silent_peer_is_lost_unless_it_only_lacks_a_core(monkeypatch, starved):
    monkeypatch.setattr(silence, "PULSE", 1000)
    monkeypatch.setattr(silence, "SILENCE", 0.6)
    task = lambda mesh: mesh.ended.wait(2.5 if starved else 60)  # noqa: E731
    assert on_each_rank(2, task, lambda *_: starved) == [not starved] * 2


def test_starvation_is_not_excused_for_ever(monkeypatch):
    monkeypatch.setattr(silence, "PULSE", 1000)
    monkeypatch.setattr(silence, "SILENCE", 0.6)
    monkeypatch.setattr(silence, "LONGEST_STARVATION", 1.5)
    assert on_each_rank(2, lambda mesh: mesh.ended.wait(60), lambda *_: True) == [True] * 2


@pytest.fixture
def quick(monkeypatch):
    """A fifth of the real times."""
    for name in ("PULSE", "SILENCE", "LONGEST_WITNESSED", "LONGEST_BACK_OFF", "_LOOK"):
        monkeypatch.setattr(silence, name, getattr(silence, name) / 5)


def hold_back(mesh, peers, seconds):
    """As TCP does while it backs off: what is sent to `peers` waits. True if the mesh lasts."""
    mesh.silence.trust_links_to(())
    mesh.barrier()
    for peer in peers:
        mesh._outboxes[peer].submit(mesh.ended.wait, seconds)
    return not mesh.ended.wait(seconds + 0.5)


@pytest.mark.parametrize(("seconds", "lasts"), [(2, True), (60, False)])
def test_one_silent_link_is_borne_for_a_while_if_others_hear_the_peer(quick, seconds, lasts):
    def task(mesh):
        return hold_back(mesh, [1 - mesh.rank] * (mesh.rank < 2), seconds), mesh.unreached

    lasted, blamed = zip(*on_each_rank(3, task), strict=True)
    assert lasted == (lasts,) * 3
    assert any(blamed) != lasts and set().union(*blamed) <= {"node0", "node1"}


@pytest.mark.parametrize("serving", [False, True])
def test_a_silent_link_is_borne_if_the_peer_answers_on_a_new_one(quick, serving):
    task = lambda mesh: hold_back(mesh, mesh.peers, 2)  # noqa: E731
    assert on_each_rank(2, task, lambda *_: False, lambda _: serving) == [serving] * 2


def test_a_link_that_stays_silent_is_given_up_though_the_peer_answers(quick, monkeypatch):
    monkeypatch.setattr(silence, "LONGEST_BACK_OFF", 2)
    task = lambda mesh: hold_back(mesh, mesh.peers, 60)  # noqa: E731
    assert on_each_rank(2, task, lambda *_: False, lambda _: True) == [False] * 2


def test_a_peer_that_falls_silent_to_all_gets_no_more_time_from_witnesses(quick):
    def task(mesh):
        return hold_back(mesh, mesh.peers * (mesh.rank == 2), 2)

    assert on_each_rank(3, task) == [False] * 3


def test_a_message_that_cannot_be_handled_ends_the_mesh(monkeypatch):
    monkeypatch.setattr(threading, "excepthook", lambda _: None)

    def task(mesh):
        mesh.on("want", lambda *_: {}["nothing"])
        with pytest.raises(MeshBroken):
            mesh.barrier()
            mesh.send(1 - mesh.rank, ("want", 0, 0))
            mesh.receive(1 - mesh.rank, ("never", 0, 0))
        return "raised"

    assert on_each_rank(2, task) == ["raised"] * 2


def test_every_peer_hears_why_a_worker_leaves():
    def task(mesh):
        mesh.barrier()
        if mesh.rank == 2:
            return mesh.leave("its disk has stalled")
        with pytest.raises(MeshBroken) as broken:
            mesh.receive(2, ("never", 0, 0))
        return str(broken.value)

    assert on_each_rank(3, task)[:2] == ["its disk has stalled"] * 2
