"""A worker's listening port, through which peers probe it and join its mesh, and its own calls.

All of it runs on one event loop, which in a worker lasts as long as the process.
"""

import asyncio
import secrets
import socket
import threading
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any, TypeVar

import msgspec

from nearhit.jobs.records import Endpoint
from nearhit.jobs.regrouping import Changes, Offer
from nearhit.team.ending import Ending, Evidence
from nearhit.team.mesh import Mesh
from nearhit.team.silence import LONGEST_STARVATION
from nearhit.wire import NotListening, calls
from nearhit.wire.server import listen

PROBE_SECONDS = 1.5
_RETRY_SECONDS = 0.25
_BLOCKING_THREADS = 4
_MOST_STRANGERS = 2048  # every peer may call at once
Result = TypeVar("Result")


class _Join(msgspec.Struct, tag=True):
    """The connection then carries the caller's messages on one lane of that epoch's mesh."""

    epoch: int
    rank: int
    lane: int


class _Probe(msgspec.Struct, tag=True):
    epoch: int
    """The latest that the caller knows of."""


class _Delegated(msgspec.Struct, tag=True):
    """For `Listener.on_delegated`."""

    request: msgspec.Raw


_Request = _Join | _Probe | _Delegated | Offer


class Answer(msgspec.Struct):
    """A worker's reply to a probe."""

    alive: bool
    """False if that worker is certainly gone, or will join no more epochs."""
    serving: bool = False
    """Whether it is still in an epoch, or on its way out of one."""
    unreached: set[str] = set()
    """The nodes with which it could not connect in its last epoch."""
    epoch: int = 0
    ending: Ending | None = None
    """Of its last epoch."""


class Listener:
    """Listens for other workers, and calls them. `endpoint` tells them where.

    Every call names the worker that it is for, since another one may have taken over the port.
    """

    def __init__(self, host: str, advertised: str, secret: bytes) -> None:
        self.serving = False
        """Set by `open_mesh`. The worker clears it once it has left that epoch."""
        self.retired = False
        """Once it is set, the other workers take this one for gone."""
        self.on_delegated: Callable[[msgspec.Raw], Awaitable[Any]] | None = None
        self._secret, self._epoch = secret, 0
        self._mesh: Mesh | None = None
        self._changes: dict[int, Changes] = {}
        self._opened = asyncio.Event()
        self._tasks: set[asyncio.Task[None]] = set()
        self._strangers: dict[asyncio.Task[Any], None] = {}  # oldest first
        port = listen(host)
        port.setblocking(False)
        self.endpoint = Endpoint((advertised, port.getsockname()[1]), secrets.token_hex(8))
        self._loop = asyncio.new_event_loop()
        self._loop.set_default_executor(ThreadPoolExecutor(_BLOCKING_THREADS, "listener"))
        self._over: asyncio.Future[None] = self._loop.create_future()
        threading.Thread(target=self._serve, args=[port], name="listener", daemon=True).start()

    def close(self) -> None:
        """For a process that goes on without it. It doesn't wait."""
        self._loop.call_soon_threadsafe(self._over.set_result, None)

    def _serve(self, port: socket.socket) -> None:
        self._loop.run_until_complete(self._accept(port))
        self._loop.remove_reader(port)
        port.close()
        for task in (tasks := asyncio.all_tasks(self._loop)):
            task.cancel()
        if tasks:
            self._loop.run_until_complete(asyncio.wait(tasks))
        self._loop.close()

    @property
    def unreached(self) -> set[str]:
        """The nodes with which this worker could not connect in its last epoch."""
        return self._mesh.unreached if self._mesh else set()

    def start(self, call: Coroutine[Any, Any, Result]) -> Future[Result]:
        """Run a coroutine on the listener's loop, from any thread."""
        return asyncio.run_coroutine_threadsafe(call, self._loop)

    async def probe(self, endpoint: Endpoint, epoch: int) -> Answer | None:
        """None if that worker is silent. If it is in an earlier epoch than this, it leaves."""
        try:
            answer: Answer = await self._ask(endpoint, _Probe(epoch), Answer, PROBE_SECONDS)
            return answer
        except OSError as error:
            return Answer(False) if isinstance(error, NotListening) else None

    async def offer(self, leader: Endpoint, offer: Offer) -> None:
        """If it is lost, it is made again after the next save."""
        with suppress(OSError):
            await self._ask(leader, offer, bool, PROBE_SECONDS)

    def changes_in(self, epoch: int) -> Changes:
        """It holds the latest offer for that epoch."""
        return self._changes.setdefault(epoch, Changes())

    async def delegate(self, endpoint: Endpoint, request: Any, kind: Any, seconds: float) -> Any:
        """What that worker's `on_delegated` returns. Any failure is an `OSError`."""
        message = _Delegated(msgspec.Raw(msgspec.msgpack.encode(request)))
        return await self._ask(endpoint, message, kind, seconds)

    def open_mesh(self, epoch: int, mesh: Mesh, endpoints: Sequence[Endpoint]) -> None:
        """Take the mesh's connections from now on, and make those that it asks for."""

        async def dial(lane: int, peer: int) -> None:
            """It has no time limit: the mesh tells a silent peer from a starved one."""
            name, outbox = mesh.names[peer], mesh.lanes[lane].outboxes[peer]
            join = endpoints[peer].incarnation, _Join(epoch, mesh.rank, lane)
            trying = partial(setattr, outbox, "calling")
            while True:
                try:
                    with ExitStack() as stack:
                        line = await calls.connect(endpoints[peer].address, self._secret, trying)
                        stack.enter_context(line.sock)
                        await calls.send(line, join)
                        stack.pop_all()
                    return mesh.lanes[lane].connect(peer, line.sock, line.seals)
                except NotListening as error:
                    mesh.unreached.add(name)
                    return mesh.end(f"cannot reach node {name}: {error}", name, Evidence.CLOSED)
                except OSError:
                    await asyncio.sleep(_RETRY_SECONDS)

        async def begin() -> None:
            self._epoch, self._mesh, self.serving = epoch, mesh, True
            self._opened.set()
            self._opened = asyncio.Event()

        mesh.open(lambda lane, peer: mesh.on_end(self.start(dial(lane, peer)).cancel))
        self.start(begin()).result()

    async def _ask(self, endpoint: Endpoint, request: Any, kind: Any, seconds: float) -> Any:
        asking = calls.ask(endpoint.address, self._secret, (endpoint.incarnation, request), kind)
        return await calls.within(seconds, asking)

    async def _accept(self, port: socket.socket) -> None:
        """Until `close`. It raises the error of a connection's task, which would else be lost."""
        failed = self._over

        def ended(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and (error := task.exception()) and not failed.done():
                failed.set_exception(error)

        def accept() -> None:
            with suppress(OSError):  # the caller has gone, or there is no descriptor for now
                self._tasks.add(task := self._loop.create_task(self._admit(port.accept()[0])))
                task.add_done_callback(ended)

        self._loop.add_reader(port, accept)
        await failed

    async def _admit(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        with sock, suppress(OSError):
            line, incarnation, request = await self._introduction(sock)
            if incarnation != self.endpoint.incarnation:
                if isinstance(request, _Probe):
                    await calls.send(line, Answer(False))
            elif isinstance(request, _Delegated):
                if self.on_delegated and not self.retired:
                    await calls.send(line, await self.on_delegated(request.request))
            elif isinstance(request, Offer):
                self.changes_in(request.epoch).offer = request
                await calls.send(line, True)
            elif isinstance(request, _Probe):
                self._hear_of(request.epoch)
                ending = self._mesh.ending if self._mesh else None
                state = not self.retired, self.serving, set(self.unreached), self._epoch, ending
                await calls.send(line, Answer(*state))
            else:
                self._hear_of(request.epoch)
                while self._epoch < request.epoch:
                    await self._opened.wait()
                if self._mesh and self._epoch == request.epoch:
                    own = socket.socket(fileno=sock.detach())
                    own.setblocking(False)
                    self._mesh.lanes[request.lane].accept(request.rank, own, line.seals)

    async def _introduction(self, sock: socket.socket) -> tuple[calls.Line, str, _Request]:
        """A caller may be starved, so it gets long. Silent ones must not lock others out."""
        task = asyncio.current_task()
        assert task
        self._strangers[task] = None
        if len(self._strangers) > _MOST_STRANGERS:
            self._strangers.pop(oldest := next(iter(self._strangers)))
            oldest.cancel()
        try:
            async with asyncio.timeout(LONGEST_STARVATION):
                line = await calls.authenticate(sock, self._secret, client=False)
                incarnation, request = await calls.receive(line, tuple[str, _Request])
                return line, incarnation, request
        finally:
            self._strangers.pop(task, None)

    def _hear_of(self, epoch: int) -> None:
        if self._mesh and self._epoch < epoch:
            self._mesh.end(f"epoch {epoch} has begun")
