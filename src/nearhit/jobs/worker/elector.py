"""The I/O of an election: the registry, probes and the clock. `election` makes the decisions."""

import logging
import os
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs.kinds import Job, Sizing, load_job
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.attendance import is_attended
from nearhit.jobs.queue.team_choice import best_team, fits, least_busy_first, team_for
from nearhit.jobs.records import JobRecords, Progress
from nearhit.jobs.team import Team
from nearhit.jobs.worker import election_steps as steps
from nearhit.jobs.worker.absent_save import last_resort
from nearhit.jobs.worker.canvass import Canvasser, Seats
from nearhit.jobs.worker.election import Election
from nearhit.jobs.worker.election_steps import Event, Instruction, Join, Leave, State, Worker
from nearhit.jobs.worker.listener import Listener
from nearhit.state.errors import Fenced
from nearhit.state.ledger import Ledger
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.upkeep import available
from nearhit.team.groups import group_count

log = logging.getLogger(__name__)

MOST_IN_RECORD = 16
"""A larger team is stored apart from the job's record."""
_MOST_LOST = 8
"""So many dead nodes are tried at most, since each level of a canvass waits for silent ones."""
_INVITATION_SECONDS = 0.5
"""How long a worker that has read of a large team waits to be told who is in it."""
_ENDING_SECONDS = 0.1
_SEAT_SECONDS = 5.0
"""How often a worker without an epoch checks that the others can look it up."""


class Unseated(Exception):
    """The registry was restored, or the job restarted. A new worker must read it again."""


class Elector:
    """Takes one worker through the elections of its job."""

    def __init__(
        self, cluster: Cluster, job: str, name: str, listener: Listener, stored: Job, run: str
    ) -> None:
        self._cluster, self._job, self._listener = cluster, job, listener
        self._name, self._iterations = name, stored.iterations
        self._most = stored.most_nodes
        self.stored, self._run, self._ledger = stored, run, Ledger(cluster.registry, job)
        self._job_records = JobRecords(cluster.registry, job)
        self._canvasser = Canvasser(listener, self._job_records, cluster.secret, job)
        self._joined: Join | None = None
        self._team = Team([], [], [])
        """That of the record when it was last read."""
        self._free: list[Worker] = []
        self._lives: set[str] = set()
        """Of the nodes that were up when this one last looked for a further save."""
        self._wanted: int | None = None
        self._is_guest = False
        self._retrying: Future[None] | None = None
        self._seat = self._job_records.endpoint(name)
        self._seat.post(listener.endpoint)
        self._seated_at = awake()

    def next_epoch(self, on_step: Callable[[], None]) -> Join | None:
        """Wait, as a spare if need be, for a new epoch with this worker. None if the job ends."""
        machine = Election(
            self._name, self._listener.endpoint, self._most, self._joined, awake(),
            lambda team: fits(self._sizing(), team),
            lambda nodes, most: best_team(self._sizing(), nodes, most),
            self._fits_once_back,
        )  # fmt: skip
        event: Event = None
        while not isinstance(instruction := machine.handle(event, awake()), Join | Leave):
            on_step()
            try:
                event = self._carry_out(instruction)
            except RegistryUnavailable:
                event = None
        self._joined = instruction if isinstance(instruction, Join) else None
        return self._joined

    def refuse(self, epoch: int, lost: str) -> None:
        """Stop the job rather than go back before its last save. Its state is kept."""
        advice = "If a node that held it can come back, run the command again; else pass --restart."
        self._fail(epoch, f"{lost.rstrip('.')}. {advice}")

    def _carry_out(self, instruction: Instruction) -> Event:
        match instruction:
            case steps.ReadRegistry(after):
                self._canvasser.invited.wait(after)
                self._canvasser.invited.clear()
                record, seats = self._read_record(), self._team.endpoints
                beat = self._beat() if seats and self._listener.endpoint not in seats else None
                if record and record.status == "running":
                    self._check_seat()
                names = [node.name for node in self._candidates()]
                return steps.RegistryRead(record, beat, names, time.time(), self._wanted)
            case steps.ProbeTeam(epoch, workers):
                self._retry_links(epoch)
                self._offer_own_save()
                return steps.Probed(self._canvass(epoch, list(workers), latest=False))
            case steps.ProbeAll(epoch, with_lost):
                return self._probe_all(epoch, with_lost)
            case steps.ReportLoss() | steps.Propose() if self._gives_way(instruction):
                time.sleep(_ENDING_SECONDS)
            case steps.CheckSave(record, reachable):
                if not self._catches_up(record):
                    return self._check_save(record, reachable)
            case steps.Propose(record) if not record.saved and self._catches_up(record):
                pass
            case steps.Propose(record, team, futile):
                self._propose(record, team)
                if futile:
                    self._fail(record.epoch + 1, futile)
            case steps.MakeOffer(leader, offer):
                self._listener.start(self._listener.offer(leader, offer)).result()
            case steps.ReportLoss(record, text, final=True):
                self.refuse(record.epoch, text)
            case steps.ReportLoss(record, text, waited=waited, out_of_reach=out_of_reach):
                waiting = Progress(
                    self._job,
                    self._iterations,
                    "waiting",
                    record.saved.iteration if record.saved else 0,
                    record.saved_iteration,
                    notice=text,
                    seconds_waited=waited,
                    out_of_reach=out_of_reach,
                )
                self._job_records.progress.post(waiting)
        return None

    def _probe_all(self, epoch: int, with_lost: bool) -> steps.Probed:
        seats, up = self._team.seats(), self._candidates()
        self._read_wanted()
        if len(up) > min(self._most, self._wanted or self._most):
            up = least_busy_first(up, Queue(self._cluster).holdings(but=self._job))
        names = {node.name for node in up}
        lost = [node for node in self._team.members if with_lost and node.name not in names]
        nodes = [(node, seats.get(node.name)) for node in up + lost[:_MOST_LOST]]
        found = self._canvass(epoch, nodes, latest=True)
        self._free = found[: len(up)]
        return steps.Probed(self._free, self._wanted, self._beat(), found[len(up) :])

    def _gives_way(self, step: steps.ReportLoss | steps.Propose) -> bool:
        """Between two epochs, a job that is to be suspended frees its room, and this ends.

        After a failure it first forms a team, which records that and then gives way at once.
        """
        ticket = (queue := Queue(self._cluster)).ticket(self._job)
        self._is_guest = bool(ticket and ticket.is_guest)
        last = step.team.recoveries[-1:] if isinstance(step, steps.Propose) else []
        if not (ticket and ticket.gives_way_to):
            return False
        if gives_way := not ticket.reservation or all(each.planned for each in last):
            queue.suspend(self._job)
        return gives_way

    def _beat(self) -> tuple[int, int] | None:
        progress = self._job_records.progress.peek()
        return (progress.epoch, progress.beat) if progress and progress.beat else None

    def _check_seat(self) -> None:
        if awake() - self._seated_at > _SEAT_SECONDS:
            self._seated_at = awake()
            if self._seat.peek() != self._listener.endpoint:
                raise Unseated("the registry no longer names this worker")
            self._read_wanted()

    def _read_wanted(self) -> None:
        orders = self._job_records.orders.peek()
        self._wanted = orders.settings.nodes if orders else None

    def _catches_up(self, record: JobRecord) -> bool:
        """Whether the disks knew of a later save or of the end, as after a registry is restored."""
        nodes = [worker.node for worker in self._free if worker.state is State.FREE]
        disks = Recall(self._cluster, self._job, nodes)
        if disks.catch_up(record) != record:
            return True
        stored = load_job(self._ledger, record)
        if not record.saved and stored.note_if_finished(self._cluster, record) != record:
            return True
        if stored.note_if_finished(self._cluster, record, disks) != record:
            return True
        lives = {node.life for node in self._team.members}
        all_stopped = lives.isdisjoint(node.life for node in nodes)
        return all_stopped and disks.finish_commit(record) != record

    def _offer_own_save(self) -> None:
        """A spare's disk may hold part of a save that is further than the team has got, or of
        the finished volume.

        That can only have become whole when a node has come.
        """
        nodes = [n for n in self._cluster.roster.view.in_order if n.up and not n.cache_only]
        if (lives := {node.life for node in nodes}) <= self._lives:
            return
        if record := self._ledger.read():
            own = Recall(self._cluster, self._job, [n for n in nodes if n.name == self._name])
            furthest = own.furthest(record.run)
            if furthest > (record.saved.iteration if record.saved else 0):
                progress = self._job_records.progress.peek()
                if not progress or furthest > progress.iteration:
                    Recall(self._cluster, self._job, nodes).catch_up(record)
            if own.runs - {record.run, *record.ended}:
                self._offer_lost_run()
            if any(held.parts for held in own.by_node.values()):
                self._offer_parts(record, Recall(self._cluster, self._job, nodes))
        self._lives = lives

    def _offer_parts(self, record: JobRecord, disks: Recall) -> None:
        """The team could replace some, so its epoch ends first. The election then finds them."""
        if load_job(self._ledger, record).has_finished_on(disks, record):
            self._ledger.skip_to_epoch(record.run, record.epoch + 1)

    def _offer_lost_run(self) -> None:
        """A command that waits does this itself, and has the job's inputs to judge by."""
        if not is_attended(self._cluster, self._job):
            load_job(self._ledger).adopt_lost_run(self._cluster, self._job)

    def _check_save(self, record: JobRecord, reachable: list[Member]) -> steps.SaveChecked:
        """A node without a worker may still serve its disk."""
        cluster, job = self._cluster, self._job
        up = [node for node in cluster.members() if node.up]
        missing = available(cluster, job, record, reachable)
        remade = self.stored.remade if missing and is_attended(cluster, job) else ()
        if not (missing := missing and available(cluster, job, record, up, but=remade)):
            return steps.SaveChecked([])
        self.stored.note_if_finished(cluster, record)
        return steps.SaveChecked(missing, last_resort(cluster, job, self._team.members))

    def _read_record(self) -> JobRecord | None:
        """With its whole team."""
        if (record := self._ledger.read()) is None:
            return None
        if record.run != self._run:
            self.stored, self._run = load_job(self._ledger, record), record.run
            if self.stored.most_nodes != self._most:
                raise Unseated("the job has gone over to a run for other nodes")
        team = Team.of(record)
        if team.key:
            whole = self._team if self._team.key == team.key else self._large_team(team.key)
            team = replace(team, members=whole.members, endpoints=whole.endpoints)
        self._team = team
        return replace(record, team=msgspec.msgpack.encode(team))

    def _large_team(self, key: str) -> Team:
        """It is empty if the registry has lost it, which only makes this worker look for others."""
        for seconds in (0, _INVITATION_SECONDS):
            self._canvasser.invited.wait(seconds)
            if (told := self._canvasser.team) and (team := _decode(told)).key == key:
                return team
        stored = self._cluster.registry.peek(key)
        return _decode(stored) if stored else Team([], [], [])

    def _propose(self, record: JobRecord, team: Team) -> None:
        log.info("proposing epoch %d with %d nodes", record.epoch + 1, len(team.endpoints))
        registry, replaced = self._cluster.registry, self._team.key
        machines = len({node.host for node in team.members})
        team = replace(team, groups=group_count(len(team.members), machines))
        team = replace(team, is_guest=self._is_guest)
        if len(team.members) > MOST_IN_RECORD:
            team = replace(team, key=f"seats/{self._job}/teams/{os.urandom(8).hex()}")
            registry.post(team.key, msgspec.msgpack.encode(team))
        if raised := self._ledger.raise_epoch(record, team.as_stored_in):
            endpoints = [worker.endpoint for worker in self._free if worker.endpoint]
            self._canvasser.team = encoded = msgspec.msgpack.encode(team)
            self._listener.start(self._canvasser.invite(encoded, endpoints))
        if unused := replaced if raised else team.key:
            registry.delete(unused)

    def _candidates(self) -> list[Member]:
        return [node for node in self._cluster.members() if node.up and not node.cache_only]

    def _canvass(self, epoch: int, seats: Seats, latest: bool) -> list[Worker]:
        return self._listener.start(self._canvasser.canvass(epoch, seats, latest)).result()

    def _retry_links(self, epoch: int) -> None:
        """In the background. Otherwise a link that has healed would keep a spare out for good."""
        unreached = self._listener.unreached

        async def retry(seats: Seats) -> None:
            with suppress(RegistryUnavailable):
                for seat in seats:  # one at a time, since it is this worker that must get through
                    if (await self._canvasser.canvass(epoch, [seat], latest=True))[0].endpoint:
                        unreached.discard(seat[0].name)

        if unreached and (self._retrying is None or self._retrying.done()):
            nodes = self._cluster.roster.view.in_order
            seats: Seats = [(node, None) for node in nodes if node.name in unreached]
            self._retrying = self._listener.start(retry(seats))

    def _fits_once_back(self) -> bool:
        if not Queue(self._cluster).ticket(self._job):
            return False  # a private cluster gets no nodes back
        sizing, nodes = self._sizing(), [n for n in self._cluster.members() if not n.cache_only]
        team = team_for(sizing, nodes, min(self._most, self._wanted or self._most))
        return bool(team) and fits(sizing, team)

    def _sizing(self) -> Sizing:
        with suppress(RegistryUnavailable):  # the proposal will then fail as well
            return self.stored.sizing(self._cluster.registry, self._ledger.read())
        return self.stored.sizing(self._cluster.registry, None)

    def _fail(self, epoch: int, message: str) -> None:
        with suppress(Fenced):
            self._ledger.set_status(epoch, "failed", message)


def _decode(team: bytes) -> Team:
    return msgspec.msgpack.decode(team, type=Team)
