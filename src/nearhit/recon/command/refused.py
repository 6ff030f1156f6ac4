"""Giving a `--no-checks` command the solve whose volume the checks have refused.

The save moves to that command's own job. So the job with checks never finishes, and none of its
commands, paused or later, can be handed the volume.
"""

from contextlib import suppress

import msgspec
from msgspec.structs import replace

from nearhit.cluster.handle import Cluster
from nearhit.recon.command.same_request import Asked, named
from nearhit.recon.job.findings import Findings
from nearhit.recon.queue import endings
from nearhit.recon.queue.capacity import solving_nodes
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import ALIAS, Ledger
from nearhit.state.records import JobRecord, Receipt
from nearhit.state.saves.saver import available, delete_saves, link_saves


def take_over(cluster: Cluster, asked: Asked, records: dict[str, JobRecord]) -> bool:
    """For a command without checks, whose job has no record. True if it has one now."""
    for job, record in records.items():
        has_stopped = record.saved and record.needs_state and record.status != "running"
        with suppress(UnknownJob):
            if (
                has_stopped
                and Findings(cluster.registry, record.run).refused.get()
                and asked.is_this_with_checks(job, record)
            ):
                return _move(cluster, asked, job, record)
    return False


def cancel_source(cluster: Cluster, own: str, records: dict[str, JobRecord]) -> None:
    """End the refused run whose save this job has. A killed command may have left it half done."""
    if own in records and (ending := records[own].run.removeprefix(own)):
        for job, record in records.items():
            has_stopped = record.status not in ("running", "done")
            if job != own and record.run == job + ending and has_stopped:
                with suppress(UnknownJob):
                    endings.cancel(cluster, job, record.run)


def with_its_source(run: str) -> str:
    """A pattern for the run and for any that it was taken over from, whose ending it keeps."""
    return f"*.{run.rpartition('.')[2]}"


def _move(cluster: Cluster, asked: Asked, job: str, record: JobRecord) -> bool:
    # Commands that do this at once, or after one that was killed, all make the same run.
    run = asked.job + record.run.removeprefix(job)
    spec, ledger = asked.resuming(job, record), Ledger(cluster.registry, asked.job)
    assert spec and record.saved
    link_saves(cluster, record.run, run)
    if available(cluster, asked.job, replace(record, run=run), solving_nodes(cluster)):
        if not (is_recorded := bool(ledger.read())):
            delete_saves(cluster, run, finished=True)
        return is_recorded
    findings = Ledger(cluster.registry, job).findings(record.run)
    findings.pop(ALIAS, None)
    spec = named(replace(spec, request=replace(spec.request, checks=False)), asked.job)
    ledger.store_spec(msgspec.json.encode(spec))
    why = f"it has the save of job {job}, and waits for its command"
    ledger.adopt(run, Receipt(record.saved, record.saves, findings), record.epoch, None, why)
    return True
