"""Starting and stopping a cluster on this machine."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

from nearhit.cluster import control, data_folder, home, resources, roster
from nearhit.cluster.data_folder import ClusterBusy
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launching import Launch
from nearhit.cluster.options import NodeOptions, Plan, Programs
from nearhit.errors import NearhitError

__all__ = ["ClusterBusy", "down", "private", "remove", "starting", "up"]

MOST_NODES = 4096
_STOP_TIMEOUT = 60.0
_POLITE = 5.0  # seconds that `down` gives a node before it is killed

Place = str | os.PathLike[str]


def up(
    folder: Place,
    nodes: int,
    cache_nodes: int = 0,
    memory: int | None = None,
    cache_memory: int | None = None,
    programs: Programs | None = None,
) -> Cluster:
    """Start those of node0, node1, ... and cache0, cache1, ... that are not running already."""
    wanted = _local_nodes(folder, nodes, cache_nodes, memory, cache_memory, programs)
    cluster, path = open_folder(folder)
    busy = f"a running command has a private cluster in {path}"
    rival = f"another `nearhit cluster up` is starting nodes in {path}"
    with (
        data_folder.lock(path / "lock", busy, shared=True, patience=2.0) as lock,
        data_folder.lock(path / "starting", rival, patience=_STOP_TIMEOUT),
    ):
        if missing := [node for node in wanted if not data_folder.in_use(Path(node.data_dir))]:
            launcher = Launch(Plan(cluster.spec, missing, None), lock)
            launcher.wait_until_ready()
            launcher.detach()
    return cluster


@contextmanager
def private(folder: Place, nodes: int, *limits: int | None, **options: Any) -> Iterator[Cluster]:
    """`starting`, with the same arguments, entered once the nodes are ready."""
    with starting(folder, nodes, *limits, **options) as ready:
        yield ready()


@contextmanager
def starting(
    folder: Place,
    nodes: int,
    memory: int | None = None,
    cache_memory: int | None = None,
    *,
    cache_nodes: int = 0,
    programs: Programs | None = None,
) -> Iterator[Callable[[], Cluster]]:
    """A cluster that ends with the block or with this process, however that ends.

    It enters at once, with a function that waits until the nodes are ready. Ctrl-C and SIGTERM do
    not stop the nodes, so the caller can save first. Data folders stay.
    """
    wanted = _local_nodes(folder, nodes, cache_nodes, memory, cache_memory, programs)
    cluster, path = open_folder(folder)

    def ready() -> Cluster:
        launcher.wait_until_ready()
        return cluster

    with take_over(cluster, path) as lock, tied_nodes(cluster, wanted, lock) as launcher:
        yield ready


def remove(folder: Place) -> None:
    """Delete a stopped cluster with its saved state, and nothing else that is in the folder."""
    path = Path(folder).expanduser().resolve()
    if home.holds_cluster(path):
        with _exclusive(path):
            if any(data_folder.in_use(node, _POLITE) for node in path.glob("nodes/*/")):
                raise ClusterBusy(f"a node is still running in {path}")
            home.clear(path)


def down(place: Place) -> int:
    """Stop every node, on any machine, and return how many were up. Saved state stays."""
    from nearhit.cluster import local  # psutil would slow every start

    cluster = Cluster.open(place)
    members = cluster.members()
    processes = local.processes_of(members)
    if members:
        cluster.registry.publish(roster.stopped(members))
    control.wake([member for member in members if member.up], cluster.secret, timeout=2.0)
    for process in local.wait_for(processes, _POLITE):  # paused or stuck
        local.kill(process)
    for process in local.wait_for(processes, _STOP_TIMEOUT):
        raise NearhitError(f"process {process.pid} of the cluster does not end, even when killed")
    return sum(member.up for member in members)


def open_folder(folder: Place) -> tuple[Cluster, Path]:
    if os.fspath(folder).startswith("etcd:"):
        raise NearhitError("a cluster in etcd is started with `nearhit node` on each machine")
    cluster = Cluster.open(folder, create=True)
    return cluster, Path(cluster.spec)


@contextmanager
def take_over(cluster: Cluster, path: Path) -> Iterator[BinaryIO]:
    """Lock a folder for one command, and strike out the nodes and jobs that the last one left."""
    with _exclusive(path) as lock:
        view = cluster.roster.refresh()
        rows = roster.stopped(m for m in view.members.values() if m.life not in view.stopped)
        for job in view.jobs:
            rows |= roster.job_state(job, active=False)
        if rows:
            cluster.registry.publish(rows)
        yield lock


@contextmanager
def tied_nodes(
    cluster: Cluster, nodes: list[NodeOptions], lock: BinaryIO | None
) -> Iterator[Launch]:
    """Start nodes that run for as long as the block and this process last."""
    # Under a memory limit the agent and the cache process stay as small as they can be.
    preload = all(node.memory is None and not node.cache_only for node in nodes)
    launcher = Launch(Plan(cluster.spec, nodes, os.getpid(), preload), lock)
    try:
        yield launcher
    finally:
        launcher.dismiss()


def _exclusive(path: Path) -> BinaryIO:
    busy = f"another nearhit command or a running cluster is using {path}"
    return data_folder.lock(path / "lock", busy, patience=3.0)


def _local_nodes(
    folder: Place,
    nodes: int,
    cache_nodes: int,
    memory: int | None,
    cache_memory: int | None,
    programs: Programs | None,
) -> list[NodeOptions]:
    if min(nodes, cache_nodes) < 0 or not 0 < nodes + cache_nodes <= MOST_NODES:
        raise NearhitError(f"one machine runs from 1 to {MOST_NODES} nodes")
    cache_memory = resources.choose_cache_memory(cache_memory, memory, nodes + cache_nodes)
    shares = resources.share_cores(resources.machine_cores(), nodes)
    kinds = [(f"node{index}", cores, False) for index, cores in enumerate(shares)]
    kinds += [(f"cache{index}", 1, True) for index in range(cache_nodes)]
    data = Path(folder).expanduser().resolve() / "nodes"
    return [
        NodeOptions(
            name=name,
            data_dir=str(data / name),
            cores=cores,
            memory=memory,
            cache_memory=cache_memory,
            cache_only=cache_only,
            programs=programs or Programs(),
        )
        for name, cores, cache_only in kinds
    ]
