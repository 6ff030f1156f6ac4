"""`nearhit jobs collect`: finishing a job without its scan, in place of a command that is lost."""

import time
from contextlib import nullcontext, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from nearhit.cluster import cluster_folder
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.launch.tasks import Ranks
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.client import reaching, submit
from nearhit.jobs.client.watching import Watch
from nearhit.jobs.home import is_a_copy
from nearhit.jobs.queue.admission import Queue, Ticket
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import JobRecords, Orders, Settings, Watcher
from nearhit.recon.command import conflicts, found_shifts
from nearhit.recon.command.choose_cluster import cluster_for
from nearhit.recon.command.decisions import Step
from nearhit.recon.command.finding import Found
from nearhit.recon.command.run import Run
from nearhit.recon.command.serving import Collector
from nearhit.recon.job import identity
from nearhit.recon.job.findings import prepared_job
from nearhit.recon.job.options import Options
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.capacity import fits, team_for
from nearhit.recon.queue.drafts import abandon_drafts, moved_along
from nearhit.recon.upgrade import formats
from nearhit.recon.upgrade.convert import converted
from nearhit.recon.upgrade.rescreening import rescreened_from_its_files
from nearhit.scans.corrections import Corrections
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.spec import Present
from nearhit.scans.volumes.target import present_at, target_of
from nearhit.state.disks.store import shared_stores
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall
from nearhit.wire import Address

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
        where = " and ".join(sorted(holders)) or "no folder here" + " or beside --out" * bool(out)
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
            options, cluster, prepared_job(cluster.registry, spec, record)
        )
    found_shifts.check_place(spec.source, options)
    present = {path: present_at(path) for path, _ in identity.outputs(options) if overwrite}
    with (
        stop.caught() if is_private else nullcontext(),
        cluster_for(options, Ranks(0, 1), "", stop) as ready,
    ):
        assert ready
        reaching.check_releases(cluster := ready())
        report = _finish(cluster, job, options, present, orders, watcher, stop)
    report.seconds = time.monotonic() - began
    return report


def _within_earlier_limits(options: Options, cluster: Cluster, prepared: PreparedJob) -> Options:
    """Nodes that had one machine and a `--memory` get it again, unless the job doesn't fit in it.

    That of ranks says nothing here.
    """
    nodes = cluster.members()
    if len({node.host for node in nodes}) != 1 or not (memory := nodes[0].memory):
        return options
    nodes = [node for node in nodes if node.memory == memory]
    if not fits(prepared, team_for(prepared, nodes, prepared.spec.most_nodes)):
        return options
    return replace(options, memory=memory, nodes=len(nodes))


def _collectable(cluster: Cluster, job: str) -> tuple[JobSpec, JobRecord]:
    job_records = JobRecords(cluster.registry, job)
    spec, record = formats.read_spec(job_records.ledger.spec()), job_records.ledger.read()
    if record and record.status == "done":
        report = job_records.report(record, RunReport).peek()
        paths = report.volumes if report else [volume.path for volume in spec.volumes]
        raise _has_finished(job, paths)
    if not (record and record.needs_state):
        raise NearhitError(f"job {job} was cancelled, and its state is deleted")
    if spec.format < formats.WITH_IDENTITY:
        raise NearhitError(f"job {job}: {formats.HELD}")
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


class _Collect(Run):
    """Its `spec` has the collect's places, and is only for checks. The job keeps its `own`."""

    def __init__(
        self, cluster: Cluster, found: Found, options: Options, own: JobSpec, orders: Orders,
        collector: Collector,
    ) -> None:  # fmt: skip
        super().__init__(cluster, found, options)
        assert found.record
        self._own, self._record, self._collector = own, found.record, collector
        is_queued = found.record.status == "running" and bool(Queue(cluster).ticket(found.job))
        is_queued &= not formats.is_due(cluster.registry, found.job)
        self._runs_alone, self._settings = is_queued and orders.runs_alone, orders.settings

    def _orders(self, address: Address) -> Orders:
        settings = self._settings if self._runs_alone else super()._orders(address).settings
        return Orders(settings, (address,), has_scan=False, runs_alone=self._runs_alone)

    def _ticket(self) -> Ticket | None:
        own = (str(target_of(volume)) for volume in self._own.volumes if self._runs_alone)
        return (ticket := super()._ticket()) and replace(ticket, outputs=tuple(own))

    def join(self, watch: Watch[RunReport]) -> None:
        """The orders come first, or a job that had stopped could write its own volumes."""
        record, self._run = self._record, self._record.run
        if self._options.cluster:
            conflicts.check_none_will_replace(self._cluster, self._options, but=self.job)
        else:
            self._part_from_the_original(record)
        watch.give_orders()
        if not self._runs_alone:
            formats.hold(self._cluster.registry, self.job)
            submit.clear_news(self._job_records, self.spec.problem.iterations)
            self._ledger.create(msgspec.json.encode(self._own), "", resumed=record)
        with suppress(RegistryUnavailable):  # the wait tries again
            watch.start()

    def _follow(self, record: JobRecord | None) -> bool:
        self._run = record.run if record else self._run
        return False

    def _check_delivered(self, report: RunReport) -> None:
        if not self._collector.named.issuperset(report.volumes):
            raise _has_finished(self.job, report.volumes)

    def delete_drafts(self) -> None:
        """But for a whole volume that could not take its name, and the job's own folders."""
        if not self._collector.keeps_a_volume:
            own = {target_of(volume) for volume in self._own.volumes}
            for draft in self._collector.drafts:
                if target_of(draft.spec) not in own:
                    staging.abandon(draft.spec, draft.run)


def _has_finished(job: str, paths: list[str]) -> NearhitError:
    return NearhitError(f"job {job} has finished, and wrote {', '.join(paths)}")


def _finish(
    cluster: Cluster, job: str, options: Options, present: dict[str, Present], orders: Orders,
    watcher: Watcher, stop: StopSignal,
) -> RunReport:  # fmt: skip
    stored, record = _collectable(cluster, job)
    disks = Recall(cluster, job, solving_nodes(cluster))
    record = disks.catch_up(record)
    if record.set_aside and not record.saved:
        raise NearhitError(
            f"part of job {job}'s save of iteration {record.set_aside.saved.iteration} is on nodes "
            "that are down; start them and collect it again"
        )
    places = tuple(
        replace(volume, path=path, format=kind).in_place_of(present.get(path))
        for volume, (path, kind) in zip(stored.volumes, identity.outputs(options), strict=True)
    )
    encoded = Ledger(cluster.registry, job).spec(record)
    spec = converted(
        stored, encoded, cluster.registry, record, rescreened_from_its_files, has_files=False
    )
    collector = Collector(job, spec, places)
    found = Found(job, replace(spec, volumes=places), disks, record, Step.RESUME, [])
    run = _Collect(cluster, found, options, spec, orders, collector)
    run.check_outputs(spec.source.files)
    run.check_room(run.nodes())
    try:
        with run.serving(collector, watcher) as watch:
            run.join(watch)
            report = watch.until_done(stop, lambda: False)
            assert report
            run.conclude(report, collector)
    finally:
        run.delete_drafts()
    if not is_a_copy(cluster, stored.home, record.run):
        drafts = [*stored.volumes, *moved_along(cluster, stored)]
        abandon_drafts(cluster, drafts, record.run)
    report.notices += [*spec.notices, *(spec.source.corrections or Corrections()).describe()]
    report.notices += run.saves_out_of_reach()
    found_shifts.deliver(report, spec, options)
    run.clean_up()
    return report
