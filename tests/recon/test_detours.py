"""Messages to neighbours by way of other nodes."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from nearhit.recon.comm.detours import Detours, slow_pairs
from nearhit.recon.comm.mesh import MeshBroken
from tests.recon.test_mesh import on_each_rank


def message(source, target, size):
    return np.random.default_rng([source, target]).integers(0, 256, size, np.uint8)


@pytest.mark.parametrize(("nodes", "size"), [(2, 100), (3, 1), (4, 1001), (12, 70_001)])
def test_every_message_arrives_whole_and_no_node_relays_much_more_than_it_sends(nodes, size):
    def task(mesh):
        with ThreadPoolExecutor(1) as relaying:
            detours, call = Detours(mesh, relaying), mesh.next_call()
            detours.slow = set(range(nodes))
            peers = [peer for peer in mesh.peers if abs(peer - mesh.rank) == 1]
            mesh.barrier()
            for peer in peers:
                detours.post(peer, call, message(mesh.rank, peer, size))
            arrived = {peer: detours.receive(peer, call) for peer in peers}
            mesh.barrier()
        return arrived, mesh.bytes_sent

    for rank, (arrived, sent) in enumerate(on_each_rank(nodes, task)):
        assert sent < 4.5 * size + 50
        for peer, found in arrived.items():
            np.testing.assert_array_equal(found, message(peer, rank, size))


@pytest.mark.parametrize(
    ("straight", "around", "slow"),
    [
        ([1, 1, 1], [2, 2, 2], set()),  # only each node's link is limited
        ([1, 4, 4], [6, 7, 7], set()),  # one node's is slow
        ([1, 2.2, 1], [2, 2, 2], set()),  # too close to call
        ([0.9, 4, 1.5], [2, 2, 2], {1, 2}),
        ([5, 5, 5], [2, 2, 2], {0, 1, 2}),  # every connection is slow
    ],
)
def test_detours_are_taken_only_where_they_are_faster(straight, around, slow):
    assert slow_pairs(np.array(straight), np.array(around)) == slow


def test_the_nodes_agree_on_the_slow_pair():
    def task(mesh):
        post, link = mesh.post, ThreadPoolExecutor(1)

        def slowly(peer, tag, *payload):
            if {mesh.rank, peer} != {1, 2}:
                return post(peer, tag, *payload)
            link.submit(time.sleep, sum(part.nbytes for part in payload) / 2e6)
            return link.submit(post, peer, tag, *payload)

        mesh.post = slowly
        with ThreadPoolExecutor(2) as relaying:
            detours = Detours(mesh, relaying)
            detours.choose(1 << 20)
        return detours.slow

    first, *others = on_each_rank(8, task)
    assert 1 in first
    assert others == [first] * 7


def test_a_lost_relay_ends_the_wait():
    def task(mesh):
        with ThreadPoolExecutor(1) as relaying:
            detours = Detours(mesh, relaying)
            detours.slow = {0}
            if mesh.rank == 2:
                return mesh.end("gone")
            with pytest.raises(MeshBroken):
                detours.post(1 - mesh.rank, 0, np.zeros(100))
                detours.receive(1 - mesh.rank, 0)
        return "raised"

    assert on_each_rank(3, task) == ["raised", "raised", None]
