"""A node's way to the scan and the initial volume: their files, or else the `recon` command."""

import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import count
from typing import Protocol

import msgspec
import numpy as np

from nearhit import waits
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.jobs.worker.commands import Commands
from nearhit.lamino.solver.placing import Box
from nearhit.parallel import split
from nearhit.recon.job import relay_messages as asked
from nearhit.recon.job.fetched_frames import FetchedFrames
from nearhit.recon.job.held_frames import HeldFrames, hand_over, room_for_frames
from nearhit.recon.job.initial import GivenInitial, InitialFile, open_initial
from nearhit.recon.job.relay import connections_of
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import Initial, JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.packing import unpack
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.references import References
from nearhit.scans.scan import Scan
from nearhit.spans import batches
from nearhit.team.mesh import Mesh
from nearhit.team.scatter import share_long

_PROMPT_SECONDS = 1.0
_FETCHED_PIXELS = 1 << 20
"""In one request."""


class FrameSource(Protocol):
    """What a worker reads of a scan."""

    def read_raw(self, start: int, stop: int, /) -> np.ndarray: ...


@waits.on(waits.PEER)
class Inputs:
    """One worker's, for one epoch. A request waits for the command if that has gone."""

    def __init__(
        self, spec: JobSpec, commands: Commands, mesh: Mesh, team: list[Member], held: HeldFrames
    ) -> None:
        self._spec, self._commands, self._mesh = spec, commands, mesh
        self._team, self._node, self._held = team, team[mesh.rank], held
        self._fetched: FetchedFrames | None = None
        self._preparer: Preparer | None = None
        self._turns = count()

    def preparer(self, last_use: bool = False) -> Preparer:
        """Collective, but other threads may use the team. It is kept until its last use."""
        spec = self._spec
        if not (preparer := self._preparer):
            preparer = Preparer(spec.source, self._shared_references(turn := next(self._turns)))
            held = self._held.of(spec.source, spec.scan_stamp)
            hand_over(held, len(spec.problem.geometry.angles), self._team, self._mesh, turn)
        self._preparer = None if last_use else preparer
        return preparer

    def _shared_references(self, turn: int) -> References:
        """The command has measured them. On 64 nodes, reading them everywhere doubles the I/O."""
        stored = b""
        if self._mesh.rank == 0:
            request = asked.GetReferences()
            if reply := self._commands.try_asking(request, b"", _PROMPT_SECONDS):
                stored = bytes(reply.content)
            else:
                with self._own_copy() as (scan, _):
                    stored = msgspec.msgpack.encode(scan.references()) if scan else b""
                stored = stored or bytes(self._commands.ask(request).content)
        return msgspec.msgpack.decode(share_long(self._mesh, stored, turn).data, type=References)

    @contextmanager
    def frames(self) -> Iterator[FrameSource]:
        """The scan that was submitted. Leaving the block raises if it changed meanwhile."""
        with self._own_copy() as (scan, valid):
            if scan:
                yield scan
                return
        if not self._fetched or self._fetched.stamp != valid:
            self._drop_frames()
            self._fetched = self._start_fetching(valid)
        try:
            yield self._fetched
        except NearhitError:
            if not self._commands.gave_up and not self._mesh.ended.is_set():
                self._commands.ask(asked.CheckScan(valid))  # a change would explain the error
            raise
        finally:
            if not self._preparer:  # which has had its last use
                self._drop_frames()
        self._commands.ask(asked.CheckScan(valid))

    @contextmanager
    def _own_copy(self) -> Iterator[tuple[Scan | None, str]]:
        """The scan if this node sees it as it was submitted, and the stamp that is valid."""
        with ExitStack() as stack:
            stamp = None
            with suppress(NearhitError):
                scan = stack.enter_context(open_any(self._spec.source))
                stamp = ScanStamp(scan)
            valid = self._spec.scan_stamp
            if not stamp or stamp.text != valid:
                valid = self._commands.ask(asked.RenewStamp()).content.decode()
            if stamp and stamp.text == valid:
                stack.enter_context(stamp.unchanged())
                yield scan, valid
            else:
                yield None, valid

    @contextmanager
    def initial(self, wanted: Initial) -> Iterator[Callable[[Box], np.ndarray]]:
        """What reads the volume that was submitted: here, if its values are proved the same.

        The command vouches for them. If none answers, this node reads its whole copy through.
        """
        lock, checked = threading.Lock(), list[GivenInitial | None]()

        def is_proved_here(own: InitialFile, box: Box, found: str) -> bool:
            with lock:
                if not checked:
                    checked.append(_if_unchanged(own, wanted))
            return bool(checked[0] and checked[0].vouches_for(box, found))

        def read(box: Box) -> np.ndarray:
            values, found, reply = np.empty(0), "", None
            if own and own.stamp == wanted.stamp:
                with suppress(NearhitError):
                    values, found = own.read_unchecked(box)
            request = asked.ReadInitial(wanted.content, [(s.start, s.stop) for s in box], found)
            if own and found and wanted.voxels:
                reply = (
                    None if checked else self._commands.try_asking(request, b"", _PROMPT_SECONDS)
                )
                if not reply and is_proved_here(own, box, found):
                    return values
            sent = (reply or self._commands.ask(request)).content
            return unpack(sent)[0] if sent else values

        with ExitStack() as stack:
            own = None
            with suppress(NearhitError):
                own = stack.enter_context(open_initial(wanted.path))
            yield read

    def _start_fetching(self, stamp: str) -> FetchedFrames:
        """This node's own projections, if no limit on its memory needs every byte."""
        g, mesh = self._spec.problem.geometry, self._mesh
        mine = range(len(g.angles))[split(len(g.angles), mesh.size)[mesh.rank]]
        pixels = g.height * g.width * self._spec.source.bin_factor**2
        cuts = [mine[each] for each in batches(len(mine), _FETCHED_PIXELS // pixels)]
        held, room = self._held.of(self._spec.source, stamp), room_for_frames(self._node)
        return FetchedFrames(
            self._commands, stamp, cuts, room, connections_of(self._node, mesh), held
        )

    def _drop_frames(self) -> None:
        if self._fetched:
            self._fetched.close()
        self._fetched = None


def _if_unchanged(file: InitialFile, wanted: Initial) -> GivenInitial | None:
    with suppress(NearhitError):
        if (given := GivenInitial(file)).voxels == wanted.voxels:
            return given
    return None
