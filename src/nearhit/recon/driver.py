"""The `recon` command's side of a job: submit it or attach to it, watch it, collect its report."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import msgspec

from nearhit import outputs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.errors import NearhitError
from nearhit.jobs.client import reaching
from nearhit.jobs.records import Progress, Watcher
from nearhit.libc import trim_heaps
from nearhit.recon.command import aliases, conflicts, exact_choice, found_shifts
from nearhit.recon.command.early_reading import EarlyReading
from nearhit.recon.command.finding import Found, find_run
from nearhit.recon.command.late_disks import LateDisks
from nearhit.recon.command.new_job import Laps, NewJob
from nearhit.recon.command.report_place import check_report
from nearhit.recon.command.run import Run
from nearhit.recon.command.same_request import Asked
from nearhit.recon.command.serving import Relay, ServedScan
from nearhit.recon.command.stall_watch import StallWatch
from nearhit.recon.job.initial import given_initial
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.corrections import Corrections
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource

AwaitTurn = Callable[[Cluster, Found], bool]
"""Holds a screened job back until its batch has room for it. True if it may have waited."""


def drive(
    ready: Callable[[], Cluster],
    source: ScanSource,
    options: Options,
    watcher: Watcher,
    began: float,
    stop: StopSignal,
    has_latecomers: Callable[[], bool],
    is_new: bool,
    await_turn: AwaitTurn,
    report_place: Callable[[RunReport], Path] | None,
) -> RunReport | None:
    """None if the job has been stopped at a save, so that it can take in late tasks.

    A cluster that `is_new` is starting on this machine alone. It has no stored job, which would
    spare a large scan its screening, and no node that could help with that.
    """
    laps = Laps(began)
    laps.end("imports")
    check_report(source, options)
    found_shifts.check_place(source, options)
    with ExitStack() as stack:
        stalls = stack.enter_context(StallWatch(source.path, options, watcher))
        scan = stack.enter_context(open_any(source))
        stamp = ScanStamp(scan)
        start = stack.enter_context(given_initial(scan, options))
        initial = start[0] if start else None
        new = NewJob(scan, stamp, options, laps, initial)
        if is_new or not scan.is_large:
            new.begin()  # while the nodes start, and in the same pass as a small scan's digest
        with new.refusal_first():
            cluster = ready()
            reaching.check_releases(cluster)
            laps.end("nodes")
            if scan.is_large:
                early = EarlyReading(cluster, scan, stamp.text, options.nodes)
                new.early_reading = stack.enter_context(closing(early))
            with stamp.unchanged():
                asked = Asked(cluster, scan, options, new.identity, initial)
                found = find_run(cluster, asked, new, options)
                laps.end("submit")
                while await_turn(cluster, found):
                    began += laps.skip()
                    found = find_run(cluster, asked, new, options)
        job, spec = found.job, found.spec
        notices: list[str] = []

        def show(notice: str) -> None:
            watcher(Progress(job, options.iterations, notice=notice))

        def tell(notice: str) -> None:
            notices.append(notice)
            show(notice)

        run = Run(cluster, found, options, LateDisks(cluster, job, found.disks, asked, tell))
        scan = new.scan_with(_corrections(spec))
        stop.defer()
        if (report := found.report) is None:
            stack.enter_context(_naming_a_closer_tilt(scan, spec))
            nodes = run.nodes()
            run.check_thickness_is_known(scan)
            run.check_tv_weights()
            run.check_outputs(source.files)
            notices += run.check_room(nodes)  # first, since the next may cancel a job
            notices += conflicts.check_conflicts(cluster, asked, spec, job, options.restart)
            given = start[1] if start and initial == spec.initial else None
            relay = Relay(job, spec, ServedScan(scan, stamp, given))
            run.on_other_run = lambda: relay.serve_instead(new.scan_with(_corrections(run.spec)))
            stalls.follow(watch := stack.enter_context(run.serving(relay, watcher)))
            run.submit(watch, aliases.alias_of(asked, spec))
            trim_heaps()  # the screening's arrays, which the nodes here have more use for
            laps.end("submit")
            first = [*_corrections(run.spec).describe(), *notices, *_notices(run.spec, options)]
            for notice in filter(None, [*first, run.spec.region_notice]):
                show(notice)
            if not (report := watch.until_done(stop, has_latecomers)):
                return None
            run.conclude(report, relay)
            report.notices += notices + _notices(run.spec, options)
            laps.end("team", watch.started_at)
            report.phases = laps.seconds | report.phases
        spec, corrections = run.spec, _corrections(run.spec)
        report.notices += [notice for notice in spec.notices if notice not in report.notices]
        report.left_out = list(corrections.left_out)
        report.notices += corrections.describe() + run.saves_out_of_reach()
        found_shifts.deliver(report, spec, options)
        report.seconds = time.monotonic() - began
        if options.report:
            _write_report(report_place(report) if report_place else Path(options.report), report)
        run.clean_up()
    return report


@contextmanager
def _naming_a_closer_tilt(scan: Scan, spec: JobSpec) -> Iterator[None]:
    try:
        yield
    except NearhitError as error:
        from nearhit.recon.command.closer_tilt import with_closer_tilt  # only a stop needs it

        if (message := with_closer_tilt(str(error), scan, spec)) != str(error):
            error.args = (message,)
        raise


def _corrections(spec: JobSpec) -> Corrections:
    return spec.source.corrections or Corrections()


def _notices(spec: JobSpec, options: Options) -> list[str]:
    return [*spec.notices, *exact_choice.notices(spec, options)]


def _write_report(path: Path, report: RunReport) -> None:
    try:
        content = msgspec.json.format(msgspec.json.encode(report))
        outputs.write(path, content, "report", "--report")
    except NearhitError as error:
        raise NearhitError(f"{error} (the volume is finished)") from None
