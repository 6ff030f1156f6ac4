"""The raw frames that a worker has been sent, which outlast its epochs."""

import threading
from bisect import bisect_right
from collections.abc import Callable

import numpy as np

from nearhit.cluster.membership.member import Member
from nearhit.cluster.resources import machine_cores, machine_memory
from nearhit.parallel import split
from nearhit.recon.job.early_frames import Offer
from nearhit.scans.corrections import Corrections
from nearhit.scans.source import ScanSource
from nearhit.team.mesh import Mesh

_FETCHED_SHARE = 1 / 16
"""Of its memory, what a node may fill with frames. Jobs reserve only nine tenths of a machine's."""
_LEAVING = "leaving frames"
_HANDED = "handed frames"

_Layouts = dict[int, tuple[tuple[int, ...], str]]
"""The shape and type of some frames, by their numbers."""


def memory_of(node: Member) -> int:
    """Its share of this machine's. 0 if a limit on its memory needs every byte."""
    return 0 if node.memory else int(min(node.cores / machine_cores(), 1) * machine_memory())


def room_for_frames(node: Member) -> int:
    return int(_FETCHED_SHARE * memory_of(node))


class HeldFrames:
    """Some come before the job exists, and the others as it reads. Thread-safe."""

    def __init__(self) -> None:
        self.offer: Offer | None = None
        self._early: dict[int, np.ndarray] = {}
        self._frames: dict[int, np.ndarray] = {}
        self._scan: tuple[ScanSource, str] | None = None
        self._hang_ups: list[Callable[[], None]] | None = []
        self._lock = threading.Lock()

    def fed_by(self, hang_up: Callable[[], None]) -> None:
        """That is called once no more early frames are wanted, which may be so already."""
        with self._lock:
            if self._hang_ups is not None:
                self._hang_ups.append(hang_up)
                return
        hang_up()

    def add_early(self, first: int, frames: np.ndarray) -> None:
        """`first` counts on from the first chosen projection's number, past any skipped ones."""
        with self._lock:
            if self._hang_ups is not None:
                self._early.update(enumerate(frames, first))

    def end_early(self) -> dict[int, np.ndarray]:
        with self._lock:
            hang_ups, early, self._hang_ups, self._early = self._hang_ups, self._early, None, {}
        for hang_up in hang_ups or ():
            hang_up()
        return early

    def of(self, source: ScanSource, stamp: str) -> dict[int, np.ndarray]:
        """By their numbers in the job that reads `source`. The caller may add to them."""
        if self._scan != (source, stamp):
            self._scan, self._frames = (source, stamp), self._renumbered(source, stamp)
        return self._frames

    def drop(self) -> None:
        self.end_early()
        self._scan, self._frames = None, {}

    def _renumbered(self, source: ScanSource, stamp: str) -> dict[int, np.ndarray]:
        """The early ones. They lack the rows beside a band that only its shifts reach."""
        offer, early, corrections = (
            self.offer,
            self.end_early(),
            source.corrections or Corrections(),
        )
        if not (offer and offer.is_of(source, stamp)) or corrections.spare_rows:
            return {}
        chosen = range(*offer.chosen)
        offered = np.setdiff1d(np.array(chosen), source.skipped(chosen))
        is_used = ~np.isin(offered, corrections.dropped("projection"))
        numbers = (chosen.start + np.flatnonzero(is_used)).tolist()
        return {at: early[number] for at, number in enumerate(numbers) if number in early}


def hand_over(
    held: dict[int, np.ndarray], views: int, team: list[Member], mesh: Mesh, turn: int
) -> None:
    """Collective. Each frame goes to the node that is to read it, which spares the command's link.

    A team's shares move when it loses a node, and when screening leaves frames out.
    The number of this `turn` frees it from the order of the team's other calls.
    """
    shares = [range(views)[share] for share in split(views, mesh.size)]
    starts, leaving = [share.start for share in shares], {}
    for number in set(held).difference(shares[mesh.rank]):
        frame, reader = held.pop(number), bisect_right(starts, number) - 1
        if not team[reader].memory:
            mesh.post(reader, (_HANDED, turn, number), np.ascontiguousarray(frame))
            leaving[number] = frame.shape, frame.dtype.str
    gathered = mesh.gather(leaving, _Layouts, (_LEAVING, turn, 0))
    for peer, sent in enumerate(mesh.share(gathered, list[_Layouts], (_LEAVING, turn, 1))):
        for number in sent.keys() & shares[mesh.rank]:
            shape, dtype = sent[number]
            held[number] = mesh.receive(peer, (_HANDED, turn, number)).view(dtype).reshape(shape)
