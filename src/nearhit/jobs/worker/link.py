"""What a worker hears from its job's commands and tells them, with or without the registry."""

from collections.abc import Callable
from contextlib import suppress

import msgspec

from nearhit import waits
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs.messages import Announce, Failing
from nearhit.jobs.records import JobRecords, Orders, Progress, Settings
from nearhit.jobs.worker.commands import Commands
from nearhit.state.records import JobRecord
from nearhit.team.mesh import Mesh

_RETRY_SECONDS = 0.5


@waits.on(waits.PEER)
class Link:
    """One worker's, for one epoch. A kind of job may add requests of its own."""

    def __init__(self, job_records: JobRecords, secret: bytes, mesh: Mesh) -> None:
        self._job_records, self._mesh = job_records, mesh
        self.commands = Commands(job_records, secret, mesh)
        self._orders = Orders(Settings())
        self.registry_is_down = False
        """When `follow` last tried it."""

    @property
    def notice(self) -> str:
        return self.commands.notice

    def command_unheard_for(self) -> float:
        return self.commands.unheard_for

    def reaches_a_command(self) -> bool:
        return self.commands.any_answers()

    def reaches_the_registry(self) -> bool:
        with suppress(RegistryUnavailable):
            self._job_records.orders.peek()
            return True
        return False

    def follow(self) -> Orders | None:
        """The leader's: read the latest command's orders."""
        try:
            orders = self._job_records.orders.peek()
            if orders and orders.relays != self._orders.relays:
                self._on_new_command(orders)
        except RegistryUnavailable:
            self.registry_is_down = True
            return None
        self.registry_is_down = False
        return orders

    def _on_new_command(self, orders: Orders) -> None:
        self.commands.addresses, self._orders = orders.relays, orders

    def await_commands_for(self, seconds: float) -> None:
        """After so long without any, a request raises `CommandGone`."""
        self.commands.longest_absence = seconds

    def has_awaited_commands(self) -> bool:
        """Whether a request has raised so since the last call."""
        was_absent, self.commands.was_absent = self.commands.was_absent, False
        return was_absent

    def announce(self, progress: Progress) -> None:
        """Post it, or tell the commands themselves if the registry takes no writes."""
        if self.registry_is_down and self.tell(progress):
            return
        try:
            self._job_records.progress.post(progress)
        except RegistryUnavailable:
            if not self.tell(progress):
                raise

    def tell(self, news: msgspec.Struct, epoch: int = 0) -> bool:
        """The progress or the report. Returns whether any command has heard it."""
        request = Announce(final=not isinstance(news, Progress), epoch=epoch)
        return self.commands.tell_all(request, msgspec.json.encode(news))

    def tell_failure(self, why: str, epoch: int) -> None:
        self.commands.tell_all(Failing(why, epoch), b"")

    def conclude(
        self,
        record: JobRecord,
        report: msgspec.Struct | None,
        post: Callable[[str], None],
        is_final: bool = True,
        make_final: Callable[[], bool] = bool,
    ) -> None:
        """Collective, with the leader's `report`. Record the job as done, however long that takes.

        Meanwhile the commands get the report from here, if it `is_final`: no later epoch would
        undo what it says. If it is not, the collective `make_final` is tried between attempts.
        """
        mesh = self._mesh
        while not mesh.share(report and self._record(record, report, post, is_final), bool | None):
            is_final = is_final or make_final()
            mesh.ended.wait(_RETRY_SECONDS)
        mesh.barrier()

    def _record(
        self, record: JobRecord, report: msgspec.Struct, post: Callable[[str], None], is_final: bool
    ) -> bool:
        """False if the registry takes no writes. If it answers, a command may make room in it."""
        if is_final and self.registry_is_down:
            self.tell(report, record.epoch)
        try:
            self._job_records.report(record, type(report)).post(report)
            post("done")
            self._job_records.hurried_ledger.set_status(record.epoch, "done", run=record.run)
        except RegistryUnavailable:
            if is_final or self.follow():
                self.tell(report, record.epoch)
            return False
        return True
