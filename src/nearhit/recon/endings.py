"""Ending a job, and deleting what ended jobs leave in the registry."""

import time

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.recon.admission import Queue
from nearhit.recon.board import Board
from nearhit.recon.spec import read_spec
from nearhit.scans import volumes
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.saves import discard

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
        volumes.abandon(volume)


def release(cluster: Cluster, job: str) -> None:
    """End a job, delete its saved state, and let the next ones have its room."""
    discard(cluster, job)
    jobs.deactivate(cluster, job)
    Queue(cluster).advance()
    Board(cluster.registry, job).delete_working_records()


def forget_old_jobs(cluster: Cluster) -> None:
    """Delete the records of all but the latest ended jobs. Unfinished jobs always stay."""
    registry, ended = cluster.registry, []
    for job, record in list_jobs(registry).items():
        if not record.needs_state:
            board = Board(registry, job)
            if (when := board.ended.peek()) is None:
                board.ended.post(when := time.time())
            ended.append((when, job, record))
    ended.sort(key=lambda each: each[0], reverse=True)
    all_up = all(node.up or node.cache_only for node in cluster.members())
    for age, (_, job, record) in enumerate(ended[KEPT:], KEPT):
        ledger, board = Ledger(registry, job), Board(registry, job)
        awaited = not all_up or (record.status == "done" and not board.collected.peek())
        if (age >= KEPT_IF_AWAITED or not awaited) and ledger.read() == record:
            discard(cluster, job)
            jobs.forget(cluster, job)
            board.delete_all()
            ledger.delete()
