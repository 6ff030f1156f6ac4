"""Reaching the scan and the output from a node: directly, or through the `recon` command.

A node that shares no file system with the command gets raw frames from it, and sends it rows.
So does one that sees the output, but may not write there.
"""

import math
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from typing import Protocol

import msgspec
import numpy as np

from nearhit import waits
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.jobs.messages import Ping
from nearhit.jobs.records import JobRecords, Orders
from nearhit.jobs.worker.commands import CommandGone, Commands
from nearhit.jobs.worker.link import Link
from nearhit.lamino.solver.placing import Box
from nearhit.parallel import split
from nearhit.recon.job import relay_messages as asked
from nearhit.recon.job.early_frames import EarlyFrames, room_for_frames
from nearhit.recon.job.fetched_frames import FetchedFrames
from nearhit.recon.job.initial import open_initial
from nearhit.recon.job.packing import pack, unpack
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import FORMAT, Initial, JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.references import References
from nearhit.scans.scan import Scan
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.staging import Draft, WriteForbidden
from nearhit.spans import batches
from nearhit.team.mesh import Mesh
from nearhit.team.scatter import share_long
from nearhit.wire import Address

_PROMPT_SECONDS = 1.0
_CONNECTIONS = 16
"""To the command, from all nodes together, unless there are more nodes."""
_FETCHED_PIXELS = 1 << 20
"""In one request."""


class FrameSource(Protocol):
    """What a worker reads of a scan."""

    def read_raw(self, start: int, stop: int, /) -> np.ndarray: ...


@waits.on(waits.PEER)
class RelayedWriter:
    """A `Writer` on the command's machine."""

    def __init__(self, commands: Commands, draft: Draft, connections: int) -> None:
        self._commands, self._draft, self.connections = commands, draft, connections
        self.served_by: set[Address] = set()

    def write(self, block: writing.Block) -> None:
        request = asked.Write(self._draft, block.y0, block.z0)
        self.served_by.add(self._commands.ask(request, pack([block.values])).command)

    def commit(self, cuts: Sequence[int]) -> None:
        self.served_by.add(self._commands.ask(asked.Commit(self._draft, list(cuts))).command)


VolumeSink = writing.Writer | RelayedWriter


@waits.on(waits.PEER)
class Files(Link):
    """A worker's side. A request waits for the command to be run again if it has gone."""

    def __init__(
        self,
        spec: JobSpec,
        job_records: JobRecords,
        secret: bytes,
        mesh: Mesh,
        node: Member,
        early: EarlyFrames | None = None,
    ) -> None:
        self._node, self._early = node, early
        self._fetched: FetchedFrames | None = None
        super().__init__(job_records, secret, mesh)
        self._spec = spec
        self._preparer: Preparer | None = None
        self._latest: tuple[tuple[Address, ...], JobSpec] = (), spec

    def _on_new_command(self, orders: Orders) -> None:
        """It may want other things of the volumes."""
        self._latest = orders.relays, self._stored_spec()
        super()._on_new_command(orders)

    def _stored_spec(self) -> JobSpec:
        """A registry that has been restored may hold the job as it was before its conversion."""
        fields = msgspec.json.decode(self._job_records.ledger.spec())
        return msgspec.convert(fields, JobSpec) if fields["format"] == FORMAT else self._latest[1]

    def is_outdated(self, spec: JobSpec) -> bool:
        """The leader's: whether a later command wants other volumes."""
        self.follow()
        return self._latest[1].volumes != spec.volumes

    def latest_spec(self) -> JobSpec:
        """Collective. The job as the latest command stored it. Works without the registry."""
        if self._mesh.rank == 0 and not self.registry_is_down:
            self.follow()
        latest = self._mesh.share(self._latest, tuple[tuple[Address, ...], JobSpec])
        self._commands.addresses, spec = latest
        return spec  # type: ignore[no-any-return]

    def choose_taker(self) -> bool:
        """Collective. The volumes go to a collect that answers, or else to the job's own paths.

        False if the job may not write those now. It has then waited for a command.
        """
        collector, may_write = None, True
        if self._mesh.rank == 0:
            self._commands.collector = None
            collector = self._find_collector()
            if not (may_write := bool(collector) or self._orders.runs_alone):
                with suppress(CommandGone):
                    self._commands.ask(Ping())
        chosen = self._mesh.share((collector, may_write), tuple[Address | None, bool])
        self._commands.collector, may_write = chosen
        return bool(may_write)

    def has_other_taker(self) -> bool:
        """The leader's: whether a collect has come since `choose_taker` found none."""
        if self._commands.collector:
            return False
        if not self.registry_is_down:
            self.follow()
        return bool(self._find_collector())

    def _find_collector(self) -> Address | None:
        return None if self._orders.has_scan else self._commands.find_collector()

    def preparer(self, last_use: bool = False) -> Preparer:
        """Collective. It is kept until its last use."""
        preparer = self._preparer or Preparer(self._spec.source, self._shared_references())
        self._preparer = None if last_use else preparer
        return preparer

    def _shared_references(self) -> References:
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
        return msgspec.msgpack.decode(share_long(self._mesh, stored).data, type=References)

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
        """What reads the volume that was submitted: here, if the command vouches for the values."""

        def read(box: Box) -> np.ndarray:
            values, found = np.empty(0), ""
            if own and own.stamp == wanted.stamp:
                with suppress(NearhitError):
                    values, found = own.read_unchecked(box)
            spans = [(each.start, each.stop) for each in box]
            sent = self._commands.ask(asked.ReadInitial(wanted.content, spans, found)).content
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
        early = self._early.take(self._spec.source, stamp) if self._early else None
        if self._spec.source.corrections and self._spec.source.corrections.spare_rows:
            early = None  # they were sent before the shifts were known, and lack rows
        room = room_for_frames(self._node)
        return FetchedFrames(self._commands, stamp, cuts, room, self._connections, early)

    def _drop_frames(self) -> None:
        if self._fetched:
            self._fetched.close()
        self._fetched = None

    @property
    def _connections(self) -> int:
        """How many this node should keep busy with the command."""
        return min(math.ceil(_CONNECTIONS / self._mesh.size), self._node.cores)

    def begin(self, draft: Draft, wanted: VolumeSpec) -> bool:
        """The run's folder here may be an earlier command's, and the present one elsewhere."""
        if self._sees(draft):
            with suppress(WriteForbidden):
                is_due = staging.begin(draft, wanted)
                if not (is_due and self._commands_lack(draft)):
                    return is_due
                shutil.rmtree(draft.folder, ignore_errors=True)
        return any(self._commands.ask(asked.Begin(draft, wanted)).content)

    def write(self, draft: Draft, write_and_commit: Callable[[VolumeSink], None]) -> None:
        """Repeated if the command changes meanwhile, since its machine may have lost power."""
        if self._sees(draft) and _is_begun_here(draft):
            with suppress(WriteForbidden):
                return write_and_commit(writing.Writer(draft))
        while True:
            try:
                write_and_commit(relayed := RelayedWriter(self._commands, draft, self._connections))
            except NearhitError:
                if not self._mesh.ended.is_set() and self._commands_lack(draft):
                    self._mesh.end("the volume was begun on another machine than its command's")
                    self._mesh.check()
                raise
            if len(relayed.served_by) == 1:
                return None

    def finish(self, draft: Draft, is_doubtful: bool) -> str:
        """Returns the volume's path."""
        is_here = _is_begun_here(draft) or staging.is_published(draft.spec, draft.run)
        if is_here and self._sees(draft):
            with suppress(WriteForbidden):
                return writing.finish(draft, is_doubtful)
        return self._commands.ask(asked.Finish(draft, is_doubtful)).content.decode()

    def _commands_lack(self, draft: Draft) -> bool:
        """False if none answers."""
        try:
            self._commands.try_asking(asked.CheckDraft(draft), b"", _PROMPT_SECONDS)
        except NearhitError:
            self._mesh.check()
            return True
        return False

    def _sees(self, draft: Draft) -> bool:
        if self._commands.collector:
            return False
        spec, run = draft.spec, draft.run
        return staging.is_prepared(spec, run) or staging.is_published(spec, run)


def _is_begun_here(draft: Draft) -> bool:
    with suppress(OSError):
        return bool(draft.layout())
    return False
