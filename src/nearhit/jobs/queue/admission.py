"""The queue of a standing cluster: which jobs run, which wait, and what each has reserved.

The queue is one record that every change swaps, so two jobs never get the same memory, disk or
output. No process owns it. A waiting command, a worker whose job has ended, `jobs cancel` and the
first node's agent all call `advance`, and any of them may die at any point of it.
"""

from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.resources import size_text
from nearhit.engine.budget import Budget
from nearhit.errors import NearhitError
from nearhit.jobs.queue import queue_record
from nearhit.jobs.queue.room import Holding, OutputDisk, Reservation
from nearhit.jobs.queue.team_choice import best_team, least_busy_first
from nearhit.recon.job.findings import as_solved
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue import capacity
from nearhit.recon.upgrade.formats import read_spec
from nearhit.state.ledger import Ledger
from nearhit.state.records import LEAST_COPIES
from nearhit.team.mesh import Mesh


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

    def send_back(self, job: str) -> None:
        """Stop a job's workers and put it last. It will go on from its save."""

        def update(tickets: list[Ticket]) -> list[Ticket]:
            stopped = [ticket for ticket in tickets if ticket.job == job and ticket.reservation]
            rest = [ticket for ticket in tickets if ticket not in stopped]
            return rest + [replace(ticket, reservation=None) for ticket in stopped]

        self._change(update)
        self.advance()

    def renew(self, job: str, spec: JobSpec, team: list[Member]) -> int:
        """Move a job's reservation to the team of a new epoch. Returns each node's memory."""
        limit, _ = capacity.memory_left(team, team)

        def update(tickets: list[Ticket]) -> list[Ticket]:
            if not (own := next((t for t in tickets if t.job == job and t.reservation), None)):
                return tickets
            others = [holding.reservation for holding in _holdings(tickets, job)]
            nodes = capacity.solving_nodes(self._cluster)
            left, _ = capacity.memory_left(team, nodes, others)
            needs = capacity.with_disks(capacity.needs_of(spec, team), len(nodes))
            new = capacity.reserve(spec, needs, team, min(left, limit), own.copies)
            return [replace(t, reservation=new) if t.job == job else t for t in tickets]

        for ticket in self._change(update):
            if ticket.job == job and ticket.reservation:
                return min(ticket.reservation.memory, limit)
        return limit  # a private cluster has no queue

    def _admit(self, tickets: list[Ticket]) -> list[Ticket]:
        for place, ticket in enumerate(tickets):
            if ticket.reservation is None:
                outcome = self._reserve(ticket, _holdings(tickets, ticket.job))
                if isinstance(outcome, str):
                    self.shortage = outcome
                    break
                tickets[place] = replace(ticket, reservation=outcome)
        return tickets

    def _reserve(self, ticket: Ticket, others: list[Holding]) -> Reservation | str:
        """The reservation, or what is lacking. A job never offloads to make room for others."""
        nodes = capacity.solving_nodes(self._cluster)
        if not nodes:
            return "a node that is up"
        ledger = Ledger(self._cluster.registry, ticket.job)
        spec = read_spec(ledger.spec())
        if record := ledger.read():
            spec = as_solved(self._cluster.registry, spec, record)
        team = best_team(spec, least_busy_first(nodes, others), ticket.nodes)
        needs = capacity.with_disks(capacity.needs_of(spec, team), len(nodes))
        left, node = capacity.memory_left(team, nodes, [other.reservation for other in others])
        wanted, alone = needs.memory, capacity.memory_left(team, nodes)[0]
        if wanted > alone:  # it offloads in any case, so it need not wait for spare workers to end
            spares = [replace(other.reservation, team=()) for other in others]
            wanted = max(capacity.memory_left(team, nodes, spares)[0], needs.least_memory)
        if others and left < wanted:
            return f"{size_text(min(needs.memory, alone))} of memory on {node.name}"
        mine = Holding(capacity.reserve(spec, needs, team, left, ticket.copies), ticket.output_disk)
        for disk in capacity.disk_use(self._cluster, nodes, mine, others) if others else ():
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


def agree_on_budget(
    cluster: Cluster, job: str, spec: JobSpec, team: list[Member], mesh: Mesh
) -> Budget:
    """Collective. The job's reservation sets it, or else the node with the least memory."""
    queue = Queue(cluster)
    mine = queue.renew(job, spec, team) if mesh.rank == 0 else 0
    limit = int(mesh.allreduce(np.array([mine], np.int64))[0])
    _, tightest = capacity.memory_left(team, team)
    needs = capacity.needs_of(spec, team)
    if mesh.size == 1:
        needs = capacity.with_disks(needs, len(capacity.solving_nodes(cluster)))
    return capacity.budget_within(spec, needs, limit, tightest)


def _joined(tickets: list[Ticket], new: Ticket) -> list[Ticket]:
    for ticket in tickets:
        if ticket.job != new.job and (shared := set(ticket.outputs) & set(new.outputs)):
            raise OutputTaken(ticket.job, min(shared))
    if all(ticket.job != new.job for ticket in tickets):
        return [*tickets, new]
    return [
        replace(t, outputs=new.outputs, nodes=new.nodes, copies=new.copies)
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
