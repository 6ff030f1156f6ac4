"""Choosing the workers of an epoch, at the start and after a failure. Any worker can do it.

`Election` only decides. It is given events and the time, and answers each with one instruction,
which `elector` carries out. Safety comes from the ledger alone: one swap raises the epoch, and it
fences the old team. The waits here only make it likely that the best-connected worker is the one
whose swap succeeds.
"""

import dataclasses
import math
from collections import Counter
from collections.abc import Callable, Set

from msgspec.structs import replace

from nearhit.cluster.membership.member import Member
from nearhit.jobs.failures import Failures
from nearhit.jobs.records import AWAITING_HOLDERS, Endpoint
from nearhit.jobs.regrouping import Offer, gain
from nearhit.jobs.team import Recovery, Team
from nearhit.jobs.worker.blame import at_fault, explain
from nearhit.jobs.worker.election_steps import (
    CheckSave,
    Event,
    Instruction,
    Join,
    LastResort,
    Leave,
    MakeOffer,
    ProbeAll,
    Probed,
    ProbeTeam,
    Propose,
    ReadRegistry,
    RegistryRead,
    ReportLoss,
    SaveChecked,
    State,
    Worker,
)
from nearhit.state.records import JobRecord
from nearhit.team.ending import Ending
from nearhit.team.silence import LONGEST_STARVATION, SILENCE

LEADER_SILENCE = 10.0
"""After this long without a beat from the leader, a spare asks whether the team still works."""
GATHER_AT_START = 15.0
GATHER_AFTER_FAILURE = 1.5
"""How long to wait for the worker of a node that is up, which its agent is starting."""
TURN = 0.8
"""Workers take turns to propose, so that even in a long election few are probing at once."""
MINORITY_DELAY = 5.0
RETURN_DELAY = 15.0
"""A minority waits this long for a node that was found dead, if its worker still answers."""
SETTLING = 1.0
"""Nodes that come within this time of one another are offered to the team together."""
LOST_AFTER = 30.0
"""Saved tiles that are out of reach are waited for at least this long."""
FUTILE = 25
"""This many failures in a row after the same save stop the job."""
_ROWS_A_NODE = 2
"""What each node of the largest team is taken to hold, in judging the gain of more nodes."""
_TOO_FEW = "the nodes that are up have too little memory; waiting for those that were stopped"
_NAP, _LONGEST_NAP = 0.5, 4.0
"""The longest is within the time in which a worker that has missed its invitation must join."""
_FIRST = 2
"""Workers up to this place in line look often. An invitation wakes the others."""


class Election:
    """One worker's decisions, from leaving an epoch (or starting) until it joins the next.

    `left` is the epoch that it has left. A team has at most `most` workers, and `fits` says whether
    some nodes have the memory for the job. `team_for` picks as many as can, up to a number.
    `fits_once_back` says whether some would, with the nodes that are down and may return.
    """

    def __init__(
        self,
        name: str,
        endpoint: Endpoint,
        most: int,
        left: Join | None,
        now: float,
        fits: Callable[[list[Member]], bool] = lambda _: True,
        team_for: Callable[[list[Member], int], list[Member]] = lambda nodes, most: nodes[:most],
        fits_once_back: Callable[[], bool] = lambda: False,
    ) -> None:
        self._name, self._endpoint, self._most = name, endpoint, most
        self._left, self._fits, self._team_for = left, fits, team_for
        self._fits_once_back = fits_once_back
        self._began = self._now = now
        self._last: Instruction | None = None
        self._candidates: list[str] = []
        self._date = 0.0
        self._wanted: int | None = None
        self._probed = Probed([])
        self._endings: list[Ending] = []
        self._watch(JobRecord("", epoch=-1))

    def handle(self, event: Event, now: float) -> Instruction:
        """The next thing to do, given the result of the last. Start with None."""
        self._now = now
        match event:
            case RegistryRead():
                self._last = self._on_read(event)
            case Probed() if isinstance(self._last, ProbeTeam):
                self._last = self._on_team_probed(event.workers)
            case Probed() if self._over_at is None:
                self._last = self._on_spares_counted(event)
            case Probed():
                self._last = self._on_all_probed(event)
            case SaveChecked():
                self._last = self._on_save_checked(event.missing, event.last_resort)
            case None if self._last is None or isinstance(self._last, Propose):
                self._last = ReadRegistry(0)
            case None:
                self._last = self._look_again()
        return self._last

    def _watch(self, record: JobRecord) -> None:
        """Start on an epoch that this worker has not seen in this election."""
        self._record = record
        left = self._left
        self._team = left.team if left and left.record.epoch == record.epoch else Team.of(record)
        self._veteran = self._endpoint in self._team.endpoints
        self._beat: tuple[int, int] | None = None
        self._beat_at = self._probed_at = self._now
        self._over_at: float | None = None
        self._turn_from = -math.inf
        self._missing_at: float | None = None
        self._hopeful_at = -math.inf
        """When a node that may hold the missing tiles was last seen to be down."""
        self._is_minority = False
        self._outcast = False
        """Whether the team may be at work, but out of the cluster's reach and so unable to save."""
        self._news_at: float | None = self._now
        """Of the last change that calls for a count of the spares, until they are counted."""
        self._room = self._most

    def _on_read(self, read: RegistryRead) -> Instruction:
        record = read.record
        if not record or record.status != "running":
            return Leave()
        if record.epoch != self._record.epoch:
            self._watch(record)
        self._note_news(read)
        self._record, self._candidates, team = record, read.candidates, self._team
        self._date = read.date
        if self._veteran and not (self._left and self._left.record.epoch == record.epoch):
            # Only the swap that raised the epoch settled which save is the last.
            last = [replace(r, iteration=_saved_iteration(record)) for r in team.recoveries[-1:]]
            return Join(record, replace(team, recoveries=team.recoveries[:-1] + last))
        if self._veteran or not team.endpoints:
            return self._take_turn()
        if read.beat and read.beat != self._beat:
            self._beat, self._beat_at = read.beat, self._now
        workers = list(zip(team.members, team.endpoints, strict=True))
        counting = self._should_count_spares()
        # Spares take turns, or a team that is only slow would have to answer them all.
        quiet = self._now - max(self._beat_at, self._probed_at)
        if not counting and self._over_at is None and quiet < TURN * (self._place() - _FIRST):
            return ProbeTeam(record.epoch, [])
        self._probed_at = self._now
        doubtful = self._leader_is_silent() or self._team_is_down()
        return ProbeTeam(record.epoch, workers if doubtful else workers[:1])

    def _on_team_probed(self, workers: list[Worker]) -> Instruction:
        """A spare steps in if no worker of the team is left, or the cluster has lost them all."""
        states, team = {worker.state for worker in workers}, self._team
        whole_team = len(workers) == len(team.endpoints)
        if states == {State.GONE} and not whole_team:
            return ProbeTeam(
                self._record.epoch, list(zip(team.members, team.endpoints, strict=True))
            )
        unheard = self._now - self._beat_at
        working = State.SERVING in states or (
            State.STARVED in states and unheard < LONGEST_STARVATION
        )
        stopped = states == {State.GONE} or (self._leader_is_silent() and not working)
        self._outcast = not stopped and states == {State.SILENT} and self._team_is_down()
        if whole_team and (stopped or self._outcast):
            return self._take_turn()
        self._over_at = None
        if State.SERVING in states and self._should_count_spares():
            return ProbeAll(self._record.epoch)
        return self._look_again()

    def _note_news(self, read: RegistryRead) -> None:
        """Spares are counted when nodes have come, and after each save, as a ban may have ended."""
        if read.wanted != self._wanted:  # another command has given another --nodes
            self._wanted, self._room, self._news_at = read.wanted, self._most, self._now
        if set(read.candidates) - set(self._candidates) or (
            self._news_at is None and read.record and read.record.saved != self._record.saved
        ):
            self._news_at = self._now

    def _should_count_spares(self) -> bool:
        """The first few spares do so in turn."""
        if self._news_at is None or (place := self._place()) > _FIRST:
            return False
        has_room = len(self._team.members) < min(len(self._candidates), self._room)
        return has_room and self._now - self._news_at >= SETTLING * (1 + place)

    def _on_spares_counted(self, probed: Probed) -> Instruction:
        assert self._news_at is not None
        starting = {worker.state for worker in probed.workers} & {State.GONE, State.STARVED}
        if starting and self._now - self._news_at < GATHER_AT_START:
            return ReadRegistry(SETTLING)
        self._news_at, self._probed, team = None, probed, self._team
        self._room = min(self._most, probed.wanted or self._most)
        ready = [worker for worker in probed.workers if worker.endpoint]
        nodes = [w.node for w in self._choose(ready, team.left_out, team.failures)]
        seats = team.seats()
        new = tuple(node.name for node in nodes if node.name not in seats)
        if not new or (share := gain(team.members, nodes, _ROWS_A_NODE * self._most)) <= 0:
            return self._look_again()
        return MakeOffer(team.endpoints[0], Offer(self._record.epoch, new, share))

    def _take_turn(self) -> Instruction:
        if self._over_at is None:
            self._over_at = self._turn_from = self._now
        if self._now - self._turn_from < TURN * self._place():
            return self._look_again()
        may_wait = self._now - self._over_at < RETURN_DELAY
        return ProbeAll(self._record.epoch, with_lost=self._is_minority and may_wait)

    def _place(self) -> int:
        """In line among the team's nodes that are up, or if it isn't one, among the others."""
        team, up = [node.name for node in self._team.members], set(self._candidates)
        if self._name in team:
            line = [name for name in team if name in up or self._name not in up]
        else:
            up.difference_update(team)
            line = [name for name in self._candidates if name in up]
        return line.index(self._name) if self._name in line else len(self._candidates)

    def _on_all_probed(self, probed: Probed) -> Instruction:
        assert self._over_at is not None
        waited, states = self._now - self._over_at, {worker.state for worker in probed.workers}
        self._turn_from = self._now  # or everyone's probes would starve the workers further
        if self._beat and probed.beat not in (None, self._beat) and not self._outcast:
            return self._look_again()  # the leader has woken during the probes
        if states & {State.SERVING, State.STARVED} and waited < LONGEST_STARVATION:
            return self._look_again()
        patience = GATHER_AFTER_FAILURE if self._veteran else GATHER_AT_START
        if all(worker.is_paused for worker in probed.workers if worker.state is State.GONE):
            patience = min(patience, SILENCE)
        if State.GONE in states and waited < patience:
            return self._look_again()
        self._endings = [worker.ending for worker in probed.workers if worker.ending]
        self._endings = [each for each in self._endings if each.planned] or self._endings
        free = [worker for worker in probed.workers if worker.state is State.FREE]
        # A worker that could not be reached because it had ended says nothing about the link.
        restarted = set(self._restarted(free))
        free = [dataclasses.replace(w, unreached=w.unreached - restarted) for w in free]
        connected = fully_connected({worker.node.name: worker.unreached for worker in free})
        before, size = len(self._team.endpoints), len(connected)
        self._is_minority = 2 * size < before or (size == 1 and before > 1)
        delay = RETURN_DELAY if any(worker.endpoint for worker in probed.lost) else MINORITY_DELAY
        if not free or (self._is_minority and waited < delay):
            return self._look_again()
        if self._outcast and (size < 2 or waited < MINORITY_DELAY):
            return self._look_again()
        self._probed, old = Probed(free, probed.wanted), self._team
        chosen = self._choose(free, old.left_out, old.failures)
        if not old.members:
            if chosen and old.is_drained and self._record.saved and not self._can_solve(chosen):
                return ReportLoss(self._record, _TOO_FEW, False, waited)
            if not chosen or (old.is_drained and not self._can_solve(chosen)):
                return self._look_again()
        is_planned = any(ending.planned for ending in self._endings)
        if chosen and not (is_planned or self._can_solve(chosen)) and self._fits_once_back():
            return ReportLoss(self._record, _TOO_FEW, False, waited)
        if self._record.saved:
            return CheckSave(self._record, [worker.node for worker in free])
        return self._propose()

    def _on_save_checked(self, missing: list[str], last_resort: LastResort) -> Instruction:
        if not missing:
            self._missing_at = None
            return self._propose()
        if self._outcast:  # it still has everything in memory, and may come back
            return ReadRegistry(MINORITY_DELAY)
        if self._missing_at is None:
            self._missing_at = self._now
        iteration = _saved_iteration(self._record)
        text = (
            f"no reachable disk holds these parts of saved iteration {iteration}: "
            + ", ".join(missing[:8])
            + (f" and {len(missing) - 8} more" if len(missing) > 8 else "")
        )
        waited = self._now - self._missing_at
        if last_resort is LastResort.WAIT:
            self._hopeful_at = self._now
            return ReportLoss(self._record, f"{text}; {AWAITING_HOLDERS}", False, waited, text)
        is_final = self._now - max(self._missing_at, self._hopeful_at) >= LOST_AFTER
        return ReportLoss(self._record, text, is_final, waited)

    def _propose(self) -> Propose:
        old, free = self._team, self._probed.workers
        unwanted = {ending.blamed for ending in self._endings if ending.leave_out}
        unwanted.update(*(ending.also_left_out for ending in self._endings))
        left_out = old.left_out | {node.life for node in old.members if node.name in unwanted}
        planned = {name for ending in self._endings for name in ending.planned}
        failures = self._failures(planned)
        chosen = self._choose(free, left_out, failures)
        if planned and not self._can_solve(chosen):
            chosen = []
        present = {worker.node.name for worker in free}
        missing = [node.name for node in old.members if node.name not in present | planned]
        reason = explain(self._endings, self._restarted(free), missing)
        if self._outcast:
            reason = "the job's workers were cut off from the other nodes"
        recovery = Recovery(
            _saved_iteration(self._record), reason or "the job's workers had stopped", bool(planned)
        )
        recoveries = [*old.recoveries, recovery] if old.endpoints or self._record.saved else []
        if old.is_drained:  # that recovery ends only now
            recoveries = old.recoveries
        endpoints = [worker.endpoint for worker in chosen if worker.endpoint]
        members = [worker.node for worker in chosen]
        team = Team(members, endpoints, recoveries, left_out, failures=failures)
        if not planned and team.failures_since_save and team.failures_since_save % FUTILE == 0:
            futile = f"the job failed {FUTILE} times without a new save, last because "
            futile += recovery.reason
            return Propose(self._record, team, futile)
        return Propose(self._record, team)

    def _can_solve(self, workers: list[Worker]) -> bool:
        return bool(workers) and self._fits([worker.node for worker in workers])

    def _failures(self, planned: Set[str]) -> Failures:
        """A node that was to join and can't is lost too, or it would be offered without end."""
        old, free = self._team, self._probed.workers
        connected = fully_connected({worker.node.name: worker.unreached for worker in free})
        expected = old.seats().keys() ^ planned
        lost = (expected - connected) | set(self._restarted(free))
        faulty = lost if planned else at_fault(self._endings, lost, len(expected))
        failures = old.failures.with_losses(faulty, self._date)
        return failures.with_recovery(self._date) if old.members and not planned else failures

    def _restarted(self, free: list[Worker]) -> list[str]:
        seats = self._team.seats()
        return [w.node.name for w in free if seats.get(w.node.name, w.endpoint) != w.endpoint]

    def _choose(self, free: list[Worker], left_out: Set[str], failures: Failures) -> list[Worker]:
        """In order of rank. A spare takes a lost node's place, so that the others' rows stay.

        The lives that are `left_out` and the nodes that `failures` ban serve only if needed.
        """
        free = [worker for worker in free if not worker.node.draining]
        banned = failures.banned(self._date)
        left_out = left_out | {worker.node.life for worker in free if worker.node.name in banned}
        connected = fully_connected({worker.node.name: worker.unreached for worker in free})
        ranks = {node.name: rank for rank, node in enumerate(self._team.members)}
        found = [worker for worker in free if worker.node.name in connected]
        found.sort(key=lambda w: (w.node.life in left_out, w.node.name not in ranks))
        most = min(self._most, self._probed.wanted or self._most)
        able = {node.name for node in self._team_for([worker.node for worker in found], most)}
        found = [worker for worker in found if worker.node.name in able]
        while len(found) > 2 and found[-1].node.life in left_out:
            rest = [worker.node for worker in found[:-1]]
            if 2 * len(rest) < min(len(connected), self._probed.wanted or self._most):
                break
            if not self._fits(rest):
                break
            found.pop()
        found.sort(key=lambda w: w.node.rank_order())
        if len(found) != len(ranks):
            return found
        veterans = {ranks[w.node.name]: w for w in found if w.node.name in ranks}
        spares = (worker for worker in found if worker.node.name not in ranks)
        return [veterans.get(rank) or next(spares) for rank in range(len(found))]

    def _team_is_down(self) -> bool:
        return {node.name for node in self._team.members}.isdisjoint(self._candidates)

    def _leader_is_silent(self) -> bool:
        return self._now - self._beat_at > LEADER_SILENCE

    def _look_again(self) -> ReadRegistry:
        """The further back in line a worker is, the less often it looks."""
        if (place := self._place()) <= _FIRST:
            return ReadRegistry(min(0.005 + (self._now - self._began) / 20, _NAP))
        return ReadRegistry(min(max(_NAP, TURN * place / 8), _LONGEST_NAP))


def fully_connected(unreached: dict[str, Set[str]]) -> set[str]:
    """Leave out one end of each broken link, the nodes with most of them first."""
    kept = set(unreached)
    links = {frozenset((node, other)) for node in kept for other in unreached[node] & kept}
    while broken := Counter(node for link in links if link <= kept for node in link):
        kept.remove(max(sorted(broken), key=broken.__getitem__))
    return kept


def _saved_iteration(record: JobRecord) -> int:
    return record.saved.iteration if record.saved else 0
