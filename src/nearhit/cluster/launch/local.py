"""Starting and stopping a cluster on this machine."""

import fcntl
import os
import re
import select
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from nearhit.cluster import cluster_folder, data_folder, resources
from nearhit.cluster.agent import children
from nearhit.cluster.data_folder import ClusterBusy
from nearhit.cluster.disk import nfs
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.launch import local_disks
from nearhit.cluster.launch.local_disks import take_over_saves
from nearhit.cluster.membership import control, roster
from nearhit.cluster.options import NodeOptions, Plan, Programs
from nearhit.cluster.registry import etcd_url
from nearhit.cluster.registry.base import ForeignRows, RegistryUnavailable
from nearhit.errors import NearhitError

__all__ = ["ClusterBusy", "NodesFailed", "down", "private", "remove", "starting", "up"]

MOST_NODES = 4096
_FULL_NODES_A_CORE = 8
_FULL_NODES_ANYWHERE = 128  # allowed however few the cores are
_FULL_NODE_BYTES = 48 << 20  # an agent, a cache process and a waiting worker
_CACHE_NODE_BYTES = 12 << 20
_START_TIMEOUT = 600.0  # the launcher gives up long before, unless it is stuck itself
_STOP_TIMEOUT = 60.0
_POLITE = 5.0  # seconds that `down` gives a node before it is killed

Place = str | os.PathLike[str]


class NodesFailed(NearhitError):
    """Nodes or workers did not run. The message points to logs, which must therefore be kept."""


class Launch:
    """A running `launch_process` and the nodes that it starts, as seen by whoever asked for them.

    They inherit `lock`, so it is held until the last of them has died.
    """

    def __init__(self, plan: Plan, lock: BinaryIO | None) -> None:
        self._log = Path(plan.cluster, "cluster.log")
        self._ready = False
        held = nullcontext() if plan.parent is None else children.signals_held()
        with open(self._log, "ab") as output, held:
            self._process = subprocess.Popen(
                children.python("nearhit.cluster.launch.process"),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=output,
                env=os.environ | children.ONE_BLAS_THREAD,
                pass_fds=[lock.fileno()] if lock else [],
                start_new_session=True,
            )
        self._tell(msgspec.json.encode(plan))

    def wait_until_ready(self) -> None:
        if self._ready:
            return
        answers = self._process.stdout
        assert answers
        answered = select.poll()
        answered.register(answers, select.POLLIN)
        try:
            if not answered.poll(_START_TIMEOUT * 1000) or not (line := answers.readline()):
                raise NodesFailed(f"the nodes' launcher failed; see {self._log}")
            if error := msgspec.json.decode(line, type=str | None):
                raise NodesFailed(f"{error} (the nodes' log is {self._log})")
        except BaseException:
            self.dismiss()
            raise
        self._ready = True

    def detach(self) -> None:
        """Let the nodes stay, and reap the launcher if it ends while this process lives."""
        threading.Thread(target=self._process.communicate, daemon=True).start()

    def dismiss(self) -> None:
        """End the nodes, and wait until they are gone."""
        if self._process.returncode is not None:
            return
        self._tell(b"")  # closing its input is not enough if a fork of this process holds that
        try:
            self._process.communicate(timeout=_STOP_TIMEOUT)
        except subprocess.TimeoutExpired:
            os.killpg(self._process.pid, signal.SIGKILL)

    def _tell(self, line: bytes) -> None:
        assert self._process.stdin
        with suppress(BrokenPipeError):
            self._process.stdin.write(line + b"\n")
            self._process.stdin.flush()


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
    conflict = f"another `nearhit cluster up` is starting nodes in {path}"
    with (
        data_folder.lock(path / "lock", busy, shared=True, patience=2.0) as lock,
        data_folder.lock(path / "starting", conflict, patience=_STOP_TIMEOUT),
    ):
        cluster_folder.mark_standing(path)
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
    solving: int | None = None,
) -> Iterator[Callable[[], Cluster]]:
    """A cluster that ends with the block or with this process, however that ends.

    It enters at once, with a function that waits until the nodes are ready. Ctrl-C and SIGTERM do
    not stop the nodes, so the caller can save first. Data folders stay.
    If only so many nodes are `solving` at a time, each gets that share of the cores.
    """
    wanted = _local_nodes(folder, nodes, cache_nodes, memory, cache_memory, programs, solving)

    def ready() -> Cluster:
        launcher.wait_until_ready()
        return cluster

    with take_over(folder) as (cluster, lock):
        for index, node in enumerate(wanted[:nodes]):  # an earlier run may have had several ranks
            take_over_saves(cluster, Path(node.data_dir), range(index, sys.maxsize, nodes))
        with tied_nodes(cluster, wanted, lock) as launcher:
            yield ready


def remove(folder: Place, unless: Callable[[], bool] = bool) -> None:
    """Delete a stopped private cluster with its saved state. Other files in the folder stay.

    `unless` is asked once the folder is locked, since another command may have used it until then.
    """
    path = Path(folder).expanduser().resolve()
    if cluster_folder.holds_cluster(path) and not is_standing(path):
        with _lock_unless_removed(path) or nullcontext() as lock:
            if not lock or unless():
                return
            if any(data_folder.in_use(node, _POLITE) for node in path.glob("nodes/*/")):
                raise ClusterBusy(f"a node is still running in {path}")
            made_here = cluster_folder.clear(path)
        if made_here:  # only now, since NFS keeps the deleted lock under another name while open
            with suppress(OSError):
                path.rmdir()


def is_standing(folder: Place) -> bool:
    """Whether `cluster up` or `nearhit node` has ever used this folder."""
    path = Path(folder).expanduser()
    if not cluster_folder.holds_cluster(path):
        return False
    if cluster_folder.marked_standing(path):
        return True
    # `nearhit node` left no mark in 0.1.0, but it names nodes as private clusters don't.
    members = Cluster.open(path).members() if (path / "registry").exists() else []
    return any(not re.fullmatch(r"(node|cache)\d+", member.name) for member in members)


def down(place: Place) -> int:
    """Stop every node, on any machine, and return how many were up. Saved state stays."""
    from nearhit.cluster.launch import running as local_processes

    cluster = Cluster.open(place)
    try:
        members = [member for member in cluster.members() if not _serves_another(cluster, member)]
    except ForeignRows as error:
        _clear_lone_stranger(cluster, error)
        return 0
    running = local_processes.of_members(members)
    unheard = None
    try:
        if members:
            cluster.registry.publish(roster.stopped(members))
    except RegistryUnavailable as error:  # as on a full disk
        unheard = error
    control.wake([member for member in members if member.up], cluster.secret, timeout=2.0)
    for process in local_processes.wait_for(running, 0 if unheard else _POLITE):  # paused or stuck
        local_processes.kill(process)
    for process in local_processes.wait_for(running, _STOP_TIMEOUT):
        raise NearhitError(f"process {process.pid} of the cluster does not end, even when killed")
    if unheard and any(m.up and m.host != resources.machine_identity() for m in members):
        raise NearhitError(f"only the nodes on this machine were stopped, since {unheard}")
    return sum(member.up for member in members)


def _serves_another(cluster: Cluster, member: Member) -> bool:
    """A snapshot of a whole disk passes for a second mount, so no node of either is killed."""
    theirs, is_here = Path(member.cluster), member.host == resources.machine_identity()
    if cluster.folder and member.cluster and is_here and cluster_folder.holds_cluster(theirs):
        return not theirs.samefile(cluster.folder)
    return cluster.is_anothers(member)


def _clear_lone_stranger(cluster: Cluster, error: ForeignRows) -> None:
    """One node with a mistyped secret may have come first. Without a job, nothing is lost."""
    if sum(row.startswith("node/") for row in error.rows) > 1 or cluster.registry.keys("ledger/"):
        raise error
    for row in error.rows:
        cluster.registry.withdraw(row)


def open_folder(folder: Place) -> tuple[Cluster, Path]:
    if etcd_url.is_url(os.fspath(folder)):
        raise NearhitError("a cluster in etcd is started with `nearhit node` on each machine")
    cluster = Cluster.open(folder, create=True)
    return cluster, Path(cluster.spec)


@contextmanager
def take_over(folder: Place) -> Iterator[tuple[Cluster, BinaryIO]]:
    """Lock a folder for one command, and strike out the nodes and jobs that the last one left."""
    with _locked(folder) as lock:
        cluster, _ = open_folder(folder)
        local_disks.part_from_linked_copies(cluster)
        view = cluster.roster.refresh()
        rows = roster.stopped(m for m in view.members.values() if m.life not in view.stopped)
        for job in view.jobs:
            rows |= roster.job_state(job, active=False)
        if rows:
            cluster.registry.publish(rows)
        try:
            yield cluster, lock
        finally:
            with suppress(OSError):
                fcntl.flock(lock, fcntl.LOCK_UN)  # closing is not enough if the program has forked


def _locked(folder: Place) -> BinaryIO:
    """Nothing is written to a cluster's folder before that, as it may be half removed."""
    path = Path(folder).expanduser().resolve()
    while True:
        nfs.refresh_way_to(path / cluster_folder.MARKER)
        if not cluster_folder.holds_cluster(path):
            open_folder(folder)
        if lock := _lock_unless_removed(path):
            return lock


def _lock_unless_removed(path: Path) -> BinaryIO | None:
    """The command that is waited for may remove the folder, and its lock with it."""
    try:
        lock = exclusive(path)
    except FileNotFoundError:
        if cluster_folder.holds_cluster(path):
            raise
        return None
    with suppress(FileNotFoundError):
        nfs.refresh(path)
        if os.path.samestat(os.fstat(lock.fileno()), (path / "lock").stat()):
            if cluster_folder.holds_cluster(path):
                return lock
            (path / "lock").unlink()  # made just after the removal, it would pass for the user's
    lock.close()
    return None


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


def exclusive(path: Path) -> BinaryIO:
    busy = f"another nearhit command or a running cluster is using {path}"
    return data_folder.lock(path / "lock", busy, patience=3.0)


def _local_nodes(
    folder: Place,
    nodes: int,
    cache_nodes: int,
    memory: int | None,
    cache_memory: int | None,
    programs: Programs | None,
    solving: int | None = None,
) -> list[NodeOptions]:
    _check_count(nodes, cache_nodes)
    cache_memory = resources.choose_cache_memory(cache_memory, memory, nodes + cache_nodes)
    shares = resources.share_cores(resources.machine_cores(), solving or nodes)
    kinds = [(f"node{index}", shares[index % len(shares)], False) for index in range(nodes)]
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


def _check_count(nodes: int, cache_nodes: int) -> None:
    if min(nodes, cache_nodes) < 0 or not 0 < nodes + cache_nodes <= MOST_NODES:
        raise NearhitError(f"one machine runs from 1 to {MOST_NODES} nodes; change --nodes")
    cores, memory = resources.machine_cores(), resources.machine_memory()
    if nodes > (most := max(_FULL_NODES_A_CORE * cores, _FULL_NODES_ANYWHERE)):
        raise NearhitError(f"--nodes {nodes} is too many for {cores} cores; the limit is {most}")
    if (idle := nodes * _FULL_NODE_BYTES + cache_nodes * _CACHE_NODE_BYTES) > memory:
        raise NearhitError(
            f"{nodes + cache_nodes} nodes need {idle / 2**30:.1f} GiB before they do any work, and "
            f"this machine has {memory / 2**30:.1f} GiB; lower --nodes"
            + " or --cache-nodes"
            * bool(cache_nodes)
        )
