"""Choosing the workers of an epoch, at the start and after a failure. Any worker can do it.

Safety comes from the ledger alone: one swap raises the epoch, and it fences the old team. The waits
here only make it likely that the best-connected worker is the one whose swap succeeds.
"""

import logging
import math
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.member import Member
from nearhit.cluster.registry import RegistryUnavailable
from nearhit.recon.board import Board, Progress, Seat
from nearhit.recon.door import Answer, Door
from nearhit.recon.run_report import Recovery
from nearhit.recon.spec import JobSpec
from nearhit.state.errors import Fenced
from nearhit.state.ledger import Ledger
from nearhit.state.records import JobRecord
from nearhit.state.saves import available

log = logging.getLogger(__name__)

_LEADER_SILENCE = 10.0
"""A spare takes over after this long without a beat from the leader."""
_GATHER_AT_START = 15.0
_GATHER_AFTER_FAILURE = 1.5
"""How long to wait for the worker of a node that is up, which its agent is starting."""
_TURN = 0.8
"""Workers take turns to propose, so that they don't all probe each other at once."""
_MINORITY_DELAY = 5.0
_LOST_AFTER = 30.0
"""How long saved tiles may be out of reach before the job refuses to go on."""
_FUTILE = 25
"""This many recoveries in a row from the same save stop the job."""


class Team(msgspec.Struct):
    members: list[Member]
    seats: list[Seat]
    recoveries: list[Recovery]

    @classmethod
    def of(cls, record: JobRecord) -> "Team":
        if not record.team:
            return cls([], [], [])
        return msgspec.msgpack.decode(record.team, type=cls)


class Election:
    def __init__(self, cluster: Cluster, job: str, name: str, door: Door, spec: JobSpec) -> None:
        self._cluster, self._job, self._door = cluster, job, door
        self._name, self._iterations, self._most = name, spec.problem.iterations, spec.tiles
        self._ledger = Ledger(cluster.registry, job)
        self._board = Board(cluster.registry, job)
        self._probes = ThreadPoolExecutor(64, "probe")
        self._served: dict[int, Team] = {}
        self._start_watch()

    def next_epoch(self, reason: str) -> tuple[JobRecord, Team] | None:
        """Wait, as a spare if need be, for a new epoch with this worker. None if the job ends."""
        began = time.monotonic()
        watched = -1
        while True:
            with suppress(RegistryUnavailable):
                record = self._ledger.read()
                if not record or record.status != "running":
                    return None
                team = self._served.get(record.epoch) or Team.of(record)
                if self._door.seat in team.seats and record.epoch not in self._served:
                    if team.recoveries:
                        # Only the swap that raised the epoch settled which save is the last.
                        team.recoveries[-1].iteration = _saved_iteration(record)
                    self._served = {record.epoch: team}
                    return record, team
                if record.epoch != watched:
                    watched = record.epoch
                    self._start_watch()
                if self._is_over(team) and self._propose(record, team, reason):
                    continue
            time.sleep(min(0.005 + (time.monotonic() - began) / 20, 0.5))

    def _start_watch(self) -> None:
        self._beat: tuple[int, int] | None = None
        self._beat_at = time.monotonic()
        self._over_at: float | None = None
        self._missing_at: float | None = None

    def _is_over(self, team: Team) -> bool:
        if self._door.seat in team.seats:
            return True
        progress = self._board.progress.peek()
        if progress and progress.beat and (progress.epoch, progress.beat) != self._beat:
            self._beat, self._beat_at = (progress.epoch, progress.beat), time.monotonic()
        if time.monotonic() - self._beat_at > _LEADER_SILENCE:
            return True
        if all(map(_gone, map(self._door.probe, team.seats))):
            return True
        self._over_at = None
        return False

    def _propose(self, record: JobRecord, old: Team, reason: str) -> bool:
        self._over_at = self._over_at or time.monotonic()
        waited = time.monotonic() - self._over_at
        nodes = [node for node in self._cluster.members() if node.up and not node.cache_only]
        veteran = self._door.seat in old.seats
        names = [node.name for node in (old.members if veteran else nodes)]
        place = names.index(self._name) if self._name in names else len(names)
        if waited < _TURN * math.sqrt(place):
            return False

        seats = list(self._probes.map(lambda node: self._board.seat(node.name).peek(), nodes))
        answers = list(
            self._probes.map(lambda s: self._door.probe(s) if s else Answer(False), seats)
        )
        patience = _GATHER_AFTER_FAILURE if veteran else _GATHER_AT_START
        if any(map(_gone, answers)) and waited < patience:
            return False
        alive = {n.name: a.unreached for n, a in zip(nodes, answers, strict=True) if a and a.alive}
        found = [(n, s) for n, s in zip(nodes, seats, strict=True) if s and n.name in alive]
        minority = 2 * len(found) < len(old.seats) or (len(found) == 1 and len(old.seats) > 1)
        if not found or (minority and waited < _MINORITY_DELAY):
            return False
        reachable = [node for node, _ in found]
        if record.saved and (missing := available(self._cluster, self._job, record, reachable)):
            self._wait_for_tiles(record, missing)
            return False

        orders = self._board.orders.peek()
        connected = fully_connected(alive)
        found = [pair for pair in found if pair[0].name in connected]
        veterans = {node.name for node in old.members}
        found.sort(key=lambda pair: pair[0].name not in veterans)
        chosen = found[: min(self._most, (orders and orders.settings.nodes) or self._most)]
        chosen.sort(key=lambda pair: (pair[0].host, len(pair[0].name), pair[0].name))
        recovery = Recovery(_saved_iteration(record), reason or "the job's workers had stopped")
        recoveries = [*old.recoveries, recovery] if old.seats else []
        team = Team([node for node, _ in chosen], [seat for _, seat in chosen], recoveries)
        log.info("proposing epoch %d with %d nodes", record.epoch + 1, len(chosen))
        self._ledger.raise_epoch(record, msgspec.msgpack.encode(team))
        if len(recoveries) % _FUTILE == 0 and _in_vain(recoveries):
            message = f"the job failed {_FUTILE} times without a new save, last because {reason}"
            self._fail(record.epoch + 1, message)
        return True

    def _wait_for_tiles(self, record: JobRecord, missing: list[str]) -> None:
        assert record.saved
        self._missing_at = self._missing_at or time.monotonic()
        lost = (
            f"no reachable disk holds these parts of saved iteration {record.saved.iteration}: "
            + ", ".join(missing[:8])
            + (f" and {len(missing) - 8} more" if len(missing) > 8 else "")
        )
        if time.monotonic() - self._missing_at < _LOST_AFTER:
            saved = record.saved.iteration
            self._board.progress.post(
                Progress(self._job, self._iterations, "waiting", saved, saved, notice=lost)
            )
        else:
            self.refuse(record.epoch, lost)

    def refuse(self, epoch: int, lost: str) -> None:
        """Stop the job rather than go back before its last save. Its state is kept."""
        advice = "If a node that held it can come back, run the command again; else pass --restart."
        self._fail(epoch, f"{lost.rstrip('.')}. {advice}")

    def _fail(self, epoch: int, message: str) -> None:
        with suppress(Fenced):
            self._ledger.set_status(epoch, "failed", message)


def fully_connected(unreached: dict[str, set[str]]) -> set[str]:
    """Leave out one end of each broken link, the nodes with most of them first."""
    kept = set(unreached)
    links = {frozenset((node, other)) for node in kept for other in unreached[node] & kept}
    while broken := Counter(node for link in links if link <= kept for node in link):
        kept.remove(max(sorted(broken), key=broken.__getitem__))
    return kept


def _gone(answer: Answer | None) -> bool:
    return answer is not None and not answer.alive


def _saved_iteration(record: JobRecord) -> int:
    return record.saved.iteration if record.saved else 0


def _in_vain(recoveries: list[Recovery]) -> bool:
    return len({recovery.iteration for recovery in recoveries[-_FUTILE:]}) == 1
