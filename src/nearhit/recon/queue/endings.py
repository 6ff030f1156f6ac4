"""Ending a job, and deleting what ended jobs leave in the registry."""

import time

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.recon.job.records import JobRecords
from nearhit.recon.job.spec import read_spec
from nearhit.recon.queue.admission import Queue
from nearhit.scans.volumes import staging
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.saves.saver import discard

KEPT = 10
"""How many ended jobs stay, for `jobs list` and for other commands that were attached to them."""
KEPT_IF_AWAITED = 200
"""The same, for a job whose report no command has had, or while a node is down.

Such a node needs the job's record to know that it may delete its files.
"""


def cancel(cluster: Cluster, job: str) -> None:
    """End a job, and delete its saved state and its unfinished volumes."""
    spec = read_spec(Ledger(cluster.registry, job).spec())
    release(cluster, job)
    for volume in spec.gathered:
        staging.abandon(volume)


def release(cluster: Cluster, job: str) -> None:
    """End a job, delete its saved state, and let the next ones have its room."""
    discard(cluster, job)
    jobs.deactivate(cluster, job)
    Queue(cluster).advance()
    JobRecords(cluster.registry, job).delete_working_records()


def forget_old_jobs(cluster: Cluster) -> None:
    """Delete the records of all but the latest ended jobs. Unfinished jobs always stay."""
    registry, ended = cluster.registry, []
    for job, record in list_jobs(registry).items():
        if not record.needs_state:
            job_records = JobRecords(registry, job)
            if (when := job_records.ended.peek()) is None:
                job_records.ended.post(when := time.time())
            ended.append((when, job, record))
    ended.sort(key=lambda each: each[0], reverse=True)
    all_up = all(node.up or node.cache_only for node in cluster.members())
    for age, (_, job, record) in enumerate(ended[KEPT:], KEPT):
        ledger, job_records = Ledger(registry, job), JobRecords(registry, job)
        awaited = not all_up or (record.status == "done" and not job_records.collected.peek())
        if (age >= KEPT_IF_AWAITED or not awaited) and ledger.read() == record:
            discard(cluster, job)
            jobs.forget(cluster, job)
            job_records.delete_all()
            ledger.delete()
