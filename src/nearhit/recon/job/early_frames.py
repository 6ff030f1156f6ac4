"""What a command and an idle worker exchange while a large scan is screened, before its job exists.

The worker connects and sends its node's name. It gets an `Offer`, and answers with a `Reply`.
If it sees the scan, it then gets `Measure` requests, and sends a `Measured` for each piece.
Otherwise it may be told where to `Fetch` them. There it names their range and its room, and gets
frames' numbers, each with the packed frames from there on.
"""

import msgspec
from msgspec.structs import replace

from nearhit.checks.screening.sweep import Piece, SweepOrder
from nearhit.scans.source import ScanSource
from nearhit.wire import Address


class Offer(msgspec.Struct, frozen=True):
    """The scan without corrections, its stamp, and the file's numbers of its chosen projections."""

    source: ScanSource
    stamp: str
    chosen: tuple[int, int]
    memory: int = 0
    """About how many bytes the job will take on each node, so that they can be touched ahead."""

    def is_of(self, source: ScanSource, stamp: str) -> bool:
        return (self.source, self.stamp) == (replace(source, corrections=None), stamp)


class Reply(msgspec.Struct):
    sees_the_scan: bool
    room: int
    """For frames, in bytes."""


class Fetch(msgspec.Struct):
    sender: Address
    start: int
    stop: int


class Measure(msgspec.Struct):
    order: SweepOrder
    pieces: list[Piece]


class Measured(msgspec.Struct):
    """The payload has the figures as they are, since unpacking would cost the command more."""

    piece: Piece
    layouts: list[tuple[tuple[int, ...], str]]
    """Each array's shape and type."""
