"""The queue of a standing cluster: which jobs run, which wait, and what each has reserved.

The queue is one record that every change swaps, so two jobs never get the same memory, disk or
output. No process owns it. A waiting command, a worker whose job has ended, `jobs cancel` and the
first node's agent all call `advance`, and any of them may die at any point of it.
"""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.resources import size_text
from nearhit.errors import NearhitError
from nearhit.jobs.kinds import Sizing, UnknownKind, load_job
from nearhit.jobs.queue import queue_record, room
from nearhit.jobs.queue.room import Holding, OutputDisk, Reservation
from nearhit.jobs.queue.team_choice import best_team, least_busy_first
from nearhit.state.ledger import Ledger
from nearhit.state.records import LEAST_COPIES


class Ticket(msgspec.Struct, frozen=True):
    """One job's place in the queue."""

    job: str
    outputs: tuple[str, ...]
    output_disk: OutputDisk | None
    nodes: int
    """The most that it will use."""
    reservation: Reservation | None = None
    """None while it waits."""
    copies: int = LEAST_COPIES
    is_parked: bool = False
    """Whether it is solved and saved, and takes no room until a command comes for it."""


class OutputTaken(NearhitError):
    """Another job in the queue is to write the same path."""

    def __init__(self, job: str, path: str) -> None:
        super().__init__(f"job {job} is still making {path}")
        self.job, self.path = job, path


class Queue:
    """Jobs start in the order in which they came, so small ones never starve a large one."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._record = queue_record.open_record(cluster.registry)
        self.shortage = ""
        """What the first waiting job lacked at the last `advance`, in words for the user."""

    def tickets(self) -> list[Ticket]:
        return _decode(self._record.read())

    def holds(self, job: str) -> bool:
        """A private cluster's queue holds none."""
        return any(ticket.job == job for ticket in self.tickets())

    def waiting(self) -> list[str]:
        return [ticket.job for ticket in self.tickets() if ticket.reservation is None]

    def parked(self) -> set[str]:
        """Those of the `waiting` that wait for a command, and not for room."""
        return {ticket.job for ticket in self.tickets() if ticket.is_parked}

    def holdings(self, but: str) -> list[Holding]:
        return _holdings(self.tickets(), but)

    def advance(self, joining: Ticket | None = None) -> list[Ticket]:
        """Drop the jobs that have ended, and start those that now fit.

        A job that is `joining` must be running in its ledger. It keeps any place that it has.
        """
        active = set(jobs.active(self._cluster))  # first, so that the queue is the newer of the two
        seen: set[str] = set()

        def update(tickets: list[Ticket]) -> list[Ticket]:
            seen.update(ticket.job for ticket in tickets)
            tickets = [ticket for ticket in tickets if self._is_running(ticket.job)]
            if joining and self._is_running(joining.job):
                tickets = _joined(tickets, joining)
            return self._admit(tickets)

        tickets = self._change(update)
        admitted = {ticket.job for ticket in tickets if ticket.reservation}
        jobs.switch(self._cluster, on=admitted - active, off=(seen & active) - admitted)
        return tickets

    def park(self, job: str) -> None:
        """It keeps its outputs, and goes on when a command's ticket joins."""
        self.send_back(job, is_parked=True)

    def send_back(self, job: str, is_parked: bool = False) -> None:
        """Stop a job's workers and put it last. It will go on from its save."""

        def update(tickets: list[Ticket]) -> list[Ticket]:
            stopped = [ticket for ticket in tickets if ticket.job == job and ticket.reservation]
            rest = [ticket for ticket in tickets if ticket not in stopped]
            return rest + [replace(t, reservation=None, is_parked=is_parked) for t in stopped]

        self._change(update)
        self.advance()

    def renew(self, job: str, sizing: Sizing, team: list[Member]) -> int:
        """Move a job's reservation to the team of a new epoch. Returns each node's memory."""
        limit, _ = room.memory_left(team, team)

        def update(tickets: list[Ticket]) -> list[Ticket]:
            if not (own := next((t for t in tickets if t.job == job and t.reservation), None)):
                return tickets
            others = [holding.reservation for holding in _holdings(tickets, job)]
            nodes = room.solving_nodes(self._cluster)
            left, _ = room.memory_left(team, nodes, others)
            new = room.reserve(sizing, team, len(nodes), min(left, limit), own.copies)
            return [replace(t, reservation=new) if t.job == job else t for t in tickets]

        for ticket in self._change(update):
            if ticket.job == job and ticket.reservation:
                return min(ticket.reservation.memory, limit)
        return limit  # a private cluster has no queue

    def _admit(self, tickets: list[Ticket]) -> list[Ticket]:
        for place, ticket in enumerate(tickets):
            if ticket.reservation is None and not ticket.is_parked:
                outcome = self._reserve(ticket, _holdings(tickets, ticket.job))
                if isinstance(outcome, str):
                    self.shortage = outcome
                    break
                tickets[place] = replace(ticket, reservation=outcome)
        return tickets

    def _reserve(self, ticket: Ticket, others: list[Holding]) -> Reservation | str:
        """The reservation, or what is lacking. A job never offloads to make room for others."""
        nodes = room.solving_nodes(self._cluster)
        if not nodes:
            return "a node that is up"
        ledger = Ledger(self._cluster.registry, ticket.job)
        try:
            sizing = load_job(ledger).sizing(self._cluster.registry, ledger.read())
        except UnknownKind:
            return f"a machine that has the code of job {ticket.job}"
        team = best_team(sizing, least_busy_first(nodes, others), ticket.nodes)
        needs = room.needs_on(sizing, team, len(nodes))
        left, node = room.memory_left(team, nodes, [other.reservation for other in others])
        wanted, alone = needs.memory, room.memory_left(team, nodes)[0]
        if wanted > alone:  # it offloads in any case, so it need not wait for spare workers to end
            spares = [replace(other.reservation, team=()) for other in others]
            wanted = max(room.memory_left(team, nodes, spares)[0], needs.least_memory)
        if others and left < wanted:
            return f"{size_text(min(needs.memory, alone))} of memory on {node.name}"
        reservation = room.reserve(sizing, team, len(nodes), left, ticket.copies)
        mine = Holding(reservation, ticket.output_disk)
        for disk in room.disk_use(self._cluster, nodes, mine, others) if others else ():
            if disk.reserved and disk.needed > disk.free - disk.reserved:
                return f"{size_text(disk.needed)} on {disk.name}"
        return mine.reservation

    def _is_running(self, job: str) -> bool:
        record = Ledger(self._cluster.registry, job).read()
        return record is not None and record.status == "running"

    def _change(self, update: Callable[[list[Ticket]], list[Ticket]]) -> list[Ticket]:
        def on_bytes(stored: bytes) -> bytes:
            tickets = update(_decode(stored))
            unchanged = tickets == _decode(stored)
            return stored if unchanged else queue_record.encode(tickets)

        return _decode(self._record.change(on_bytes))


def _joined(tickets: list[Ticket], new: Ticket) -> list[Ticket]:
    for ticket in tickets:
        if ticket.job != new.job and (shared := set(ticket.outputs) & set(new.outputs)):
            raise OutputTaken(ticket.job, min(shared))
    if all(ticket.job != new.job for ticket in tickets):
        return [*tickets, new]
    return [
        replace(t, outputs=new.outputs, nodes=new.nodes, copies=new.copies, is_parked=False)
        if t.job == new.job
        else t
        for t in tickets
    ]


def _holdings(tickets: list[Ticket], but: str) -> list[Holding]:
    return [
        Holding(t.reservation, t.output_disk) for t in tickets if t.reservation and t.job != but
    ]


def _decode(stored: bytes) -> list[Ticket]:
    return queue_record.decode(stored, list[Ticket])
