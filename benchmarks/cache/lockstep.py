"""Runs a benchmark's clients in lockstep, as processes here or as one for each machine."""

import argparse
import importlib
import multiprocessing
import os
import random
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.cache import meetings
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.launch import local
from nearhit.cluster.options import Programs
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.resources import parse_size

ROOT = Path(__file__).resolve().parents[2]
_NICE = 10  # as a node's workers are, where all share one machine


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
    add("--port", type=int, default=9700, help="with --rank: this and the next are listened on")
    add("--group", type=int, default=32, help="with --rank: clients that meet on one machine")
    add("--stagger", type=float, default=0.03, help="seconds between ranks, to spare the registry")
    add("--stragglers", type=float, default=meetings.PATIENCE, help="seconds to wait for the last")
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
        members = [member for member in _members(self.cluster) if member.up]
        self.node = members[rank % len(members)].name if options.rank is None else None
        name = f"{options.run}-{_group(options, rank).start}"
        self._seat = meetings.Seat(self.cluster, name, rank)

    def meet(self, figures: Any = None, lead: float = 0.0) -> list[Any]:
        """Wait for the others. Rank 0 gets everyone's figures. With a `lead`, all leave at once."""
        released, gathered = self._seat.meet(figures)
        time.sleep(max(released + lead - time.time(), 0) if lead else 0)
        return gathered


def run(
    client: Callable[[Team, argparse.Namespace], Any], options: argparse.Namespace, cluster: Cluster
) -> Any:
    """Run `client` for every rank, or for `--rank`, and return what the first returns."""
    ranks = range(options.clients) if options.rank is None else [options.rank]
    group = _group(options, ranks[0])
    time.sleep(options.stagger * ranks[0])
    if ranks[0] != group.start:
        return _start(client, options, cluster.spec, options.rank)
    _members(cluster)
    home = cluster.local_member()
    host = home.agent[0] if home and options.rank is not None else "127.0.0.1"
    port = 0 if options.rank is None else options.port
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["numpy", "nearhit.cache.client"])
    with ExitStack() as stack:
        pool = stack.enter_context(ProcessPoolExecutor(len(ranks), context))
        above, patience = None, options.stragglers
        if len(group) < options.clients:
            if group.start == 0:
                hosts = range(0, options.clients, options.group)
                top = meetings.hosting(cluster, options.run, (host, port + 1), hosts, 2 * patience)
                stack.enter_context(top)
            above = meetings.Seat(cluster, options.run, group.start)
        name = f"{options.run}-{group.start}"
        stack.enter_context(meetings.hosting(cluster, name, (host, port), group, patience, above))
        futures = [pool.submit(_start, client, options, cluster.spec, rank) for rank in ranks]
        for future in as_completed(futures):
            future.result()  # raising closes the server, which ends the other clients
        return futures[0].result()


def _group(options: argparse.Namespace, rank: int) -> range:
    size = options.clients if options.rank is None else options.group
    return range(first := rank - rank % size, min(first + size, options.clients))


def _members(cluster: Cluster) -> list[Member]:
    """A process's first call reads every member's row, which a busy registry may put off."""
    for _ in range(5):
        with suppress(RegistryUnavailable):
            return cluster.members()
        time.sleep(random.uniform(1, 10))
    return cluster.members()


def _start(client: Callable[..., Any], options: argparse.Namespace, spec: str, rank: int) -> Any:
    if options.rank is None:
        os.nice(_NICE)
    return client(Team(options, spec, rank), options)
