"""Runs a benchmark's clients in lockstep, as processes here or as one for each machine."""

import argparse
import importlib
import multiprocessing
import os
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.options import Programs
from nearhit.cluster.resources import parse_size
from nearhit.wire import WireError
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

ROOT = Path(__file__).resolve().parents[2]
_PATIENCE = 600.0
_NICE = 10  # as a node's workers are


def parser(description: str, clients: int = 64, nodes: int = 8) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = options.add_argument
    add("--clients", type=int, default=clients)
    add("--nodes", type=int, default=nodes, help="of the private cluster")
    add("--cache-memory", type=parse_size, default="4G", help="of each of its nodes")
    add("--sockets", action="store_true", help="reach other nodes as if on other machines")
    add("--touch", type=parse_size, default=0, help="memory to touch first, on a lazy VM")
    add("--cluster", help="use this running cluster, a folder or an etcd URL")
    add("--rank", type=int, help="be only this client; start one on each machine")
    add("--run", default=str(os.getpid()), help="with --rank: a new name, the same for all")
    add("--port", type=int, default=0, help="with --rank: where rank 0 listens for the others")
    add("--stragglers", type=float, default=_PATIENCE, help="seconds to wait for the last client")
    return options


def load(name: str) -> Any:
    """The object called `module:attribute`."""
    module, attribute = name.split(":")
    return getattr(importlib.import_module(module), attribute)


@contextmanager
def cluster_for(options: argparse.Namespace, cache: str = Programs().cache) -> Iterator[Cluster]:
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.getenv("PYTHONPATH"), str(ROOT)]))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda _: np.ones(1 << 25), range(options.touch >> 28)))
    if options.sockets:
        os.environ[SOCKETS_ONLY_VARIABLE] = "1"
    if options.cluster:
        yield Cluster.open(options.cluster)
        return
    programs = Programs(cache=cache)
    with (
        tempfile.TemporaryDirectory() as folder,
        local.private(folder, options.nodes, None, options.cache_memory, programs=programs) as up,
    ):
        yield up


class Team:
    """One client's place among the others."""

    def __init__(self, options: argparse.Namespace, spec: str, rank: int) -> None:
        self.rank, self.size, self.cluster = rank, options.clients, Cluster.open(spec)
        members = [member for member in self.cluster.members() if member.up]
        self.node = members[rank % len(members)].name if options.rank is None else None
        deadline = time.monotonic() + _PATIENCE
        while not (posted := self.cluster.registry.peek(f"benchmark/{options.run}")):
            if time.monotonic() > deadline:
                raise TimeoutError("rank 0 has not started")
            time.sleep(0.5)
        self._link = Connection.open(msgspec.msgpack.decode(posted), self.cluster.secret, _PATIENCE)
        self._round = 0

    def meet(self, figures: Any = None, lead: float = 0.0) -> list[Any]:
        """Wait for the others. Rank 0 gets everyone's figures. With a `lead`, all leave at once."""
        self._round += 1
        self._link.send((self._round, self.rank, figures))
        (released, gathered), _ = self._link.receive(tuple[float, list[Any]])
        time.sleep(max(released + lead - time.time(), 0) if lead else 0)
        return gathered


def run(
    client: Callable[[Team, argparse.Namespace], Any], options: argparse.Namespace, cluster: Cluster
) -> Any:
    """Run `client` for every rank, or for `--rank`, and return what rank 0 returns."""
    if options.rank:
        return _start(client, options, cluster.spec, options.rank)
    home = cluster.local_member()
    host = home.agent[0] if home and options.rank is not None else "127.0.0.1"
    meetings = _Meetings(options.clients, options.stragglers)
    ranks = range(options.clients if options.rank is None else 1)
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["numpy", "nearhit.cache.client"])
    with (
        ProcessPoolExecutor(len(ranks), context) as pool,
        Server(host, cluster.secret, meetings.serve, options.port) as server,
    ):
        cluster.registry.post(f"benchmark/{options.run}", msgspec.msgpack.encode(server.address))
        futures = [pool.submit(_start, client, options, cluster.spec, rank) for rank in ranks]
        while not all(future.done() for future in futures):
            time.sleep(0.2)
            for future in futures:
                if future.done():
                    future.result()  # raising closes the server, which ends the other clients
        return futures[0].result()


def _start(client: Callable[..., Any], options: argparse.Namespace, spec: str, rank: int) -> Any:
    os.nice(_NICE)
    return client(Team(options, spec, rank), options)


class _Meetings:
    """A barrier that goes on without clients that have died or keep the others waiting."""

    def __init__(self, size: int, patience: float) -> None:
        self._expected = set(range(size))
        self._patience = patience
        self._lock = threading.Lock()
        self._arrived: dict[int, tuple[Connection, Any]] = {}
        self._round = 1
        self._timer: threading.Timer | None = None

    def serve(self, link: Connection) -> None:
        rank = None
        try:
            while True:
                (number, rank, figures), _ = link.receive(tuple[int, int, Any])
                self._arrive(link, number, rank, figures)
        finally:
            with self._lock:
                self._expected.discard(rank)
                if self._arrived and self._expected <= self._arrived.keys():
                    self._release()

    def _arrive(self, link: Connection, number: int, rank: int, figures: Any) -> None:
        with self._lock:
            if number < self._round:
                link.send((0.0, []))
                return
            self._expected.add(rank)
            self._arrived[rank] = link, figures
            if self._expected <= self._arrived.keys():
                self._release()
            elif self._timer is None and len(self._arrived) > 0.9 * len(self._expected):
                self._timer = threading.Timer(self._patience, self._give_up, [number])
                self._timer.daemon = True
                self._timer.start()

    def _give_up(self, number: int) -> None:
        with self._lock:
            if number == self._round:
                self._expected &= self._arrived.keys()
                self._release()

    def _release(self) -> None:
        now, gathered = time.time(), [figures for _, figures in self._arrived.values()]
        for rank, (link, _) in self._arrived.items():
            with suppress(WireError):
                link.send((now, gathered if rank == 0 else []))
        if self._timer is not None:
            self._timer.cancel()
        self._arrived, self._timer = {}, None
        self._round += 1
