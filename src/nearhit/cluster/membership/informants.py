"""Getting a large roster's changes from an agent, so that etcd needn't send them to every node.

Agents form a tree in the order of their names, and each asks only those before it. Other processes
ask an agent on their own machine if they know one.
See journal/decisions/cluster/a-registry-for-a-thousand.md.
"""

import random
from bisect import bisect_left
from collections.abc import Iterable

from nearhit.clock import awake
from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member
from nearhit.cluster.resources import machine_identity
from nearhit.wire import WireError
from nearhit.wire.connection import Connection

FAN_OUT = 16
_PATIENCE = (1.0, 1.0), 4.0
"""The seconds to connect, in each try, and to be answered. An agent that is asked may itself have
to pass by silent ones."""
_PATIENCE_FAR_BEHIND = (1.0, 2.0, 4.0, 8.0, 16.0), 80.0
"""Of an agent that lacks many rows. Or when all start together, and so are slow, they would all
turn to etcd. Its first tries are short, since an agent may hang."""
_SHUNNED_SECONDS = 30.0


class Informants:
    """The agents that one process may ask."""

    def __init__(self, secret: bytes) -> None:
        self.agent = ""
        """This node's name, if this process is its agent."""
        self._secret = secret
        self._shunned_until: dict[str, float] = {}  # by life

    def ask(
        self, known: Iterable[Member], request: control.Changes, lacks_many: bool
    ) -> tuple[int, dict[str, bytes]] | None:
        """The answer of one of the `known` nodes, or None if the registry must be read."""
        now = awake()
        able = [m for m in known if m.up and self._shunned_until.get(m.life, now) <= now]
        tries, answering = _PATIENCE_FAR_BEHIND if lacks_many and self.agent else _PATIENCE
        for member, seconds in zip(self._in_order(able), tries, strict=False):
            try:
                with Connection.open(member.control, self._secret, seconds) as connection:
                    connection.settimeout(answering)
                    connection.send(request)
                    cursor, rows = connection.receive(tuple[int, dict[str, bytes]])[0]
                    if cursor:
                        return cursor, rows
            except WireError:
                self._shunned_until[member.life] = awake() + _SHUNNED_SECONDS
        return None

    def _in_order(self, able: list[Member]) -> list[Member]:
        if not self.agent:
            here = machine_identity()
            return sorted(able, key=lambda member: (member.host != here, random.random()))
        able.sort(key=lambda member: member.name)
        before = able[: bisect_left(able, self.agent, key=lambda member: member.name)]
        # A newcomer knows only the first few, and picks any.
        parent = [before.pop((len(before) - 1) // FAN_OUT)] if len(before) > FAN_OUT else []
        return parent + random.sample(before, len(before))
