"""`nearhit jobs collect`: finishing a job without its scan, in place of a command that is lost."""

import time
from contextlib import nullcontext, suppress
from importlib.metadata import version
from pathlib import Path

from msgspec.structs import replace

from nearhit.cluster import cluster_folder
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.launch.tasks import Ranks
from nearhit.errors import NearhitError
from nearhit.recon.command import (
    conflicts,
    earlier_work,
    found_shifts,
    reaching,
)
from nearhit.recon.command.background_call import Watcher
from nearhit.recon.command.choose_cluster import cluster_for
from nearhit.recon.command.decisions import Step
from nearhit.recon.command.finding import Found
from nearhit.recon.command.run import Run
from nearhit.recon.command.serving import Relay
from nearhit.recon.job import identity, migration
from nearhit.recon.job.findings import Findings, as_solved
from nearhit.recon.job.home import is_a_copy, moved_along
from nearhit.recon.job.options import Options
from nearhit.recon.job.records import JobRecords, Orders, Settings
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.recon.queue import endings
from nearhit.recon.queue.capacity import fits, solving_nodes, team_for
from nearhit.scans.corrections import Corrections
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.staging import in_place_of_the_present
from nearhit.state.disks.store import shared_stores
from nearhit.state.ledger import list_jobs
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall

_PAST_READING = ("solving", "writing", "finishing")


def find_place(job: str, out: str) -> str:
    """The cluster or work folder that holds the job, among the folders here and beside `out`."""
    holders = set()
    for parent in Path.cwd(), Path(out).expanduser().parent:
        for marker in parent.glob(f"*/{cluster_folder.MARKER}"):
            with suppress(NearhitError, OSError):  # such as another user's
                cluster = Cluster.open(marker.parent, as_it_is=True)
                if job in list_jobs(cluster.registry):
                    holders.add(cluster.spec)
    if len(holders) != 1:
        where = " and ".join(sorted(holders)) or "no folder here or beside --out"
        raise NearhitError(
            f"job {job} is in {where}; name its cluster or work folder with --cluster DIR|URL"
        )
    return holders.pop()


def collect(place: str, job: str, out: str, overwrite: bool, watcher: Watcher) -> RunReport:
    """Write the job's volume to `out`, after any iterations that are left.

    `place` is a standing cluster, or a work folder, whose nodes are then started here.
    """
    began, cluster, stop = time.monotonic(), Cluster.open(place), StopSignal()
    spec, record = _collectable(cluster, job)
    orders = JobRecords(cluster.registry, job).orders.peek() or Orders(Settings())
    is_private = bool(cluster.folder) and not local.is_standing(place)
    options = Options(
        lamino_angle=spec.request.tilt,
        out=out,
        tv_weight=spec.problem.tv_weights,
        overwrite=overwrite,
        cluster=None if is_private else place,
        work_dir=place if is_private else None,
        nodes=None if is_private else orders.settings.nodes,
        save_every=orders.settings.save_every,
        copies=orders.settings.copies,
        align=spec.request.aligns,
    )
    if is_private:
        options = _within_earlier_limits(
            options, cluster, as_solved(cluster.registry, spec, record)
        )
    found_shifts.check_place(spec.source, options)
    with (
        stop.caught() if is_private else nullcontext(),
        cluster_for(options, Ranks(0, 1), "", stop) as ready,
    ):
        assert ready
        reaching.check_releases(cluster := ready())
        report = _finish(cluster, job, options, orders, watcher, stop)
    report.seconds = time.monotonic() - began
    return report


def _within_earlier_limits(options: Options, cluster: Cluster, spec: JobSpec) -> Options:
    """Nodes that had one machine and a `--memory` get it again, unless the job doesn't fit in it.

    That of ranks says nothing here.
    """
    nodes = cluster.members()
    if len({node.host for node in nodes}) != 1 or not (memory := nodes[0].memory):
        return options
    nodes = [node for node in nodes if node.memory == memory]
    if not fits(spec, team_for(spec, nodes, spec.most_nodes)):
        return options
    return replace(options, memory=memory, nodes=len(nodes))


def _collectable(cluster: Cluster, job: str) -> tuple[JobSpec, JobRecord]:
    job_records = JobRecords(cluster.registry, job)
    spec, record = migration.read_spec(job_records.ledger.spec()), job_records.ledger.read()
    if record and record.status == "done":
        report = job_records.report(record).peek()
        paths = report.volumes if report else [volume.path for volume in spec.volumes]
        raise NearhitError(f"job {job} has finished, and wrote {', '.join(paths)}")
    if not (record and record.needs_state):
        raise NearhitError(f"job {job} was cancelled, and its state is deleted")
    if spec.format < migration.WITH_IDENTITY:
        raise NearhitError(f"job {job}: {migration.HELD}")
    if spec.out_on_nodes:
        raise NearhitError(f"job {job} has --out-on-nodes, so its nodes keep the volume")
    if conflicts.has_a_command(cluster, job):
        raise NearhitError(f"job {job} still has a command that waits for it; end that first")
    progress = job_records.progress.peek()
    is_solving = record.status == "running" and progress and progress.state in _PAST_READING
    if not (_has_a_save(cluster, job, record) or (is_solving and solving_nodes(cluster))):
        raise NearhitError(
            f"job {job} has no save, so it needs its scan; run its recon command again"
        )
    return spec, record


def _has_a_save(cluster: Cluster, job: str, record: JobRecord) -> bool:
    """Also one that was set aside, or that only the disks know of."""
    if record.saved or record.set_aside:
        return True
    in_folder = any(store.receipts() for store in shared_stores(cluster.folder, record.run))
    return in_folder or Recall(cluster, job, solving_nodes(cluster)).furthest(record.run) >= 0


def _volumes(stored: JobSpec) -> tuple[VolumeSpec, ...]:
    """With the pixel size of the scan, if that is here and an earlier release read it."""
    if stored.read_by != version("nearhit"):
        with suppress(NearhitError), open_any(replace(stored.source, corrections=None)) as scan:
            if ScanStamp(scan).text == stored.scan_stamp:
                return tuple(replace(each, pixel_size=scan.pixel_size) for each in stored.volumes)
    return stored.volumes


def _finish(
    cluster: Cluster, job: str, options: Options, orders: Orders, watcher: Watcher, stop: StopSignal
) -> RunReport:
    stored, record = _collectable(cluster, job)
    disks = Recall(cluster, job, solving_nodes(cluster))
    record = disks.catch_up(record)
    if record.set_aside and not record.saved:
        raise NearhitError(
            f"part of job {job}'s save of iteration {record.set_aside.saved.iteration} is on nodes "
            "that are down; start them and collect it again"
        )
    moved = {
        volume.path: in_place_of_the_present(
            replace(volume, path=path, format=kind, overwrite=options.overwrite)
        )
        for volume, (path, kind) in zip(_volumes(stored), identity.outputs(options), strict=True)
    }
    spec = earlier_work.for_collecting(stored, Findings(cluster.registry, record.run))
    spec = replace(spec, volumes=(*moved.values(),), format=FORMAT)
    run = Run(cluster, Found(job, spec, disks, record, Step.RESUME, []), options)
    run.check_outputs(spec.source.files)
    run.check_room(run.nodes())
    with run.serving(relay := Relay(job, spec, moved=moved), watcher) as watch:
        try:
            run.submit(watch)
            report = watch.until_done(stop, lambda: False)
        except BaseException:
            run.put_back(stored, orders)
            raise
        assert report
        run.conclude(report, relay)
    if not is_a_copy(cluster, stored, record.run):
        drafts = [*stored.volumes, *moved_along(cluster, stored)]
        endings.abandon_drafts(cluster, drafts, record.run)
    report.notices += [*spec.notices, *(spec.source.corrections or Corrections()).describe()]
    report.notices += run.saves_out_of_reach()
    found_shifts.deliver(report, spec, options)
    run.clean_up()
    return report
