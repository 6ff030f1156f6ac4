"""The messages of an agent's control port, and the calls that send them."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

import msgspec

from nearhit.cluster.membership.member import Member, Pids
from nearhit.parallel import parallel_map
from nearhit.wire import Address, WireError
from nearhit.wire.connection import Connection

_FAN_OUT = 64
_BRANCHES = 16
_TRIES = 3
T = TypeVar("T")


class Ping(msgspec.Struct, tag=True):
    """From a node that watches this one. Answered with the node's name."""


class Wake(msgspec.Struct, tag=True):
    """Read the roster now, and then wake the agents at `onward`. Answered with True."""

    onward: list[Address] = []


class Check(msgspec.Struct, tag=True):
    """Can you reach this node? Answered with a bool."""

    member: Member


class Probe(msgspec.Struct, tag=True):
    """Answered with `Health`."""


class Runnable(msgspec.Struct, tag=True):
    """Is this job's worker running, or waiting for a core? Answered with a bool."""

    job: str


class Paused(msgspec.Struct, tag=True):
    """Has a signal stopped this job's worker? Answered with a bool."""

    job: str


class Changes(msgspec.Struct, tag=True):
    """Answered like `Registry.changes`, with a cursor no earlier than `until`, or else with 0."""

    cluster: str  # its identity, since a node of another one may have taken over the port
    since: int
    until: int


class Invite(msgspec.Struct, tag=True):
    """If no job is active, have the waiting worker call this command. Answered with True."""

    command: Address


Request = Ping | Wake | Check | Probe | Runnable | Paused | Changes | Invite


class WorkerHealth(msgspec.Struct, frozen=True):
    """What an agent knows of its worker for one job."""

    pid: int | None  # None between a death and the restart
    crashes: int  # in a row, each soon after its start
    last_exit: int | None  # negative for a signal
    log: str  # a path on the node's machine


class Health(msgspec.Struct, frozen=True):
    """A node's processes and counters, as its agent sees them now."""

    name: str
    pids: Pids
    workers: dict[str, WorkerHealth]  # by job
    counters: dict[str, int]


def ask(address: Address, secret: bytes, request: Request, answer: type[T], timeout: float) -> T:
    with Connection.open(address, secret, timeout) as connection:
        connection.send(request)
        reply: T = connection.receive(answer)[0]
        return reply


def probe(member: Member, secret: bytes, timeout: float = 2.0) -> Health | None:
    """What the node's agent says right now, or None if it does not answer."""
    with suppress(WireError):
        health = ask(member.control, secret, Probe(), Health, timeout)
        if health.name == member.name:  # another node may have taken a dead one's port
            return health
    return None


def is_runnable(member: Member, secret: bytes, job: str, timeout: float) -> bool:
    """Whether the node's agent says that its worker, though it may be silent, is only slow."""
    with suppress(WireError):
        return ask(member.control, secret, Runnable(job), bool, timeout)
    return False


def wake(members: Sequence[Member], secret: bytes, timeout: float = 0.5) -> None:
    """Spare these nodes the wait for their next look at the roster. Failures are harmless."""
    pass_wake_on([member.control for member in members], secret, timeout)


def pass_wake_on(addresses: Sequence[Address], secret: bytes, timeout: float = 0.5) -> None:
    """Down a tree. If the head of a branch doesn't answer, the next agent takes its place."""

    def wake_branch(branch: list[Address]) -> None:
        for index, address in enumerate(branch[:_TRIES]):
            with suppress(WireError):
                ask(address, secret, Wake(branch[index + 1 :]), bool, timeout)
                return

    branches = [list(addresses[first::_BRANCHES]) for first in range(_BRANCHES)]
    parallel_map(wake_branch, filter(None, branches), _BRANCHES)


def for_each(members: Sequence[Member], call: Callable[[Member], T]) -> list[T]:
    """Call for many nodes at once, so that silent ones do not add up their timeouts."""
    return parallel_map(call, members, _FAN_OUT)
