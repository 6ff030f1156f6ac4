"""A command's wait for a job: through the queue, and on to its report or its failure."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import Generic

from msgspec.structs import replace

from nearhit.clock import awake
from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.local import NodesFailed
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.membership import control
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.client.answering import Answerer, Report
from nearhit.jobs.client.stopping import hand_off_failed, order_stop, stop_job
from nearhit.jobs.messages import ping
from nearhit.jobs.queue import endings, line
from nearhit.jobs.queue.admission import Queue, Ticket
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import (
    JobRecords,
    Orders,
    Progress,
    Watcher,
)
from nearhit.state.errors import Fenced
from nearhit.state.ledger import Ledger
from nearhit.state.records import JobRecord

_POLL = 0.01
_SLOWEST_POLL = 0.5
_CHECK_AFTER = 2.0
_LONGEST_REST = 300.0
_WORTH_A_NOTE = 30.0
_CRASHES = 5
_MOST_COMMANDS = 8
SILENCE = 120.0
"""How long a job may show no sign of life, not counting time in which the command is paused."""
FOR_HOLDERS = 600.0
"""How long a command waits with a job whose save is out of reach. The job itself waits on."""


class Watch(Generic[Report]):
    """Follows one submitted job. It has a `ticket` unless its cluster is private."""

    def __init__(
        self,
        cluster: Cluster,
        job: str,
        ticket: Ticket | None,
        orders: Orders,
        server: Answerer[Report],
        watcher: Watcher,
        is_new: bool = False,
        on_record: Callable[[JobRecord], None] = lambda _: None,
    ) -> None:
        self._on_record = on_record
        self._cluster, self._job, self._ticket = cluster, job, ticket
        self._is_new = is_new
        """Whether this command began the run, and has heard of no save."""
        self._orders, self._relay, self._watcher = orders, server, watcher
        self._ledger, self._job_records = (
            Ledger(cluster.registry, job),
            JobRecords(cluster.registry, job),
        )
        self._queue = Queue(cluster)
        self._posted: Progress | None = None
        self._relayed: Progress | None = None
        self._heard_at = self._checked_at = self._looked_at = awake()
        self._without_holders = 0.0  # seconds
        self.started_at: float | None = None
        """When a leader was first heard from, on the monotonic clock."""
        self._queued = self._is_forgotten = False
        self._rests_until = 0.0
        self._trouble = ""
        """Why the registry takes no writes."""

    @property
    def job(self) -> str:
        return self._job

    def give_orders(self) -> None:
        """Earlier commands stay listed, since they may outlast this one."""
        earlier = self._job_records.orders.peek()
        relays = dict.fromkeys((*self._orders.relays, *(earlier.relays if earlier else ())))
        self._job_records.orders.post(replace(self._orders, relays=(*relays,)[:_MOST_COMMANDS]))
        self._is_forgotten = False

    def is_forgotten(self) -> bool:
        """Whether the registry has gone back to before this command last gave its orders."""
        if not self._is_forgotten and (listed := self._job_records.orders.peek()):
            is_left_out = self._orders.relays[0] not in listed.relays
            self._is_forgotten = is_left_out and len(listed.relays) < _MOST_COMMANDS
        return self._is_forgotten

    def _stay_listed(self) -> None:
        """Another command's orders may have left this one out."""
        listed = self._job_records.orders.peek()
        if listed and self._orders.relays[0] not in listed.relays:
            self.is_forgotten()  # while that still shows
            relays = (*self._orders.relays, *listed.relays)[:_MOST_COMMANDS]
            self._job_records.orders.post(replace(listed, relays=relays))

    def start(self) -> None:
        """Have the job run, or wait its turn. Harmless if that is so already."""
        if self._ticket is None:
            if self._job not in jobs.active(self._cluster):
                jobs.activate(self._cluster, self._job)
            return
        self._note_place(self._queue.advance(self._ticket))

    def _note_place(self, tickets: list[Ticket]) -> int:
        """How many waiting jobs are ahead of this one."""
        waiting = [ticket.job for ticket in line.waiting(tickets)]
        self._queued = self._job in waiting
        return waiting.index(self._job) if self._queued else 0

    def note_stall(self, is_stalled: bool) -> None:
        """Of this command's disk, so that the workers can turn to another command."""
        self._relay.is_stalled = is_stalled

    def fail_unless_relieved(self, cause: str) -> None:
        """The job goes on if it has another command, whose disk answers."""
        with suppress(RegistryUnavailable, Fenced):
            listed = self._job_records.orders.peek()
            others = set(listed.relays if listed else ()) - set(self._orders.relays)
            answers = (ping(address, self._cluster.secret, self._job) for address in others)
            if not any(answer and not answer.stalled for answer in answers):
                self._ledger.set_status(None, "failed", cause)

    def until_done(self, stop: StopSignal, has_latecomers: Callable[[], bool]) -> Report | None:
        """None once the job has stopped for latecomers, which it does only in its first half."""
        if report := self._wait(lambda: stop.received or self._has_paused(has_latecomers)):
            return report
        if not (stopped := stop_job(self._cluster, self._job)):
            self._heard_at = awake()
            return self._wait(lambda: False)
        if stop.received:
            raise stopped
        self._tell(notice="more of the launcher's tasks have come, and the job goes on with them")
        return None

    def _has_paused(self, has_latecomers: Callable[[], bool]) -> bool:
        """For latecomers. There is no hurry, so the job takes its time to save."""
        if not (posted := self._posted):
            return False
        if not self._orders.suspend and 2 * posted.iteration < posted.iterations:
            with suppress(RegistryUnavailable):
                if has_latecomers():
                    order_stop(self._job_records)
                    self._orders.suspend = True
        return posted.state == "suspended"

    def _wait(self, should_stop: Callable[[], bool]) -> Report | None:
        began = time.monotonic()
        while awake() - self._heard_at < SILENCE:
            if self._relay.report:
                return self._relay.report
            if self._relay.own_failure:
                raise self._handed_off(NearhitError(self._relay.own_failure))
            if should_stop():
                return None
            if self._rests():
                began = time.monotonic()
                continue
            with suppress(RegistryUnavailable):
                if report := self._look():
                    return report
            if self._queued or awake() - self._checked_at > _CHECK_AFTER:
                self._check()
                self._checked_at = awake()
            time.sleep(min(_POLL + (time.monotonic() - began) / 1000, _SLOWEST_POLL))
        awaited = self._posted.notice if self._posted and self._posted.state == "waiting" else ""
        logs = f"see the logs in the nodes' data folders{self._a_log_folder()}"
        cause = self._trouble or awaited or logs
        raise self._handed_off(
            NodesFailed(
                f"no worker of job {self._job} has been heard from for {SILENCE:.0f} s; {cause}. "
                "Running the command again resumes the job."
            )
        )

    def _rests(self) -> bool:
        """Between two looks at the queue, until whoever gives the job its room calls."""
        if not self._queued or awake() > self._rests_until or self._relay.called.is_set():
            self._relay.called.clear()
            self._rests_until = awake() + _SLOWEST_POLL
            return False
        self._relay.called.wait(_SLOWEST_POLL)
        return True

    def _handed_off(self, failure: NearhitError) -> NearhitError:
        """A private cluster ends with the error, and the next may be on other machines."""
        if self._ticket:
            return failure
        return hand_off_failed(self._cluster, self._job, failure, lambda n: self._tell(notice=n))

    def _look(self) -> Report | None:
        if (relayed := self._relay.progress) and relayed is not self._relayed:
            self._relayed, self._heard_at = relayed, awake()
            self._tell(notice=self._trouble or relayed.notice)
        record, progress = self._ledger.read(), self._job_records.progress.peek()
        if progress and progress != self._posted:
            self._posted, self._trouble = progress, ""
            self._relayed = self._relay.progress = None
            self._heard_at = self._checked_at = awake()
            if progress.beat:
                self.started_at = self.started_at or time.monotonic()
            self._watcher(progress)
            if progress.awaits_command:
                self._stay_listed()
        if record is None:
            raise NearhitError(
                f"the cluster no longer knows job {self._job}: it ended long ago, or the registry "
                "was restored from a backup. If the volume is missing, run the command again"
            )
        posted = self._job_records.report(record, self._relay.report_type)
        if record.status == "done" and (report := posted.peek()):
            return report
        written = progress and progress.state == "finishing"
        self._is_new &= not record.saved
        if record.status == "failed" and not record.saved and not written:
            error = self._relay.error_of(self._cluster.registry, record.run)
            endings.cancel_if_unsaved(self._cluster, self._job, record.run, self._is_new)
            if error:
                raise self._handed_off(error)
        if record.status in ("failed", "cancelled"):
            why = record.message or f"job {self._job} was {record.status}"
            raise self._handed_off(NearhitError(why))
        if record.status == "interrupted" and self._ticket:  # nothing stops a standing one's job
            raise NearhitError(
                f"the registry has gone back to a record of job {self._job} that waits for its "
                "command; run the command again to resume from the last save"
            )
        if record.status == "interrupted":  # by a rank that took this one for lost
            raise stop_job(self._cluster, self._job) or NearhitError("the job was stopped")
        self._end_if_holders_stay_away(progress.out_of_reach if progress else "")
        began = awake()
        self._on_record(record)
        self._heard_at += awake() - began  # going over to another run can take long
        return None

    def _end_if_holders_stay_away(self, missing: str) -> None:
        """They may have been replaced, and a script or a batch must not wait without end."""
        before, self._looked_at = self._looked_at, awake()
        if self._queued:  # where its notice may be out of date
            return
        waited = self._without_holders + self._looked_at - before
        self._without_holders = waited if missing else 0.0
        if self._without_holders > FOR_HOLDERS:
            raise NearhitError(
                f"{missing}; job {self._job} keeps the rest and waits. "
                "Start those nodes, or others with their data folders, and run the command again. "
                "If their disks are lost, pass --restart"
            )

    def _check(self) -> None:
        """Nothing new has reached the registry for a while. Find out why."""
        try:
            if not self._queued:
                self._job_records.probe.post(True)
            self._trouble = ""
            if self._ticket:
                self._follow_the_queue()
            else:
                self.start()  # a worker of the previous run can deactivate the job as it starts
            if not self._queued:
                self._check_workers()
                self._mention_silence()
        except RegistryUnavailable as error:
            self._end_if_failing(error)
            if not self._trouble:
                self._trouble = f"nothing can be saved, since {error}"
                self._tell(notice=self._trouble)

    def _end_if_failing(self, trouble: RegistryUnavailable) -> None:
        """Nobody can record a failure now, nor recover from it, so there is nothing to wait for.

        The word of a node that a later epoch has replaced doesn't count.
        """
        failing, heard = self._relay.failing, filter(None, (self._posted, self._relayed))
        if failing and all(progress.epoch <= failing.epoch for progress in heard):
            why = f"{failing.why}. That can't be recorded, since {trouble}"
            raise self._handed_off(
                NodesFailed(f"{why}. Running the command again resumes the job.")
            )

    def _mention_silence(self) -> None:
        if awake() - self._heard_at > _WORTH_A_NOTE and self._posted and not self._posted.notice:
            self._tell(notice=f"no worker has been heard from for {_WORTH_A_NOTE:.0f} s")

    def _tell(self, **changes: str) -> None:
        if last := self._relayed or self._posted:
            self._watcher(replace(last, **changes))

    def _follow_the_queue(self) -> None:
        """Say what a queued job waits for. The further back it is, the longer its command rests.

        So all commands together look about five times a second, however many there are.
        """
        tickets = self._queue.tickets()
        own = next((ticket for ticket in tickets if ticket.job == self._job), None)
        if not (ahead := self._note_place(tickets)):
            joining = self._ticket if not own or own.is_parked else None
            ahead = self._note_place(self._queue.advance(joining))
        if not self._queued:
            self._heard_at = min(self._heard_at, awake())
            return
        reason = f"{ahead} job{'s' * (ahead > 1)} ahead to start" if ahead else self._queue.shortage
        how = f"suspended for job {own.gives_way_to}" if own and own.gives_way_to else "queued"
        self._tell(state="queued", notice=f"{how}, waiting for {reason}")
        if solving_nodes(self._cluster):
            self._rests_until = self._heard_at = awake() + min(1 + ahead**2 / 4, _LONGEST_REST)

    def _check_workers(self) -> None:
        cluster, nodes = self._cluster, solving_nodes(self._cluster)
        healths = control.for_each(nodes, lambda node: control.probe(node, cluster.secret))
        workers = [health and health.workers.get(self._job) for health in healths]
        if (first := next(iter(workers), None)) and all(
            w and w.crashes >= _CRASHES for w in workers
        ):
            why = f"the workers keep ending with status {first.last_exit}"
            raise self._handed_off(NodesFailed(f"{why}; see {first.log} on node {nodes[0].name}"))

    def _a_log_folder(self) -> str:
        nodes = [node for node in self._cluster.roster.view.in_order if not node.cache_only]
        return f", such as {nodes[0].data_dir}/logs" if nodes else ""
