"""A worker's waits for what lies outside its team: the command, and the registry.

If nobody reaches it, the team can only wait, and the leader says so. If a neighbour does, this
worker's own link has failed, and the team goes on without it.
"""

import threading
from collections.abc import Callable
from typing import NamedTuple

from nearhit.clock import awake
from nearhit.team import silence, tree
from nearhit.team.mesh import Mesh, Tag

LOOK = 1.0
_PROMPT = 5.0
"""If a neighbour gets through so early in a silence, the party was there all along."""
_FRESH = 12
"""For this many looks, a neighbour's word holds."""
_TRY, _REACHED, _LACKING = "try outside", "reached outside", "lacking outside"


class Party(NamedTuple):
    name: str
    is_lacking: Callable[[], bool]
    """Whether this worker is waiting for it in vain."""
    answers: Callable[[], bool]
    """Calls it, which may take seconds."""
    unheard_for: Callable[[], float] = float
    """The seconds of a silence, which may be too short yet to tell the user of."""


class Outside:
    """One worker's watch for one epoch. Call `look` every `LOOK` seconds.

    A node that the team has had to take back `must_stay`.
    """

    def __init__(self, mesh: Mesh, parties: list[Party], must_stay: bool) -> None:
        self._mesh, self._parties, self._must_stay = mesh, parties, must_stay
        self._trying = [threading.Lock() for _ in parties]
        self._lacked_below: dict[int, float] = {}
        self._reached: dict[int, tuple[float, float]] = {}
        """When a neighbour first and last reached a party, during this worker's lack of it."""
        mesh.control.on_message(_TRY, self._try)
        mesh.control.on_message(_REACHED, self._note_reached)
        mesh.control.on_message(_LACKING, self._note_lacking)

    def is_lacked(self, party: Party) -> bool:
        """By this worker or one below it in the tree. So the leader knows for all."""
        heard = self._lacked_below.get(self._parties.index(party))
        return party.is_lacking() or (heard is not None and awake() - heard < 3 * LOOK)

    def look(self) -> None:
        mesh = self._mesh
        for number, party in enumerate(self._parties):
            if mesh.rank and self.is_lacked(party):
                mesh.control.post(tree.parent(mesh.rank), (_LACKING, number, 0))
            if self._must_stay or not (party.is_lacking() or party.unheard_for()):
                self._reached.pop(number, None)
                continue
            for peer in tree.neighbours(mesh.rank, mesh.size):
                mesh.control.post(peer, (_TRY, number, 0))
            first, last = self._reached.get(number, (0.0, 0.0))
            if last - first >= silence.LONGEST_WITNESSED:
                name = mesh.names[mesh.rank]
                reason = f"node {name} can't reach {party.name}, though other nodes can"
                mesh.end(reason, name, leave_out=True)

    def _try(self, peer: int, tag: Tag, _: object) -> None:
        """One call at a time, and none by a worker that lacks it too."""
        party, trying = self._parties[tag[1]], self._trying[tag[1]]

        def call() -> None:
            try:
                if party.answers():
                    self._mesh.control.post(peer, (_REACHED, tag[1], 0))
            finally:
                trying.release()

        if not party.is_lacking() and trying.acquire(blocking=False):
            threading.Thread(target=call, name="outside", daemon=True).start()

    def _note_reached(self, _: int, tag: Tag, __: object) -> None:
        now, unheard = awake(), self._parties[tag[1]].unheard_for()
        first, last = self._reached.get(tag[1], (now - unheard * (unheard < _PROMPT), now))
        self._reached[tag[1]] = first if now - last < _FRESH * LOOK else now, now

    def _note_lacking(self, _: int, tag: Tag, __: object) -> None:
        self._lacked_below[tag[1]] = awake()
