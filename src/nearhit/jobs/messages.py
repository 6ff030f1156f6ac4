"""What the workers of any job ask of a command, and what they get back.

A connection starts with the job's id, and then carries one request after another.
"""

from contextlib import suppress

import msgspec

from nearhit import waits
from nearhit.wire import Address, WireError
from nearhit.wire.connection import Connection


class Ping(msgspec.Struct, tag=True):
    pass


class Announce(msgspec.Struct, tag=True):
    """The payload is the leader's progress, or if `final` its report."""

    final: bool
    epoch: int = 0
    """The one that made the report."""


class Failing(msgspec.Struct, tag=True):
    """One node is about to fail the job in the registry, which may be on the same full disk."""

    why: str
    epoch: int


class Answer(msgspec.Struct):
    error: str = ""
    busy: bool = False
    """A beat, which says that the command is still at work on a request. The answer follows."""
    stalled: bool = False
    """Whether the command has been waiting for its disk for long."""
    collects: bool = False
    """Whether it is a `jobs collect`, which writes the outputs to a place of its own."""


Request = Ping | Announce | Failing


@waits.on(waits.PEER)
def ping(address: Address, secret: bytes, job: str, seconds: float = 5.0) -> Answer | None:
    """None unless a command of that job answers there."""
    with suppress(WireError), Connection.open(address, secret, seconds) as link:
        link.send(job)
        link.send(Ping())
        return link.receive(Answer)[0]
    return None
