"""Reaching all of a job's workers down a tree, so that none calls more than `FAN_OUT` that answer.

A canvass finds out what each is doing. An invitation tells each of a new team.
"""

import asyncio
import threading
from contextlib import suppress
from typing import Any

import msgspec

from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs.records import Endpoint, JobRecords
from nearhit.jobs.worker.election_steps import State, Worker
from nearhit.jobs.worker.listener import PROBE_SECONDS, Listener
from nearhit.wire import WireError, calls

FAN_OUT = 16
_PROMPT = PROBE_SECONDS / 3
"""If a worker takes longer than this to answer, its agent is asked about it meanwhile."""

Seats = list[tuple[Member, Endpoint | None]]
"""Nodes, each with the worker that it was last known to have."""


class _Canvass(msgspec.Struct, tag=True):
    epoch: int
    seats: Seats
    latest: bool


class _Invitation(msgspec.Struct, tag=True):
    team: bytes
    onward: list[Endpoint]


class Canvasser:
    """One worker's part in its own canvasses and invitations, and in those of others."""

    def __init__(self, listener: Listener, records: JobRecords, secret: bytes, job: str) -> None:
        self.invited = threading.Event()
        self.team = b""
        """That of the latest invitation. Only the job's record says whether it has been chosen."""
        self._listener, self._records, self._secret, self._job = listener, records, secret, job
        listener.on_delegated = self._on_delegated

    async def canvass(self, epoch: int, seats: Seats, latest: bool) -> list[Worker]:
        """In the same order. With `latest`, a worker that is gone gives way to its successor."""

        async def branch(seats: Seats) -> list[Worker]:
            first, rest = await self._look(*seats[0], epoch, latest), seats[1:]
            if rest and first.endpoint:
                with suppress(OSError):
                    message, seconds = _Canvass(epoch, rest, latest), _patience(len(rest))
                    ask = self._listener.delegate(first.endpoint, message, list[Worker], seconds)
                    return [first, *await ask]
            return [first, *await self.canvass(epoch, rest, latest)]

        found = await asyncio.gather(*map(branch, _branches(seats)))
        return [worker for workers in found for worker in workers]

    async def invite(self, team: bytes, endpoints: list[Endpoint]) -> None:
        """A worker that doesn't get it finds the team in the registry, a little later."""

        async def branch(endpoints: list[Endpoint]) -> None:
            message = _Invitation(team, endpoints[1:])
            try:
                await self._listener.delegate(endpoints[0], message, bool, PROBE_SECONDS)
            except OSError:
                await self.invite(team, endpoints[1:])

        await asyncio.gather(*map(branch, _branches(endpoints)))

    async def _on_delegated(self, request: msgspec.Raw) -> list[Worker] | bool:
        message = msgspec.msgpack.decode(request, type=_Canvass | _Invitation)
        if isinstance(message, _Invitation):
            self.team = message.team
            self.invited.set()
            self._listener.start(self.invite(message.team, message.onward))
            return True
        try:
            return await self.canvass(message.epoch, message.seats, message.latest)
        except RegistryUnavailable as error:
            raise WireError(str(error)) from None

    async def _look(self, node: Member, seat: Endpoint | None, epoch: int, latest: bool) -> Worker:
        found = await self._probe(node, seat, epoch) if seat else Worker(node, State.GONE)
        if not latest or found.endpoint:
            return found
        posted = await asyncio.to_thread(self._records.endpoint(node.name).peek)
        if posted and posted != seat:
            found = await self._probe(node, posted, epoch)
        if found.state is not State.GONE or found.ending:
            return found
        if await self._agent_says(node, control.Runnable(self._job)):
            return Worker(node, State.STARVED)
        is_paused = await self._agent_says(node, control.Paused(self._job))
        return Worker(node, State.GONE, is_paused=is_paused)

    async def _probe(self, node: Member, endpoint: Endpoint, epoch: int) -> Worker:
        probe = asyncio.ensure_future(self._listener.probe(endpoint, epoch))
        prompt, _ = await asyncio.wait([probe], timeout=_PROMPT)
        starved = not prompt and await self._agent_says(node, control.Runnable(self._job))
        if (answer := await probe) is None:
            return Worker(node, State.STARVED if starved else State.SILENT)
        ending = answer.ending if answer.epoch == epoch else None
        if not answer.alive:
            return Worker(node, State.GONE, ending=ending)
        state = State.SERVING if answer.serving else State.FREE
        return Worker(node, state, endpoint, answer.unreached, ending)

    async def _agent_says(self, node: Member, question: control.Runnable | control.Paused) -> bool:
        with suppress(OSError):
            asking = calls.ask(node.control, self._secret, question, bool)
            return bool(await calls.within(PROBE_SECONDS - _PROMPT, asking))
        return False


def _branches(items: list[Any]) -> list[list[Any]]:
    size = max(-(-len(items) // FAN_OUT), 1)
    return [items[start : start + size] for start in range(0, len(items), size)]


def _patience(seats: int) -> float:
    """Each level may wait for a silent worker, for its successor and for its agent."""
    return 3 * PROBE_SECONDS + _patience((seats - 1) // FAN_OUT) if seats else 0.0
