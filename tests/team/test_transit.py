"""Whose link the connections' time in transit is put down to."""

import time

import numpy as np
import pytest

from nearhit.team.transit import share_lost, share_out
from tests.team.ranks import on_each_rank


@pytest.mark.parametrize("end", [0, 1], ids=["sending", "receiving"])
def test_only_the_slow_end_of_a_connection_is_blamed(end):
    def seconds(rank):
        return {peer: 1.0 * ((rank, peer)[end] == 2) for peer in range(5) if peer != rank}

    expected = np.zeros((2, 5))
    expected[end, 2] = 1
    np.testing.assert_allclose(sum(share_out(seconds(n), n, 5) for n in range(5)), expected)


@pytest.mark.parametrize(("needless", "lost"), [(0, 0.04), (1, 0.03), (4, 0), (5, 0)])
def test_a_repeat_that_the_peer_got_twice_is_no_loss(needless, lost):
    assert share_lost(4, 1000, 40, needless) == pytest.approx(lost)


def test_the_kernel_counts_the_time_but_not_that_of_a_reader_that_is_behind():
    def task(mesh):
        mesh.on("pause", lambda *_: time.sleep(1))
        mesh.on("load", lambda *_: None)
        mesh.barrier()
        began, seconds = time.monotonic(), None
        if mesh.rank == 0:
            for kind in ["pause", *["load"] * 20]:
                mesh.send(1, (kind, 0, 0), np.zeros(16 << 20, np.uint8))
            seconds = mesh.bulk.outboxes[1].seconds_in_transit(), time.monotonic() - began
        mesh.barrier()
        return seconds

    in_transit, whole = on_each_rank(2, task)[0]
    assert 0 < in_transit < whole - 0.5
