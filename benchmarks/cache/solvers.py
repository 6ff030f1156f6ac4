"""A user's FISTA and ADMM through `cache.linear`, each in turn with no cache.

    python -m benchmarks.cache.solvers [--clients 4] [--moves 0.2] [--sockets]

Each client holds some rows of the volume, and transforms some whole planes by NUFFT. The clients
exchange those over sockets, so they may be on separate machines, with `--cluster` and `--rank`.
The times include connecting to the cache, and closing it. It needs `pip install finufft`.
"""

import argparse
import queue
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any

import numpy as np

import nearhit
from benchmarks.cache import lockstep, meetings
from examples.planes import DETAIL, STEP, Scan
from nearhit import libc
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

Operator = Callable[[np.ndarray], np.ndarray]
_WEIGHT = np.float32(1e-5)  # of TV
_PENALTY = np.float32(2e-4)  # of ADMM
_INNER = 4  # steps of ADMM's for each outer one
_NOISE = 0.05
_COUNTS = "hits_local", "hits_remote", "late"


class Ranks:
    """Sends arrays between the clients, as MPI would."""

    def __init__(self, team: lockstep.Team, run: str, stack: ExitStack) -> None:
        self.rank, self.size, cluster = team.rank, team.size, team.cluster
        self._arrived: list[queue.SimpleQueue] = [queue.SimpleQueue() for _ in range(team.size)]
        host = "127.0.0.1" if team.node else cluster.local_member().agent[0]
        server = stack.enter_context(Server(host, cluster.secret, self._receive))
        meetings.post(cluster, f"{run}-rank-{self.rank}", server.address)
        team.meet()
        self._links = {
            rank: stack.enter_context(meetings.reach(cluster, f"{run}-rank-{rank}"))
            for rank in {*range(self.size)} - {self.rank}
        }

    def send(self, rank: int, array: np.ndarray) -> None:
        if rank == self.rank:
            self._arrived[rank].put(array)
        else:
            header = self.rank, array.shape, array.dtype.str
            self._links[rank].send(header, np.ascontiguousarray(array).ravel())

    def receive(self, rank: int) -> np.ndarray:
        return self._arrived[rank].get(timeout=60)

    def all_to_all(self, arrays: list[np.ndarray]) -> list[np.ndarray]:
        for rank in np.roll(range(self.size), -self.rank).tolist():
            self.send(rank, arrays[rank])
        return [self.receive(rank) for rank in range(self.size)]

    def shifted(self, volume: np.ndarray, by: int) -> np.ndarray:
        """`np.roll` by one of the rows, which all ranks hold together."""
        edge, rolled = -(by < 0), np.roll(volume, by, 1)
        self.send((self.rank + by) % self.size, rolled[:, edge].copy())
        rolled[:, edge] = self.receive((self.rank - by) % self.size)
        return rolled

    def _receive(self, link: Connection) -> None:
        while True:
            (rank, shape, dtype), _ = link.receive(tuple[int, list[int], str])
            link.receive_into((array := np.empty(shape, dtype)).ravel())
            self._arrived[rank].put(array)


def gradient(ranks: Ranks, u: np.ndarray) -> np.ndarray:
    field = np.stack([np.roll(u, -1, 0), ranks.shifted(u, -1), np.roll(u, -1, 2)])
    return np.subtract(field, u, out=field)


def divergence(ranks: Ranks, q: np.ndarray) -> np.ndarray:
    return q.sum(0) - np.roll(q[0], 1, 0) - ranks.shifted(q[1], 1) - np.roll(q[2], 1, 2)


def shortened(q: np.ndarray, limit: np.float32) -> np.ndarray:
    return q * (limit / np.maximum(np.sqrt(np.einsum("i...,i...", q, q)), limit))


def fista(ranks: Ranks, normal: Operator, data_term: np.ndarray, calls: int) -> np.ndarray:
    """With TV by two warm-started dual steps, and no negative densities."""
    volume = ahead = np.zeros_like(data_term)
    dual, smoothing = np.zeros((3, *volume.shape), np.float32), np.zeros_like(volume)
    for k in range(calls):
        stepped = ahead - normal(ahead) + data_term
        for _ in range(2):
            dual += gradient(ranks, np.maximum(stepped + smoothing, 0) / 12)
            smoothing = divergence(ranks, dual := shortened(dual, _WEIGHT))
        last, volume = volume, np.maximum(stepped + smoothing, 0)
        ahead = volume + np.float32(k / (k + 3)) * (volume - last)
    return volume


def admm(ranks: Ranks, normal: Operator, data_term: np.ndarray, calls: int) -> np.ndarray:
    """With TV by splitting, and gradient steps."""
    volume = np.zeros_like(data_term)
    dual, target = np.zeros((2, 3, *volume.shape), np.float32)
    for _ in range(calls // _INNER):
        for _ in range(_INNER):
            pull = _PENALTY * divergence(ranks, gradient(ranks, volume) - target)
            volume = volume + (data_term - normal(volume) + pull) / (1 + 12 * _PENALTY)
        target = gradient(ranks, volume) + dual
        dual = shortened(target, _WEIGHT / _PENALTY)
        target -= 2 * dual
    return volume


def normal_operator(ranks: Ranks, scan: Scan, moves: float, transform: Callable) -> Operator:
    """On this rank's rows, given a `transform` of whole planes and their numbers."""
    owners, random = np.arange(scan.planes) % ranks.size, np.random.default_rng(0)

    def normal(rows: np.ndarray) -> np.ndarray:
        moved = random.choice(scan.planes, round(moves * scan.planes), replace=False)
        moved = moved[np.argsort(owners[moved], kind="stable")]
        owners[moved] = np.roll(owners[moved], len(moved) // 2)
        held, pieces = [owners == rank for rank in range(ranks.size)], scan.to_planes(rows)
        wholes = np.concatenate(ranks.all_to_all([pieces[each] for each in held]), 1)
        results = np.array(transform(wholes, np.flatnonzero(held[ranks.rank]).tolist()))
        returned = ranks.all_to_all(np.split(results, ranks.size, 1))
        for each, piece in zip(held, returned, strict=True):
            pieces[each] = piece
        return scan.to_volume(pieces)

    return normal


def compare(team: lockstep.Team, options: argparse.Namespace, ranks: Ranks) -> None:
    scan, spent = Scan(options.size, options.size // 4, options.views), list[float]()
    through = partial(normal_operator, ranks, scan, options.moves)

    def plane(x: np.ndarray, number: int) -> np.ndarray:
        began, y = time.perf_counter(), scan.normal(x, number)
        spent.append(time.perf_counter() - began)
        return y

    def plain(solver: Callable, _: str) -> tuple[np.ndarray, list[int]]:
        normal = through(lambda *planes: list(map(plane, *planes)))
        return solver(ranks, normal, data_term, options.iterations), [0] * len(_COUNTS)

    def cached(solver: Callable, job: str) -> tuple[np.ndarray, list[int]]:
        def transform(*planes: Any) -> list[np.ndarray]:
            results = linear.many(*planes)
            cache.next_iteration()
            return results

        settings = {"geometry": {}, "tolerance": 0.1, "iterations": options.iterations}
        with nearhit.connect(team.cluster, job=job, node=team.node, **settings) as cache:
            linear = cache.linear(plane, step=STEP, momentum=solver is fista, detail=DETAIL)
            volume = solver(ranks, through(transform), data_term, options.iterations)
            return volume, [cache.stats()[each] for each in _COUNTS]

    def timed(way: Callable, *arguments: Any) -> tuple[np.ndarray, list[float]]:
        team.meet()
        spent.clear()
        began, (volume, counts) = time.perf_counter(), way(*arguments)
        return volume, [time.perf_counter() - began, sum(spent), *counts]

    for number in range(scan.planes):  # makes its plan
        scan.normal(np.zeros((scan.n, scan.n), np.complex64), number)
    rows = np.split(scan.board(), ranks.size, 1)[ranks.rank]
    noise = _NOISE * np.random.default_rng(ranks.rank).standard_normal(rows.shape, np.float32)
    data_term = through(lambda *planes: list(map(scan.normal, *planes)))(rows + noise)
    for run, name in enumerate(options.solvers * options.repeats):
        arguments = globals()[name], f"{options.run}-{run}"
        (exact, before), (volume, after) = timed(plain, *arguments), timed(cached, *arguments)
        error = volume - exact
        sizes = map(float, (np.vdot(error, error), np.vdot(exact, exact), np.abs(error).max()))
        if everyone := team.meet([*before[:2], *after, *sizes]):
            report(name, np.array(everyone), scan.planes * options.iterations)


def report(name: str, figures: np.ndarray, calls: int) -> None:
    exact_seconds, _, seconds, *_, largest = figures.max(0)
    total, planes, _, _, *counts, error, size, _ = figures.sum(0)
    print(
        f"{name}: {exact_seconds:.1f} s, cached {seconds:.1f} s: {exact_seconds / seconds:.2f}x;",
        *(f"{each} {count / calls:.1%}," for each, count in zip(_COUNTS, counts, strict=True)),
        f"drift {np.sqrt(error / size):.3%}, at most {largest / DETAIL:.1%} of the detail;",
        f"a plane takes {planes / calls * 1e3:.1f} ms, and all {planes / total:.0%} of the time",
        flush=True,
    )


def client(team: lockstep.Team, options: argparse.Namespace) -> None:
    libc.keep_freed_arrays()
    with ExitStack() as stack:
        compare(team, options, Ranks(team, options.run, stack))


def main() -> None:
    parser = lockstep.parser(__doc__, clients=4, nodes=4)
    add = parser.add_argument
    add("--solvers", nargs="+", choices=["fista", "admm"], default=["fista", "admm"])
    add("--size", type=int, default=256, help="a multiple of the number of clients")
    add("--views", type=int, default=0, help="by default as many as the size")
    add("--iterations", type=int, default=80, help="calls of the operator")
    add("--moves", type=float, default=0.0, help="share of planes that move in each")
    add("--repeats", type=int, default=1)
    options = parser.parse_args()
    with lockstep.cluster_for(options) as cluster:
        lockstep.run(client, options, cluster)


if __name__ == "__main__":
    main()
