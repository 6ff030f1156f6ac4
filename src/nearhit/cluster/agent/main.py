"""The first process of a node: it serves the node's disk and keeps the other processes running."""

import logging
import os
import pkgutil
import select
import signal
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from nearhit.cluster import last_user
from nearhit.cluster.agent import cache_process, children, watch
from nearhit.cluster.agent.cache_supervisor import CacheSupervisor
from nearhit.cluster.agent.departure import Departure
from nearhit.cluster.agent.presence import Presence
from nearhit.cluster.agent.workers import Workers
from nearhit.cluster.data_folder import DataFolder
from nearhit.cluster.handle import Cluster
from nearhit.cluster.jobs import Assignment, Invitation
from nearhit.cluster.membership import control, roster
from nearhit.cluster.membership.member import Member, Pids
from nearhit.cluster.options import NodeOptions
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.resources import machine_identity, machine_memory, slurm_rack
from nearhit.errors import NearhitError
from nearhit.libc import limit_heaps
from nearhit.wire import Address, handshake
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server, listen

_TICK = 2.0  # seconds between looks at the disk; everything else wakes the loop by itself
_CACHE_START = 60.0
_REAPING = 30.0
_HEAPS = 2  # or each of a burst of threads would leave one, with what it has freed
_log = logging.getLogger(__name__)


def log_to_stderr(name: str) -> None:
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name}: %(message)s", force=True)


class Agent:
    """A node's agent: it answers for the node, and starts and restarts its other processes.

    Make it on the main thread of a process with no other threads, then `run` it.
    `preloaded` says that this process has imported the worker, so the first can be a fork.
    """

    def __init__(self, cluster: Cluster, options: NodeOptions, *, preloaded: bool = False) -> None:
        children.name_process("agent")
        self._cluster = cluster
        cluster.roster.informants.agent = options.name
        self._options = options
        self._host = machine_identity()
        self._machine_memory = machine_memory()
        self._requests = 0
        self._inviting = deque[Address](maxlen=1)
        self._stopping = self._has_relabelled = False
        self._departure = Departure()
        self._drain_error: Exception | None = None
        self._folder = self._take_folder()
        self._alarm, self._bell = socket.socketpair()
        self._bell.setblocking(False)
        self._presence = Presence(cluster, options.name, self._describe, self._ring)
        self._workers = Workers(options, self._assignment)
        if not options.cache_only:  # first, because a worker's imports take longest
            self._workers.stand_by(fork=preloaded)
        limit_heaps(_HEAPS)
        try:
            cache_listener = listen(options.listen, options.port_of("cache"))
            self._cache = CacheSupervisor(
                self._settings(), cache_listener, self._presence.refresh_soon
            )
            self._metrics = listen(options.listen, options.port_of("metrics"))
            self._state: Any = self._open_state()
            self._control_server = self._serve("control", self._answer)
            self._state_server = self._serve("state", self._serve_state)
        except OSError as error:
            raise NearhitError(f"cannot listen on {options.listen}: {error}") from None
        self._cache_address = self._advertised(cache_listener.getsockname())
        self._metrics.setblocking(False)
        self._scraping = threading.BoundedSemaphore(4)

    def run(self, join: Callable[[Presence], None], stop_signals: Sequence[int]) -> None:
        """Serve until told to stop. `join` must publish the node's row and start its presence.

        Of the `stop_signals`, SIGTERM drains the node first. It raises if that fails.
        """
        signal.set_wakeup_fd(self._bell.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        try:
            self._cache.settled.wait(_CACHE_START)
            join(self._presence)
            for number in stop_signals:
                signal.signal(number, self._stop)
            if not self._options.cache_only:
                pkgutil.resolve_name(self._options.programs.caretaker)(self._cluster, self._options)
            self._loop()
            if error := self._presence.error or self._drain_error:
                raise error
        finally:
            self._shut_down()

    def _loop(self) -> None:
        drain = threading.Thread(target=self._drain, name="drain", daemon=True)
        events = select.poll()
        events.register(self._alarm, select.POLLIN)
        events.register(self._metrics, select.POLLIN)
        while not self._stopping and not self._presence.ended:
            if self._departure.is_draining and not drain.ident:
                drain.start()
            self._tend_disk()
            due = min(self._cache.tend(), self._tend_workers(self._cluster.roster.view.jobs))
            if self._inviting:
                node, command = self._presence.member, self._inviting.pop()
                self._workers.invite(Invitation(self._cluster.spec, node, command))
            for descriptor, _ in events.poll(1000 * min(_TICK, max(0, due - time.monotonic()))):
                if descriptor == self._alarm.fileno():
                    self._alarm.recv(4096)
                else:
                    self._accept_scrape()

    def _shut_down(self) -> None:
        leaving = not self._presence.ended
        self._presence.ended = True
        processes = [*self._workers.processes(), *filter(None, [self._cache.child])]
        for child in processes:
            child.signal(signal.SIGKILL)
        if leaving and self._stopping:
            with suppress(RegistryUnavailable):  # the watchers will find out
                self._cluster.registry.publish(roster.stopped([self._presence.member]))
        for child in processes:
            child.wait(_REAPING)

    def _stop(self, number: int, _: object) -> None:
        if number == signal.SIGTERM and not self._options.cache_only:
            self._departure.is_draining = True
        else:
            self._stopping = True

    def _drain(self) -> None:
        try:
            self._presence.refresh_soon()
            drain = pkgutil.resolve_name(self._options.programs.drain)
            drain(self._cluster, self._presence.member, self._departure)
        except Exception as error:
            self._drain_error = error
        finally:
            self._stopping = True
            self._ring()

    def _ring(self) -> None:
        with suppress(BlockingIOError):
            self._bell.send(b"!")

    def _tend_workers(self, jobs: frozenset[str]) -> float:
        return float("inf") if self._options.cache_only else self._workers.tend(jobs)

    def _take_folder(self) -> DataFolder:
        last_user.check_unshared(path := Path(self._options.data_dir), self._cluster.folder)
        folder = DataFolder(path, self._cluster.public_identity, self._cluster.identity)
        last_user.note(folder.path, self._cluster.folder)
        return folder

    def _tend_disk(self) -> None:
        """A folder that was wiped under the node is a new disk, and holds nobody's copy."""
        shared = self._cluster.folder
        if self._folder.wiped and (shared is None or (shared / "registry").exists()):
            _log.warning("%s was wiped; going on with an empty disk", self._folder.path)
            self._folder.close()
            self._folder = self._take_folder()
            self._serve_new_disk()
        if not self._has_relabelled and (twin := self._twin()):
            _log.warning("%s is a copy of the data folder of %s", self._folder.path, twin.name)
            self._folder.relabel()
            self._has_relabelled = True
        if self._folder.follow_label():
            self._serve_new_disk()

    def _twin(self) -> Member | None:
        """A running node with an earlier name, whose disk the others take for this one."""
        for node in self._cluster.roster.view.in_order:
            is_alike = node.up and node.disk == self._folder.disk and node.name < self._options.name
            if is_alike and watch.reaches(node, self._cluster.secret):
                return node
        return None

    def _serve_new_disk(self) -> None:
        if self._state:
            self._state.close()
        self._state = self._open_state()
        self._presence.refresh_soon()

    def _open_state(self) -> Any:
        if self._options.cache_only:
            return None
        service = pkgutil.resolve_name(self._options.programs.state)
        return service(self._cluster, self._folder.path, self._folder.disk, self._departure)

    def _serve(self, service: str, handler: Callable[[Connection], None]) -> Server:
        options = self._options
        return Server(options.listen, self._cluster.secret, handler, options.port_of(service))

    def _serve_state(self, connection: Connection) -> None:
        if self._state:
            self._state.handle(connection)

    def _answer(self, connection: Connection) -> None:
        while True:
            request, _ = connection.receive(control.Request)
            self._requests += 1
            match request:
                case control.Ping():
                    connection.send(self._options.name)
                case control.Wake(onward):
                    self._presence.refresh_soon()
                    connection.send(True)
                    control.pass_wake_on(onward, self._cluster.secret)
                case control.Check(member):
                    connection.send(watch.reaches(member, self._cluster.secret))
                case control.Probe():
                    connection.send(self._health())
                case control.Runnable(job):
                    connection.send(self._workers.is_runnable(job))
                case control.Paused(job):
                    connection.send(self._workers.is_paused(job))
                case control.Changes():
                    connection.send(self._cluster.roster.answer(request))
                case control.Invite(command):
                    self._inviting.append(command)
                    self._ring()
                    connection.send(True)

    def _accept_scrape(self) -> None:
        def answer() -> None:
            try:
                from nearhit.cluster.agent.metrics import answer_scrape

                answer_scrape(peer, self._counters(), lambda: self._cache.metrics(timeout=1.0))
            finally:
                self._scraping.release()

        with suppress(OSError):
            peer, _ = self._metrics.accept()
            if self._scraping.acquire(blocking=False):
                threading.Thread(target=answer, daemon=True).start()
            else:
                peer.close()

    def _settings(self) -> cache_process.Settings:
        cluster, options = self._cluster, self._options
        return cache_process.Settings(
            options.programs.cache,
            options.name,
            cluster.spec,
            cluster.secret,
            options.cache_memory,
            options.data_dir,
        )

    def _assignment(self, job: str) -> Assignment:
        cluster, member = self._cluster, self._presence.member
        return Assignment(cluster.spec, member, job, self._options.listen, cluster.roster.copy())

    def _advertised(self, address: Address) -> Address:
        return self._options.advertise, address[1]

    def _describe(self) -> Member:
        options, cache_pid = self._options, self._cache.answering_pid
        return Member(
            name=options.name,
            host=self._host,
            rack=options.rack or slurm_rack(),
            draining=self._departure.is_draining,
            cache_only=options.cache_only,
            agent=self._advertised(self._state_server.address),
            control=self._advertised(self._control_server.address),
            cache=self._cache_address if cache_pid else None,
            metrics=self._advertised(self._metrics.getsockname()),
            data_dir=options.data_dir,
            disk=self._folder.disk,
            cores=options.cores,
            memory=options.memory,
            cache_memory=options.cache_memory,
            machine_memory=self._machine_memory,
            pids=Pids(os.getpid(), cache_pid),
            cluster=self._cluster.spec,
            protocol=handshake.VERSION,
        )

    def _health(self) -> control.Health:
        workers, cache = self._workers.health(), self._cache.child
        running = tuple(worker.pid for worker in workers.values() if worker.pid)
        pids = Pids(os.getpid(), cache.pid if cache else None, running)
        return control.Health(self._options.name, pids, workers, self._counters())

    def _counters(self) -> dict[str, int]:
        members = self._cluster.roster.view.members.values()
        servers = (self._control_server, self._state_server)
        return {
            "members": len(members),
            "members_up": sum(member.up for member in members),
            "workers": len(self._workers.health()),
            "cache_up": int(self._cache.answering_pid is not None),
            "connections": sum(server.open_connections for server in servers),
            "connections_accepted_total": sum(server.accepted for server in servers),
            "connections_refused_total": sum(server.refused for server in servers),
            "requests_total": self._requests,
            "pings_total": self._presence.watch.pings,
            "verdicts_total": self._presence.watch.verdicts,
            "registry_operations_total": self._cluster.registry.operations,
            "cache_restarts_total": self._cache.restarts,
            "worker_restarts_total": self._workers.restarts,
        }
