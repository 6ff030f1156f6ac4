"""What a command and an idle worker exchange while a large scan is screened, before its job exists.

The worker connects and sends its node's name. It gets an `Offer`, and answers with a `Reply`.
If it sees the scan, it then gets `Measure` requests, and sends a `Measured` for each piece.
Otherwise it gets a frame's number with the packed frames from there on, and answers each with True.
"""

import threading
from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace

from nearhit.checks.screening.sweep import Piece, SweepOrder
from nearhit.cluster.membership.member import Member
from nearhit.cluster.resources import machine_cores, machine_memory
from nearhit.scans.corrections import Corrections
from nearhit.scans.source import ScanSource

_FETCHED_SHARE = 1 / 16
"""Of its memory, what a node may fill with frames. Jobs reserve only nine tenths of a machine's."""


class Offer(msgspec.Struct, frozen=True):
    """The scan without corrections, its stamp, and the file's numbers of its chosen projections."""

    source: ScanSource
    stamp: str
    chosen: tuple[int, int]

    def is_of(self, source: ScanSource, stamp: str) -> bool:
        return (self.source, self.stamp) == (replace(source, corrections=None), stamp)


class Reply(msgspec.Struct):
    sees_the_scan: bool
    room: int
    """For frames, in bytes."""


class Measure(msgspec.Struct):
    order: SweepOrder
    pieces: list[Piece]


class Measured(msgspec.Struct):
    """The payload has the figures as they are, since unpacking would cost the command more."""

    piece: Piece
    layouts: list[tuple[tuple[int, ...], str]]
    """Each array's shape and type."""


def room_for_frames(node: Member) -> int:
    """On this machine. None if a limit on its memory needs every byte."""
    share = _FETCHED_SHARE * min(node.cores / machine_cores(), 1)
    return 0 if node.memory else int(share * machine_memory())


class EarlyFrames:
    """The frames that a worker has been sent before its job began. Thread-safe."""

    def __init__(self) -> None:
        self.offer: Offer | None = None
        self._frames: dict[int, np.ndarray] = {}
        self._hang_up: Callable[[], None] | None = lambda: None
        self._lock = threading.Lock()

    def fed_by(self, hang_up: Callable[[], None]) -> None:
        """That is called once no more frames are wanted, which may be so already."""
        with self._lock:
            if self._hang_up:
                self._hang_up = hang_up
                return
        hang_up()

    def add(self, first: int, frames: np.ndarray) -> None:
        """`first` counts on from the first chosen projection's number, past any skipped ones."""
        with self._lock:
            if self._hang_up:
                self._frames.update(enumerate(frames, first))

    def take(self, source: ScanSource, stamp: str) -> dict[int, np.ndarray]:
        """By their numbers in the job that reads `source`. None are kept, and no more come."""
        offer, frames = self.offer, self.close()
        if not (offer and offer.is_of(source, stamp)):
            return {}
        dropped = (source.corrections or Corrections()).dropped("projection")
        chosen = range(*offer.chosen)
        offered = np.setdiff1d(np.array(chosen), source.skipped(chosen))
        numbers = (chosen.start + np.flatnonzero(~np.isin(offered, dropped))).tolist()
        return {at: frames[number] for at, number in enumerate(numbers) if number in frames}

    def close(self) -> dict[int, np.ndarray]:
        with self._lock:
            hang_up, frames, self._hang_up, self._frames = self._hang_up, self._frames, None, {}
        if hang_up:
            hang_up()
        return frames
