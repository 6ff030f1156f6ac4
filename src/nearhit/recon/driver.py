"""The `recon` command's side of a job: submit it or attach to it, watch it, collect its report."""

import shlex
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec

from nearhit import outputs
from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.recon.command.make_job import make_job
from nearhit.recon.command.released import released_job
from nearhit.recon.command.same_scan import job_for_content
from nearhit.recon.command.serving import Relay
from nearhit.recon.command.watching import StallWatch, Watch, Watcher
from nearhit.recon.job.findings import as_solved
from nearhit.recon.job.options import Options
from nearhit.recon.job.records import JobRecords, Orders, Progress, Settings
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec, read_spec
from nearhit.recon.job.synthetic import open_any
from nearhit.recon.queue import endings
from nearhit.recon.queue.admission import OutputTaken, Queue, Ticket
from nearhit.recon.queue.capacity import OutputDisk, check_nodes, check_thickness, solving_nodes
from nearhit.scans.mends import Mends
from nearhit.scans.screening.screen import screen
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.state.disks.store import shared_stores
from nearhit.state.ledger import Ledger, list_jobs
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
    if options.report:
        _check_report(Path(options.report), [*source.files, *map(str, options.outputs)])
    with ExitStack() as stack:
        stalls = stack.enter_context(StallWatch(source.path, options, watcher))
        scan = stack.enter_context(open_any(source))
        stamp = ScanStamp(scan)
        with stamp.unchanged():
            scan = screen(scan, checks=not options.no_checks)
            laps.end("screen")
            job, spec = make_job(scan.source, scan, options)
            laps.end("survey")
        if options.slices:
            check_thickness(spec.problem.geometry)
        cluster = ready()
        laps.end("nodes")
        with stamp.unchanged():
            job, spec = job_for_content(cluster, scan, job, spec)
            released = released_job(cluster.registry, scan, options, spec)
        if released:
            record = Ledger(cluster.registry, released[0]).read()
            if record and record.saved and not options.restart:
                job, spec = released  # it goes on as it began, with the scan unmended
                scan = scan.mended(Mends())
                spec = msgspec.structs.replace(spec, source=scan.source)
            else:
                endings.cancel(cluster, released[0])
        mends = scan.source.mends or Mends()
        stop.defer()
        run = _Run(cluster, job, spec, options)
        report = run.finished_unseen()
        if report is None:
            if not (nodes := solving_nodes(cluster)):
                raise NearhitError(f"the cluster {cluster.spec} has no node with a disk that is up")
            run.as_solved().check_thickness_is_known()
            notices = run.check_rivals()
            for volume in run.unwritten():
                staging.check(volume, source.files)
            run.check_room(nodes)
            served = Relay(job, spec, scan, stamp)
            server = stack.enter_context(Server(_facing(nodes), cluster.secret, served.answer))
            orders = Orders(Settings(options.save_every, options.nodes), (server.address,))
            watch = Watch(cluster, job, run.ticket(), orders, served, watcher)
            stalls.follow(watch)
            run.submit(watch)
            laps.end("submit")
            for notice in [*mends.describe(), *notices]:
                watcher(Progress(job, options.iterations, notice=notice))
            if not (report := watch.until_done(stop, has_latecomers)):
                return None
            if served.report:
                run.record_done(report)
            report.notices += notices
            laps.end("team", watch.started_at)
            report.phases = laps.seconds | report.phases
        report.left_out = list(mends.left_out)
        report.notices += mends.describe()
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
        self.seconds[phase], self._since = now - self._since, now


class _Run:
    """The steps of one command, before and after the wait for its job."""

    def __init__(self, cluster: Cluster, job: str, spec: JobSpec, options: Options) -> None:
        self._cluster, self._job, self._spec, self._options = cluster, job, spec, options
        self._ledger = Ledger(cluster.registry, job)
        self._job_records = JobRecords(cluster.registry, job)
        self._most_nodes = min(options.nodes or spec.tiles, spec.tiles)
        self._run = ""

    def finished_unseen(self) -> RunReport | None:
        """The report of a run that finished while no command was attached to it."""
        record = self._ledger.read()
        if not record or record.status != "done" or self._options.restart:
            return None
        if self._job_records.collected.peek() or self._superseded():
            return None
        written = all(staging.is_published(volume, record.run) for volume in self._spec.gathered)
        return self._job_records.report.peek() if written else None

    def check_rivals(self) -> list[str]:
        """A notice for each stopped job that has one of this job's outputs.

        One that is still running is an error: it would later replace this job's volume.
        """
        cluster, notices = self._cluster, []
        mine = {volume.path for volume in self._spec.gathered}
        for job, record in list_jobs(cluster.registry).items():
            if job == self._job or not record.needs_state:
                continue
            theirs = read_spec(Ledger(cluster.registry, job).spec()).gathered
            if shared := [volume.path for volume in theirs if volume.path in mine]:
                if record.status == "running" and job in jobs.active(cluster):
                    raise self._output_taken(job, shared[0])
                if job not in Queue(cluster).waiting():
                    notices.append(
                        f"{_rival(job)} left {shared[0]} unfinished. This run does not use its "
                        f"state, which stays on disk until `{self._cancel_command(job)}`"
                    )
        return notices

    def _output_taken(self, job: str, path: str) -> NearhitError:
        return NearhitError(
            f"{_rival(job)} is still making {path}; "
            f"choose another --out, or end it with `{self._cancel_command(job)}`"
        )

    def _cancel_command(self, job: str) -> str:
        return shlex.join(["nearhit", "jobs", "cancel", self._cluster.spec, job])

    def as_solved(self) -> JobSpec:
        """With the geometry that the nodes have settled, if the job goes on from there."""
        record = self._ledger.read()
        if record and record.needs_state and not self._options.restart:
            return as_solved(self._cluster.registry, self._spec, record)
        return self._spec

    def check_room(self, nodes: list[Member]) -> None:
        record = self._ledger.read()
        others = Queue(self._cluster).holdings(but=self._job)
        resumes = bool(record and record.needs_state)
        check_nodes(self._cluster, self.as_solved(), nodes[: self._most_nodes], others, resumes)

    def ticket(self) -> Ticket | None:
        if not self._options.cluster:
            return None
        paths = tuple(volume.path for volume in self._spec.gathered)
        return Ticket(self._job, paths, OutputDisk.of(self._spec), self._most_nodes)

    def unwritten(self) -> list[VolumeSpec]:
        """The volumes, less any that the job published just before it was interrupted."""
        record = self._ledger.read()
        if not (record and record.needs_state) or self._options.restart:
            return list(self._spec.gathered)
        return [v for v in self._spec.gathered if not staging.is_published(v, record.run)]

    def submit(self, watch: Watch) -> None:
        if self._options.restart and self._ledger.read():
            endings.cancel(self._cluster, self._job)
        self._job_records.collected.post(False)
        self._job_records.ended.post(None)
        self._job_records.progress.post(Progress(self._job, self._spec.problem.iterations))
        superseded = self._superseded()
        record = self._ledger.create(msgspec.json.encode(self._spec))
        self._run = record.run
        for volume in self._spec.gathered:
            staging.prepare(volume, record.run)
        watch.give_orders()  # at which the leader reads the specification again
        for volume in superseded:
            staging.abandon(volume)
        try:
            with suppress(RegistryUnavailable):  # the wait tries again
                watch.start()
        except OutputTaken as taken:
            if not record.saved:
                endings.cancel(self._cluster, self._job)
            raise self._output_taken(taken.job, taken.path) from None

    def _superseded(self) -> list[VolumeSpec]:
        """An earlier command's volumes, if this one labels or places them differently."""
        earlier = read_spec(self._ledger.spec()).gathered if self._ledger.read() else ()
        labels = [(volume.pixel_size, volume.parameters) for volume in self._spec.gathered]
        return [
            volume for volume in earlier if (volume.pixel_size, volume.parameters) not in labels
        ]

    def record_done(self, report: RunReport) -> None:
        """For a leader that could not write to the registry, most likely on a full disk.

        The volumes are whole and have their names, so the saves can go first and make room.
        """
        with suppress(RegistryUnavailable):
            if record := self._ledger.read():
                for store in shared_stores(self._cluster.folder, record.run):
                    store.discard()
            try:
                self._job_records.report.post(report)
                Ledger(self._cluster.registry, self._job, patience=2.0).set_status(None, "done")
            except RegistryUnavailable:
                self._ledger.delete()  # takes no room, and ends the job just as well

    def clean_up(self) -> None:
        """The job is finished whether or not the registry answers. A later command tidies up."""
        for volume in self._spec.gathered if self._run else ():
            staging.abandon(volume, self._run)  # this command may have come as the job ended
        with suppress(RegistryUnavailable):
            if self._ledger.read():
                self._job_records.collected.post(True)
                endings.release(self._cluster, self._job)
            endings.forget_old_jobs(self._cluster)


def _rival(job: str) -> str:
    return f"job {job}, with another scan or other options,"


def _write_report(path: Path, report: RunReport) -> None:
    try:
        content = msgspec.json.format(msgspec.json.encode(report))
        outputs.write(path, content, "report", "--report")
    except NearhitError as error:
        raise NearhitError(f"{error} (the volume is finished)") from None


def _check_report(path: Path, others: list[str]) -> None:
    if path.resolve() in [Path(other).resolve() for other in others]:
        raise NearhitError(f"--report {path} would replace the scan or the volume")
    outputs.check(path, "report", "--report")


def _facing(nodes: list[Member]) -> str:
    """This machine's address on the route to the nodes. No packet is sent."""
    family, _, _, _, address = socket.getaddrinfo(*nodes[-1].agent, type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, socket.SOCK_DGRAM) as probe:
        probe.connect(address)
        return str(probe.getsockname()[0])
