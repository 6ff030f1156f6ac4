"""A worker's connections to the `recon` commands that are attached to its job."""

import math
import select
import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from nearhit.clock import awake
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.recon.comm.mesh import PATIENCE, Mesh
from nearhit.recon.job.records import JobRecords
from nearhit.recon.job.relay_messages import Answer, Ping, Request
from nearhit.wire import Address, WireError, WireTimeout
from nearhit.wire.connection import Connection

WAITING = "waiting for the recon command: the nodes cannot see its files as they were submitted"
_ANSWER_SECONDS = 120.0
_CONNECT_SECONDS = 5.0
_SEND_SECONDS = 30.0
_RETRY_SECONDS = 0.5


class Reply(NamedTuple):
    content: bytearray
    command: Address


class Commands:
    """Any command may serve any request. The one that answered last is asked first.

    Thread-safe. Connections stay open for the next request, until the mesh ends.
    """

    def __init__(self, job_records: JobRecords, secret: bytes, mesh: Mesh) -> None:
        self._job_records, self._secret, self._mesh = job_records, secret, mesh
        self.addresses: Sequence[Address] = ()
        """As the orders last gave them, so that they are known while the registry is down."""
        self.notice = ""
        self._last: Address | None = None
        self._lock = threading.Lock()
        self._idle: dict[Address, list[Connection]] = {}
        self._open: set[Connection] = set()
        mesh.on_end(self._close)

    def ask(self, request: Request, payload: bytes = b"") -> Reply:
        """Waits for the command to be run again if all have gone."""
        deadline = awake() + PATIENCE
        while awake() < deadline:
            if reply := self.try_asking(request, payload, _ANSWER_SECONDS):
                self.notice = ""
                return reply
            self.notice = WAITING
            self._mesh.ended.wait(_RETRY_SECONDS)
            self._mesh.check()
        raise NearhitError(f"gave up {self.notice}. Run the command again to go on.")

    def try_asking(self, request: Request, payload: bytes, timeout: float) -> Reply | None:
        """None if no command answers. Raises if those that do all fail."""
        errors, tried = [], set[Address]()
        for fresh in (False, True):
            if fresh:
                self._look_up()
            for address in sorted(self.addresses, key=lambda each: each != self._last):
                if address not in tried:
                    tried.add(address)
                    try:
                        reply = self._exchange(address, request, payload, timeout)
                        self._last = address
                        return reply
                    except WireError:
                        self._mesh.check()
                    except NearhitError as error:
                        errors.append(str(error))
        if errors:
            raise NearhitError(errors[0])
        return None

    def any_answers(self) -> bool:
        return any(map(self._answers, self.addresses or self._look_up()))

    def _answers(self, address: Address) -> bool:
        with suppress(WireError), Connection.open(address, self._secret, _CONNECT_SECONDS) as link:
            link.send(self._job_records.job)
            link.send(Ping())
            return bool(link.receive(Answer))
        return False

    def tell_all(self, request: Request, payload: bytes) -> bool:
        """Whether any command has heard it."""
        heard = False
        for address in self.addresses or self._look_up():
            with suppress(WireError):
                heard = bool(self._exchange(address, request, payload, _CONNECT_SECONDS))
        return heard

    def _look_up(self) -> Sequence[Address]:
        with suppress(RegistryUnavailable):
            if orders := self._job_records.orders.peek():
                self.addresses = orders.relays
        return self.addresses

    def _exchange(
        self, address: Address, request: Request, payload: bytes, timeout: float
    ) -> Reply:
        link = self._link_to(address, min(timeout, _CONNECT_SECONDS))
        try:
            link.settimeout(min(timeout, _SEND_SECONDS))
            link.send(request, payload)
            self._await_answer(link, address, timeout)
            answer, _ = link.receive(Answer)
            content = link.receive_bytes()
        except WireError:
            self._drop(link)
            raise
        with self._lock:
            self._idle.setdefault(address, []).append(link)
        if answer.error:
            raise NearhitError(answer.error)
        return Reply(content, address)

    def _await_answer(self, link: Connection, address: Address, timeout: float) -> None:
        """A command's disk may take long, but the command itself must answer meanwhile."""
        ready = select.poll()
        if (descriptor := link.fileno()) < 0:
            raise WireError("the connection was closed")
        ready.register(descriptor, select.POLLIN)
        for left in reversed(range(math.ceil(timeout / _CONNECT_SECONDS))):
            if ready.poll(1000 * min(timeout, _CONNECT_SECONDS)):
                return
            if left and not self._answers(address):
                break
        if not ready.poll(0):
            raise WireTimeout(f"the command at {address[0]} doesn't answer")

    def _drop(self, link: Connection) -> None:
        link.close()
        with self._lock:
            self._open.discard(link)

    def _link_to(self, address: Address, timeout: float) -> Connection:
        with self._lock:
            if idle := self._idle.get(address):
                return idle.pop()
        link = Connection.open(address, self._secret, timeout)
        link.send(self._job_records.job)  # another job's command may have the port by now
        with self._lock:
            if self._mesh.ended.is_set():
                link.close()
            self._open.add(link)
        return link

    def _close(self) -> None:
        with self._lock:
            links = list(self._open)
        for link in links:
            link.close()
