"""A command's steps before and after the wait for its job."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import msgspec

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local_disks
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.engine.error_limits import check_tv_weights
from nearhit.errors import NearhitError
from nearhit.jobs.client import reaching, submit
from nearhit.jobs.client.watching import Watch
from nearhit.jobs.home import is_a_copy
from nearhit.jobs.queue import endings
from nearhit.jobs.queue.admission import OutputTaken, Queue, Ticket
from nearhit.jobs.queue.room import check_copies
from nearhit.jobs.records import AskedLength, JobRecords, Orders, Settings, Watcher
from nearhit.questions import together
from nearhit.recon.command import conflicts
from nearhit.recon.command.finding import Found, are_stored_as_asked, check_parts_in_reach
from nearhit.recon.command.late_disks import LateDisks
from nearhit.recon.command.serving import Relay
from nearhit.recon.job.findings import Alias, Findings, prepared_job
from nearhit.recon.job.options import Options
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.queue.capacity import check_nodes, output_disk
from nearhit.recon.queue.drafts import abandon_drafts
from nearhit.recon.queue.lost_runs import prepare_drafts
from nearhit.recon.upgrade import formats
from nearhit.scans.scan import Scan
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.target import target_of
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger
from nearhit.state.records import JobRecord, copies_to_keep
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.upkeep import delete_in_folder, delete_saves
from nearhit.wire import Address

_LATE_DISKS_SECONDS = 2.0


class Run:
    """Checks that the job can run, submits it, and tidies up after it."""

    def __init__(
        self, cluster: Cluster, found: Found, options: Options, late: LateDisks | None = None
    ) -> None:
        self._cluster, self._options, self._superseded = cluster, options, found.superseded
        self.job, self.spec, self._disks = found.job, found.spec, found.disks
        self._seen, self._resumed = found.record, found.resumed
        self._job_records = JobRecords(cluster.registry, self.job)
        self._ledger = self._job_records.ledger
        most = self.spec.most_nodes
        self._most_nodes = min(options.nodes or most, most)
        self._run, self._has_prepared = "", False
        self._stranded = found.stranded
        self._lengths: dict[str, AskedLength] = {}
        """By run. They mend a restored registry, also if that has cost the run its leader."""
        self._late, self._late_asked_at = late, awake()
        self.on_other_run: Callable[[], None] = lambda: None
        """Called once the job has gone over to a lost run, and `spec` is that run's."""

    def nodes(self) -> list[Member]:
        return submit.nodes_up(self._cluster)

    @contextmanager
    def serving(self, relay: Relay, watcher: Watcher) -> Iterator[Watch[RunReport]]:
        """Within the block the nodes can reach `relay`, once the job is submitted."""
        cluster = self._cluster
        with reaching.serve(self.nodes(), cluster.secret, relay.answer) as server:
            orders, is_new = self._orders(server.address), not self._resumed
            self._watch = Watch(
                cluster, self.job, self._ticket(), orders, relay, watcher, is_new, self._on_record
            )
            yield self._watch

    def _orders(self, address: Address) -> Orders:
        options = self._options
        copies = options.copies or (self._resumed.copies if self._resumed else None)
        settings = Settings(options.save_every, options.nodes, copies, options.device)
        return Orders(settings, (address,))

    def conclude(self, report: RunReport, relay: Relay) -> None:
        """Raise unless the volumes are here, and record the end if the leader could not."""
        if not relay.report:  # which comes only if the registry is down
            with suppress(RegistryUnavailable, UnknownJob):
                self._follow(self._ledger.read())
        self._check_delivered(report)
        self._check_parts(report)
        if relay.report:
            self._record_done(report, relay.report_epoch)

    def check_outputs(self, inputs: list[str]) -> None:
        """Refuse now what would stop the volumes, but for any that this very run has published."""
        own = self._resumed.run if self._resumed else None
        for volume in self.spec.gathered:
            try:
                staging.check(volume, inputs)
            except NearhitError:
                if not (own and staging.is_published(volume, own)):
                    raise
        if self.spec.out_on_nodes and not self._options.overwrite:
            for node, held in self._disks.by_node.items():
                if held.parts and held.part_runs.keys() != {own}:
                    raise NearhitError(
                        f"{node}:{held.parts[0]} already exists; pass --overwrite to replace it"
                    )

    def check_thickness_is_known(self, scan: Scan) -> None:
        if self.spec.thickness_question and not self.prepared().is_examined:
            # Only a stop needs its imports.
            from nearhit.recon.command.geometry_questions import ask_about_geometry

            with together():
                ask_about_geometry(scan, self.spec)

    def prepared(self) -> PreparedJob:
        """With the geometry that the nodes have settled, if the job goes on from there."""
        return prepared_job(self._cluster.registry, self.spec, self._resumed)

    def check_tv_weights(self) -> None:
        """A job that has begun may go on."""
        if not (self._resumed or self.spec.problem.direct):
            check_tv_weights(self.spec.survey, self.spec.problem.tv_weights)

    def check_room(self, nodes: list[Member]) -> list[str]:
        """Returns notices for the user."""
        others = Queue(self._cluster).holdings(but=self.job)
        resumes = bool(self._seen and self._seen.needs_state)
        if not self._resumed:
            check_copies(self._copies, len(nodes))
        team = nodes[: self._most_nodes]
        return check_nodes(self._cluster, self.prepared(), team, others, resumes, self._copies)

    def _ticket(self) -> Ticket | None:
        if not self._options.cluster:
            return None
        paths = tuple(str(target_of(volume)) for volume in self.spec.gathered)
        disk, most, priority = output_disk(self.spec), self._most_nodes, self._options.priority
        return Ticket(self.job, paths, disk, most, copies=self._copies, priority=priority)

    @property
    def _copies(self) -> int:
        return copies_to_keep(self._options.copies, self._resumed)

    def submit(self, watch: Watch[RunReport], alias: Alias | None = None) -> None:
        """Whatever can refuse the job comes before any change."""
        seen = self._seen
        if self._options.cluster and self.spec.gathered:
            conflicts.check_none_will_replace(self._cluster, self._options, but=self.job)
        if seen and self._options.restart:
            endings.cancel(self._cluster, self.job, seen.run)
        for run in self._stranded:
            delete_saves(self._cluster, run, finished=True)
            for volume in self.spec.gathered:
                staging.abandon_all(target_of(volume).parent, run)
        if self._resumed and not self._options.cluster:
            self._part_from_the_original(self._resumed)
        formats.hold(self._cluster.registry, self.job)
        submit.clear_news(self._job_records, self.spec.problem.iterations)
        after = seen.run if seen and not self._resumed else ""
        record = self._ledger.create(
            msgspec.json.encode(self.spec),
            after,
            self._overwritten(),
            self._options.copies,
            self._resumed,
            self._options.restart,
        )
        self._run = self._resumed.run if self._resumed else ""
        has_gone_over = self._follow(record)
        self._run = record.run
        if record.status == "done":
            return
        if alias and not has_gone_over:
            Findings(self._cluster.registry, record.run).alias.renew(alias)
        if seen and seen.run != record.run:
            self._job_records.delete_report(seen.run)
        self._prepare()
        for rival in self._held_runs - {record.run}:  # its team may still be at work
            abandon_drafts(self._cluster, self.spec.gathered, rival)
        if seen and seen.status == "done":
            for volume in self.spec.gathered:
                staging.abandon(volume, seen.run)
        watch.give_orders()  # at which the leader reads the specification again
        try:
            with suppress(RegistryUnavailable):  # the wait tries again
                self._ask_late_disks(record)
                watch.start()
        except OutputTaken as taken:
            if not self._resumed:
                endings.cancel_if_unsaved(self._cluster, self.job, record.run, is_new=True)
            raise conflicts.output_taken(self._cluster, taken.job, taken.path, None) from None
        abandon_drafts(self._cluster, self._superseded, seen.run if seen else record.run)

    def _part_from_the_original(self, record: JobRecord) -> None:
        """A folder that was copied as its job ran lists workers that still serve the original."""
        stored = formats.read_spec(self._ledger.spec(record))
        if record.status == "running" and is_a_copy(self._cluster, stored.home, record.run):
            self._job_records.forget_processes()  # first, or they would hear of a later epoch
            self._ledger.skip_to_epoch(record.run, record.epoch + 1)

    @property
    def _held_runs(self) -> set[str]:
        return (self._late or self._disks).runs

    def _on_record(self, record: JobRecord) -> None:
        self._follow(record)
        if self._options.cluster and awake() - self._late_asked_at > _LATE_DISKS_SECONDS:
            if record.status == "running" and self._watch.is_forgotten():
                self._submit_again(record)
            self._ask_late_disks(record)
            self._lengths.setdefault(record.run, self._job_records.length(record)).follow()

    def _submit_again(self, record: JobRecord) -> None:
        """A restored registry has an earlier command's specification, and perhaps its run."""
        if self._late:
            self._late.ask_all_again()
        if record.run == self._run:
            if self._late:  # a collect has none, and stores no specification
                self._ledger.store_spec(msgspec.json.encode(self.spec), record)
            self._watch.give_orders()

    def _ask_late_disks(self, record: JobRecord) -> None:
        self._late_asked_at = awake()
        if self._late and self._late.go_over(record):
            self._follow(self._ledger.read())

    def _follow(self, record: JobRecord | None) -> bool:
        """Whether a command or a node has given the job a lost run, which this now goes by."""
        if not (record and record.has_own_spec and record.run != self._run):
            return False
        if self._run:
            abandon_drafts(self._cluster, self.spec.gathered, self._run)
        self.spec = formats.read_spec(self._ledger.spec(record))
        self.on_other_run()
        self._run, self._has_prepared = record.run, False
        if record.needs_state:
            self._prepare()
        return True

    def _prepare(self) -> None:
        """A cancel removes the drafts' folders, perhaps while or before they are made."""
        try:
            prepare_drafts(self._cluster, self.spec, self._run)
        except NearhitError:
            if not self._is_cancelled():
                raise
        if self._is_cancelled():
            abandon_drafts(self._cluster, self.spec.gathered, self._run)
        self._has_prepared = True

    def _is_cancelled(self) -> bool:
        with suppress(RegistryUnavailable):
            return bool((record := self._ledger.read()) and record.discarded)
        return False

    def _overwritten(self) -> list[str]:
        """The earlier runs that may have left parts, also on nodes that are down."""
        if not (self.spec.out_on_nodes and self._options.overwrite):
            return []
        recorded = [*self._seen.ended, self._seen.run] if self._seen else []
        return recorded + [run for held in self._disks.by_node.values() for run in held.part_runs]

    def _check_delivered(self, report: RunReport) -> None:
        """The same command on another machine may have had the volume, on a disk of its own.

        Whoever names a volume then removes its run's folder. If that is gone here, the volume is
        the user's, who may have moved it or opened it already. But a collect removes that
        folder too, and the report then names another path.
        """
        for volume in self.spec.gathered:
            is_named_here = self._has_prepared and not staging.is_prepared(volume, self._run)
            is_named_here &= volume.path in report.volumes
            if is_named_here or staging.is_published(volume, self._run):
                continue
            record = self._ledger.read()  # another command may have restarted the job
            if not (record and staging.is_published(volume, record.run)):
                staging.empty(volume, self._run)  # other commands here go by that folder too
                where = "that path on another machine"
                if volume.path not in report.volumes:
                    where = ", ".join(report.volumes)
                raise NearhitError(
                    f"job {self.job} has finished, but {volume.path} on this machine is not its "
                    f"volume, which has been moved or went to {where}. Copy it from there, or run "
                    "the command again"
                )

    def _check_parts(self, report: RunReport) -> None:
        """The job may have finished long before, while the registry or this command was away."""
        if self.spec.out_on_nodes:
            up = [node for node in self._cluster.roster.view.in_order if node.up]
            disks = Recall(self._cluster, self.job, [node for node in up if not node.cache_only])
            if gone := disks.missing_parts(report.volumes):
                raise NearhitError(
                    f"job {self.job} has finished, but its part {gone[0]} has been moved or "
                    "deleted since. Run the command again to make the volume anew"
                )
            check_parts_in_reach(self.job, disks, report)
            if not are_stored_as_asked(report, self.spec):
                raise NearhitError(
                    f"job {self.job} has finished, but with another command's --dtype, --compress "
                    "or --pixel-size. Run this one again with --overwrite"
                )

    def _record_done(self, report: RunReport, epoch: int) -> None:
        """For a leader that could not write to the registry, most likely on a full disk.

        The volumes are whole and have their names, so the saves can go first and make room.
        """
        cluster, fence = self._cluster, epoch if self.spec.out_on_nodes else None
        with suppress(RegistryUnavailable):
            if not (record := self._ledger.read()) or record.run != self._run:
                return
            if fence not in (None, record.epoch):
                raise NearhitError(
                    f"job {self.job} has gone on with other nodes; run the command again"
                )
            delete_in_folder(cluster, record.run)
            try:
                self._job_records.report(record, RunReport).post(report)
                ledger = Ledger(cluster.registry, self.job, patience=2.0)
                ledger.set_status(fence, "done", run=record.run)
            except RegistryUnavailable:
                delete_saves(cluster, record.run, finished=True)
                # A node that is down needs the record, which the leader mends as soon as it can.
                if not self._options.cluster or endings.all_are_up(cluster):
                    self._ledger.delete()  # takes no room, and ends the job just as well

    def saves_out_of_reach(self) -> list[str]:
        """Nothing will run for this work folder again on the machines of earlier allocations."""
        cluster, run = self._cluster, self._run or (self._seen.run if self._seen else "")
        up = [node for node in cluster.roster.view.in_order if node.up]
        left = [] if self._options.cluster else local_disks.left_on_other_machines(cluster, run, up)
        return [f"saves may remain, for you to delete, in {', '.join(left)}"] if left else []

    def clean_up(self) -> None:
        for volume in self.spec.gathered if self._run else ():
            staging.abandon(volume, self._run)  # this command may have come as the job ended
        submit.tidy_up(self._cluster, self.job, bool(self._options.cluster), self._held_runs)
