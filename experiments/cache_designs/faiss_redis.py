"""Faiss for the keys and Redis for the values, as in the published system, with our interface.

    pip install '.[compare]'       and Debian's redis-server
    python -m benchmarks.cache.burst --service experiments.cache_designs.faiss_redis:running \
        --designs nearhit:connect experiments.cache_designs.faiss_redis:faiss_redis

It uses the same keys and distance, so it finds the same matches. In its favour, it batches both
round trips, has as many index processes as the cache has, and has no checksum and no deadline.
"""

import asyncio
import multiprocessing
import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, Self

import msgspec
import numpy as np
import redis
import uvloop

from nearhit.cache.keys.key import Sketch
from nearhit.cluster.handle import Cluster
from nearhit.wire.connection import Connection
from nearhit.wire.stream import FrameProtocol

_RECORD = "benchmark/faiss-redis"
_LARGE = 2048  # keys at which a scope changes from an exact scan to an inverted file
_LISTS, _PROBES = 64, 1
_WIDTH = 512


def _serve_index(spec: str, number: int, redis_port: int) -> None:
    import faiss

    cluster = Cluster.open(spec)
    indexes: dict[str, Any] = {}

    def add(scope: str, key: np.ndarray, name: int) -> None:
        index = indexes.get(scope) or faiss.index_factory(_WIDTH, "IDMap,Flat")
        if index.ntotal == _LARGE:
            keys, names = index.index.reconstruct_n(0, _LARGE), faiss.vector_to_array(index.id_map)
            index = faiss.index_factory(_WIDTH, f"IVF{_LISTS},Flat")
            index.cp.min_points_per_centroid, index.nprobe = 1, _PROBES
            index.train(keys)
            index.add_with_ids(keys, names)
        index.add_with_ids(key, np.array([name]))
        indexes[scope] = index

    class Session(FrameProtocol):
        def frame_received(self, header: tuple[str, int | None], payload: memoryview) -> None:
            scope, name = header
            keys = np.frombuffer(payload, np.float32).reshape(-1, _WIDTH)
            if name is not None:
                add(scope, keys, name)
            elif scope in indexes:
                self.send([each.ravel().tolist() for each in indexes[scope].search(keys, 1)])
            else:
                self.send([[], []])

    async def serve() -> None:
        server = await asyncio.get_running_loop().create_server(
            lambda: Session(cluster.secret, tuple[str, int | None]), "127.0.0.1", 0
        )
        ports = server.sockets[0].getsockname()[1], redis_port
        cluster.registry.post(f"{_RECORD}/{number}", msgspec.msgpack.encode(ports))
        await server.serve_forever()

    uvloop.run(serve())


@contextmanager
def running(cluster: Cluster) -> Iterator[None]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = ["redis-server", "--bind", "127.0.0.1", "--port", str(port), "--save", ""]
    command += ["--maxmemory", "32gb", "--maxmemory-policy", "allkeys-lru"]
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        values = stack.enter_context(
            subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL)
        )
        stack.callback(values.kill)
        for number in range(len(cluster.members())):
            index = multiprocessing.get_context("spawn").Process(
                target=_serve_index, args=(cluster.spec, number, port)
            )
            index.start()
            stack.callback(index.kill)
            while not cluster.registry.peek(f"{_RECORD}/{number}"):
                if not index.is_alive():
                    raise RuntimeError("a Faiss server did not start")
                time.sleep(0.02)
        yield


class Client:
    """Both the cache and its one operator. Results are flat float32 arrays."""

    def __init__(self, spec: str, job: str, tolerance: float, replicate: bool) -> None:
        cluster = Cluster.open(spec)
        records = (f"{_RECORD}/{number}" for number in range(len(cluster.members())))
        ports = [msgspec.msgpack.decode(cluster.registry.peek(record)) for record in records]
        self._indexes = [Connection.open(("127.0.0.1", p), cluster.secret, 60) for p, _ in ports]
        self._values = redis.Redis("127.0.0.1", ports[0][1], socket_timeout=60)
        self._values.ping()
        self._job, self._tolerance, self._sketch = job, tolerance, Sketch(0)
        self._replicate = replicate
        self._hits = 0

    def operator(self, name: str, *declared: object) -> Self:
        return self

    def put(self, x: np.ndarray, y: np.ndarray, location: int) -> None:
        name, key = random.getrandbits(63), self._sketch.encode(x, self._tolerance, None).key
        self._values.set(name, y.data.cast("B"))
        for index in self._indexes if self._replicate else [self._index_of(location)]:
            index.send((f"{self._job}/{location}", name), key)

    def lookup(self, x: np.ndarray, location: int) -> np.ndarray | None:
        return self.lookup_many([x], [location])[0]

    def lookup_many(self, xs: Sequence[np.ndarray], locations: Sequence[int]) -> list:
        (location,) = set(locations)
        encoded = [self._sketch.encode(x, self._tolerance, None) for x in xs]
        index = self._index_of(os.getpid() if self._replicate else location)
        index.send((f"{self._job}/{location}", None), np.array([x.key for x in encoded]))
        (squares, names), _ = index.receive(tuple[list[float], list[int]])
        rows = [row for row, square in enumerate(squares) if square <= encoded[row].radius ** 2]
        values = self._values.mget([names[row] for row in rows]) if rows else []
        results: list = [None] * len(xs)
        for row, value in zip(rows, values, strict=True):
            if value is not None:
                results[row] = np.frombuffer(value, np.float32)
                self._hits += 1
        return results

    def stats(self) -> dict[str, int]:
        return {"late": 0, "hits_remote": self._hits}

    def flush(self, timeout: float = 0.0) -> None:
        for index in self._indexes:  # an answer shows that what was sent before has been added
            index.send(("", None), bytes(4 * _WIDTH))
            index.receive(list)

    def next_iteration(self) -> None:
        """It knows nothing of iterations."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for link in (*self._indexes, self._values):
            link.close()

    def _index_of(self, number: int) -> Connection:
        return self._indexes[number % len(self._indexes)]


def faiss_redis(spec: str, *, job: str, tolerance: float, **_: object) -> Client:
    """Scopes are shared out over the Faiss processes."""
    return Client(spec, job, tolerance, replicate=False)


def faiss_redis_replicated(spec: str, *, job: str, tolerance: float, **_: object) -> Client:
    """Every Faiss process holds every scope, which suits a burst on one of them."""
    return Client(spec, job, tolerance, replicate=True)
