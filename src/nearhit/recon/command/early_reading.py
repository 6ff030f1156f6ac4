"""The idle nodes' part in screening a large scan, before there is a job.

Nodes that see the scan measure the frames that they will read anyway, and so have them in their
page cache. The others are sent those frames while the command screens. The command waits for no
node: it measures whatever has not been answered, and it alone judges. All of them
touch the job's memory meanwhile.
"""

import math
import threading
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from msgspec.structs import replace

from nearhit.checks.screening.sweep import Figures, Piece, Readers, Sweep, SweepOrder, read_here
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member
from nearhit.cluster.resources import machine_identity
from nearhit.errors import NearhitError
from nearhit.jobs.client import reaching
from nearhit.jobs.queue.room import solving_nodes
from nearhit.parallel import split
from nearhit.recon.command.frame_sender import FrameSender
from nearhit.recon.job.early_frames import Fetch, Measure, Measured, Offer, Reply
from nearhit.recon.job.options import Options
from nearhit.scans.frames import in_threads
from nearhit.scans.scan import Scan
from nearhit.wire import Address, WireError
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

LARGE_JOB_BYTES = 64 << 30
"""Such a job's nodes gain by touching its memory ahead, even if it has no file to read."""
_SOLVE_VOXEL_BYTES = 56
_BACKPROJECTION_VOXEL_BYTES = 12
_MOST_HELPERS = 128
_ANSWER_SECONDS = 5.0
_HELPER_BYTES, _THREAD_BYTES, _PIXEL_BYTES = 128 << 20, 96 << 20, 48


def likely_memory(scan: Scan, options: Options) -> int:
    """Rather too little than too much, since the grid is known only after the survey."""
    slices = options.slices if isinstance(options.slices, int) else 0
    is_direct = options.reconstruction_type == "fbp"
    voxels = slices * scan.width**2 * (not options.approximate_region)
    return voxels * (_BACKPROJECTION_VOXEL_BYTES if is_direct else _SOLVE_VOXEL_BYTES)


@dataclass
class _Round:
    """One sweep: the pieces that nodes have been asked for, and the figures so far."""

    order: SweepOrder
    pieces: list[Piece]
    asked: set[Piece] = field(default_factory=set)
    figures: dict[Piece, Figures] = field(default_factory=dict)


class EarlyReading:
    """Does nothing until `screening`. The nodes drop frames that no job has taken by `close`."""

    def __init__(
        self, cluster: Cluster, scan: Scan, stamp: str, most_nodes: int | None, memory: int = 0
    ) -> None:
        """`memory` is about what the job will take on all its nodes together."""
        self._cluster, self._scan, self._memory = cluster, scan, memory
        self._offer = Offer(scan.source, stamp, (scan.chosen.start, scan.chosen.stop))
        self._most_nodes = min(most_nodes or scan.width, scan.width // 2)
        self._server: Server | None = None
        self._to_read: dict[str, slice] = {}
        self._to_measure: dict[str, slice] = {}
        self._round: _Round | None = None
        self._is_screened = self._is_closed = False
        self._changed = threading.Condition()
        self._sender: FrameSender | None = None

    @contextmanager
    def screening(self) -> Iterator[Readers]:
        """After the block frames are still sent, until each node's worker has its job."""
        self._start()
        try:
            yield self._measure
        finally:
            self._end_screening()

    def close(self) -> None:
        self._is_closed = True
        self._end_screening()
        if self._sender:
            self._sender.close()
        if self._server:
            self._server.close()

    def _start(self) -> None:
        """Invite the nodes on other machines that are likely to be the job's team."""
        with suppress(NearhitError, OSError):  # the job will meet the same trouble, and name it
            team = sorted(solving_nodes(self._cluster)[: self._most_nodes], key=Member.rank_order)
            helpers = team[:: math.ceil(len(team) / _MOST_HELPERS) or 1]
            here, count = machine_identity(), len(self._scan.angles)
            if invited := [node for node in helpers if node.host != here and self._fits(node)]:
                self._to_read, self._to_measure = _shares(team, count), _shares(helpers, count)
                self._offer = replace(self._offer, memory=self._memory // len(team))
                together = self._scan.projections.stack.decoded_together or (1, 1)
                if self._scan.is_large and together[0] == 1:
                    self._sender = FrameSender(self._offer, invited, self._cluster.secret)
                self._server = reaching.serve(invited, self._cluster.secret, self._serve)
                arguments = invited, self._server.address, self._cluster.secret
                threading.Thread(target=_invite, args=arguments, daemon=True).start()

    def _measure(self, sweep: Sweep, order: Callable[[], SweepOrder]) -> list[Figures]:
        if not (self._server and self._scan.is_large):
            return read_here(sweep, order)
        now = _Round(order(), sweep.pieces)

        def measure_unless(taken: Container[Piece], piece: Piece) -> None:
            if piece not in taken:
                now.figures[piece] = sweep.measure(piece)

        with self._changed:
            self._round = now
            self._changed.notify_all()
        in_threads(partial(measure_unless, now.asked), now.pieces)
        in_threads(partial(measure_unless, now.figures), now.pieces[::-1])
        self._round = None
        return [now.figures[piece] for piece in now.pieces]

    def _end_screening(self) -> None:
        with self._changed:
            self._is_screened = True
            self._changed.notify_all()

    def _fits(self, node: Member) -> bool:
        pixels = math.prod(self._scan.projections.frame_shape)
        needed = _HELPER_BYTES + node.cores * _THREAD_BYTES + pixels * _PIXEL_BYTES
        return needed + self._scan.decoding_bytes + node.cache_memory < (node.memory or math.inf)

    def _serve(self, link: Connection) -> None:
        if (name := link.receive(str)[0]) not in self._to_measure:
            return
        link.send(self._offer)
        if (reply := link.receive(Reply)[0]).sees_the_scan:
            self._have_measured(link, self._to_measure[name])
        elif reply.room and self._sender and (sender := self._sender.address()):
            link.send(Fetch(sender, self._to_read[name].start, self._to_read[name].stop))
        with self._changed:  # until then the node keeps what it has made ready
            self._changed.wait_for(lambda: self._is_closed)

    def _have_measured(self, link: Connection, share: slice) -> None:
        now = None
        while now := self._round_after(now):
            own = (piece for piece in now.pieces if share.start <= piece[0] < share.stop)
            now.asked.update(pieces := [piece for piece in own if piece not in now.figures])
            link.send(Measure(now.order, pieces))
            for _ in pieces:
                piece, figures = _receive_figures(link)
                now.figures[piece] = figures

    def _round_after(self, last: _Round | None) -> _Round | None:
        with self._changed:
            while not self._is_screened:
                if (now := self._round) and now is not last:
                    return now
                self._changed.wait()
        return None


def _receive_figures(link: Connection) -> tuple[Piece, Figures]:
    measured, _ = link.receive(Measured)
    figures = [np.empty(*layout) for layout in measured.layouts]
    link.receive_into(*(each.data for each in figures))
    return measured.piece, figures


def _shares(nodes: list[Member], frames: int) -> dict[str, slice]:
    return dict(zip((node.name for node in nodes), split(frames, len(nodes)), strict=True))


def _invite(nodes: list[Member], command: Address, secret: bytes) -> None:
    def invite(node: Member) -> None:
        with suppress(WireError):
            control.ask(node.control, secret, control.Invite(command), bool, _ANSWER_SECONDS)

    with suppress(RuntimeError):  # the command is exiting
        control.for_each(nodes, invite)
