"""Reaching the output from a node: directly, or through the `recon` command.

A node sends its rows to the command if it shares no file system with it, or may not write there.
"""

import math
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec

from nearhit import waits
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.messages import Ping
from nearhit.jobs.records import JobRecords, Orders
from nearhit.jobs.worker.commands import CommandGone, Commands
from nearhit.jobs.worker.link import Link
from nearhit.recon.job import relay_messages as asked
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.recon.job.volume_rows import BlockSink
from nearhit.scans.packing import pack_voxels
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.staging import Draft, WriteForbidden
from nearhit.team.mesh import Mesh
from nearhit.wire import Address

_PROMPT_SECONDS = 1.0
_CONNECTIONS = 48
"""To the command, from all nodes together, unless there are more nodes. Each waits for an answer
before it sends again, so one alone leaves a node's link idle for most of the time."""


def connections_of(node: Member, mesh: Mesh) -> int:
    """How many a node should keep busy with the command."""
    return min(math.ceil(_CONNECTIONS / mesh.size), node.cores)


@waits.on(waits.PEER)
class RelayedWriter:
    """A `Writer` on the command's machine."""

    def __init__(self, commands: Commands, draft: Draft, connections: int, step: float) -> None:
        self._step = step
        self._commands, self._draft, self.connections = commands, draft, connections
        self.served_by: set[Address] = set()
        self._blocks: list[tuple[int, int]] = []

    def write(self, block: writing.Block) -> None:
        request = asked.Write(self._draft, block.y0, block.z0)
        payload = pack_voxels(block.values.swapaxes(0, 1), self._step)
        self.served_by.add(self._commands.ask(request, payload).command)
        self._blocks.append((block.y0, block.z0))

    def commit(self, cuts: Sequence[int]) -> None:
        blocks = [(y0, z0) for y0, z0 in self._blocks.copy() if cuts[0] <= y0 < cuts[-1]]
        request = asked.Commit(self._draft, list(cuts), blocks)
        self.served_by.add(self._commands.ask(request).command)


@waits.on(waits.PEER)
class Files(Link):
    """A worker's side. A request waits for the command to be run again if it has gone."""

    def __init__(
        self, spec: JobSpec, job_records: JobRecords, secret: bytes, mesh: Mesh, node: Member
    ) -> None:
        super().__init__(job_records, secret, mesh)
        self._connections = connections_of(node, mesh)
        self.step = 0.0
        """To which voxels are rounded on their way to a command, unless it is 0."""
        self.is_relayed = False
        """The leader's: whether a command has begun a draft."""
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

    def is_superseded(self, spec: JobSpec) -> bool:
        """Any worker's: the same, by the registry alone. That command deletes the drafts."""
        with suppress(RegistryUnavailable):
            return self._stored_spec().volumes != spec.volumes
        return False

    def latest_spec(self) -> JobSpec:
        """Collective. The job as the latest command stored it. Works without the registry."""
        if self._mesh.rank == 0 and not self.registry_is_down:
            self.follow()
        latest = self._mesh.share(self._latest, tuple[tuple[Address, ...], JobSpec])
        self.commands.addresses, spec = latest
        return spec  # type: ignore[no-any-return]

    def choose_taker(self) -> bool:
        """Collective. The volumes go to a collect that answers, or else to the job's own paths.

        False if the job may not write those now. It has then waited for a command.
        """
        collector, may_write = None, True
        if self._mesh.rank == 0:
            self.commands.collector = None
            collector = self._find_collector()
            if not (may_write := bool(collector) or self._orders.runs_alone):
                with suppress(CommandGone):
                    self.commands.ask(Ping())
        chosen = self._mesh.share((collector, may_write), tuple[Address | None, bool])
        self.commands.collector, may_write = chosen
        return bool(may_write)

    def has_other_taker(self) -> bool:
        """The leader's: whether a collect has come since `choose_taker` found none."""
        if self.commands.collector:
            return False
        if not self.registry_is_down:
            self.follow()
        return bool(self._find_collector())

    def _find_collector(self) -> Address | None:
        return None if self._orders.has_scan else self.commands.find_collector()

    def begin(self, draft: Draft, wanted: VolumeSpec, solve: str) -> asked.Committed:
        """The run's folder here may be an earlier command's, and the present one elsewhere."""
        if self._sees(draft):
            with suppress(WriteForbidden):
                staging.check_rights(draft.spec)  # the command couldn't publish this user's draft
                is_due = staging.begin(draft, wanted)
                if not (is_due and self._commands_lack(draft)):
                    return [] if is_due else None
                staging.delete(draft)
        answer = self.commands.ask(asked.Begin(draft, wanted, solve)).content
        self.is_relayed = True
        return msgspec.msgpack.decode(answer, type=asked.Committed)  # type: ignore[no-any-return]

    def write(self, draft: Draft, write_and_commit: Callable[[BlockSink], None]) -> None:
        """Repeated if the command changes meanwhile, since its machine may have lost power."""
        if self._sees(draft) and _is_begun_here(draft):
            with suppress(WriteForbidden):
                return write_and_commit(writing.Writer(draft))
        while True:
            try:
                relayed = RelayedWriter(self.commands, draft, self._connections, self.step)
                write_and_commit(relayed)
            except NearhitError:
                if not self._mesh.ended.is_set() and self._commands_lack(draft):
                    if self.commands.find_collector():
                        raise CommandGone("a collect has come in the command's place") from None
                    self._mesh.end("the volume was begun on another machine than its command's")
                    self._mesh.check()
                raise
            if len(relayed.served_by) <= 1:
                return None

    def finish(self, draft: Draft, is_doubtful: bool) -> str:
        """Returns the volume's path."""
        is_here = _is_begun_here(draft) or staging.is_published(draft.spec, draft.run)
        if is_here and self._sees(draft):
            with suppress(WriteForbidden):
                if not staging.is_published(draft.spec, draft.run):
                    staging.check_rights(draft.spec)
                return writing.finish(draft, is_doubtful)
        return self.commands.ask(asked.Finish(draft, is_doubtful)).content.decode()

    def _commands_lack(self, draft: Draft) -> bool:
        """False if none answers."""
        try:
            self.commands.try_asking(asked.CheckDraft(draft), b"", _PROMPT_SECONDS)
        except NearhitError:
            self._mesh.check()
            return True
        return False

    def _sees(self, draft: Draft) -> bool:
        if self.commands.collector:
            return False
        spec, run = draft.spec, draft.run
        return staging.is_prepared(spec, run) or staging.is_published(spec, run)


def _is_begun_here(draft: Draft) -> bool:
    with suppress(OSError):
        return bool(draft.layout())
    return False
