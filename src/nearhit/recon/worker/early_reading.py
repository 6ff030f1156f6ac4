"""An idle worker's help with a scan that is being screened. See `recon.command.early_reading`."""

import logging
import threading
from contextlib import ExitStack, suppress
from functools import partial

import numpy as np

from nearhit import touched_memory
from nearhit.checks.screening.ordered_sweeps import sweep_for
from nearhit.checks.screening.sweep import Piece, Sweep
from nearhit.cluster.handle import Cluster
from nearhit.cluster.jobs import Invitation
from nearhit.errors import NearhitError
from nearhit.libc import limit_heaps, trim_heaps
from nearhit.parallel import parallel_map
from nearhit.recon.job.early_frames import Fetch, Measure, Measured, Offer, Reply
from nearhit.recon.job.held_frames import HeldFrames, room_for_frames
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.recon.start.fresh_memory import touch_ahead
from nearhit.scans.packing import unpack
from nearhit.scans.scan import Scan
from nearhit.wire import WireError
from nearhit.wire.connection import Connection

log = logging.getLogger(__name__)

_ENDING_SECONDS = 3.0
_LONGEST_WAIT = 600.0  # seconds for which frames are kept for a command that has fallen silent


class EarlyReading:
    """Serves one invitation on its own thread. A failure only leaves the command more to do."""

    def __init__(self, invitation: Invitation) -> None:
        self._invitation, self.frames = invitation, HeldFrames()
        self._has_its_job = False
        limit_heaps(invitation.node.cores + 1)
        self._thread = threading.Thread(target=self._run, name="early reading", daemon=True)
        self._thread.start()

    def hand_to(self, spec: JobSpec) -> bool:
        """Whether it is that job's scan. The frames and the touched memory are then the job's."""
        offer = self.frames.offer
        self._has_its_job = bool(offer and offer.is_of(spec.source, spec.scan_stamp))
        self._make_way()
        return self._has_its_job

    def end(self) -> bool:
        """False if it is stuck in the scan, where it may hold a lock that other scans need."""
        self.frames.drop()
        if not self.frames.offer:  # it may be trying to connect, and will go no further
            return True
        self._thread.join(_ENDING_SECONDS)
        return not self._thread.is_alive()

    def _make_way(self) -> None:
        touched_memory.make_way(max(self._invitation.node.cores // 2, 1))

    def _run(self) -> None:
        try:
            self._serve()
        except (WireError, NearhitError) as error:
            log.info("the help with a scan has ended: %s", error)
        if self.frames.offer and not self._has_its_job:
            self.frames.drop()
            touched_memory.release()
        trim_heaps()

    def _serve(self) -> None:
        invitation, node = self._invitation, self._invitation.node
        with ExitStack() as stack:
            secret = Cluster.open(invitation.cluster, to_serve=True).secret
            link = stack.enter_context(Connection.open(invitation.command, secret))
            self.frames.fed_by(link.close)
            link.settimeout(_LONGEST_WAIT)
            link.send(node.name)
            self.frames.offer = offer = link.receive(Offer)[0]
            scan = _own_copy(offer, stack)
            link.send(Reply(bool(scan), room_for_frames(node)))
            touch_ahead(node, offer.memory)
            if scan:
                self._measure(link, scan)
            else:
                self._keep(link, secret)

    def _measure(self, link: Connection, scan: Scan) -> None:
        def answer(sweep: Sweep, piece: Piece) -> None:
            figures = [np.ascontiguousarray(each) for each in sweep.measure(piece)]
            layouts = [(each.shape, each.dtype.str) for each in figures]
            link.send(Measured(piece, layouts), *(each.data for each in figures))

        while sweep := sweep_for((request := link.receive(Measure)[0]).order, scan):
            self._make_way()
            parallel_map(partial(answer, sweep), request.pieces, self._invitation.node.cores)

    def _keep(self, command: Connection, secret: bytes) -> None:
        """The frames stay for as long as the command does."""
        fetch, room = command.receive(Fetch)[0], room_for_frames(self._invitation.node)
        with suppress(WireError), Connection.open(fetch.sender, secret) as link:
            self.frames.fed_by(link.close)
            link.settimeout(_LONGEST_WAIT)
            link.send((fetch.start, fetch.stop, room))
            while True:
                first, _ = link.receive(int)
                self.frames.add_early(first, unpack(link.receive_bytes())[0])
        command.receive(None)


def _own_copy(offer: Offer, stack: ExitStack) -> Scan | None:
    with suppress(NearhitError):
        scan = stack.enter_context(open_any(offer.source))
        if ScanStamp(scan).text == offer.stamp:
            return scan
    return None
