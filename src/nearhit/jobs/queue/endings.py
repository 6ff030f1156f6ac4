"""Ending a job, and deleting what ended jobs leave in the registry."""

import time
from collections.abc import Set
from contextlib import suppress
from pathlib import Path

from nearhit.cluster import data_folder, jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local_disks
from nearhit.cluster.membership import control
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs.home import has_own_nodes, is_a_copy, served_another, taken_over
from nearhit.jobs.kinds import Job, UnknownKind, load_job
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import JobRecords
from nearhit.state.disks.store import PackStore, shared_stores
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger, job_of, list_jobs, may_delete
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.upkeep import delete_in_folder, delete_saves, discard

KEPT = 10
"""How many ended jobs stay, for `jobs list` and for other commands that were attached to them."""
KEPT_IF_AWAITED = 200
"""The same, for a job whose report no command has had, or while a node is down.

Such a node needs the job's record to know that it may delete its files.
"""
_FULL_SECONDS = 2.0


def cancel(cluster: Cluster, job: str, run: str | None = None) -> None:
    """End a run, and delete its saved state and its unfinished outputs.

    Only the user's own order to cancel the job may leave the run open.
    """
    ledger = Ledger(cluster.registry, job)
    stored = _loaded(ledger)
    if not (record := ledger.read()):
        return
    is_whole_job, run = run is None, run or record.run
    in_a_copy = is_a_copy(cluster, stored.home if stored else "", run)
    if in_a_copy and not has_own_nodes(cluster):
        for store in shared_stores(cluster.folder, run):
            if store.folder.resolve().is_relative_to(cluster.spec):  # a link leads to both's
                store.discard()
        _forget(cluster, job)  # a record that said "cancelled" would condemn shared disks
        return
    try:
        hurried = Ledger(cluster.registry, job, patience=_FULL_SECONDS)
        if is_whole_job:  # it may have gone over to another run since it was read
            run = hurried.mark_discarded().run
        else:
            hurried.mark_discarded(run)
    except RegistryUnavailable:
        delete_in_folder(cluster, run)  # the saves may be what fills the registry's disk
    release(cluster, job, run)
    if stored and not in_a_copy:
        stored.abandon(cluster, run)
    if is_whole_job and not in_a_copy:
        end_rivals(cluster, run, Recall(cluster, job, solving_nodes(cluster)).runs)


def _loaded(ledger: Ledger) -> Job | None:
    """A job can be ended on a machine that lacks its code."""
    with suppress(UnknownKind):
        return load_job(ledger)
    return None


def end_rivals(cluster: Cluster, run: str, held: Set[str]) -> None:
    """Once `run` has ended, delete the job's other runs that are `held` by some disk."""
    if rivals := held - {run}:
        ledger = Ledger(cluster.registry, job_of(run))
        record, stored = ledger.end_rivals(run, rivals), _loaded(ledger)
        for each in rivals & set(record.ended):
            delete_saves(cluster, each)
            if stored:
                stored.abandon(cluster, each)


def cancel_if_unsaved(cluster: Cluster, job: str, run: str, is_new: bool = False) -> bool:
    """Cancel a run of which neither the registry nor a disk knows a save. True if it has ended.

    The registry may be a restored one, so every disk must answer, unless the run `is_new`: the
    caller began it, and has heard of no save.
    """
    ledger = Ledger(cluster.registry, job)
    if record := ledger.read():
        disks = Recall(cluster, job, solving_nodes(cluster))
        record = disks.catch_up(record)
        if not (is_new or all(n.cache_only or n.name in disks.by_node for n in cluster.members())):
            return may_delete(run, record)
    if ended := bool(record) and may_delete(run, ledger.mark_discarded(run, unless_saved=True)):
        cancel(cluster, job, run)
    return ended


def release(cluster: Cluster, job: str, run: str) -> None:
    """End a run, delete its saved state, and let the next jobs have its room."""
    discard(cluster, job, run)
    if (record := Ledger(cluster.registry, job).read()) and record.needs_state:
        return  # the rest is a later run's by now
    jobs.deactivate(cluster, job)
    Queue(cluster).advance(ended=job)
    JobRecords(cluster.registry, job).delete_working_records(run)


def delete_saves_of_down_nodes(cluster: Cluster, job: str) -> list[str]:
    """Those of an ended job that this machine can reach. Returns `NODE:PATH` for the others.

    A launcher's nodes need never come back to do it themselves.
    """
    record = Ledger(cluster.registry, job).read()
    if not (record and record.saves and may_delete(record.run, record)):
        return []
    left, nodes = [], [node for node in cluster.members() if not node.cache_only]
    # Nodes that were all killed at once are still listed as up.
    answers = control.for_each(nodes, lambda node: node.up and control.probe(node, cluster.secret))
    for node, answer in zip(nodes, answers, strict=True):
        is_anothers = served_another(cluster, node) or taken_over(
            cluster, Path(node.data_dir), record.run
        )
        if not (answer or is_anothers):
            store = PackStore(Path(node.data_dir), record.run)
            if not local_disks.is_a_copys(cluster, store.data_dir):
                store.discard()
            if not data_folder.holds_disk(store.data_dir, node.disk) or store.packs():
                left.append(f"{node.name}:{store.folder}")
    return left + local_disks.left_on_other_machines(cluster, record.run, nodes)


def all_are_up(cluster: Cluster) -> bool:
    return all(node.up or node.cache_only for node in cluster.members())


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
    all_up = all_are_up(cluster)
    for age, (_, job, record) in enumerate(ended[KEPT:], KEPT):
        ledger, job_records = Ledger(registry, job), JobRecords(registry, job)
        awaited = not all_up or (
            record.status == "done" and not job_records.collected(record).peek()
        )
        if (age >= KEPT_IF_AWAITED or not awaited) and ledger.read() == record:
            with suppress(UnknownJob):
                discard(cluster, job, record.run)
                ledger.note_ended(record)
                if ledger.read() == record:  # asking the disks can take seconds
                    _forget(cluster, job)


def _forget(cluster: Cluster, job: str) -> None:
    jobs.forget(cluster, job)
    JobRecords(cluster.registry, job).delete_all()
    Ledger(cluster.registry, job).delete()
