"""Sharing a solve's rows and planes by the nodes' speeds: first by cores, and then as measured.

See journal/decisions/iteration/shares-by-speed.md.
"""

import logging

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.cluster.membership.member import Member
from nearhit.engine.balance import Balance, Freight, Work
from nearhit.engine.iteration import Engine
from nearhit.engine.partition import Partition
from nearhit.lamino.geometry import Geometry
from nearhit.recon.queue.capacity import Room
from nearhit.recon.worker.previews import Previews
from nearhit.state.arrays import Saves
from nearhit.state.saves.saver import Saver
from nearhit.team.mesh import Mesh

log = logging.getLogger(__name__)

_Counts = tuple[list[int], list[int]]
"""Each rank's rows and planes."""


def first_growth(geometry: Geometry, team: list[Member], room: Room) -> float:
    """How many times an even share the largest is, if they follow the nodes' cores."""
    return Partition.of(geometry, len(team), [node.cores for node in team], room.growth).growth


class Sharing:
    """One worker's side of it, for nodes on several machines. The leader decides."""

    def __init__(
        self,
        mesh: Mesh,
        engine: Engine,
        backend: HostBackend,
        room: Room,
        saver: Saver,
        previews: Previews,
    ) -> None:
        self._mesh, self._engine, self._backend = mesh, engine, backend
        self._room, self._saver, self._previews = room, saver, previews
        can_move = room.growth > 1 and backend.steps_on_host and not mesh.rank
        self._balance = self._new_balance() if can_move else None
        self.is_wanted = self._is_agreed = False

    def judge(
        self, was_wanted: bool, work: Work, seconds: float, left: int, is_saving: bool
    ) -> bool:
        """Collective. Take in an iteration whose sum said that a move `was_wanted`, or didn't.

        True after a move.
        """
        self._is_agreed |= was_wanted
        if self._balance:
            self._balance.note(seconds, work)
            is_free = not (is_saving and self._takes_the_staging)
            self.is_wanted = is_free and not self._is_agreed and self._balance.is_due(left)
        if not (left > 0 and self._is_agreed and self._engine.wind_down()):
            return False
        self._is_agreed = False
        with self._backend.timer.timed("share"):
            if counts := self._mesh.share(self._decide(left, is_saving), _Counts | None):
                self._move(self._backend.local.partition.with_counts(*map(np.array, counts)))
        return bool(counts)

    def would_relieve(self, rank: int, left: int) -> bool:
        """Leader: whether a move may spare the team from leaving this node behind."""
        return bool(self._balance and self._balance.would_relieve(rank, left))

    def _new_balance(self) -> Balance:
        backend = self._backend
        parts = backend.local.arrays.saved(Saves.ONCE, Saves.ALWAYS)
        row = sum(part.values[0].nbytes for part in parts)
        kernels = backend.declared.kernels(backend.planes.operator)
        freight = Freight(row, kernels.most_bytes(kernels.shape[0]))
        return Balance(backend.local.partition, self._room.growth, freight)

    @property
    def _takes_the_staging(self) -> bool:
        """Whether a larger share may need the memory that a running save is in."""
        largest = self._room.budget_at(self._room.growth)
        return largest.snapshot < self._backend.store.budget.snapshot

    def _decide(self, left: int, is_saving: bool) -> _Counts | None:
        if not self._balance or (is_saving and self._takes_the_staging):
            return None
        if not (new := self._balance.decide(left)):
            return None
        counts = new.row_counts.tolist(), new.plane_counts.tolist()
        log.info("after iteration %d, rows %s and planes %s", self._engine.iteration, *counts)
        return counts

    def _move(self, partition: Partition) -> None:
        budget = self._room.budget_at(max(partition.growth, 1))
        self._engine.stop()
        self._saver.limit_snapshots(budget.snapshot)
        with self._previews.moving():
            self._backend.reshare(partition, budget)
