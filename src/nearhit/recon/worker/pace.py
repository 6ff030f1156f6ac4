"""Measuring who holds each iteration up, to give it less work or else to go on without it."""

import logging
from collections.abc import Callable

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.engine.balance import Work
from nearhit.engine.problem import Problem
from nearhit.jobs.team import Team
from nearhit.jobs.worker import epoch
from nearhit.jobs.worker.saving import Saving
from nearhit.jobs.worker.slow_links import SlowLinks, slow_at_the_start
from nearhit.jobs.worker.stragglers import Stragglers
from nearhit.recon.worker.sharing import Sharing
from nearhit.team.mesh import Mesh
from nearhit.team.socket_exchange import SocketExchange
from nearhit.team.transit import Transit

log = logging.getLogger(__name__)

_STEP = ("descend", "tv", "forward")
"""The phases in which a node waits for no other."""
_PAUSE = 3
"""So many iterations between two saves are enough to judge the leader."""
_UNBROKEN = 3
"""After so many saves without such a pause, none is expected."""
_VOXEL_BYTES = 2
"""About what a node sends in an iteration, with the set-up and the saves spread over those."""


def leave_out_a_slow_link(
    mesh: Mesh, team: Team, problem: Problem, is_shared: Callable[[], bool]
) -> None:
    """Collective. End the epoch before its set-up, if one machine's link would hold all up."""
    if len({member.host for member in team.members}) < mesh.size:
        return  # a machine's nodes share its link, and reach their neighbours without it
    g = problem.geometry
    traffic = _VOXEL_BYTES * problem.iterations * g.n**2 * g.nz / mesh.size
    if not (found := slow_at_the_start(mesh, traffic)):
        return
    node = team.members[found[0]]
    if mesh.share(not (mesh.rank or node.life in team.left_out or is_shared()), bool):
        rate = f"{8e-6 * found[1]:.0f} Mbit/s"
        reason = f"node {node.name} was left behind: its link carried only {rate}"
        mesh.end(reason, node.name, leave_out=True)
        mesh.check()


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
        self._transit = Transit(mesh)
        self._forget()
        self.wants_quiet, self.notice = False, ""
        self._without_saves, self._saves_at_pause = 0, len(saving.saved)
        self._stepping, self._sent = self._seconds_stepping(), mesh.bytes_sent

    def measure(self) -> np.ndarray:
        """This node's share of the iteration's sum."""
        mesh, exchange = self._mesh, self._backend.planes.exchange
        if not (self._is_apart and isinstance(exchange, SocketExchange)):
            return np.zeros(0)
        own, now = np.zeros((4, mesh.size)), (self._seconds_stepping(), mesh.bytes_sent)
        own[:, mesh.rank] = now[0] - self._stepping, *exchange.busy.take(), now[1] - self._sent
        self._stepping, self._sent = now
        wants_move = bool(self._sharing and self._sharing.is_wanted)
        return np.concatenate([own.ravel(), self._transit.take().ravel(), [wants_move]])

    def judge(self, total: np.ndarray, seconds: float, left: int) -> None:
        if not len(total):
            return
        own, links = total[:-1].reshape(2, 4, -1)
        transit, lost = links.reshape(2, 2, -1).max(1)
        work = Work(own[0], own[1], own[2], transit, own[3])
        sharing, is_saving = self._sharing, self._saving.was_busy_within(0)
        if sharing and sharing.judge(bool(total[-1]), work, seconds, left, is_saving):
            self._forget()
            self._transit.take()
            self._sent = self._mesh.bytes_sent
        elif not self._mesh.rank:
            self._judge_work(work, seconds, left)
            self._judge_links(work, lost, seconds, left)

    def _forget(self) -> None:
        self._stragglers, self._unexcused = Stragglers(self._left_out), Stragglers(self._left_out)
        self._slow_links = SlowLinks()

    def _judge_work(self, work: Work, seconds: float, left: int) -> None:
        own = work.stepping + work.convolving
        lateness, is_saving = (own - np.median(own)).clip(0), self._saving.was_busy_within(seconds)
        suspect = self._unexcused.judge(seconds, lateness, work.stepping, left)
        self._consider_quiet(bool(suspect and suspect.rank == 0), is_saving)
        if is_saving:  # a save loads the leader most, whoever that is
            lateness = np.r_[0, lateness[1:]]
        found = self._stragglers.judge(seconds, lateness, work.stepping, left)
        if not found or (self._sharing and self._sharing.would_relieve(found.rank, left)):
            return
        if self._is_shared():
            return self._forget()
        name, *others = (self._mesh.names[rank] for rank in (found.rank, *found.others))
        reason = f"{_left_behind(name, others)} work delayed each iteration by {found.delay:.1f} s"
        self._saving.regroup(name, reason, np.inf, found.usual, tuple(others))

    def _judge_links(self, work: Work, lost: np.ndarray, seconds: float, left: int) -> None:
        working = work.stepping.max() + work.convolving.max()
        if not (found := self._slow_links.judge(seconds, working, work.transit, lost, left)):
            self.notice = ""
            return
        name, *others = (self._mesh.names[rank] for rank in found.ranks)
        fault = "loses packets" if found.lost else "is far slower than the others"
        more = f", like that of {len(others)} more" * bool(others)
        if (notice := f"the link of node {name} {fault}{more}") != self.notice:
            log.warning("%s", notice)
        self.notice = notice
        if found.should_go and self._is_shared():
            self._slow_links = SlowLinks()
        elif found.should_go:
            loss = f"lost {found.lost:.0%} of its bytes, and " * bool(found.lost)
            delay = f"delayed each iteration by {found.delay:.2g} s"
            reason = f"{_left_behind(name, others)} link {loss}{delay}"
            rate = max(work.sent[found.ranks[0]], 1) / seconds
            self._saving.regroup(name, reason, rate, found.usual, tuple(others))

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


def _left_behind(name: str, others: list[str]) -> str:
    if others:
        return f"nodes {', '.join([name, *others])} were left behind: their"
    return f"node {name} was left behind: its"
