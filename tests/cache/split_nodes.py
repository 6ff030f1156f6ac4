"""Nodes that solve one split problem."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from tests.cache.thread_groups import Threads

PLANES, NY, NX = 9, 20, 126
CUTS = (0, 7, 7, 8, NY)
RNG = np.random.default_rng(0)
MATRIX = np.linalg.qr(RNG.standard_normal((PLANES, PLANES)))[0].astype("f4")
MIXING = np.linalg.qr(RNG.standard_normal((NY, NY)))[0]
# Each location's operator mixes all rows, so its result needs every node's piece.
OPERATORS = [
    (MIXING * np.geomspace(1, 0.01, NY) @ MIXING.T / (1 + p / 3)).astype("f4")
    for p in range(PLANES)
]


class Node(Threads):
    """A member of a group, with the exchange. It counts the bytes that it hands in."""

    sent = 0

    def exchange(self, locations, source, work, target):
        self._board[self.rank] = source, target
        self._barrier.wait()
        for p in locations:
            self.sent += source[p].nbytes
            if p % self.size == self.rank:
                joined = np.concatenate([theirs[p] for theirs, _ in self._board])
                apart = np.empty((NY, *target.shape[2:]), target.dtype)
                result = joined if target is source else apart
                work(p, joined, result)
                for (_, theirs), part in zip(
                    self._board, np.split(result, CUTS[1:-1]), strict=True
                ):
                    theirs[p] = part
        self._barrier.wait()


def on_nodes(work):
    board, barrier = [None] * (len(CUTS) - 1), threading.Barrier(len(CUTS) - 1, timeout=30)
    with ThreadPoolExecutor(len(board)) as pool:
        groups = [Node(rank, board, barrier) for rank in range(len(board))]
        return list(pool.map(work, groups, map(slice, CUTS, CUTS[1:])))


def fista(normal, data, _):
    x = v = np.zeros_like(data)
    for i in range(80):
        new = np.maximum(v - normal(v) + data, 0)
        x, v = new, new + i / (i + 3) * (new - x)
    return x


def distance(a, b):
    return np.linalg.norm(a - b) / np.linalg.norm(b)
