"""The order of a queue's jobs, and which give way to which. It reads no clock and no registry.

See journal/decisions/cluster/priorities.md. Dates are seconds on the wall clock of whichever
process changed the queue, so clocks that differ cost time and nothing else.
"""

from typing import Literal, get_args

import msgspec
from msgspec.structs import replace

from nearhit.jobs.queue.room import OutputDisk, Reservation
from nearhit.state.records import LEAST_COPIES

Priority = Literal["low", "normal", "high"]

AGEING = 600.0
"""A job rises a level for each so many seconds in which more urgent jobs keep it waiting."""
_LEVELS = get_args(Priority)
_HIGH = _LEVELS.index("high")


class Ticket(msgspec.Struct, frozen=True):
    """One job in the queue. The tickets are stored in the order in which they came."""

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
    priority: Priority | None = None
    """None is normal, and leaves that of a job which is in the queue already."""
    owner: str = ""
    iterations: int = 0
    memory: int = 0
    """What it would take on each node when it came. A hint, which spares reading the job."""
    since: float = 0.0
    """The date at which it last began to wait or to run."""
    age: float = 0.0
    """The seconds for which more urgent jobs have kept it waiting, less those it has run since."""
    is_guest: bool = False
    """Whether it runs in room that a job ahead of it could not use yet."""
    gives_way_to: str = ""
    """The job for which it has been suspended or, while it still runs, is to stop at a save."""
    stuck_among: str = ""
    """If it has been sent behind the others, a digest of the nodes that were up."""

    @property
    def level(self) -> int:
        return min(self.own_level + int(self.age // AGEING), _HIGH)

    @property
    def own_level(self) -> int:
        return _LEVELS.index(self.priority or "normal")

    @property
    def is_at_the_top(self) -> bool:
        return self.level == _HIGH

    @property
    def wants_room(self) -> bool:
        return not (self.reservation or self.is_parked)


def in_order(tickets: list[Ticket]) -> list[Ticket]:
    return sorted(tickets, key=lambda ticket: -ticket.level)


def waiting(tickets: list[Ticket]) -> list[Ticket]:
    """Those that want room, the head first."""
    return [ticket for ticket in in_order(tickets) if ticket.wants_room]


def guests_behind(head: Ticket, tickets: list[Ticket]) -> list[Ticket]:
    """The running jobs that must stop at once if the head then fits. The first has most right."""
    ordered = in_order(tickets)
    return [t for t in ordered[ordered.index(head) :] if t.reservation and t.is_guest]


def with_priority(tickets: list[Ticket], job: str, priority: Priority) -> list[Ticket]:
    """A guest that thereby passes all the jobs that wait has its turn."""
    tickets = [unstuck(replace(t, priority=priority)) if t.job == job else t for t in tickets]
    first = next((t.job for t in in_order(tickets) if t.wants_room or t.job == job), None)
    return [replace(t, is_guest=False) if t.job == job == first else t for t in tickets]


def first_urgent(tickets: list[Ticket]) -> Ticket | None:
    """The first waiting job that may suspend others. Any ahead of it have risen to the top."""
    return next((t for t in waiting(tickets) if t.priority == "high" and t.is_at_the_top), None)


def in_turn(tickets: list[Ticket]) -> list[Ticket]:
    """Those that wait, but that room goes first to the job for which it was made."""
    ordered, urgent = waiting(tickets), first_urgent(tickets)
    if urgent and any(ticket.gives_way_to == urgent.job for ticket in ordered):
        return sorted(ordered, key=lambda ticket: ticket is not urgent)
    return ordered


def suspendable(head: Ticket, tickets: list[Ticket], now: float) -> list[Ticket]:
    """The same for those that would stop at a save. One that has risen to the top has its turn."""
    if not (head.priority == "high" and head.is_at_the_top):
        return []
    lower = (t for t in in_order(tickets) if t.reservation and t.priority != "high")
    return [t for t in lower if not t.is_at_the_top or abs(now - t.since) > AGEING]


def started(ticket: Ticket, reservation: Reservation, is_guest: bool, now: float) -> Ticket:
    ticket = unstuck(ticket)
    return replace(ticket, reservation=reservation, is_guest=is_guest, gives_way_to="", since=now)


def stopped(ticket: Ticket, gives_way_to: str, now: float, in_vain: bool = False) -> Ticket:
    """A job that ran `in_vain`, since it must repeat its set-up, has as good as waited."""
    seconds = abs(now - ticket.since)
    ticket = _aged(ticket, seconds if in_vain else -seconds)
    return replace(ticket, reservation=None, gives_way_to=gives_way_to, since=now)


def behind(ticket: Ticket, others: list[Ticket], nodes: str) -> Ticket:
    """At the lowest level that waits, or a stuck job would only take the same room again."""
    lowest = min([ticket.own_level, *(other.level for other in waiting(others))])
    return replace(ticket, age=AGEING * (lowest - ticket.own_level), stuck_among=nodes)


def unstuck(ticket: Ticket) -> Ticket:
    """At its own level again, since what it lacked may have come."""
    return replace(ticket, age=max(ticket.age, 0.0), stuck_among="")


def aged_by(ended: Ticket, tickets: list[Ticket], now: float) -> list[Ticket]:
    """The `tickets` once a job has ended. Its time counts for the first of each lower level.

    But a job that still waits behind its equals would have waited anyway.
    """
    running = (t.level for t in tickets if t.reservation and not t.is_guest)
    below = min([ended.own_level, *running])
    firsts = {t.level: t.job for t in reversed(waiting(tickets)) if t.level < below}
    return [
        _aged(t, max(now - max(ended.since, t.since), 0.0)) if t.job in firsts.values() else t
        for t in tickets
    ]


def _aged(ticket: Ticket, seconds: float) -> Ticket:
    least, most = min(ticket.age, 0.0), AGEING * (_HIGH - ticket.own_level)
    return replace(ticket, age=min(max(ticket.age + seconds, least), most))
