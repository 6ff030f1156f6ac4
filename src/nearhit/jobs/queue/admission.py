"""The queue of a standing cluster: which jobs run, which wait, and what each has reserved.

The queue is one record that every change swaps, so two jobs never get the same memory, disk or
output. No process owns it. The first waiting command, a worker whose job has ended, `jobs cancel`
and the first node's agent all call `advance`, and any of them may die at any point of it.
"""

import getpass
import os
import time
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from msgspec.structs import replace

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError
from nearhit.jobs.kinds import Sizing
from nearhit.jobs.queue import attendance, line, queue_record, room
from nearhit.jobs.queue.line import Ticket
from nearhit.jobs.queue.placing import Placing, holdings
from nearhit.jobs.queue.room import Holding
from nearhit.jobs.records import BEFORE_ITERATING, JobRecords
from nearhit.jobs.team import Team
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger

__all__ = ["OutputTaken", "Queue", "Ticket"]

_Update = Callable[[list[Ticket]], list[Ticket]]


class OutputTaken(NearhitError):
    """Another job in the queue is to write the same path."""

    def __init__(self, job: str, path: str) -> None:
        super().__init__(f"job {job} is still making {path}")
        self.job, self.path = job, path


class Queue:
    """No call reads more of the registry because more jobs wait."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._record = queue_record.open_record(cluster.registry)
        self.shortage = ""
        """What the first waiting job lacked at the last `advance`, in words for the user."""

    def tickets(self) -> list[Ticket]:
        return _decode(self._record.read())

    def ticket(self, job: str) -> Ticket | None:
        """A private cluster's queue holds none."""
        return next((ticket for ticket in self.tickets() if ticket.job == job), None)

    def waiting(self) -> list[str]:
        """With those that wait for a command, and not for room."""
        return [ticket.job for ticket in self.tickets() if ticket.reservation is None]

    def holdings(self, but: str) -> list[Holding]:
        return holdings(self.tickets(), but)

    def advance(self, joining: Ticket | None = None, ended: str = "") -> list[Ticket]:
        """Drop the jobs that have ended, and start those that now fit.

        A job that is `joining` must be running in its ledger. It keeps any place that it has.
        One that has `ended` as it waited leaves now, or else when its turn comes.
        """
        placing = Placing(self._cluster)
        if joining:
            joining = replace(joining, priority=self._kept_priority(joining.job, joining.priority))

        def update(tickets: list[Ticket]) -> list[Ticket]:
            paths = set(joining.outputs if joining else ())
            for ticket in [*tickets]:
                matters = ticket.reservation or ticket.job == ended or paths & {*ticket.outputs}
                if (matters or ticket.is_parked) and not placing.is_running(ticket.job):
                    tickets = [other for other in tickets if other.job != ticket.job]
                    if ticket.reservation:
                        tickets = line.aged_by(ticket, tickets, time.time())
            if joining and placing.is_running(joining.job):
                tickets = _joined(tickets, joining, placing)
            return placing.admit(tickets)

        tickets = self._change_and_tell(update)
        self.shortage = placing.shortage
        return tickets

    def amend(self, job: str, **fields: object) -> None:
        """Those of its ticket, if it has one."""
        if self.ticket(job):
            self._change(lambda ts: [replace(t, **fields) if t.job == job else t for t in ts])
            self.advance()

    def set_priority(self, job: str, priority: line.Priority) -> None:
        self._kept_priority(job, priority)
        self._change(lambda tickets: line.with_priority(tickets, job, priority))
        self.advance()

    def _kept_priority(self, job: str, given: line.Priority | None) -> line.Priority | None:
        """The last that was given. It stays with the run, which loses its ticket if it fails."""
        job_records = JobRecords(self._cluster.registry, job)
        if not (record := job_records.ledger.read()) or not record.needs_state:
            return given
        kept = job_records.priority(record)
        if given:
            kept.post(given)
        return cast(line.Priority | None, given or kept.peek())

    def suspend(self, job: str) -> None:
        """Free the room of a job that has ended its epoch to give way. It keeps its place."""
        progress = JobRecords(self._cluster.registry, job).progress.peek()
        in_vain = bool(progress and progress.state in BEFORE_ITERATING)

        def stop(ticket: Ticket) -> Ticket:
            is_due = ticket.job == job and ticket.reservation and ticket.gives_way_to
            stopped = line.stopped(ticket, ticket.gives_way_to, time.time(), in_vain)
            return stopped if is_due else ticket

        self._change_and_tell(lambda tickets: Placing(self._cluster).admit([*map(stop, tickets)]))

    def park(self, job: str) -> None:
        """It keeps its outputs, and goes on when a command's ticket joins."""
        self.send_back(job, is_parked=True)

    def send_back(self, job: str, is_parked: bool = False) -> None:
        """Stop a job's workers and put it last. It will go on from its save."""
        nodes = Placing(self._cluster).nodes_digest

        def update(tickets: list[Ticket]) -> list[Ticket]:
            if not (own := next((t for t in tickets if t.job == job and t.reservation), None)):
                return tickets
            rest = [ticket for ticket in tickets if ticket is not own]
            own = replace(line.stopped(own, "", time.time()), is_parked=is_parked)
            return [*rest, own if is_parked else line.behind(own, rest, nodes)]

        self._change(update)
        self.advance()

    def renew(self, job: str, sizing: Sizing, team: list[Member]) -> int:
        """Move a job's reservation to the team of a new epoch. Returns each node's memory."""
        limit, _ = room.memory_left(team, team)

        def update(tickets: list[Ticket]) -> list[Ticket]:
            if not (own := next((t for t in tickets if t.job == job and t.reservation), None)):
                return tickets
            others = [holding.reservation for holding in holdings(tickets, job)]
            nodes = room.solving_nodes(self._cluster)
            left, _ = room.memory_left(team, nodes, others)
            new = room.reserve(sizing, team, len(nodes), min(left, limit), own.copies)
            return [replace(t, reservation=new) if t.job == job else t for t in tickets]

        for ticket in self._change(update)[1]:
            if ticket.job == job and ticket.reservation:
                return min(ticket.reservation.memory, limit)
        return limit  # a private cluster has no queue

    def _change_and_tell(self, update: _Update) -> list[Ticket]:
        """The nodes come after the ledgers, since a worker that calls this may end with them."""
        cluster = self._cluster
        active = set(jobs.active(cluster))  # first, so that the queue is the newer of the two
        before, tickets = self._change(update)
        admitted = {ticket.job for ticket in tickets if ticket.reservation}
        for ticket in tickets:
            if ticket.job in active - admitted and ticket.gives_way_to:
                self._disband(ticket)
        had_turn = {t.job for t in line.waiting(before)} - {t.job for t in line.waiting(tickets)}
        attendance.wake(cluster, had_turn)
        off = active.intersection(ticket.job for ticket in before) - admitted
        jobs.switch(cluster, on=admitted - active, off=off)
        return tickets

    def _disband(self, ticket: Ticket) -> None:
        """So that the job's next team knows that nothing has failed."""
        ledger = Ledger(self._cluster.registry, ticket.job)
        if (record := ledger.read()) and (team := Team.of(record).suspended(ticket.gives_way_to)):
            with suppress(UnknownJob):
                ledger.raise_epoch(record, team.as_stored_in)

    def _change(self, update: _Update) -> tuple[list[Ticket], list[Ticket]]:
        """Every ticket that `update` has been given, and the queue as it now is."""
        seen: list[Ticket] = []

        def on_bytes(stored: bytes) -> bytes:
            seen.extend(before := _decode(stored))
            tickets = update([*before])
            return stored if tickets == before else queue_record.encode(tickets)

        return seen, _decode(self._record.change(on_bytes))


def _joined(tickets: list[Ticket], new: Ticket, placing: Placing) -> list[Ticket]:
    for ticket in tickets:
        if ticket.job != new.job and (shared := set(ticket.outputs) & set(new.outputs)):
            raise OutputTaken(ticket.job, min(shared))
    if not (old := next((ticket for ticket in tickets if ticket.job == new.job), None)):
        return [*tickets, placing.described(replace(new, owner=_user(), since=time.time()))]
    joined = replace(old, outputs=new.outputs, nodes=new.nodes, copies=new.copies, is_parked=False)
    tickets = [line.unstuck(joined) if ticket is old else ticket for ticket in tickets]
    return line.with_priority(tickets, new.job, new.priority) if new.priority else tickets


def _user() -> str:
    with suppress(KeyError, OSError):  # a container's user may have no name
        return getpass.getuser()
    return str(os.getuid())


def _decode(stored: bytes) -> list[Ticket]:
    return queue_record.decode(stored, list[Ticket])
