"""Changing a job while it runs or waits: its length, and its priority.

The length that was asked for is a durable value of the run. Every epoch's leader follows it.
See journal/decisions/job/steering.md.
"""

import numbers
import os
import time
from contextlib import suppress
from typing import get_args

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.client.reaching import check_releases
from nearhit.jobs.kinds import Job, load_job
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.line import Priority
from nearhit.jobs.queue.liveness import statuses
from nearhit.jobs.records import AFTER_ITERATING, BEFORE_ITERATING, JobRecords, Progress
from nearhit.jobs.team import Team
from nearhit.state.records import JobRecord

_POLL = 0.05
_SILENCE = 60.0
"""Seconds without a beat. A team that has lost its leader needs far fewer."""
_POSTS_TO_HEAR = 4
"""By so many posts of its progress, a leader has read the request."""


def finish_job(cluster: str | os.PathLike[str], job: str) -> int:
    """Have a job write its volume as soon as it can. Returns the iterations that it will make.

    `cluster` is a standing one, or a work folder. A cached solve first closes its errors, which
    takes a few iterations.
    """
    check_releases(handle := Cluster.open(cluster))
    steering = _Steering(handle, job)
    if not steering.reached:
        raise NearhitError(
            f"job {job} has made no iteration yet; shorten it with `jobs set`, or cancel it"
        )
    return steering.ask_for(min(steering.reached, steering.length))


def set_job(
    cluster: str | os.PathLike[str],
    job: str,
    *,
    iterations: int | None = None,
    priority: Priority | None = None,
) -> int | None:
    """Change an unfinished job. Given `iterations`, returns how many it will make."""
    check_releases(handle := Cluster.open(cluster))
    if iterations is None and priority is None:
        raise NearhitError("give --iterations or --priority")
    if priority not in (None, *get_args(Priority)):
        raise NearhitError(f"--priority takes low, normal or high, not {priority!r}")
    if priority and not Queue(handle).ticket(job):
        raise NearhitError(f"job {job} is not in the queue of {handle.spec}")
    length = None if iterations is None else _Steering(handle, job).set_length(iterations)
    if priority:
        Queue(handle).set_priority(job, priority)
    return length


class _Steering:
    """An unfinished job whose length can change, as it stands now."""

    def __init__(self, cluster: Cluster, job: str) -> None:
        self._cluster, self._job_records = cluster, JobRecords(cluster.registry, job)
        self._job, (self._stored, self._record) = job, _steerable(self._job_records)
        self._asked = self._job_records.length(self._record)
        progress, saved = self._progress(), self._record.saved
        resumed = max(saved.iteration - progress.discarded, 0) if saved else 0
        is_solved = saved and saved.iteration == progress.iterations  # it may have chosen its end
        self.length = (is_solved and resumed) or self._asked.peek() or self._stored.iterations
        self.reached = max(progress.iteration - progress.discarded, resumed)
        self._soonest = (
            min(resumed + self._stored.closing_iterations, self.length) if resumed else 1
        )
        """Where a team that goes on from the last save can certainly end."""

    def set_length(self, iterations: int) -> int:
        job, most = self._job, self._stored.most_iterations
        if not (isinstance(iterations, numbers.Integral) and 1 <= iterations <= most):
            raise NearhitError(f"--iterations must be 1 to {most}: {iterations!r}")
        if iterations < self.reached:
            raise NearhitError(
                f"job {job} has made {self.reached} iterations already; `jobs finish` ends it"
            )
        if (length := self.ask_for(int(iterations))) < iterations:
            raise NearhitError(
                f"job {job} is already writing its volume, after {length} iterations. To go on "
                "from that, pass it as --initial"
            )
        return length

    def ask_for(self, iterations: int) -> int:
        """What the team makes of it is stored too, so that a crash leaves the end where it is."""
        is_running = statuses(self._cluster).get(self._job) == "running"
        team = Team.of(self._record)  # a large one has a key in place of its members
        is_running &= bool(team.key) or not team.is_drained
        self._asked.post(iterations)
        answer = is_running and self._await_answer(iterations)
        length = answer or max(iterations, self._soonest)
        if not self._asked.is_unfinished:
            self._job_records.registry.delete(self._asked.key)
            if not answer:  # which would tell how it ended
                raise NearhitError(f"job {self._job} has just ended, without this change")
        elif length != iterations and self._asked.peek() == iterations:
            self._asked.post(length)
        Queue(self._cluster).amend(self._job, iterations=length)
        return length

    def _await_answer(self, iterations: int) -> int | None:
        """None if the job is not iterating, and will meet the request before it does.

        Only news can show that. While the registry is away, a job goes on without posting any.
        """
        heard, heard_at, news = None, awake(), 0
        while awake() - heard_at < _SILENCE:
            with suppress(RegistryUnavailable):
                if (progress := self._progress()) != heard:
                    heard, heard_at, news = progress, awake(), news + 1
                if progress.steered_to == iterations or progress.state in AFTER_ITERATING:
                    return progress.iterations - progress.discarded
                if (asked := self._asked.peek()) not in (iterations, None):
                    raise NearhitError(f"another command has asked job {self._job} for {asked}")
                is_setting_up = progress.state in BEFORE_ITERATING and not self._record.saved
                if news > _POSTS_TO_HEAR and (is_setting_up or progress.state == "waiting"):
                    return None
            time.sleep(_POLL)
        raise NearhitError(
            f"job {self._job} has not answered for {_SILENCE:.0f} s. The request is stored, and "
            f"it will end as near to {iterations} iterations as it still can"
        )

    def _progress(self) -> Progress:
        return self._job_records.progress.peek() or Progress(self._job, self._stored.iterations)


def _steerable(job_records: JobRecords) -> tuple[Job, JobRecord]:
    job, record = job_records.job, job_records.ledger.read()
    stored = load_job(job_records.ledger, record)
    if not (record and record.needs_state):
        has_finished = record and record.status == "done"
        raise NearhitError(f"job {job} {'has finished' if has_finished else 'was cancelled'}")
    if not stored.most_iterations:
        raise NearhitError(f"job {job} has no iterations that nearhit could change")
    return stored, record
