"""The `recon` command's side of a job: submit it or attach to it, watch it, collect its report."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec

from nearhit import outputs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.errors import NearhitError
from nearhit.jobs.client import reaching
from nearhit.jobs.client.stall_watch import StallWatch
from nearhit.jobs.records import Progress, Watcher
from nearhit.libc import trim_heaps
from nearhit.questions import OpenQuestions
from nearhit.recon.command import aliases, conflicts, exact_choice, found_shifts
from nearhit.recon.command.begun_work import may_resume
from nearhit.recon.command.caller import Caller
from nearhit.recon.command.early_reading import LARGE_JOB_BYTES, EarlyReading, likely_memory
from nearhit.recon.command.finding import Found, find_run
from nearhit.recon.command.late_disks import LateDisks
from nearhit.recon.command.new_job import Laps, NewJob
from nearhit.recon.command.report_place import check_report
from nearhit.recon.command.run import Run
from nearhit.recon.command.same_request import Asked
from nearhit.recon.command.serving import Relay, ServedScan
from nearhit.recon.job.initial import given_initial
from nearhit.recon.job.options import Options
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.run_report import RunReport, report_in
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.corrections import Corrections
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.target import present_at


class Launch(NamedTuple):
    """The nodes on which a command runs its job, which may still be starting."""

    ready: Callable[[], Cluster]
    stop: StopSignal
    has_latecomers: Callable[[], bool]
    is_new: bool
    """Whether it starts on this machine alone, in a new folder. No node can then help to screen."""


def drive(
    source: ScanSource, options: Options, launch: Launch, caller: Caller, watcher: Watcher
) -> RunReport | None:
    """None if the job has been stopped at a save, so that it can take in late tasks."""
    with ExitStack() as stack:
        command = _Command(stack, source, options, launch, caller, watcher)
        found = command.find()
        if report := found.report or command.submit_and_watch(found):
            command.conclude(report)
        return report


class _Command:
    """One command's steps, in order. What it opens stays open until `stack` is closed."""

    def __init__(
        self, stack: ExitStack, source: ScanSource, options: Options, launch: Launch,
        caller: Caller, watcher: Watcher,
    ) -> None:  # fmt: skip
        self._stack, self._source, self._options = stack, source, options
        self._launch, self._caller, self._watcher = launch, caller, watcher
        self._began, self._laps = caller.began, Laps(caller.began)
        self._laps.end("imports")
        check_report(source, options)
        found_shifts.check_place(source, options)
        stalls = StallWatch(source.path, options.out, options.most_iterations, watcher)
        self._stalls = stack.enter_context(stalls)
        for path in map(str, options.outputs if options.overwrite else ()):
            caller.present[path] = caller.present.get(path) or present_at(path)
        self._scan = stack.enter_context(open_any(source))
        self._stamp = ScanStamp(self._scan)
        start = stack.enter_context(given_initial(self._scan, options))
        self._initial = start[0] if start else None
        self._initial_file = start[1] if start else None
        self._new = NewJob(self._scan, self._stamp, options, self._laps, self._initial)
        self._notices: list[str] = []

    def find(self) -> Found:
        """The stored job that this command asks for, or else a new one."""
        scan, new, options, laps = self._scan, self._new, self._options, self._laps
        memory = likely_memory(scan, options)
        is_large = scan.is_large or memory >= LARGE_JOB_BYTES
        if self._launch.is_new or not (is_large or may_resume(options)):
            new.begin()  # while the nodes start, and in the same pass as a small scan's digest
        with new.refusal_first():
            self._cluster = cluster = self._launch.ready()
            reaching.check_releases(cluster)
            laps.end("nodes")
            if is_large:
                early = EarlyReading(cluster, scan, self._stamp.text, options.nodes, memory)
                new.early_reading = self._stack.enter_context(closing(early))
            with self._stamp.unchanged():
                self._asked = asked = Asked(
                    cluster, scan, options, new.identity, self._initial, self._caller.present
                )
                found = find_run(cluster, asked, new, options)
                laps.end("submit")
                while self._caller.await_turn(cluster, found):
                    self._began += laps.skip()
                    found = find_run(cluster, asked, new, options)
        late = LateDisks(cluster, found.job, found.disks, asked, self._tell)
        self._run = Run(cluster, found, options, late)
        self._launch.stop.defer()
        return found

    def submit_and_watch(self, found: Found) -> RunReport | None:
        run, spec, options, new = self._run, found.spec, self._options, self._new
        scan = new.scan_with(_corrections(spec))
        self._check(scan)
        self._stack.enter_context(_naming_a_measured_tilt(scan, spec))
        given = self._initial_file if self._initial == spec.initial else None
        relay = Relay(run.job, spec, ServedScan(scan, self._stamp, given))
        run.on_other_run = lambda: relay.serve_instead(new.scan_with(_corrections(run.spec)))
        self._stalls.follow(watch := self._stack.enter_context(run.serving(relay, self._watcher)))
        run.submit(watch, aliases.alias_of(self._asked, spec))
        trim_heaps()  # the screening's arrays, which the nodes here have more use for
        self._laps.end("submit")
        first = [*_corrections(run.spec).describe(), *self._notices, *_notices(run.spec, options)]
        for notice in filter(None, [*first, PreparedJob.expected(run.spec).region_notice]):
            self._show(notice)
        if report := watch.until_done(self._launch.stop, self._launch.has_latecomers):
            run.conclude(report, relay)
            report.notices += self._notices + _notices(run.spec, options)
            self._laps.end("team", watch.started_at)
            report.phases = self._laps.seconds | report.phases
        return report

    def conclude(self, report: RunReport) -> None:
        run, options, place = self._run, self._options, self._caller.report_place
        spec, corrections = run.spec, _corrections(run.spec)
        report.notices += [notice for notice in spec.notices if notice not in report.notices]
        report.left_out = list(corrections.left_out)
        report.notices += corrections.describe() + run.saves_out_of_reach()
        found_shifts.deliver(report, spec, options)
        report.seconds = time.monotonic() - self._began
        if options.report:
            _write_report(place(report) if place else Path(options.report), report)
        run.clean_up()

    def _check(self, scan: Scan) -> None:
        """All that can refuse the job comes before the check that may cancel another."""
        run, nodes = self._run, self._run.nodes()
        run.check_thickness_is_known(scan)
        run.check_tv_weights()
        run.check_outputs(self._source.files)
        self._notices += run.check_room(nodes)
        self._notices += conflicts.check_conflicts(
            self._cluster, self._asked, run.spec, run.job, self._options.restart
        )

    def _show(self, notice: str) -> None:
        self._watcher(Progress(self._run.job, self._options.most_iterations, notice=notice))

    def _tell(self, notice: str) -> None:
        """Now, and in the report."""
        self._notices.append(notice)
        self._show(notice)


@contextmanager
def _naming_a_measured_tilt(scan: Scan, spec: JobSpec) -> Iterator[None]:
    try:
        yield
    except OpenQuestions as stop:
        # Only a stop needs its imports.
        from nearhit.recon.command.geometry_questions import with_measured_tilt

        raise with_measured_tilt(stop, scan, spec) from None


def _corrections(spec: JobSpec) -> Corrections:
    return spec.source.corrections or Corrections()


def _notices(spec: JobSpec, options: Options) -> list[str]:
    return [*spec.notices, *exact_choice.notices(spec, options)]


def _write_report(path: Path, report: RunReport) -> None:
    """One that has lost its figures doesn't replace the one that has them."""
    full = None if report.nodes else report_in(path)
    if full and (full.job, full.volumes, full.parameters) == (
        report.job, report.volumes, report.parameters
    ):  # fmt: skip
        return
    try:
        content = msgspec.json.format(msgspec.json.encode(report))
        outputs.write(path, content, "report", "--report")
    except NearhitError as error:
        raise NearhitError(f"{error} (the volume is finished)") from None
