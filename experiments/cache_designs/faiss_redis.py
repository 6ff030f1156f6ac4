"""One Faiss index and one Redis server, as in the published system, behind the cache's interface.

    pip install '.[compare]'       and Debian's redis-server
    python -m benchmarks.cache.burst --service experiments.cache_designs.faiss_redis:running \
        --designs nearhit:connect experiments.cache_designs.faiss_redis:faiss_redis

It uses the same keys and distance, so it finds the same matches. In its favour, it batches both
round trips, searches on as many cores as there are clients, and has no checksum and no deadline.
"""

import multiprocessing
import os
import socket
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, Self

import msgspec
import numpy as np
import redis

from nearhit.cache.key import Sketch
from nearhit.cluster.handle import Cluster
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

_RECORD = "benchmark/faiss-redis"
_LARGE = 2048  # keys at which a scope changes from an exact scan to an inverted file
_LISTS, _PROBES = 64, 1
_WIDTH = 512


def _serve_index(spec: str, redis_port: int) -> None:
    import faiss

    cluster = Cluster.open(spec)
    indexes: dict[str, Any] = {}
    writing = threading.Lock()

    def add(scope: str, key: np.ndarray) -> int:
        with writing:
            index = indexes.get(scope) or faiss.IndexFlatL2(_WIDTH)
            if index.ntotal < _LARGE:  # copied, as Faiss cannot add during a search
                index = faiss.clone_index(index) if index.ntotal < 256 else index
            elif isinstance(index, faiss.IndexFlat):
                keys = index.reconstruct_n(0, index.ntotal)
                index = faiss.index_factory(_WIDTH, f"IVF{_LISTS},Flat")
                index.cp.min_points_per_centroid, index.nprobe = 1, _PROBES
                index.train(keys)
                index.add(keys)
            index.add(key)
            indexes[scope] = index
            return index.ntotal - 1

    def handle(link: Connection) -> None:
        while True:
            (adding, scopes), _ = link.receive(tuple[bool, list[str]])
            keys = np.frombuffer(link.receive_bytes(), np.float32).reshape(len(scopes), _WIDTH)
            if adding:
                link.send(add(scopes[0], keys))
                continue
            rows_of, answers = defaultdict(list), [(np.inf, -1)] * len(scopes)
            for row, scope in enumerate(scopes):
                rows_of[scope].append(row)
            for scope in rows_of.keys() & indexes.keys():
                squares, ids = indexes[scope].search(keys[rows_of[scope]], 1)
                for row, square, found in zip(rows_of[scope], squares, ids, strict=True):
                    answers[row] = float(square[0]), int(found[0])
            link.send(answers)

    server = Server("127.0.0.1", cluster.secret, handle)
    cluster.registry.post(_RECORD, msgspec.msgpack.encode((server.address, redis_port)))
    threading.Event().wait()


@contextmanager
def running(cluster: Cluster) -> Iterator[None]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    threads = min(len(os.sched_getaffinity(0)), 8)
    command = ["redis-server", "--bind", "127.0.0.1", "--port", str(port), "--save", ""]
    command += ["--maxmemory", "32gb", "--maxmemory-policy", "allkeys-lru"]
    command += ["--io-threads", str(threads if threads > 4 else 1)]
    index = multiprocessing.get_context("spawn").Process(
        target=_serve_index, args=(cluster.spec, port)
    )
    with (
        tempfile.TemporaryDirectory() as folder,
        subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL) as values,
    ):
        index.start()
        try:
            while not cluster.registry.peek(_RECORD):
                if not index.is_alive():
                    raise RuntimeError("the Faiss server did not start")
                time.sleep(0.1)
            yield
        finally:
            index.kill()
            values.kill()
            with suppress(ValueError):
                index.join()


class Client:
    """Both the cache and its one operator. Results are flat float32 arrays."""

    def __init__(self, spec: str, job: str, tolerance: float) -> None:
        cluster = Cluster.open(spec)
        address, port = msgspec.msgpack.decode(cluster.registry.peek(_RECORD))
        self._index = Connection.open(tuple(address), cluster.secret, 60)
        self._values = redis.Redis("127.0.0.1", port, socket_timeout=60)
        self._values.ping()
        self._job, self._tolerance, self._sketch = job, tolerance, Sketch(0)
        self._hits = 0

    def operator(self, name: str, per_location: bool = True) -> Self:
        return self

    def put(self, x: np.ndarray, y: np.ndarray, location: int) -> None:
        scope = f"{self._job}/{location}"
        self._index.send((True, [scope]), self._sketch.encode(x, self._tolerance, None).key)
        self._values.set(f"{scope}/{self._index.receive(int)[0]}", y.data.cast("B"))

    def lookup(self, x: np.ndarray, location: int) -> np.ndarray | None:
        return self.lookup_many([x], [location])[0]

    def lookup_many(self, xs: Sequence[np.ndarray], locations: Sequence[int]) -> list:
        encoded = [self._sketch.encode(x, self._tolerance, None) for x in xs]
        scopes = [f"{self._job}/{location}" for location in locations]
        self._index.send((False, scopes), np.array([x.key for x in encoded]))
        nearest, _ = self._index.receive(list[tuple[float, int]])
        rows = [i for i, (square, _) in enumerate(nearest) if square <= encoded[i].radius ** 2]
        values = self._values.mget([f"{scopes[i]}/{nearest[i][1]}" for i in rows]) if rows else []
        results: list = [None] * len(xs)
        for row, value in zip(rows, values, strict=True):
            if value is not None:
                results[row] = np.frombuffer(value, np.float32)
                self._hits += 1
        return results

    def stats(self) -> dict[str, int]:
        return {"late": 0, "hits_remote": self._hits}

    def flush(self, timeout: float = 0.0) -> None:
        """Puts are visible at once."""

    def next_iteration(self) -> None:
        """It knows nothing of iterations."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._index.close()
        self._values.close()


def faiss_redis(spec: str, *, job: str, tolerance: float, **_: object) -> Client:
    return Client(spec, job, tolerance)
