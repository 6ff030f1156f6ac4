"""One pass over a queue: which waiting jobs get room now, and which running ones give it up."""

import time
from collections.abc import Sequence
from contextlib import suppress
from functools import cache, cached_property

import xxhash
from msgspec.structs import replace

from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.resources import size_text
from nearhit.errors import NearhitError
from nearhit.jobs.kinds import Job, Sizing, UnknownKind, load_job
from nearhit.jobs.queue import line, room
from nearhit.jobs.queue.line import Ticket
from nearhit.jobs.queue.room import Holding, Reservation
from nearhit.jobs.queue.team_choice import best_team, least_busy_first
from nearhit.state.ledger import Ledger
from nearhit.state.records import LEAST_COPIES


class Placing:
    """Reads the nodes and each job at most once, and only the jobs that might start."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._load = cluster, cache(self._read_job)
        self.shortage = ""
        """What the head of the queue lacks, in words for the user."""

    def is_running(self, job: str) -> bool:
        try:
            record = Ledger(self._cluster.registry, job).read()
        except RegistryUnavailable:
            raise
        except NearhitError:
            return False  # a record that can't be read must not hold up the queue
        return record is not None and record.status == "running"

    def described(self, ticket: Ticket) -> Ticket:
        """With what later passes and `jobs list` would otherwise have to read the job for."""
        with suppress(UnknownKind):
            job, sizing = self._load(ticket.job)
            ticket = replace(ticket, iterations=job.iterations)
            if team := best_team(sizing, self._nodes, ticket.nodes):
                return replace(ticket, memory=room.needs_on(sizing, team, len(self._nodes)).memory)
        return ticket

    def admit(self, tickets: list[Ticket]) -> list[Ticket]:
        """Jobs start in order. Once the head doesn't fit, it gets room or others use it."""
        now = time.time()
        tickets = [
            line.unstuck(t) if t.stuck_among and t.stuck_among != self.nodes_digest else t
            for t in tickets
        ]
        queue = {t.job: replace(t, gives_way_to="") if t.reservation else t for t in tickets}
        for head in line.in_turn(tickets):
            if not self.is_running(head.job):
                del queue[head.job]
                continue
            tickets = [*queue.values()]
            if isinstance(outcome := self._reserve(head, tickets), str):
                self.shortage = outcome
                leaving, must_save = self._to_leave(head, tickets, now)
                if must_save:
                    return self._giving_way(head, tickets, leaving)
                if not leaving:
                    return self._passing(head, self._with_guests(head, queue, now), now)
                queue |= {job: line.stopped(queue[job], head.job, now) for job in leaving}
                if isinstance(outcome := self._reserve(head, [*queue.values()]), str):
                    break
            queue[head.job] = line.started(head, outcome, False, now)
        return [*queue.values()]

    def _to_leave(self, head: Ticket, tickets: list[Ticket], now: float) -> tuple[set[str], bool]:
        """The jobs that must make room for it, and whether any of them saves first."""
        savers = line.suspendable(head, tickets, now) if self._can_save else []
        may_leave = {ticket.job: ticket for ticket in savers + line.guests_behind(head, tickets)}
        leaving = self._fewest(head, tickets, [*may_leave])
        return leaving, not leaving.isdisjoint(ticket.job for ticket in savers)

    def _giving_way(self, head: Ticket, tickets: list[Ticket], leaving: set[str]) -> list[Ticket]:
        self.shortage = f"{_jobs(sorted(leaving))} to stop at a save"
        return [replace(t, gives_way_to=head.job) if t.job in leaving else t for t in tickets]

    def _passing(self, head: Ticket, tickets: list[Ticket], now: float) -> list[Ticket]:
        """A head that has only risen to the top can't make room, but a high job behind it can."""
        urgent = line.first_urgent(tickets)
        if not (urgent and urgent.job != head.job and self.is_running(urgent.job)):
            return tickets
        leaving, must_save = self._to_leave(urgent, tickets, now)
        return self._giving_way(urgent, tickets, leaving) if must_save else tickets

    def _fewest(self, head: Ticket, tickets: list[Ticket], may_leave: Sequence[str]) -> set[str]:
        """The jobs without which the head fits, sparing the first. Empty if it never would."""

        def fits_without(jobs: set[str]) -> bool:
            rest = [ticket for ticket in tickets if ticket.job not in jobs]
            return bool(jobs) and not isinstance(self._reserve(head, rest), str)

        if not fits_without(leaving := set(may_leave)):
            return set()
        for job in may_leave:
            leaving -= {job} if fits_without(leaving - {job}) else set()
        return leaving

    def _with_guests(self, head: Ticket, queue: dict[str, Ticket], now: float) -> list[Ticket]:
        """A job is not tried if one that needs no more has just been turned away."""
        refused = [head]
        for ticket in line.waiting([*queue.values()]):
            if any(ticket.memory >= r.memory and ticket.nodes >= r.nodes for r in refused):
                continue
            if not self.is_running(ticket.job):
                del queue[ticket.job]
            elif isinstance(outcome := self._reserve(ticket, [*queue.values()]), str):
                refused.append(ticket)
            else:
                queue[ticket.job] = line.started(ticket, outcome, True, now)
        return [*queue.values()]

    def _reserve(self, ticket: Ticket, tickets: list[Ticket]) -> Reservation | str:
        """The reservation, or what is lacking. No error in one job's plan stops the others."""
        if not self._nodes:
            return "a node that is up"
        try:
            return self._reserve_beside(ticket, holdings(tickets, ticket.job))
        except RegistryUnavailable:
            raise
        except UnknownKind:
            return f"a machine that has the code of job {ticket.job}"
        except Exception as error:
            return f"nodes on which job {ticket.job} can be planned ({error!r})"

    def _reserve_beside(self, ticket: Ticket, others: list[Holding]) -> Reservation | str:
        """A job never offloads to make room for others."""
        nodes, sizing = self._nodes, self._load(ticket.job)[1]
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

    @cached_property
    def _nodes(self) -> list[Member]:
        return room.solving_nodes(self._cluster)

    @cached_property
    def nodes_digest(self) -> str:
        """It changes whenever a node comes, goes or starts again."""
        return xxhash.xxh3_64_hexdigest(" ".join(node.life for node in self._nodes).encode())

    @property
    def _can_save(self) -> bool:
        return len(self._nodes) >= LEAST_COPIES

    def _read_job(self, job: str) -> tuple[Job, Sizing]:
        record = (ledger := Ledger(self._cluster.registry, job)).read()
        return (loaded := load_job(ledger, record)), loaded.sizing(self._cluster.registry, record)


def holdings(tickets: list[Ticket], but: str) -> list[Holding]:
    return [
        Holding(t.reservation, t.output_disk) for t in tickets if t.reservation and t.job != but
    ]


def _jobs(names: Sequence[str]) -> str:
    return f"job{'s' * (len(names) > 1)} {', '.join(names)}"
