"""One cluster from the same command on every rank of `srun` or `mpirun`.

The ranks meet in the registry of a shared folder. Rank 0 posts a call, every rank answers it, and
rank 0 posts the plan. Call and answers carry nonces, so nothing that an earlier run left in the
folder can be taken for this one's. They begin with the name of the ranks' group, since another
launch may come to the same folder.
"""

import ipaddress
import os
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from nearhit.clock import awake
from nearhit.cluster import cluster_folder, jobs, resources
from nearhit.cluster.disk import nfs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, local_disks, networks
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.launch.tasks import Ranks
from nearhit.cluster.membership import control
from nearhit.cluster.options import LOOPBACK, NodeOptions, Programs
from nearhit.cluster.registry.base import Registry, RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.wire.server import Server

_ORPHANED = 10.0  # seconds that ranks stay on with neither rank 0's node nor a job
_LEAVING = 5.0
_BEAT = 1.0
_SILENT = 5.0  # seconds for which each lower rank is given the chance to stop the job
_MISSED = 3 * _BEAT  # the least wait: a rank whose node seems down may still be in charge
_EVERYWHERE = "0.0.0.0"
T = TypeVar("T")


class _Answer(msgspec.Struct):
    """What a rank tells the others about itself."""

    call: bytes
    nonce: bytes
    host: networks.Host
    cores: list[int]
    quota: int  # cores that its control group allows


@contextmanager
def cluster_of_ranks(
    folder: local.Place,
    ranks: Ranks,
    memory: int | None = None,
    cache_memory: int | None = None,
    *,
    interface: str | None = None,
    timeout: float = 120.0,
    programs: Programs | None = None,
    group: str = "",
    stop: StopSignal | None = None,
    deputise: Callable[[Cluster], None] = lambda _: None,
    conclude: Callable[[Cluster, set[str]], None] = lambda *_: None,
) -> Iterator[tuple[Cluster, int]]:
    """Make this rank a node, and yield the cluster and the rank once every node is up.

    Rank 0 drives the job inside the block. The others leave it at once, and then keep their nodes
    up, through a `stop` signal too, until rank 0 has left it. If rank 0 is lost or paused, the
    lowest rank that runs calls `deputise` after the signal, and then ends the cluster. If it
    ends without rank 0, one rank calls `conclude` with the jobs that have run. `interface` names
    the network to use in place of the fastest. Call it from the main thread.
    """
    with ExitStack() as stack:
        stop = stop or stack.enter_context(StopSignal().caught())
        meeting, lock = _Meeting(folder, ranks, group, timeout, stop), None
        if ranks.rank == 0:
            cluster, lock = stack.enter_context(local.take_over(folder))
            answers = meeting.convene(cluster)
        else:
            cluster, answers = meeting.attend()
        address = meeting.choose_network(answers, interface)
        call = answers[0].call
        try:
            node = _node(cluster, answers, ranks.rank, memory, cache_memory, programs or Programs())
            node = msgspec.structs.replace(node, listen=_to_listen_on(address), advertise=address)
            stack.enter_context(local.tied_nodes(cluster, [node], lock)).wait_until_ready()
        except NearhitError as error:
            cluster.registry.post("ranks/failed", call + f"rank {ranks.rank}: {error}".encode())
            raise
        meeting.await_nodes(call)
        if ranks.rank == 0:
            stack.enter_context(meeting.in_charge(call))
        else:
            ctrl_c = signal.SIGINT
            stack.callback(signal.signal, ctrl_c, signal.signal(ctrl_c, signal.SIG_IGN))
        yield cluster, ranks.rank
        if ranks.rank and not meeting.await_end(call):
            stack.enter_context(meeting.in_charge(call))
            deputise(cluster)
            conclude(cluster, meeting.jobs)
        elif meeting.is_first_orphan(call):
            stack.enter_context(meeting.in_charge(call))
            conclude(cluster, meeting.jobs)
        else:
            meeting.outlast_first_orphan(call)


def _to_listen_on(address: str) -> str:
    """A host name that this machine can't place on one of its interfaces might lead to any."""
    try:
        return str(ipaddress.ip_address(address))
    except ValueError:
        return _EVERYWHERE


class _Meeting:
    """One rank's side of what the ranks settle through the registry."""

    _cluster: Cluster

    def __init__(
        self, folder: local.Place, ranks: Ranks, group: str, timeout: float, stop: StopSignal
    ) -> None:
        self._folder = Path(folder).expanduser().resolve()
        self._ranks, self._timeout, self._stop = ranks, timeout, stop
        self._group = group.encode()
        self._nonce = self._group + os.urandom(16)
        self._seen_running: set[str] = set()
        self._first_cursor = 0  # of the roster, before any job could begin
        self._is_orphan = self._all_have_come = False

    @property
    def _registry(self) -> Registry:
        return self._cluster.registry

    @property
    def jobs(self) -> set[str]:
        """Those that have run. A short one may begin and end between two looks at the roster."""
        return self._seen_running or self._cluster.roster.jobs_changed(self._first_cursor)

    def convene(self, cluster: Cluster) -> list[_Answer]:
        self._cluster = cluster
        self._registry.post("ranks/call", self._nonce)
        self._make_spare_mark()
        answers = [self._answer(self._nonce)]

        def answer_of(rank: int) -> _Answer | None:
            posted = self._registry.peek(f"ranks/answer/{rank}")
            answer = _decode(posted, _Answer)
            return answer if answer and answer.call == self._nonce else None

        for rank in range(1, self._ranks.size):
            answers.append(self._wait(lambda: answer_of(len(answers)), f"rank {rank}"))
        self._registry.post("ranks/plan", msgspec.msgpack.encode(answers))
        self._all_have_come = True
        return answers

    def attend(self) -> tuple[Cluster, list[_Answer]]:
        """Rank 0 may still be removing the folder of an earlier job, and then makes a new one."""
        answered: set[bytes] = set()

        def plan() -> list[_Answer] | None:
            self._cluster = Cluster.open(self._folder, as_it_is=True)
            call = self._registry.peek("ranks/call")
            if not (call and call.startswith(self._group)):
                return None
            if call not in answered and call != self._registry.peek("ranks/end"):
                encoded = msgspec.msgpack.encode(self._answer(call))
                self._registry.post(f"ranks/answer/{self._ranks.rank}", encoded)
                answered.add(call)
            posted = self._registry.peek("ranks/plan")
            answers = _decode(posted, list[_Answer]) or []
            return answers if any(answer.nonce == self._nonce for answer in answers) else None

        def plan_if_readable() -> list[_Answer] | None:
            with suppress(NearhitError):
                return plan()
            return None

        answers = self._wait(plan_if_readable, "rank 0")
        self._all_have_come = True
        self._cluster.roster.refresh()
        self._first_cursor = self._cluster.roster.copy().cursor
        return self._cluster, answers

    def choose_network(self, answers: list[_Answer], interface: str | None) -> str:
        """This rank's address. Each rank tries every network to a rank on the next machine."""
        rank, hosts = self._ranks.rank, [answer.host for answer in answers]
        ring = [*range(rank, len(hosts)), *range(rank)]
        peer = next((other for other in ring if hosts[other].machine != hosts[rank].machine), None)
        if peer is None:
            return LOOPBACK
        found = [networks.named(hosts, interface)] if interface else networks.candidates(hosts)
        call, secret = answers[0].call, self._cluster.secret
        listen = found[0].addresses[rank] if interface else _EVERYWHERE
        with Server(listen, secret, networks.take_trial) as trials:
            self._tell("port", call, trials.address[1])
            port = self._hear("port", call, peer)
            rates = [networks.measure((each.addresses[peer], port), secret) for each in found]
            self._tell("rates", call, rates)
            if rank == 0:
                everyone = [self._hear("rates", call, other) for other in range(len(hosts))]
                self._tell("lowest", call, [min(each) for each in zip(*everyone, strict=True)])
            lowest = self._hear("lowest", call, 0)
        if best := networks.fastest(found, lowest):
            return best.addresses[rank]
        tried = ", ".join(network.addresses[rank] for network in found)
        raise NearhitError(
            f"the ranks cannot all reach each other on any network (this one is {tried}); "
            "check the firewall, or name another network with --interface"
        )

    def await_nodes(self, call: bytes) -> None:
        def all_up() -> bool | None:
            if (failure := self._registry.peek("ranks/failed") or b"").startswith(call):
                raise NearhitError(f"a node did not start; {failure.removeprefix(call).decode()}")
            up = {member.name for member in self._cluster.members() if member.up}
            ready = all(_name(rank) in up for rank in range(self._ranks.size))
            return ready or self._registry.peek("ranks/ready") == call or None

        self._wait(all_up, "the other ranks' nodes")
        if self._ranks.rank == 0:
            self._registry.post("ranks/ready", call)

    def await_end(self, call: bytes) -> bool:
        """If rank 0 dies, the others stay for as long as its job runs.

        False if this rank has been told to stop, and no lower one is left to stop the job.
        """
        needed, lower = awake(), [_name(rank) for rank in range(self._ranks.rank)]
        beat, heard_at = None, awake()
        while awake() - needed < _ORPHANED:
            with suppress(RegistryUnavailable):
                if self._has_ended(call) or self._has_missed_the_end(call):
                    return True
                view = self._cluster.roster.refresh(max_age=self._cluster.poll_interval)
                if (own := view.members.get(_name(self._ranks.rank))) and own.life in view.stopped:
                    return True
                if not self._stop.received or beat != (beat := self._registry.peek("ranks/beat")):
                    heard_at = awake()
            view = self._cluster.roster.view
            self._seen_running |= view.jobs
            # The view may date from before a node joined.
            are_up = [name not in view.members or view.members[name].up for name in lower]
            ahead = sum(are_up)
            if self._stop.received and awake() - heard_at >= max(_SILENT * ahead, _MISSED):
                return False
            if self._stop.received or view.jobs or are_up[0]:
                needed = awake()
            time.sleep(0.1 * self._cluster.poll_interval)
        self._is_orphan = True
        return True

    def is_first_orphan(self, call: bytes) -> bool:
        """Of the ranks that have given up on rank 0. Without a registry, each may be."""
        with suppress(RegistryUnavailable):
            return self._is_orphan and self._registry.swap(f"ranks/orphan/{call.hex()}", 0, b"")
        return True

    def outlast_first_orphan(self, call: bytes) -> None:
        """It may need this rank's disk, to hand off the save of a job that has failed."""
        beat, heard_at = None, awake()
        with suppress(RegistryUnavailable):
            while self._is_orphan and awake() - heard_at < _ORPHANED:
                if self._has_ended(call):
                    return
                if beat != (beat := self._registry.peek("ranks/beat")):
                    heard_at = awake()
                time.sleep(0.1 * self._cluster.poll_interval)

    @contextmanager
    def in_charge(self, call: bytes) -> Iterator[None]:
        """For the rank that is to end the cluster. It beats, since its node may outlast a pause."""
        ended = threading.Event()

        def beat() -> None:
            while not ended.wait(_BEAT):
                with suppress(NearhitError):
                    self._registry.post("ranks/beat", os.urandom(8))

        (beating := threading.Thread(target=beat, name="in charge", daemon=True)).start()
        try:
            yield
        finally:
            try:
                self._adjourn(call)
            finally:
                ended.set()
                beating.join(_LEAVING)  # the folder may be removed next

    def _adjourn(self, call: bytes) -> None:
        """Let the other ranks go, and give their nodes time to stop using the folder."""
        with suppress(RegistryUnavailable):
            for job in jobs.active(self._cluster):  # or its workers would take this for a failure
                jobs.deactivate(self._cluster, job)
        others = set(map(_name, range(self._ranks.rank + 1, self._ranks.size)))
        with suppress(RegistryUnavailable):  # it must not take the place of the job's outcome
            self._end(call)
            deadline = awake() + _LEAVING
            while awake() < deadline:
                if not any(node.up and node.name in others for node in self._cluster.members()):
                    return
                time.sleep(0.02)

    def _end(self, call: bytes) -> None:
        try:
            self._registry.post("ranks/end", call)
        except RegistryUnavailable:
            with suppress(OSError):
                nfs.announce(self._make_spare_mark().rename(self._end_mark(call)).parent)

    def _has_ended(self, call: bytes) -> bool:
        with suppress(OSError):
            nfs.refresh((mark := self._end_mark(call)).parent)
            if mark.exists():
                return True
        return self._registry.peek("ranks/end") == call

    def _has_missed_the_end(self, call: bytes) -> bool:
        """A rank that was paused or cut off may find the folder cleared, or another launch in it.

        While rank 0's node answers, the folder is only missing for a while.
        """
        if self._registry.peek("ranks/call") == call:
            return False
        first = self._cluster.roster.view.members[_name(0)]
        if not first.up:  # the job has gone on without it
            return not cluster_folder.holds_cluster(self._folder)
        return not control.probe(first, self._cluster.secret, _ORPHANED)

    def _end_mark(self, call: bytes) -> Path:
        """An empty file, for which a disk that is too full for a post still has room."""
        return self._folder / "registry" / f"ended-{call.removeprefix(self._group).hex()}"

    def _make_spare_mark(self) -> Path:
        """Ahead of time, since the disk may have no free inode by the end."""
        spare = self._folder / "registry" / "ended-spare"
        with suppress(OSError):
            spare.touch()
        return spare

    def _answer(self, call: bytes) -> _Answer:
        cores = sorted(os.sched_getaffinity(0))
        host = networks.this_host(resources.machine_identity())
        return _Answer(call, self._nonce, host, cores, resources.machine_cores())

    def _tell(self, topic: str, call: bytes, news: object) -> None:
        key = f"ranks/{topic}/{self._ranks.rank}"
        self._registry.post(key, call + msgspec.msgpack.encode(news))

    def _hear(self, topic: str, call: bytes, speaker: int) -> Any:
        def heard() -> bytes | None:
            posted = self._registry.peek(f"ranks/{topic}/{speaker}") or b""
            return posted.removeprefix(call) if posted.startswith(call) else None

        return msgspec.msgpack.decode(self._wait(heard, f"rank {speaker}"))

    def _wait(self, attempt: Callable[[], T | None], what: str) -> T:
        started = awake()
        while (result := attempt()) is None:
            if (waited := awake() - started) > self._timeout:
                raise NearhitError(
                    f"rank {self._ranks.rank} of {self._ranks.size} waited {self._timeout:g} s for "
                    f"{what} in {self._folder}; every rank must run the same command and "
                    "see the same folder"
                )
            if self._stop.ends_the_wait(self._all_have_come):
                raise NearhitError(f"stopped while rank {self._ranks.rank} waited for {what}")
            time.sleep(min(0.5, 0.01 + waited / 10))
        return result


def _decode(posted: bytes | None, kind: type[T]) -> T | None:
    with suppress(msgspec.ValidationError):  # left by a run of another version
        return msgspec.msgpack.decode(posted, type=kind) if posted else None
    return None


def _name(rank: int) -> str:
    return f"node{rank}"


def _node(
    cluster: Cluster,
    answers: list[_Answer],
    rank: int,
    memory: int | None,
    cache_memory: int | None,
    programs: Programs,
) -> NodeOptions:
    me = answers[rank]
    here = [answer for answer in answers if answer.host.machine == me.host.machine]
    users = Counter(core for answer in here for core in answer.cores)
    share = sum(1 / users[core] for core in me.cores) * me.quota / len(me.cores)
    data_dir = Path(cluster.spec, "nodes", _name(rank))
    if own := local_disks.folder_for(cluster, index := here.index(me)):
        data_dir = own
        local_disks.note_machine(cluster, own)
        local_disks.take_over_saves(cluster, own, range(index, sys.maxsize, len(here)))
    return NodeOptions(
        name=_name(rank),
        data_dir=str(data_dir),
        cores=max(1, round(share)),
        memory=memory,
        cache_memory=resources.choose_cache_memory(cache_memory, memory, len(here)),
        programs=programs,
    )
