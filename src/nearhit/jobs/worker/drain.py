"""How long a node that has been told to stop stays for its jobs. Its agent runs this.

Its row says that it is draining. So each job's leader saves and goes on without it, and the guards
of the saves move its copies. The node only waits for that.
See journal/decisions/failures/nodes-that-come-and-go.md.
"""

import logging
import time
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from nearhit.clock import awake
from nearhit.cluster.agent.departure import Departure
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.queue.attendance import is_attended
from nearhit.jobs.records import OWN_PROGRAM, JobRecords, Progress
from nearhit.jobs.team import Team
from nearhit.state.disks.holdings import finished_parts
from nearhit.state.disks.store import runs_in
from nearhit.state.ledger import job_of
from nearhit.state.records import LEAST_COPIES
from nearhit.state.saves.leaving import jobs_that_need

LONGEST = 600.0
"""Seconds for work whose length nobody knows: reading, loading, saving, writing and copying."""
ELECTION = 15.0
REGISTRY = 15.0
TOGETHER = 2.0
"""Nodes that are told to stop within so many seconds count as stopped together."""
_LOOKS = 10
"""In the time in which an idle node reads the roster once."""
_log = logging.getLogger(__name__)


class Wait(NamedTuple):
    """What keeps the node, and for how long at most."""

    what: str
    seconds: float


class Patience:
    """Gives each wait its time, from when it was first seen. It reads no clock."""

    def __init__(self) -> None:
        self._since: dict[str, float] = {}

    def allows(self, waits: Sequence[Wait], now: float) -> list[Wait]:
        return [w for w in waits if now - self._since.setdefault(w.what, now) < w.seconds]


def for_job(job: str, progress: Progress | None) -> Wait:
    """Each phase has its own time, and a last save more if the job expects it to take more."""
    if progress and progress.state == "solving" and progress.seconds_to_stop:
        what = f"job {job} to save and end epoch {progress.epoch}"
        return Wait(what, max(progress.seconds_to_stop + ELECTION, LONGEST))
    return Wait(f"job {job}, which is {progress.state if progress else 'starting'}", LONGEST)


class _Signs:
    """Tells the jobs whose leader or program lives, and so may yet commit a save."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._last: dict[str, tuple[Progress | None, float]] = {}

    def is_saving(self, job: str) -> bool:
        progress = JobRecords(self._cluster.registry, job).progress.peek()
        before, since = self._last.setdefault(job, (progress, awake()))
        if progress and progress.state == OWN_PROGRAM:
            lives = is_attended(self._cluster, job)
        else:
            lives = progress is not None and progress != before and progress.state != "waiting"
        self._last[job] = progress, awake() if lives else since
        return lives or awake() - since < ELECTION


def until_unneeded(cluster: Cluster, node: Member, departure: Departure) -> None:
    """Raises if it gives up while a job's iterations or saves still depend on the node."""
    patience, told, began, signs = Patience(), "", awake(), _Signs(cluster)
    while waits := _waits(cluster, node, departure, patience, signs, awake() < began + TOGETHER):
        awaited = "; ".join(wait.what for wait in waits)
        if not patience.allows(waits, awake()):
            raise NearhitError(
                f"the drain failed, after waiting in vain for {awaited}. Keep {node.data_dir}, "
                "and start the node again"
            )
        if awaited != told:
            _log.info("draining: waiting for %s. SIGINT stops the node at once", told := awaited)
        time.sleep(cluster.poll_interval / _LOOKS)
    _say_what_stays(cluster, node)


def _say_what_stays(cluster: Cluster, node: Member) -> None:
    """On this node's disk, because no other can take it."""
    staying = [other for other in _others(cluster, node) if not other.draining]
    hosts, folder = {other.host for other in staying}, node.data_dir
    has_no_heir = len(staying) < LEAST_COPIES or (len(hosts) == 1 and node.host not in hosts)
    if (jobs := _jobs_held(node)) and not staying:
        _log.warning("no node stays to take the saves of %s, so keep %s", jobs, folder)
    elif jobs and has_no_heir:
        _log.warning("no second disk or host stays for the saves of %s, so keep %s", jobs, folder)
    if parts := finished_parts(Path(folder)):
        named = ", ".join(parts)
        _log.warning("no other node has these parts of volumes, so keep %s: %s", folder, named)


def _waits(
    cluster: Cluster,
    node: Member,
    departure: Departure,
    patience: Patience,
    signs: _Signs,
    is_early: bool,
) -> list[Wait]:
    waits: list[Wait] = []
    try:
        view = cluster.roster.refresh()
        teams = {job: _team(cluster, job) for job in sorted(view.jobs)}
        # A team of one that drains too, or may be about to, needs this disk for its last save.
        lone = [{n.name} for n in view.in_order if n.up and (n.draining or is_early)]
        serving = [job for job, team in teams.items() if node.name in team or team in lone]
        posts = {job: JobRecords(cluster.registry, job).progress.peek() for job in serving}
        if not _others(cluster, node):  # nothing can be saved, but a solved volume can be fetched
            posts = {job: post for job, post in posts.items() if post and _is_delivering(post)}
        waits = [for_job(job, progress) for job, progress in posts.items()]
        if patience.allows(waits, awake()):
            return waits
        return waits + [
            Wait(f"other nodes to take its copies of the saves of job {job}", LONGEST)
            for job in jobs_that_need(cluster, node, departure, signs.is_saving)
        ]
    except RegistryUnavailable:
        if cluster.roster.view.jobs or not departure.leave_if(lambda: not _jobs_held(node)):
            jobs = _jobs_held(node)
            return [Wait("the registry" + f", to move the saves of {jobs}" * bool(jobs), REGISTRY)]
        return []
    except OSError:
        return [*waits, Wait("the disks to say which copies of saves they hold", LONGEST)]


def _is_delivering(progress: Progress) -> bool:
    """Whether the job is solved, and only its team's memory has the result."""
    is_unsaved = progress.saved_iteration != progress.iteration
    return progress.state in ("writing", "finishing") and is_unsaved


def _others(cluster: Cluster, node: Member) -> list[Member]:
    nodes = cluster.roster.view.in_order
    return [n for n in nodes if n.up and not n.cache_only and n.name != node.name]


def _jobs_held(node: Member) -> str:
    return ", ".join(f"job {job_of(run)}" for run in runs_in(Path(node.data_dir)))


def _team(cluster: Cluster, job: str) -> set[str]:
    record = JobRecords(cluster.registry, job).ledger.read()
    if not record or record.status != "running":
        return set()
    team = Team.of(record)
    return _large_team(cluster, team.key) if team.key else set(team.seats())


@cache
def _large_team(cluster: Cluster, key: str) -> set[str]:
    if not (stored := cluster.registry.peek(key)):
        raise RegistryUnavailable("the team has just been replaced")
    return set(msgspec.msgpack.decode(stored, type=Team).seats())
