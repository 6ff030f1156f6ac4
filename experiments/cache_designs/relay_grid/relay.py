"""Passes requests on towards the nodes that they are for, and gathers the answers.

Clients choose the routes (`remote/transport/routes.py`). What is passed on is whole frames, unread.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import accumulate, count, pairwise

from nearhit.cache.remote.transport import protocol
from nearhit.wire import Address, WireError
from nearhit.wire.stream import FrameProtocol

Frame = list[memoryview]
"""The parts of one frame. Empty for want of an answer."""
_Answered = Callable[[list[Frame]], None]

_ONWARD = 0.8  # of a request's patience, so that a later hop gives up before an earlier one
_SILENCE = 0.6  # seconds without an answer after which a neighbour is sent nothing more
_GIVE_UP, _IDLE = 5.0, 60.0
_LARGEST = 1 << 30


def _split(sizes: list[int], payload: memoryview) -> list[memoryview]:
    if sum(sizes) != len(payload):
        raise WireError("the relayed frames are not of the sizes that were given")
    return [payload[start:stop] for start, stop in pairwise(accumulate(sizes, initial=0))]


class _Neighbour(FrameProtocol):
    """The one link to another cache process, which carries many requests at a time."""

    def __init__(self, secret: bytes, address: Address) -> None:
        super().__init__(secret, protocol.Relayed, client=True, max_payload=_LARGEST)
        self.ended = self._open = False
        self._heard = time.monotonic()  # or when it was first waited for since
        self._numbers = count()
        self._waiting: dict[int, _Answered] = {}
        self._held: list[tuple[protocol.Relay, list[memoryview]]] = []
        self._connecting = asyncio.ensure_future(self._connect(address))

    def ask(self, request: protocol.Relay, parts: list[memoryview], answered: _Answered) -> None:
        if not self._waiting:
            self._heard = time.monotonic()
        elif time.monotonic() - self._heard > _SILENCE:
            return answered([])
        request.number = next(self._numbers)
        self._waiting[request.number] = answered
        if self._open:
            self.send(request, *parts)
        else:
            self._held.append((request, parts))

    def tend(self) -> None:
        if time.monotonic() - self._heard > (_GIVE_UP if self._waiting else _IDLE):
            self._connecting.cancel()
            if hasattr(self, "transport"):
                self.transport.abort()
            self.closed(None)

    def authenticated(self) -> None:
        self._open = True
        for request, parts in self._held:
            self.send(request, *parts)
        self._held = []

    def frame_received(self, header: protocol.Relayed, payload: memoryview) -> None:
        self._heard = time.monotonic()
        answers = [[frame] if frame else [] for frame in _split(header.sizes, payload)]
        if (answered := self._waiting.pop(header.number, None)) is not None:
            answered(answers)

    def closed(self, error: Exception | None) -> None:
        self.ended = True
        while self._waiting:
            self._waiting.popitem()[1]([])

    async def _connect(self, address: Address) -> None:
        try:
            await asyncio.get_running_loop().create_connection(lambda: self, *address)
        except (OSError, OverflowError, ValueError) as error:
            self.closed(error)


class _Gathering:
    """The answers to one relay request. They are sent once all are in, or patience has run out."""

    def __init__(self, request: protocol.Relay, send: Callable[..., None]) -> None:
        self._number, self._send = request.number, send
        self._answers: list[Frame] = [[] for _ in request.routes]
        self._missing = len(request.routes)
        self._timer = asyncio.get_running_loop().call_later(request.patience, self._finish)

    def add(self, rows: list[int], answers: list[Frame]) -> None:
        if self._missing > 0:
            for row, answer in zip(rows, answers, strict=False):
                self._answers[row] = answer
            self._missing -= len(rows)
            if not self._missing:
                self._finish()

    def add_one(self, row: int, answer: Frame) -> None:
        self.add([row], [answer])

    def _finish(self) -> None:
        self._timer.cancel()
        answers, self._answers, self._missing = self._answers, [], 0
        sizes = [sum(map(len, answer)) for answer in answers]
        self._send(protocol.Relayed(self._number, sizes), *(p for each in answers for p in each))


class Relay:
    """A cache process's links to its neighbours. `answer` serves a frame that is for this node."""

    def __init__(
        self, secret: bytes, answer: Callable[[memoryview, Callable[[Frame], None]], None]
    ) -> None:
        self.neighbours: dict[Address, _Neighbour] = {}
        self._secret = secret
        self._answer = answer

    def pass_on(
        self, request: protocol.Relay, payload: memoryview, send: Callable[..., None]
    ) -> None:
        if not request.routes or len(request.routes) != len(request.sizes):
            raise WireError("a relay request needs a route for each frame")
        parts, gathering = _split(request.sizes, payload), _Gathering(request, send)
        onward: dict[Address, list[int]] = defaultdict(list)
        for row, route in enumerate(request.routes):
            if route:
                onward[route[0]].append(row)
            else:
                self._answer(parts[row], partial(gathering.add_one, row))
        for address, rows in onward.items():
            if (neighbour := self.neighbours.get(address)) is None or neighbour.ended:
                neighbour = self.neighbours[address] = _Neighbour(self._secret, address)
            routes, some = [request.routes[row][1:] for row in rows], [parts[row] for row in rows]
            rest = protocol.Relay(_ONWARD * request.patience, routes, list(map(len, some)))
            neighbour.ask(rest, some, partial(gathering.add, rows))

    def tend(self) -> None:
        """Hang up on neighbours that are silent or no longer used."""
        for address, neighbour in list(self.neighbours.items()):
            neighbour.tend()
            if neighbour.ended:
                del self.neighbours[address]
