"""A worker's connections to the commands that are attached to its job.

A request may take any time: the link may be slow, and so may the command's disk. What counts is
whether the command is heard, by its beats or by bytes that move. A silent request is given up only
for a command that answers, since sending it again would otherwise just add to the queue.
"""

import math
import threading
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import chain
from typing import NamedTuple

import msgspec

from nearhit import waits
from nearhit.clock import awake
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.messages import Answer, ping
from nearhit.jobs.records import WAITING, JobRecords
from nearhit.team.mesh import PATIENCE, Mesh
from nearhit.wire import Address, WireError, WireTimeout
from nearhit.wire.connection import Connection

_CONNECT_SECONDS = 5.0
_SILENT_SECONDS = 10.0
_QUIET_SECONDS = 2.0
"""A command that is at work beats more often than this."""
_RETRY_SECONDS = 0.5
_FIRST_BYTES = 1024
"""So many bytes of a request prove nothing: a link that loses only large packets passes them."""


class Reply(NamedTuple):
    content: bytearray
    command: Address


class CommandGone(Exception):
    """The command that was taking the outputs has gone, which is no failure of the job."""


class _LeftStalled(WireError):
    """The command is there, and may yet be the only one that can serve the request."""


class _Call:
    """A request that is under way."""

    def __init__(self, link: Connection, address: Address) -> None:
        self.link, self.address = link, address
        self.heard_at, self.moved = awake(), link.bytes_moved() + _FIRST_BYTES
        self.began, self.is_stalled = awake(), False


@waits.on(waits.PEER)
class Commands:
    """Any command may serve any request. The one that answered last is asked first.

    Thread-safe. Connections stay open for the next request, until the mesh ends.
    """

    def __init__(self, job_records: JobRecords, secret: bytes, mesh: Mesh) -> None:
        self._job_records, self._secret, self._mesh = job_records, secret, mesh
        self.addresses: Sequence[Address] = ()
        """As the orders last gave them, so that they are known while the registry is down."""
        self.gave_up = self.was_absent = False
        self.longest_absence = math.inf
        """Seconds without any command, after which `ask` raises `CommandGone`."""
        self.collector: Address | None = None
        """While it is set, `ask` turns to this command alone."""
        self._last: Address | None = None
        self._last_pinged: Address | None = None
        self._lock = threading.Lock()
        self._idle: dict[Address, list[Connection]] = {}
        self._open: set[Connection] = set()
        self._calls: set[_Call] = set()
        self._askers, self._heard_at, self._refused = 0, awake(), False
        self._missed_at: float | None = None
        """When a request last gave up, if no command has been heard since."""
        self._unwatched = threading.Lock()
        mesh.on_end(self._close)

    @property
    def notice(self) -> str:
        """Empty unless a request waits, and no command is heard."""
        silent, missed_at = self._silence() > _SILENT_SECONDS, self._missed_at
        if missed_at is not None and (self._askers or awake() - missed_at < _SILENT_SECONDS):
            return WAITING  # also while the job tries to park, or it would seem to advance
        return WAITING if self._askers and (silent or self._refused) else ""

    @property
    def unheard_for(self) -> float:
        """Seconds for which a request has waited with no sign of a command, unless that's usual."""
        seconds = self._silence() if self._askers else 0.0
        return seconds if seconds > _QUIET_SECONDS else 0.0

    def ask(self, request: msgspec.Struct, payload: bytes = b"") -> Reply:
        """Waits for the command to be run again if all have gone."""
        with self._asking():
            if self.collector:
                return self._ask_collector(self.collector, request, payload)
            while not (reply := self.try_asking(request, payload, None)):
                if self._silence() > self.longest_absence:
                    self.was_absent, self._missed_at = True, awake()
                    raise CommandGone(WAITING)
                if self._silence() > PATIENCE:
                    self.gave_up = True
                    raise NearhitError(f"gave up {WAITING}. Run the command again to go on.")
                self._refused = not self._calls
                self._mesh.ended.wait(_RETRY_SECONDS)
                self._mesh.check()
        return reply

    def _ask_collector(self, address: Address, request: msgspec.Struct, payload: bytes) -> Reply:
        """A collect's trouble is its own, and must not fail the job."""
        try:
            return self._exchange(address, request, payload, None)
        except (WireError, NearhitError) as error:
            self._mesh.check()
            raise CommandGone(str(error)) from None

    def find_collector(self) -> Address | None:
        for address in self.addresses:
            if answer := ping(address, self._secret, self._job_records.job, _CONNECT_SECONDS):
                return address if answer.collects else None
        return None

    def try_asking(
        self, request: msgspec.Struct, payload: bytes, timeout: float | None
    ) -> Reply | None:
        """None if no command answers. Raises if those that do all fail."""
        errors, is_awaited = [], False
        for address in self._candidates(self._last):
            try:
                reply = self._exchange(address, request, payload, timeout)
                self._last = address
                return reply
            except WireError as error:
                is_awaited |= isinstance(error, _LeftStalled)
                self._mesh.check()
            except NearhitError as error:
                errors.append(str(error))
        if errors and not is_awaited:
            raise NearhitError(errors[0])
        return None

    def any_answers(self) -> bool:
        return self._one_that_answers() is not None

    def tell_all(self, request: msgspec.Struct, payload: bytes) -> bool:
        """Whether any command has heard it."""
        heard = False
        for address in self.addresses or self._look_up():
            with suppress(WireError):
                heard = bool(self._exchange(address, request, payload, _CONNECT_SECONDS))
        return heard

    def _one_that_answers(
        self, and_reaches_its_disk: bool = False, last: Collection[Address] = ()
    ) -> Address | None:
        others = (each for each in self._candidates(self._last_pinged) if each not in last)
        for address in chain(others, last):
            answer = ping(address, self._secret, self._job_records.job, _CONNECT_SECONDS)
            if answer and not (and_reaches_its_disk and answer.stalled):
                self._last_pinged = address
                return address
        return None

    def _candidates(self, first: Address | None) -> Iterator[Address]:
        """The known commands, and then any that have come since."""
        known = self.addresses
        yield from sorted(known, key=lambda each: each != first)
        yield from (address for address in self._look_up() if address not in known)

    def _look_up(self) -> Sequence[Address]:
        with suppress(RegistryUnavailable):
            if orders := self._job_records.orders.peek():
                self.addresses = orders.relays
        return self.addresses

    def _exchange(
        self, address: Address, request: msgspec.Struct, payload: bytes, timeout: float | None
    ) -> Reply:
        """Without a `timeout`, it lasts until the answer comes or `_watch` ends it."""
        link = self._link_to(address, min(timeout or _CONNECT_SECONDS, _CONNECT_SECONDS))
        call = _Call(link, address)
        with self._lock:
            self._calls.add(call)
        try:
            link.settimeout(timeout)
            link.send(request, payload)
            while (answer := link.receive(Answer)[0]).busy:
                self._hear(call)
                call.is_stalled = answer.stalled
                if timeout and awake() - call.began > timeout:
                    raise WireTimeout(f"the command at {address[0]} is busy")
            content = link.receive_bytes()
        except WireError:
            self._drop(link)
            if call.is_stalled:
                raise _LeftStalled(f"the disk of the command at {address[0]} has stalled") from None
            raise
        finally:
            with self._lock:
                self._calls.remove(call)
        self._hear(call)
        with self._lock:
            self._idle.setdefault(address, []).append(link)
        if answer.error:
            raise NearhitError(answer.error)
        return Reply(content, address)

    @contextmanager
    def _asking(self) -> Iterator[None]:
        if self._unwatched.acquire(blocking=False):
            threading.Thread(target=self._watch, name="commands", daemon=True).start()
        with self._lock:
            if not self._askers:
                self._heard_at, self._refused = awake(), False
            self._askers += 1
        try:
            yield
        finally:
            with self._lock:
                self._askers -= 1

    def _hear(self, call: _Call) -> None:
        call.heard_at = self._heard_at = awake()
        self._refused, self._missed_at = False, None

    def _silence(self) -> float:
        """Seconds since any command was heard."""
        with self._lock:
            for call in self._calls:
                if (moved := call.link.bytes_moved()) > call.moved:
                    call.moved = moved
                    self._hear(call)
        return awake() - self._heard_at

    def _silent_commands(self) -> set[Address]:
        """A worker's requests share a link, so one may stand still while another moves."""
        self._silence()
        with self._lock:
            heard = {c.address for c in self._calls if awake() - c.heard_at < _SILENT_SECONDS}
            return {call.address for call in self._calls} - heard

    def _watch(self) -> None:
        while not self._mesh.ended.wait(_RETRY_SECONDS):
            self._leave_stalled_commands()
            if not (silent := self._silent_commands()):
                continue
            is_late = self._silence() > min(PATIENCE, self.longest_absence)
            if (collector := self.collector) and collector in silent:
                self._hang_up(collector)
            elif (other := self._one_that_answers(last=silent)) or is_late:
                for address in self._silent_commands():
                    self._last = other
                    self._hang_up(address)

    def _leave_stalled_commands(self) -> None:
        """Only for one whose disk answers. The wait spaces the tries if that one can't help."""
        with self._lock:
            due = [call for call in self._calls if awake() - call.began > _SILENT_SECONDS]
        stalled = {call.address for call in due if call.is_stalled}
        if stalled and (other := self._one_that_answers(and_reaches_its_disk=True)):
            for address in stalled - {other}:
                self._last = other
                self._hang_up(address)

    def _hang_up(self, address: Address) -> None:
        with self._lock:
            links = self._idle.pop(address, [])
            links += [call.link for call in self._calls if call.address == address]
        for link in links:
            self._drop(link)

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
