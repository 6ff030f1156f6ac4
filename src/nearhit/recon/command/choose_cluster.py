"""The cluster that a `recon` command runs on: a standing one, its launcher's ranks, or its own."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from nearhit import ownership
from nearhit.cluster.cluster_folder import holds_cluster, marked_standing
from nearhit.cluster.data_folder import ClusterBusy
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, local_disks, ranks
from nearhit.cluster.launch.stop_signal import Interrupted, StopSignal
from nearhit.cluster.launch.tasks import Ranks
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.resources import default_nodes
from nearhit.errors import NearhitError
from nearhit.jobs.client.background_call import DiskStalled
from nearhit.jobs.records import JobRecords
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.state.disks.store import PackStore, runs_in
from nearhit.state.ledger import job_of, list_jobs, may_delete
from nearhit.state.records import LEAST_COPIES, copies_to_keep


def work_folder(options: Options) -> Path:
    """The user has not named its cluster, so nothing is read from another user's."""
    out = Path(options.out).expanduser().absolute()
    folder = Path(options.work_dir or f"{out}.work").expanduser()
    if not options.cluster:
        ownership.check_folder(folder, "name a folder of your own with --work-dir")
    return folder


def awaits_hand_off(folder: Path) -> bool:
    """Whether a job in this work folder has a save that the folder itself doesn't hold."""
    from nearhit.state.saves.upkeep import available  # it would delay the start of the nodes

    with suppress(OSError, NearhitError):
        if not holds_cluster(folder):
            return False
        cluster = Cluster.open(folder, as_it_is=True)
        records = list_jobs(cluster.registry).items()
        return any(r.needs_state and available(cluster, job, r, []) for job, r in records)
    return True


@contextmanager
def cluster_for(
    options: Options, place: Ranks, group: str, stop: StopSignal
) -> Iterator[Callable[[], Cluster] | None]:
    """Gives a function that waits for the cluster, so that the caller can work while it starts.

    Gives None on a rank that only lends its machine to rank 0's job. If the block ends with
    `Interrupted`, what earlier commands have saved is handed off before the nodes end.
    """
    if standing := options.cluster:
        yield lambda: Cluster.open(standing)
        return
    out = Path(options.out).expanduser().absolute()
    if not out.parent.is_dir():
        raise NearhitError(f"cannot write {out}: the folder {out.parent} does not exist")
    folder = work_folder(options)
    # Only rank 0 opens the folder yet, since it may still be removing that of an earlier job.
    if marked_standing(folder) if place.rank else local.is_standing(folder):
        raise NearhitError(
            f"{folder} holds a standing cluster; name it with --cluster, or pass another --work-dir"
        )
    limits = options.memory, options.cache_memory
    joining = partial(
        ranks.cluster_of_ranks,
        folder,
        place,
        *limits,
        interface=options.interface,
        group=group,
        stop=stop,
    )
    if place.rank:
        with joining(deputise=_stop_jobs, conclude=_check_finished):
            yield None
        return
    copies = options.copies or _copies_of_unfinished(folder)
    nodes = solving = options.nodes or default_nodes(copies)
    if options.device == "cuda":  # the others only hold saves, and stand by
        nodes = max(solving, copies or LEAST_COPIES)
    started = succeeded = False
    is_new = not holds_cluster(folder)
    try:
        with ExitStack() as stack:
            if place.size > 1:
                cluster, _ = stack.enter_context(joining())
            else:
                ready = stack.enter_context(local.starting(folder, nodes, *limits, solving=solving))
            started = True
            try:
                yield (lambda: cluster) if place.size > 1 else ready
            except Interrupted:
                _stop_jobs(Cluster.open(folder))
                raise NearhitError("stopped before the job began") from None
        succeeded = True
    except (local.NodesFailed, DiskStalled):
        started = False  # the message points to the logs, or the folder may be on that disk
        raise
    finally:
        if started:
            with suppress(NearhitError):  # the next command may have removed the folder by now
                _tidy(folder, succeeded, is_new)


def _copies_of_unfinished(folder: Path) -> int | None:
    with suppress(OSError, NearhitError):  # the launch will say what is wrong with the folder
        if holds_cluster(folder):
            records = list_jobs(Cluster.open(folder, as_it_is=True).registry).values()
            return max((copies_to_keep(None, r) for r in records if r.needs_state), default=None)
    return None


def _tidy(folder: Path, succeeded: bool, is_new: bool) -> None:
    """Remove the work folder unless it holds saves, or a report that no command has had."""
    registry = (cluster := Cluster.open(folder, as_it_is=True)).registry
    records = list_jobs(registry)
    if not (records or is_new or succeeded):
        return  # its registry may be lost, and saves on other machines need its secret
    collected = [
        JobRecords(registry, job).collected(record)
        for job, record in records.items()
        if record.status == "done"
    ]
    is_needed = any(record.needs_state for record in records.values()) or any(
        not may_delete(run, records.get(job_of(run))) for run in _saved_runs(cluster, folder)
    )
    if not is_needed and (succeeded or all(each.peek() for each in collected)):
        with suppress(ClusterBusy):  # no reason to fail a finished job
            local.remove(folder, unless=lambda: list_jobs(registry) != records)
            return
    if succeeded:
        with suppress(RegistryUnavailable):
            for each in collected:
                each.post(True)


def _saved_runs(cluster: Cluster, folder: Path) -> Iterator[str]:
    for disk in (folder / "handoff", *folder.glob("nodes/*"), *local_disks.own_folders(cluster)):
        with suppress(OSError):  # what can't be listed can't be deleted either
            yield from [run for run in runs_in(disk) if PackStore(disk, run).packs()]


def _stop_jobs(cluster: Cluster) -> None:
    from nearhit.jobs.client.stopping import stop_all  # it would delay the start of the nodes

    if stopped := stop_all(cluster):
        raise stopped from None


def _check_finished(cluster: Cluster, jobs: set[str]) -> None:
    """For the rank that speaks in place of a lost rank 0."""
    from nearhit.jobs.client.stopping import hand_off_failed

    if not jobs:
        raise NearhitError("rank 0 was lost before the job began; run the command again")
    for job, record in list_jobs(cluster.registry).items():
        if job in jobs and record.status != "done":
            why = record.message or f"job {job} has stopped; run the command again"
            raise hand_off_failed(cluster, job, NearhitError(why))
        if job in jobs and (
            report := JobRecords(cluster.registry, job).report(record, RunReport).peek()
        ):
            report.raise_doubts()
