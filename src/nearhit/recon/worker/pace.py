"""Measuring who holds each iteration up, to give it less work or else to go on without it."""

from collections.abc import Callable

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.jobs.team import Team
from nearhit.jobs.worker import epoch
from nearhit.jobs.worker.saving import Saving
from nearhit.jobs.worker.stragglers import Stragglers
from nearhit.recon.worker.sharing import Sharing
from nearhit.team.mesh import Mesh
from nearhit.team.socket_exchange import SocketExchange
from nearhit.team.transit import Transit

_STEP = ("descend", "tv", "forward")
"""The phases in which a node waits for no other."""
_PAUSE = 3
"""So many iterations between two saves are enough to judge the leader."""
_UNBROKEN = 3
"""After so many saves without such a pause, none is expected."""


class Pace(epoch.Pace):
    """Only between machines, since nodes that share one are slow together.

    Nobody is dropped while the cluster `is_shared`, as another job's work would pass for slowness.
    """

    def __init__(
        self,
        mesh: Mesh,
        backend: HostBackend,
        team: Team,
        saving: Saving,
        is_shared: Callable[[], bool],
        sharing: Sharing | None = None,
    ) -> None:
        self._sharing = sharing
        self._is_shared, self._left_out = is_shared, len(team.left_out)
        self._mesh, self._backend, self._saving = mesh, backend, saving
        self._is_apart = len({member.host for member in team.members}) > 1
        self._transit = Transit(mesh) if team.groups > 1 else None
        self._forget()
        self.wants_quiet = False
        self._without_saves, self._saves_at_pause = 0, len(saving.saved)
        self._stepping, self._sent = self._seconds_stepping(), mesh.bytes_sent

    def measure(self) -> np.ndarray:
        """This node's share of the iteration's sum."""
        mesh, exchange = self._mesh, self._backend.planes.exchange
        if not (self._is_apart and isinstance(exchange, SocketExchange)):
            return np.zeros(0)
        figures = np.zeros((3, mesh.size))
        figures[0] = exchange.lateness.take() / mesh.size
        now = self._seconds_stepping(), mesh.bytes_sent
        figures[1:, mesh.rank] = now[0] - self._stepping, now[1] - self._sent
        self._stepping, self._sent = now
        transit = self._transit.take().ravel() if self._transit else ()
        work = self._sharing.measure(exchange) if self._sharing else ()
        return np.concatenate([figures.ravel(), transit, work])

    def judge(self, total: np.ndarray, seconds: float, left: int) -> None:
        if not len(total):
            return
        kinds, sharing = 5 if self._transit else 3, self._sharing
        own, rest = np.split(total, [kinds * len(self._mesh.names)])
        figures = own.reshape(kinds, -1)
        if sharing and sharing.judge(rest, figures[1], seconds, left):
            self._forget()
            self._sent = self._mesh.bytes_sent
        elif not self._mesh.rank:
            self._look_for_stragglers(figures, seconds, left)

    def _forget(self) -> None:
        self._stragglers, self._unexcused, self._slow_links = (
            Stragglers(self._left_out) for _ in range(3)
        )

    def _look_for_stragglers(self, figures: np.ndarray, seconds: float, left: int) -> None:
        mesh, sharing, (lateness, stepping, sent, *transit) = self._mesh, self._sharing, figures
        is_saving = self._saving.was_busy_within(seconds)
        suspect = self._unexcused.judge(seconds, lateness, stepping, left)
        self._consider_quiet(bool(suspect and suspect.rank <= 1), is_saving)
        if is_saving:  # a save loads the leader most, whoever that is
            excused = max(lateness[0] - (usual := np.median(lateness)), 0)
            # Its neighbour waits for its halos, and must not take the blame instead.
            lateness = np.r_[
                usual, max(lateness[1] - excused, min(lateness[1], usual)), lateness[2:]
            ]
        found = self._stragglers.judge(seconds, lateness, stepping, left)
        if transit:
            slower_way = np.minimum(np.max(transit, 0), seconds)
            found = self._slow_links.judge(seconds, slower_way, stepping, left) or found
        if found and not found.has_slow_link and sharing and sharing.would_relieve(found.rank):
            return
        if found and self._is_shared():
            self._forget()
        elif found:
            name, cause = mesh.names[found.rank], "link" if found.has_slow_link else "work"
            delay = f"{found.delay:.1f} s"
            reason = f"node {name} was left behind: its {cause} delayed each iteration by {delay}"
            if others := tuple(mesh.names[rank] for rank in found.others):
                reason = f"nodes {', '.join([name, *others])} were left behind: "
                reason += f"their work delayed each iteration by {delay}"
            rate = sent[found.rank] / seconds if found.has_slow_link else np.inf
            self._saving.regroup(name, reason, rate, found.usual, others)

    def _consider_quiet(self, leader_is_late: bool, is_saving: bool) -> None:
        """If saves never pause, only iterations that wait for them can show a slow leader."""
        self._without_saves = 0 if is_saving else self._without_saves + 1
        if self._without_saves >= _PAUSE:
            self._saves_at_pause = len(self._saving.saved)
        if self.wants_quiet and not leader_is_late:
            self.wants_quiet, self._unexcused = False, Stragglers(self._left_out)
        elif leader_is_late and len(self._saving.saved) - self._saves_at_pause >= _UNBROKEN:
            self.wants_quiet = True

    def _seconds_stepping(self) -> float:
        return sum(self._backend.timer.seconds.get(phase, 0.0) for phase in _STEP)
