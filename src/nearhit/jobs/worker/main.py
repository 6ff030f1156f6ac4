"""The worker process: it serves one job, epoch after epoch, until the job ends."""

import gc
import logging
import math
import os
import random
import resource
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

from msgspec.structs import replace

from nearhit.clock import awake
from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.kinds import Job, Seat, load_job
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.records import JobRecords
from nearhit.jobs.team import Team
from nearhit.jobs.worker import worker_log
from nearhit.jobs.worker.disk_wait import STALL_SECONDS, DiskWaits
from nearhit.jobs.worker.elector import Elector, Unseated
from nearhit.jobs.worker.epoch import RECOVERABLE
from nearhit.jobs.worker.listener import Listener
from nearhit.jobs.worker.lost_errors import LostErrors
from nearhit.libc import limit_heaps, trim_heaps
from nearhit.state.errors import StateLost
from nearhit.state.ledger import Ledger
from nearhit.team.mesh import Mesh

log = logging.getLogger(__name__)

LEAVING = 10.0
"""Seconds in which a worker must be out of an epoch that has ended."""
BETWEEN_STEPS = 120.0
"""The same for one step of an election, each of which has far shorter timeouts of its own."""
_AFTER_THE_LEADER = 0.5, 2.0
_NICEST = 19


def serve(
    assignment: jobs.Assignment, head_start: Callable[[Job], object] = lambda _: None
) -> None:
    """`head_start` gives what this process has made ready for the job."""
    cluster = Cluster.open(assignment.cluster, to_serve=True)
    job, node = assignment.job, assignment.node
    limit_heaps(node.cores + 1)
    gc.freeze()  # so that collecting an epoch's remains is quick
    cluster.roster.adopt(assignment.roster)
    ledger = Ledger(cluster.registry, job)
    stored = (found := ledger.read()) and load_job(ledger, found)
    if stored and stored.hold(cluster.registry, job):
        stored = (found := ledger.read()) and load_job(ledger, found)
    if not (found and stored and found.status == "running"):
        Queue(cluster).advance()
        jobs.switch(cluster, off=[job])  # even if it is off: this node's agent has not heard so
        return
    ready = head_start(stored)
    listener = Listener(assignment.host, node.agent[0], cluster.secret)
    job_records = JobRecords(cluster.registry, job)
    elector = Elector(cluster, job, node.name, listener, stored, found.run)
    lost, led, watch = None, False, BetweenEpochs()
    lost_errors = LostErrors(start_afresh)
    while elected := elector.next_epoch(watch.note_step):
        record, team = elected.record, elected.team
        ready = ready if elector.stored is stored else None
        lost_errors.begin_epoch()
        mesh = _mesh_of(cluster, job, record.epoch, team, listener)
        lost_errors.mesh, led = mesh, mesh.rank == 0
        log.info("epoch %d: rank %d of %d", record.epoch, mesh.rank, mesh.size)
        changes = listener.changes_in(record.epoch)
        try:
            step_out = partial(_step_out, node, mesh, listener, job_records)
            with watch.paused(), replaced_if_stuck(mesh.ended, step_out, lost_errors.look):
                listener.open_mesh(record.epoch, mesh, team.endpoints)
                if team.recoveries:
                    _free_last_epoch()  # again, as some of its threads may have ended only now
                _run_epoch(elector.stored, Seat(cluster, job, record, team, mesh, changes, ready))
        except (*RECOVERABLE, NearhitError) as error:
            if isinstance(error, StateLost) and lost == record.saved:
                # Every node was reachable twice running, so the copies themselves are damaged.
                elector.refuse(record.epoch, str(error))
            lost = record.saved if isinstance(error, StateLost) else lost
            log.warning("epoch %d ended: %s", record.epoch, error)
            mesh.end(f"node {node.name}: {error}", node.name)
        except Exception:
            log.exception("epoch %d failed", record.epoch)
        finally:
            mesh.end(f"node {node.name} left the epoch", node.name)
            lost_errors.mesh = None
            listener.serving = False
        if why := elector.stored.spoilt_process():
            start_afresh(why)
        _free_last_epoch()
    if not led:  # only in case the leader doesn't, so that the registry isn't rushed
        time.sleep(random.uniform(*_AFTER_THE_LEADER))
    Queue(cluster).advance()  # first, since deactivating ends this process
    jobs.deactivate(cluster, job)


def _run_epoch(job: Job, seat: Seat) -> None:
    """A guest runs in a thread of its own, since only root could undo the niceness."""
    if not seat.team.is_guest:
        return job.run_epoch(seat)
    with ThreadPoolExecutor(1, "solver", os.nice, (_NICEST,)) as thread:
        return thread.submit(job.run_epoch, seat).result()


def _free_last_epoch() -> None:
    gc.collect()  # or cycles would keep its planes and threads
    trim_heaps()


def _mesh_of(cluster: Cluster, job: str, epoch: int, team: Team, listener: Listener) -> Mesh:
    def is_starved(peer: int, timeout: float) -> bool:
        return control.is_runnable(team.members[peer], cluster.secret, job, timeout)

    def is_serving(peer: int) -> bool:
        answer = listener.start(listener.probe(team.endpoints[peer], epoch)).result()
        return bool(answer and answer.serving and answer.epoch == epoch)

    rank = team.endpoints.index(listener.endpoint)
    names, hosts = [node.name for node in team.members], [node.host for node in team.members]
    return Mesh(rank, names, is_starved, is_serving, team.groups, hosts)


def _step_out(node: Member, mesh: Mesh, listener: Listener, job_records: JobRecords) -> None:
    """Let the others go on without this node. The registry and the log may be on its disk."""
    reason = f"the disk of node {node.name} ({node.data_dir}) has stalled for {STALL_SECONDS:.0f} s"
    listener.retired = True
    mesh.end(reason, node.name)
    with suppress(RegistryUnavailable):
        if progress := job_records.progress.peek():
            job_records.progress.post(replace(progress, state="waiting", notice=reason))
    log.error("%s; starting afresh once it answers", reason)


@contextmanager
def replaced_if_stuck(
    ended: threading.Event,
    on_stalled_disk: Callable[[], None],
    look: Callable[[], None] = lambda: None,
) -> Iterator[None]:
    """End the process if the block goes on for long after `ended`. The agent starts a new one.

    A thread that is stuck in a library or on a disk can't be stopped in any other way. If the
    node's disk stalls first, the process ends once it answers, or the new one would stall as well.
    Until `ended` it also calls `look` every second.
    """
    left, stepping_out = threading.Event(), threading.Lock()

    def watch() -> None:
        waits = DiskWaits()
        while not ended.wait(1.0):
            look()
            if waits.stalled(awake()):
                stepping_out.acquire()
                on_stalled_disk()
                while waits.stalled(awake()):
                    time.sleep(1.0)
                worker_log.end_process(1)
        deadline = awake() + LEAVING
        while not left.wait(0.1):
            if awake() > deadline:
                start_afresh(f"still in an epoch that ended {LEAVING:.0f} s ago")

    threading.Thread(target=watch, name="watchdog", daemon=True).start()
    try:
        yield
    finally:
        with stepping_out:  # a worker that has retired must not join another election
            left.set()


class BetweenEpochs:
    """Ends a worker that stops taking steps outside an epoch, and so answers but never joins."""

    def __init__(self) -> None:
        self.note_step()
        threading.Thread(target=self._watch, name="watchdog", daemon=True).start()

    def note_step(self) -> None:
        self._deadline = awake() + BETWEEN_STEPS

    @contextmanager
    def paused(self) -> Iterator[None]:
        self._deadline = math.inf
        try:
            yield
        finally:
            self.note_step()

    def _watch(self) -> None:
        while awake() <= self._deadline:
            time.sleep(min(BETWEEN_STEPS / 4, 1.0))
        start_afresh(f"no step towards an epoch for {BETWEEN_STEPS:.0f} s")


def start_afresh(reason: str) -> None:
    log.error("%s; starting afresh", reason)
    worker_log.end_process(1, with_stacks=True)


def run(stand_by: Callable[[], None]) -> None:
    """The whole process. `stand_by` waits for an assignment, and calls `serve` with it."""
    worker_log.start()
    # A thread that returns from native code or a socket should not wait long for the interpreter.
    sys.setswitchinterval(0.0005)
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))  # two connections for each peer
    try:
        stand_by()
    except Unseated as error:
        start_afresh(str(error))
    except Exception:
        log.exception("the worker failed")
        worker_log.end_process(1)
    worker_log.end_process(0)
