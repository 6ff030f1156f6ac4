import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from selectors import EVENT_READ, PollSelector

import numpy as np
import pytest

from nearhit.clock import awake
from nearhit.jobs.records import Endpoint
from nearhit.jobs.worker.listener import Listener
from nearhit.team import mesh as mesh_module
from nearhit.team import silence, tree
from nearhit.team.groups import GROUPS_VARIABLE
from nearhit.team.links import Outbox
from nearhit.team.mesh import Mesh, MeshBroken
from nearhit.team.scatter import share_long
from nearhit.team.window import GRANT_BYTES
from nearhit.wire import calls
from tests.recon.jobs import wait_for
from tests.team.ranks import on_each_rank


def test_a_sum_passes_through_every_level_of_the_tree():
    sums = on_each_rank(12, lambda mesh: mesh.allreduce(np.array([1.0, mesh.rank])).tolist())
    assert sums == [[12, 66]] * 12


@pytest.mark.parametrize("size", [1, 2, 9, 64, 65, 1016, 1024])
def test_the_tree_has_every_rank_once_and_few_branches_leave_a_machine(size):
    branches = [(rank, child) for rank in range(size) for child in tree.children(rank, size)]
    assert sorted(branches) == sorted((tree.parent(child), child) for child in range(1, size))
    assert sum(rank // 8 != child // 8 for rank, child in branches) == (size - 1) // 8
    assert max(len(tree.neighbours(rank, size)) for rank in range(size)) < 24


def test_a_long_message_enters_each_group_once(monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, "4")

    def task(mesh):
        assert share_long(mesh, b"" if mesh.rank else b"message", 0).tobytes() == b"message"
        mesh.barrier()
        return sum(
            peer not in mesh.groups.own
            for peer in mesh.bulk.outboxes
            if mesh.bulk.outboxes[peer].posted
        )

    assert sum(on_each_rank(14, task)) == 3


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
        received = share_long(mesh, b"" if mesh.rank else message, 0).tobytes()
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
    monkeypatch.setattr(silence, "_JOINING", 0)
    task = lambda mesh: mesh.ended.wait(2.5 if starved else 60)  # noqa: E731
    assert on_each_rank(2, task, lambda *_: starved) == [not starved] * 2


def test_starvation_is_not_excused_for_ever(monkeypatch):
    monkeypatch.setattr(silence, "PULSE", 1000)
    monkeypatch.setattr(silence, "SILENCE", 0.6)
    monkeypatch.setattr(silence, "_JOINING", 0)
    monkeypatch.setattr(silence, "LONGEST_STARVATION", 1.5)
    assert on_each_rank(2, lambda mesh: mesh.ended.wait(60), lambda *_: True) == [True] * 2


@pytest.fixture
def quick(monkeypatch):
    """A fifth of the real times."""
    for name in ("PULSE", "SILENCE", "LONGEST_WITNESSED", "LONGEST_BACK_OFF", "_LOOK"):
        monkeypatch.setattr(silence, name, getattr(silence, name) / 5)


def hold_back(mesh, peers, seconds):
    """As TCP does while it backs off: nothing gets through to `peers`. True if the mesh lasts."""
    mesh.barrier()
    post, until = mesh.control.post, awake() + seconds  # the clock by which silence is judged
    mesh.control.post = lambda peer, *message: (
        (peer in peers and awake() < until) or post(peer, *message)
    )
    while awake() < until + 0.5 and not mesh.ended.wait(0.05):
        pass
    return not mesh.ended.is_set()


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


def test_a_message_that_cannot_be_handled_ends_the_mesh():
    def task(mesh):
        mesh.on("want", lambda *_: {}["nothing"])
        with pytest.raises(MeshBroken):
            mesh.barrier()
            mesh.send(1 - mesh.rank, ("want", 0, 0))
            mesh.receive(1 - mesh.rank, ("never", 0, 0))
        return "raised"

    assert on_each_rank(2, task) == ["raised"] * 2


def test_messages_from_many_threads_reach_their_handler_whole_and_in_order():
    sizes = [0, 1, 55, 56, 57, 20_000, 3 << 20] * 3

    def pieces(number):
        """Many small views, so that one message takes several system calls."""
        whole = np.random.default_rng(number).integers(0, 256, sizes[number], np.uint8)
        return whole, np.array_split(whole, 1 + 700 * (number % 3))

    def task(mesh):
        arrived, done = [], threading.Semaphore(0)

        def post_all(thread):
            tags = [("test", thread, number) for number in range(len(sizes))]
            return [mesh.post(peer, t, *pieces(t[2])[1]) for t in tags for peer in mesh.peers]

        with ThreadPoolExecutor(2) as pool:
            sending = [future for futures in pool.map(post_all, range(2)) for future in futures]
        mesh.on_message("test", lambda *message: (arrived.append(message), done.release()))
        assert all(done.acquire(timeout=60) and future.result(60) is None for future in sending)
        assert all(np.array_equal(payload, pieces(tag[2])[0]) for _, tag, payload in arrived)
        assert not any(map(mesh.backlog, mesh.peers))
        return [
            [tag[2] for source, tag, _ in arrived if (source, tag[1]) == (peer, thread)]
            for peer in mesh.peers
            for thread in range(2)
        ]

    assert on_each_rank(3, task) == [[list(range(len(sizes)))] * 4] * 3


def test_a_peer_that_does_not_read_holds_up_neither_other_peers_nor_sums():
    released, large = threading.Event(), np.zeros(64 << 20, np.uint8)

    def task(mesh):
        if mesh.rank == 1:
            mesh.on("stop reading", lambda *_: released.wait(60))
        mesh.barrier()
        if mesh.rank == 0:
            mesh.post(1, ("stop reading", 0, 0))
            held = mesh.post(1, ("large", 0, 0), large)
            mesh.send(2, ("large", 0, 0), large)
        mesh.barrier()
        if mesh.rank:
            return len(mesh.receive(0, ("large", 0, 0)))
        waiting = not held.done() and 0 < mesh.backlog(1) <= len(large)
        released.set()
        return held.result(60) or waiting

    assert on_each_rank(3, task) == [True, len(large), len(large)]


def test_a_message_lands_where_it_is_expected():
    def task(mesh):
        into = np.zeros((3, 1000), np.float32)
        mesh.expect(1 - mesh.rank, ("test", 0, 0), [into[2], into[0]])
        mesh.barrier()
        mesh.post(1 - mesh.rank, ("test", 0, 0), np.arange(2000, dtype=np.float32))
        return len(mesh.receive(1 - mesh.rank, ("test", 0, 0))), into[:, 1].tolist()

    assert on_each_rank(2, task) == [(0, [1001, 0, 1])] * 2


@pytest.mark.parametrize("encrypts", [False, True])
def test_a_window_bounds_what_is_on_its_way_to_other_machines_and_loses_nothing(
    encrypts, monkeypatch
):
    monkeypatch.setattr(mesh_module, "MACHINE_BYTES", 4 * GRANT_BYTES)
    monkeypatch.setattr(calls, "leaves_machine", lambda _: encrypts)
    sizes, hosts, seen = [0, 5, GRANT_BYTES, 3 * GRANT_BYTES + 1, 70_000] * 2, "aabbcc", []
    message, send = (
        np.random.default_rng(0).integers(256, size=max(sizes), dtype="u1"),
        Outbox._send_some,
    )

    def sending(box, *arguments):
        count = send(box, *arguments)
        if window := box._window:
            with window._changed:
                seen.append((sum(each.outstanding() for each in window._senders), count))
        return count

    def task(mesh):
        for number, size in enumerate(sizes):
            for peer in mesh.peers:
                mesh.post(peer, ("test", number, 0), message[:3][:size], message[3:size])
        return all(
            np.array_equal(mesh.receive(peer, ("test", number, 0)), message[:size])
            for number, size in enumerate(sizes)
            for peer in mesh.peers
        )

    monkeypatch.setattr(Outbox, "_send_some", sending)
    assert on_each_rank(6, task, *[lambda *_: False] * 2, 3, hosts) == [True] * 6
    on_their_way, counts = zip(*seen, strict=True)
    assert max(counts) == GRANT_BYTES and max(on_their_way) < 4 * GRANT_BYTES and 0 in counts


def test_no_worker_of_a_large_team_talks_to_more_than_eleven_others_about_the_team():
    def task(mesh):
        gathered = mesh.gather(f"rank {mesh.rank}", str)
        shared = mesh.share(gathered, list[str])
        mesh.barrier()
        return shared, {peer for lane in mesh.lanes for peer in [*lane.inboxes, *lane.outboxes]}

    shared, partners = zip(*on_each_rank(20, task), strict=True)
    assert shared == ([f"rank {rank}" for rank in range(20)],) * 20
    assert max(map(len, partners)) <= 11


def test_what_is_posted_fails_once_the_mesh_has_ended():
    mesh = Mesh(0, ["a", "b"])
    mesh.open(lambda *_: None)
    early = mesh.post(1, ("test", 0, 0))
    mesh.end("it is over")
    for future in early, mesh.post(1, ("test", 0, 1)):
        assert isinstance(future.exception(0), MeshBroken)


@pytest.mark.parametrize("listening", [True, False])
def test_a_call_counts_as_unanswered_only_if_the_peers_machine_does_not_take_it(listening):
    """A starved worker is slow to shake hands, but its kernel isn't."""
    mesh, port = Mesh(0, ["a", "b"]), socket.create_server(("127.0.0.1", 0), backlog=0)
    with port, socket.socket() as filler:
        if not listening:
            filler.connect(port.getsockname())  # with its queue full, the kernel drops calls
        mesh.silence.start = lambda: None
        listener = Listener("127.0.0.1", "127.0.0.1", b"a secret of the mesh tests")
        listener.open_mesh(1, mesh, [listener.endpoint, Endpoint(port.getsockname(), "b")])
        mesh.post(1, ("test", 0, 0))
        outbox = mesh.bulk.outboxes[1]
        (calls := PollSelector()).register(port, EVENT_READ)
        wait_for(lambda: calls.select(0) if listening else outbox.unanswered(), "the call")
        seconds = [time.sleep(0.1) or outbox.unanswered() for _ in range(8)]
        mesh.end("the test is over")
    assert (seconds[-1] > 0.1) != listening


def test_a_late_handler_gets_every_message_even_of_the_same_tag():
    def task(mesh):
        got = []
        if mesh.rank:
            mesh.receive(0, ("last", 0, 0))
            mesh.on_message("batch", lambda _, __, message: got.extend(message.tolist()))
        else:
            for number in range(3):
                mesh.post(1, ("batch", 0, 0), np.array([number], np.uint8))
            mesh.post(1, ("last", 0, 0))
        return got

    assert on_each_rank(2, task)[1] == [0, 1, 2]
