"""Finds dead nodes at a cost for each node that does not depend on the size of the cluster.

Live nodes form a ring, ordered by a hash of their names. Each pings the next two over a lasting
connection. Before it declares one dead it asks three witnesses to try, so that a node that is
itself cut off, or was itself paused, does not take healthy ones down with it.
"""

import hashlib
import logging
import math
import random
import select
import threading
from bisect import bisect_left
from collections.abc import Callable
from enum import Enum
from functools import cache

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control, roster
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.wire import NotListening, Unauthenticated, WireError
from nearhit.wire.connection import Connection

NEIGHBOURS = 2
PING_INTERVAL = 1.0
_SILENCE = 2.0
_CHECK_TIMEOUT = 1.0
_WITNESSES = 3
_LONE_ROUNDS = 3  # failures in a row that convict a silent node when no witness answers either
_SETTLING = 6.0  # seconds: longer than a verdict that is under way, and the return after it
_log = logging.getLogger(__name__)


class Vote(Enum):
    """What came of asking one witness to try a suspect node."""

    REACHED = "the witness reached the node"
    MISSED = "the witness did not reach the node"
    SILENT = "the witness did not answer"
    GONE = "the witness's own process is gone"


def is_dead(votes: list[Vote], *, gone: bool, rounds: int, accuser_up: bool) -> bool:
    """`gone` says that the node's machine answered, and its process is not there."""
    if Vote.REACHED in votes:
        return False
    if gone:
        return True
    agreed = votes.count(Vote.MISSED) > votes.count(Vote.SILENT)
    return accuser_up and (agreed or rounds >= _LONE_ROUNDS)


def may_return(votes: list[Vote], dead_for: float = math.inf) -> bool:
    """A node that was found dead returns once it and those that reach it outnumber the rest.

    Unless all reach it, it first lets the verdicts settle. The halves of a cut cluster convict each
    other at the same moment, and each would otherwise keep coming back to convict the other again.
    """
    living, reached = len(votes) - votes.count(Vote.GONE), votes.count(Vote.REACHED)
    return reached == living or (2 * reached >= living and dead_for >= _SETTLING)


def neighbours(view: roster.View, name: str, direction: int) -> list[Member]:
    """The live nodes that follow (1) or precede (-1) a name on the ring."""
    ring = sorted((m for m in view.members.values() if m.up and m.name != name), key=_position)
    first = bisect_left(ring, _hash(name), key=_position) + min(direction, 0)
    steps = range(min(NEIGHBOURS, len(ring)))
    return [ring[(first + direction * step) % len(ring)] for step in steps]


def reaches(member: Member, secret: bytes) -> bool:
    try:
        return (
            control.ask(member.control, secret, control.Ping(), str, _CHECK_TIMEOUT) == member.name
        )
    except WireError:
        return False


class Watch:
    """One node's part in finding dead nodes: it pings its neighbours, and judges silent ones.

    `changed` is called when it has seen or made a change to the roster.
    """

    def __init__(self, cluster: Cluster, name: str, changed: Callable[[], None]) -> None:
        self.pings = 0
        self.verdicts = 0
        self._cluster = cluster
        self._name = name
        self._changed = changed
        self._watched: dict[str, threading.Event] = {}  # by life; set to stop watching

    def follow(self, view: roster.View) -> None:
        wanted = {member.life: member for member in neighbours(view, self._name, 1)}
        for life in self._watched.keys() - wanted.keys():
            self._watched.pop(life).set()
        for life in wanted.keys() - self._watched.keys():
            stop = self._watched[life] = threading.Event()
            threading.Thread(target=self._watch, args=(wanted[life], stop), daemon=True).start()

    def poll_witnesses(self, subject: Member) -> list[Vote]:
        """A node that asks about itself, and hears no node that is up, also asks those found dead.

        Otherwise the last node that is up would keep all others out, though it is the one cut off.
        """

        def vote(witness: Member) -> Vote:
            check, secret = control.Check(subject), self._cluster.secret
            try:
                reached = control.ask(witness.control, secret, check, bool, _CHECK_TIMEOUT + 1)
            except (NotListening, Unauthenticated):
                return Vote.GONE
            except WireError:
                return Vote.SILENT
            return Vote.REACHED if reached else Vote.MISSED

        def poll(members: list[Member]) -> list[Vote]:
            return control.for_each(random.sample(members, min(_WITNESSES, len(members))), vote)

        view = self._cluster.roster.view
        others = [m for m in view.members.values() if m.name not in (self._name, subject.name)]
        votes = poll([member for member in others if member.up])
        if subject.name == self._name and set(votes) == {Vote.SILENT} and len(votes) < _WITNESSES:
            outcasts = [m for m in others if not m.up and m.life not in view.stopped]
            votes += [each for each in poll(outcasts) if each is Vote.REACHED]
        return votes

    def _watch(self, member: Member, stop: threading.Event) -> None:
        rounds = 0
        while not stop.is_set():
            pings, gone = self._ping_until_failure(member, stop)
            rounds = 1 if pings else rounds + 1
            if gone is None or stop.is_set():
                continue
            try:
                self._judge(member, gone, rounds)
            except RegistryUnavailable as error:
                _log.warning("cannot judge %s: %s", member.name, error)
            stop.wait(PING_INTERVAL / 4 if gone or rounds < _LONE_ROUNDS else PING_INTERVAL)

    def _ping_until_failure(self, member: Member, stop: threading.Event) -> tuple[int, bool | None]:
        """How many pings were answered, and whether the process is gone (None: just try again)."""
        answered = 0
        try:
            with Connection.open(member.control, self._cluster.secret, _SILENCE) as connection:
                hung_up = select.poll()
                hung_up.register(connection, select.POLLIN)
                while not stop.is_set():
                    connection.send(control.Ping())
                    self.pings += 1
                    if connection.receive(str)[0] != member.name:
                        return answered, True
                    answered += 1
                    if hung_up.poll(PING_INTERVAL * 1000):
                        break
            return answered, None
        except WireError as error:
            return answered, isinstance(error, NotListening | Unauthenticated)

    def _judge(self, member: Member, gone: bool, rounds: int) -> None:
        if self._still_listed(member):
            votes = self.poll_witnesses(member)
            if not self._still_listed(member):  # the other watcher was quicker
                return
            me = self._cluster.roster.view.members.get(self._name)
            if is_dead(votes, gone=gone, rounds=rounds, accuser_up=bool(me and me.up)):
                _log.warning("%s is %s", member.name, "gone" if gone else "silent")
                self._cluster.registry.publish(roster.found_dead([member]))
                self.verdicts += 1
                self._changed()

    def _still_listed(self, member: Member) -> bool:
        listed = self._cluster.roster.refresh().members[member.name]
        if listed.up and listed.life == member.life:
            return True
        self._changed()
        return False


def _position(member: Member) -> bytes:
    return _hash(member.name)


@cache
def _hash(name: str) -> bytes:
    return hashlib.blake2b(name.encode(), digest_size=8).digest()
