"""The `recon` command's side of a job: submit it or attach to it, watch it, collect its report."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec

from nearhit import outputs
from nearhit.cluster import last_user
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local_disks
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.engine.error_limits import check_tv_weights
from nearhit.errors import NearhitError
from nearhit.recon.command import aliases, exact_choice, found_shifts, reaching, rivals
from nearhit.recon.command.errand import Watcher
from nearhit.recon.command.make_job import make_job
from nearhit.recon.command.report_place import check_report
from nearhit.recon.command.same_request import Asked
from nearhit.recon.command.serving import Relay
from nearhit.recon.command.watching import StallWatch, Watch
from nearhit.recon.job import migration
from nearhit.recon.job.findings import Findings, as_solved
from nearhit.recon.job.identity import identity_of
from nearhit.recon.job.options import Options
from nearhit.recon.job.records import JobRecords, Orders, Progress, Settings
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import Identity, JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.recon.queue import endings
from nearhit.recon.queue.admission import OutputTaken, Queue, Ticket
from nearhit.recon.queue.capacity import (
    OutputDisk,
    check_copies,
    check_nodes,
    check_thickness,
    solving_nodes,
)
from nearhit.scans.instrument import corrected
from nearhit.scans.mends import Mends
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.target import target_of
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.records import JobRecord, copies_to_keep
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.saver import available, delete_in_folder, delete_saves
from nearhit.wire.server import Server


def drive(
    ready: Callable[[], Cluster],
    source: ScanSource,
    options: Options,
    watcher: Watcher,
    began: float,
    stop: StopSignal,
    has_latecomers: Callable[[], bool],
) -> RunReport | None:
    """None if the job has been stopped at a save, so that it can take in late tasks."""
    laps = _Laps(began)
    laps.end("imports")
    check_report(source, options)
    found_shifts.check_place(options)
    with ExitStack() as stack:
        stalls = stack.enter_context(StallWatch(source.path, options, watcher))
        scan = stack.enter_context(open_any(source))
        stamp = ScanStamp(scan)
        new = _NewJob(scan, stamp, options, laps)
        if not scan.is_large:
            new.begin()  # while the nodes start, and in the same pass as the scan's digest
        with new.refusal_first():
            cluster = ready()
            reaching.check_releases(cluster)
            laps.end("nodes")
            with stamp.unchanged():
                run = _Run(cluster, Asked(cluster, scan, options, new.identity), new, options)
        job, spec = run.job, run.spec
        mends = spec.source.mends or Mends()
        scan = new.scan_with(mends)
        stop.defer()
        report = run.finished_unseen
        if report is None:
            if not (nodes := solving_nodes(cluster)):
                raise NearhitError(f"the cluster {cluster.spec} has no node with a disk that is up")
            run.check_thickness_is_known()
            run.check_tv_weights()
            run.check_outputs(source.files)
            notices = run.check_rivals() + exact_choice.notices(spec, options)
            run.check_room(nodes)
            served = Relay(job, spec, scan, stamp)
            server = stack.enter_context(
                Server(reaching.facing(nodes), cluster.secret, served.answer)
            )
            settings = Settings(options.save_every, options.nodes, options.copies)
            orders = Orders(settings, (server.address,))
            watch = Watch(cluster, job, run.ticket(), orders, served, watcher)
            stalls.follow(watch)
            run.submit(watch)
            laps.end("submit")
            for notice in [*mends.describe(), *notices]:
                watcher(Progress(job, options.iterations, notice=notice))
            if not (report := watch.until_done(stop, has_latecomers)):
                return None
            run.check_delivered()
            run.check_parts(report)
            if served.report:
                run.record_done(report, served.report_epoch)
            report.notices += notices + _repeated(spec, report)
            laps.end("team", watch.started_at)
            report.phases = laps.seconds | report.phases
        report.left_out = list(mends.left_out)
        report.notices += mends.describe() + run.saves_out_of_reach()
        found_shifts.deliver(report, scan, options)
        report.seconds = time.monotonic() - began
        if options.report:
            _write_report(Path(options.report), report)
        run.clean_up()
    return report


class _Laps:
    """The command's own phases, which follow one another."""

    def __init__(self, began: float) -> None:
        self.seconds: dict[str, float] = {}
        self._since = began

    def end(self, phase: str, at: float | None = None) -> None:
        now = at or time.monotonic()
        self.seconds[phase] = self.seconds.get(phase, 0.0) + now - self._since
        self._since = now


class _NewJob:
    """The job that follows from today's screening. A command that finds a stored one needs none."""

    def __init__(self, scan: Scan, stamp: ScanStamp, options: Options, laps: _Laps) -> None:
        self._scan, self._stamp, self._options, self._laps = scan, stamp, options, laps
        self._screened = scan
        self._refusal: NearhitError | None = None
        self._identity: Identity | None = None
        self._spec: JobSpec | None = None

    def begin(self) -> None:
        """Make it before it is known to be needed. So a refusal waits too."""
        try:
            self._spec = self._make()
        except NearhitError as refusal:
            self._refusal = refusal

    @property
    def is_made(self) -> bool:
        return bool(self._spec or self._refusal)

    @contextmanager
    def refusal_first(self) -> Iterator[None]:
        """A refusal of the scan or of the options comes before any error in the block."""
        try:
            yield
        except NearhitError:
            if self._refusal:
                raise self._refusal from None
            raise

    @property
    def identity(self) -> Identity:
        self._identity = self._identity or identity_of(self._scan, self._options)
        return self._identity

    def spec_for(self, nodes: list[Member]) -> JobSpec:
        if self._refusal:
            raise self._refusal
        self._spec = self._spec or self._make()
        return exact_choice.exact_unless_reuse_pays(self._spec, self._options, nodes)

    def scan_with(self, mends: Mends) -> Scan:
        """The screened one if it will do, since that has its mean flat and dark already."""
        is_alike = (self._screened.source.mends or Mends()) == mends
        return self._screened if is_alike else self._scan.mended(mends)

    def _make(self) -> JobSpec:
        with self._stamp.unchanged():
            self._screened = scan = corrected(self._scan, checks=not self._options.no_checks)
            self._laps.end("screen")
            _, spec = make_job(scan.source, scan, self._options, self.identity)
            self._laps.end("survey")
        if self._options.slices:
            check_thickness(spec.problem.geometry)
        return spec


class _Run:
    """The steps of one command, before and after the wait for its job.

    Those before it all go by one reading of the job's record, since the job may end meanwhile.
    """

    def __init__(self, cluster: Cluster, asked: Asked, new: _NewJob, options: Options) -> None:
        self._cluster, self._asked, self._options = cluster, asked, options
        stored = self._look()
        if not stored and not new.is_made:  # a large scan takes long, in which the job may change
            new.begin()
            stored = self._look()
        self.spec = stored or asked.placed(new.spec_for(solving_nodes(cluster)), self.job)
        self._most_nodes = min(options.nodes or self.spec.tiles, self.spec.tiles)
        self._run, self._has_prepared = "", False

    def _look(self) -> JobSpec | None:
        """Read the job's record. Returns its specification, if that run goes on or is collected."""
        cluster, options = self._cluster, self._options
        records = self._find_job()
        if self.job not in records and self._finds_a_save_elsewhere(records):
            records = self._find_job()
        job = self.job
        self._ledger: Ledger = Ledger(cluster.registry, job)
        self._job_records: JobRecords = JobRecords(cluster.registry, job)
        self._seen: JobRecord | None = self._caught_up(records.get(job))
        seen = None if options.restart else self._seen
        self._resumed = seen if seen and seen.needs_state else None
        self.finished_unseen: RunReport | None = None
        """The report of a run that finished while no command was attached to it."""
        with suppress(UnknownJob):
            if self._resumed:
                return self._asked.resuming(job, self._resumed)
            if seen and seen.status == "done" and not self._job_records.collected(seen).peek():
                spec = self._asked.resuming(job, seen)
                self.finished_unseen = self._report_of(seen, spec) if spec else None
                return spec if self.finished_unseen else None
        return None

    def _find_job(self) -> dict[str, JobRecord]:
        """Returns all the records that it went by."""
        records = list_jobs(self._cluster.registry)
        self.job: str = self._asked.find(records)
        self._disks: Recall = Recall(self._cluster, self.job, solving_nodes(self._cluster))
        return records

    def _finds_a_save_elsewhere(self, records: dict[str, JobRecord]) -> bool:
        """Under another job's id. If so, it is recorded as this command's."""
        if self._disks.later_runs(None):
            return False
        return aliases.restore(self._cluster, self._asked, self._disks.other_jobs - records.keys())

    def _caught_up(self, record: JobRecord | None) -> JobRecord | None:
        """With the save that the disks hold, if the registry has lost it."""
        nodes, later = solving_nodes(self._cluster), self._disks.later_runs(record)
        whole = [each for each in later if not available(self._cluster, self.job, each, nodes)]
        if whole and record and record.needs_state:  # a lost registry's epochs prove no order
            own = self._disks.catch_up(record)
            is_further = _iteration(own) >= _iteration(whole[0])
            if is_further and not available(self._cluster, self.job, own, nodes):
                return own
        # Rather than begin again in silence, the job waits for the missing nodes and names them.
        if chosen := whole if record and record.needs_state and record.saved else whole or later:
            aliases.restore_spec(self._cluster, self._asked, self._disks, chosen[0].run)
            return self._disks.adopt(chosen[0].run, record)
        return record and self._disks.catch_up(record)

    def _report_of(self, record: JobRecord, spec: JobSpec) -> RunReport | None:
        """That of a finished run, if its volumes are still as this command wants them."""
        is_published = all(staging.is_published(volume, record.run) for volume in spec.gathered)
        if self._superseded(spec) or not is_published:
            return None
        report = self._job_records.report(record).peek()
        if not spec.out_on_nodes:
            return report or migration.report_without_figures(self.job, spec, record)
        return None if report and self._disks.missing_parts(report.volumes) else report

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

    def check_rivals(self) -> list[str]:
        own = self.spec, self.job, self._options.restart
        return [*rivals.check_rivals(self._cluster, self._asked, *own), *self.spec.notices]

    def check_thickness_is_known(self) -> None:
        try:
            self.as_solved().check_thickness_is_known()
        except NearhitError as error:
            faulty = self._asked.faulty_jobs().items()
            why = "".join(f". Job {job}, with {why}, can't be resumed" for job, why in faulty)
            raise NearhitError(f"{error}{why}") from None

    def as_solved(self) -> JobSpec:
        """With the geometry that the nodes have settled, if the job goes on from there."""
        if self._resumed:
            return as_solved(self._cluster.registry, self.spec, self._resumed)
        return self.spec

    def check_tv_weights(self) -> None:
        """A job that has begun may go on."""
        if not (self._resumed or self.spec.problem.direct):
            check_tv_weights(self.spec.survey, self.spec.problem.tv_weights)

    def check_room(self, nodes: list[Member]) -> None:
        others = Queue(self._cluster).holdings(but=self.job)
        resumes = bool(self._seen and self._seen.needs_state)
        if not self._resumed:
            check_copies(self._copies, len(nodes))
        team = nodes[: self._most_nodes]
        check_nodes(self._cluster, self.as_solved(), team, others, resumes, self._copies)

    def ticket(self) -> Ticket | None:
        if not self._options.cluster:
            return None
        paths = tuple(str(target_of(volume)) for volume in self.spec.gathered)
        return Ticket(
            self.job, paths, OutputDisk.of(self.spec), self._most_nodes, copies=self._copies
        )

    @property
    def _copies(self) -> int:
        return copies_to_keep(self._options.copies, self._resumed)

    def submit(self, watch: Watch) -> None:
        seen, superseded = self._seen, self._superseded(self.spec)
        if seen and self._options.restart:
            endings.cancel(self._cluster, self.job, seen.run)
        migration.hold(self._cluster.registry, self.job)
        self._job_records.ended.post(None)
        self._job_records.progress.post(Progress(self.job, self.spec.problem.iterations))
        after = seen.run if seen and not self._resumed else ""
        record = self._ledger.create(msgspec.json.encode(self.spec), after, self._overwritten())
        self._run = record.run
        if record.status == "done":
            return
        alias = aliases.alias_of(self._asked, self.spec)
        Findings(self._cluster.registry, record.run).alias.renew(alias)
        if seen and seen.run != record.run:
            self._job_records.delete_report(seen.run)
        for volume in self.spec.gathered:
            staging.prepare(volume, record.run)
            last_user.note(staging.folder_of(volume, record.run), self._cluster.folder)
            if seen and seen.status == "done":
                staging.abandon(volume, seen.run)
        self._has_prepared = True
        watch.give_orders()  # at which the leader reads the specification again
        for volume in superseded:
            staging.abandon(volume, seen.run if seen else record.run)
        try:
            with suppress(RegistryUnavailable):  # the wait tries again
                watch.start()
        except OutputTaken as taken:
            endings.cancel_if_unsaved(self._cluster, self.job, record.run)
            raise rivals.output_taken(self._cluster, taken.job, taken.path, None) from None

    def _overwritten(self) -> list[str]:
        """The earlier runs that may have left parts, also on nodes that are down."""
        if not (self.spec.out_on_nodes and self._options.overwrite):
            return []
        recorded = [*self._seen.ended, self._seen.run] if self._seen else []
        return recorded + [run for held in self._disks.by_node.values() for run in held.part_runs]

    def _superseded(self, spec: JobSpec) -> list[VolumeSpec]:
        """An earlier command's volumes, if this one labels or places them differently."""
        earlier: tuple[VolumeSpec, ...] = ()
        with suppress(UnknownJob):
            earlier = migration.read_spec(self._ledger.spec()).volumes if self._seen else ()
        labels = [(volume.pixel_size, volume.parameters) for volume in spec.volumes]
        return [
            volume for volume in earlier if (volume.pixel_size, volume.parameters) not in labels
        ]

    def check_delivered(self) -> None:
        """The same command on another machine may have had the volume, on a disk of its own.

        Whoever names a volume then removes its run's folder. If that is gone here, the volume is
        the user's, who may have moved it or opened it already.
        """
        for volume in self.spec.gathered:
            is_named_here = self._has_prepared and not staging.is_prepared(volume, self._run)
            if is_named_here or staging.is_published(volume, self._run):
                continue
            record = self._ledger.read()  # another command may have restarted the job
            if not (record and staging.is_published(volume, record.run)):
                staging.empty(volume, self._run)  # other commands here go by that folder too
                raise NearhitError(
                    f"job {self.job} has finished, but {volume.path} on this machine is not its "
                    "volume, which has been moved or went to that path on another machine. Copy it "
                    "from there, or run the command again"
                )

    def check_parts(self, report: RunReport) -> None:
        """A job that this command joined may have finished long before, with the registry down."""
        if self.spec.out_on_nodes and self._resumed:
            up = [node for node in self._cluster.roster.view.in_order if node.up]
            disks = Recall(self._cluster, self.job, [node for node in up if not node.cache_only])
            if gone := disks.missing_parts(report.volumes):
                raise NearhitError(
                    f"job {self.job} has finished, but its part {gone[0]} has been moved or "
                    "deleted since. Run the command again to make the volume anew"
                )

    def record_done(self, report: RunReport, epoch: int) -> None:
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
                self._job_records.report(record).post(report)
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
        """The job is finished whether or not the registry answers. A later command tidies up.

        Until the report counts as collected, the same command gets it again. So that comes last,
        and for a private cluster only once its nodes have ended.
        """
        for volume in self.spec.gathered if self._run else ():
            staging.abandon(volume, self._run)  # this command may have come as the job ended
        with suppress(RegistryUnavailable, UnknownJob):
            record = self._ledger.read()
            if done := record if record and record.status == "done" else None:
                endings.release(self._cluster, self.job, done.run)
            endings.forget_old_jobs(self._cluster)
            if done and self._options.cluster:
                self._job_records.collected(done).post(True)


def _repeated(spec: JobSpec, report: RunReport) -> list[str]:
    if not 0 < spec.inherited <= report.discarded:
        return []
    return [f"the {spec.inherited} iterations that an earlier release had saved were done again"]


def _iteration(record: JobRecord) -> int:
    return record.saved.iteration if record.saved else -1


def _write_report(path: Path, report: RunReport) -> None:
    try:
        content = msgspec.json.format(msgspec.json.encode(report))
        outputs.write(path, content, "report", "--report")
    except NearhitError as error:
        raise NearhitError(f"{error} (the volume is finished)") from None
