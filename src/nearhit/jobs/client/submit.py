"""Submitting a job to a standing cluster, and what every command does before and after a job."""

from collections.abc import Set
from contextlib import suppress

from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.client import reaching
from nearhit.jobs.client.answering import Answerer, Report
from nearhit.jobs.client.watching import Watch
from nearhit.jobs.kinds import parse_job
from nearhit.jobs.queue import endings
from nearhit.jobs.queue.admission import Ticket
from nearhit.jobs.queue.line import Priority
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import JobRecords, Orders, Progress, Settings, Watcher
from nearhit.state.errors import UnknownJob
from nearhit.state.records import copies_to_keep


def run(
    cluster: Cluster,
    job: str,
    stored: bytes,
    report_type: type[Report],
    settings: Settings = Settings(),  # noqa: B008
    watcher: Watcher = lambda _: None,
    priority: Priority | None = None,
) -> Report:
    """Begin or resume the job that has this id, and wait for its report.

    The id has 16 characters, and must differ between jobs that differ. The job goes on if this call
    ends, and the same call then joins it.
    """
    reaching.check_releases(cluster)
    loaded, job_records = parse_job(stored), JobRecords(cluster.registry, job)
    seen, answerer = job_records.ledger.read(), Answerer(job, report_type)
    is_collected = seen and seen.status == "done" and job_records.collected(seen).peek()
    with reaching.serve(nodes_up(cluster), cluster.secret, answerer.answer) as server:
        clear_news(job_records, loaded.iterations)
        after = seen.run if seen and is_collected else ""
        record = job_records.ledger.create(stored, after, copies=settings.copies)
        most = min(settings.nodes or loaded.most_nodes, loaded.most_nodes)
        copies = copies_to_keep(None, record)
        ticket = Ticket(job, loaded.outputs, None, most, copies=copies, priority=priority)
        orders = Orders(settings, (server.address,))
        watch = Watch(cluster, job, ticket, orders, answerer, watcher)
        watch.give_orders()
        watch.start()
        report = watch.until_done(StopSignal(), lambda: False)
    assert report
    tidy_up(cluster, job, is_standing=True)
    return report


def nodes_up(cluster: Cluster) -> list[Member]:
    if not (nodes := solving_nodes(cluster)):
        raise NearhitError(f"the cluster {cluster.spec} has no node with a disk that is up")
    return nodes


def clear_news(job_records: JobRecords, iterations: int) -> None:
    """What an earlier run or command has left must not pass for this one's."""
    job_records.ended.post(None)
    job_records.progress.post(Progress(job_records.job, iterations))


def tidy_up(cluster: Cluster, job: str, is_standing: bool, held: Set[str] = frozenset()) -> None:
    """The job is finished whether or not the registry answers. A later command tidies up.

    `held` are the job's runs that some disk has. Until the report counts as collected, the same
    command gets it again. So that comes last, and for a private cluster once its nodes have ended.
    """
    job_records = JobRecords(cluster.registry, job)
    with suppress(RegistryUnavailable, UnknownJob):
        record = job_records.ledger.read()
        if done := record if record and record.status == "done" else None:
            endings.release(cluster, job, done.run)
            endings.end_rivals(cluster, done.run, {*held, *done.displaced} - set(done.ended))
        endings.forget_old_jobs(cluster)
        if done and is_standing:
            job_records.collected(done).post(True)
