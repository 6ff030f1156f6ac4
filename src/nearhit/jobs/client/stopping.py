"""Stopping a private cluster's job, so that the same command resumes it on any machines.

Order a last save and wait a bounded time for it. Change the job's status, after which no save can
be committed. Only then read which save is the last, and copy it to the work folder. Rank 0 does
this, or else the lowest rank that survives.
"""

import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from nearhit.clock import awake
from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local_disks
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.records import AFTER_ITERATING, JobRecords, Orders, Settings
from nearhit.state.errors import Fenced, StateLost
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.records import JobRecord, counts_as_saved
from nearhit.state.saves.hand_off import hand_off, hand_off_patiently

ANSWER_SECONDS = 5.0
"""The wait for a leader that is not heard, and the least for one that is."""
WRITING_SECONDS = 60.0
"""The wait for a job that is writing its volume. Its last save is handed off meanwhile."""
_FIRST_SAVE_SECONDS = 120.0
"""The wait for a job that has nothing saved, and so nothing to lose by waiting."""
_POLL = 0.05


class Suspended(NearhitError):
    """The job was told to stop. The message says what is saved."""


def order_stop(job_records: JobRecords) -> None:
    orders = job_records.orders.peek() or Orders(Settings())
    job_records.orders.post(replace(orders, suspend=True))


def stop_job(cluster: Cluster, job: str) -> Suspended | None:
    """What to tell the user, or None if the job has come to its end by itself."""
    try:
        if job in jobs.active(cluster):
            _await_last_save(cluster, JobRecords(cluster.registry, job))
        record = _fence(Ledger(cluster.registry, job))
    except RegistryUnavailable as error:
        return Suspended(f"stopped without a further save, since {error}")
    if not (record and record.needs_state):
        return None
    with suppress(RegistryUnavailable):
        jobs.deactivate(cluster, job)
    if not record.saved:
        progress = JobRecords(cluster.registry, job).progress.peek()
        why = record.message or (progress and progress.notice) or "the job had not got that far"
        return Suspended(f"stopped with nothing saved ({why})")
    iteration = record.saved.iteration
    try:
        hand_off_patiently(cluster, record)
    except (OSError, NearhitError) as error:
        return Suspended(
            f"stopped, but the save of iteration {iteration} could not be copied to "
            f"{cluster.folder}, so the job can resume only on the machines that hold it: {error}"
        )
    if not counts_as_saved(record.saved):
        return Suspended(
            f"stopped with only one copy of iteration {iteration}, for lack of room; "
            "run the command again to resume"
        )
    return Suspended(f"stopped with iteration {iteration} saved; run the command again to resume")


def stop_all(cluster: Cluster) -> Suspended | None:
    """Stop the job that runs. If none does, any that the folder holds may be the command's."""
    unfinished = [job for job, record in list_jobs(cluster.registry).items() if record.needs_state]
    stopped = {job: stop_job(cluster, job) for job in jobs.active(cluster) or unfinished}
    told = {job: outcome for job, outcome in stopped.items() if outcome}
    if len(told) > 1:
        return Suspended("\n".join(f"job {job} {outcome}" for job, outcome in told.items()))
    return next(iter(told.values()), None)


def hand_off_failed(
    cluster: Cluster, job: str, failure: NearhitError, tell: Callable[[str], None] = lambda _: None
) -> NearhitError:
    """The error to end with, once a save on local disks is where the next launch can find it.

    There is one attempt, since what has stopped the job may well stop the copy.
    """
    record, machines = None, local_disks.machines(cluster)
    with suppress(RegistryUnavailable):
        record = Ledger(cluster.registry, job).read() if machines else None
    if not (record and record.needs_state and record.saved):
        return failure
    save = f"save of iteration {record.saved.iteration}"
    tell(f"the job has stopped, and its {save} is being copied to {cluster.folder}")
    try:
        hand_off(cluster, record)
    except (OSError, NearhitError) as error:
        up = {local_disks.host_of(node) for node in cluster.roster.view.in_order if node.up}
        if isinstance(error, StateLost) and (away := [m for m in machines if m not in up]):
            more = f"The job has kept saves on the local disks of {', '.join(away)}: run it there."
        else:
            more = (
                f"The {save} could not be copied to {cluster.folder}, so the job can resume only "
                f"on the machines that hold it (of {', '.join(machines)}): {error}"
            )
        return type(failure)(f"{failure}\n{more}")
    return failure


def _await_last_save(cluster: Cluster, job_records: JobRecords) -> None:
    order_stop(job_records)
    began = heard_at = awake()
    heard, copied, patience = None, None, ANSWER_SECONDS
    while (record := job_records.ledger.read()) and record.status == "running":
        if (progress := job_records.progress.peek()) != heard:
            heard, heard_at = progress, awake()
        if progress and progress.state == "suspended":
            return
        if progress and progress.state in AFTER_ITERATING:
            patience = max(patience, WRITING_SECONDS)
            if record.saved != copied:  # the launcher may not wait for the volume
                with suppress(OSError, NearhitError):
                    hand_off(cluster, record)
                    copied = record.saved
                    continue
        elif progress:
            patience = max(patience, progress.seconds_to_stop)
        longest = patience if record.saved else max(patience, _FIRST_SAVE_SECONDS)
        if awake() - began > longest or awake() - heard_at > ANSWER_SECONDS:
            return
        time.sleep(_POLL)


def _fence(ledger: Ledger) -> JobRecord | None:
    """The record, once its save can no longer change."""
    while (record := ledger.read()) and record.status == "running":
        with suppress(Fenced):
            ledger.set_status(record.epoch, "interrupted")
    return record
