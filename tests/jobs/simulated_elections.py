"""A made-up cluster in made-up time, whose workers run the real `Election`.

Each worker is a generator that yields how long its next step takes. The seed fixes every delay.
"""

import heapq
import random
from dataclasses import dataclass, field
from itertools import count

import msgspec
from msgspec.structs import replace

from nearhit.cluster.membership.member import Member
from nearhit.jobs.records import Endpoint
from nearhit.jobs.team import Team
from nearhit.jobs.worker import election
from nearhit.jobs.worker.election import Election, State, Worker
from nearhit.jobs.worker.listener import PROBE_SECONDS
from nearhit.state.records import JobRecord, Saved, Tile
from nearhit.team.ending import Ending
from nearhit.team.silence import SILENCE


@dataclass
class Node:
    member: Member
    endpoint: Endpoint | None = None
    """Of its living worker."""
    up: bool = True
    """As the roster has it."""
    paused_until: float = 0.0
    starved_until: float = 0.0
    epoch: int = 0
    serving: bool = False
    plans: dict = field(default_factory=dict)
    """By epoch: the nodes that it has decided, as the leader, to take on or let go."""
    unreached: set = field(default_factory=set)


class World:
    def __init__(self, seed, nodes, wanted=None):
        self.chance, self.wanted, self.now = random.Random(seed), wanted, 0.0
        members = [Member(name=f"node{number}", life=str(number)) for number in range(nodes)]
        self.nodes = {member.name: Node(member) for member in members}
        self.record, self.team = JobRecord("job.0"), Team([], [], [])
        self.raised_at, self.failed_at, self.beat = [], None, None
        self.cut, self.holders, self.registry_away_until = set(), set(), 0.0
        self.last_resort = election.LastResort.STOP
        self.beats_arrive, self.growth_pays, self.offers = True, False, []
        self.least_team = 1
        self._queue, self._order = [], count()
        for name in self.nodes:
            self.start(name, self.chance.uniform(0, 2))

    def run(self, seconds, until=lambda: False):
        """Whether `until` came true in time."""
        end = self.now + seconds
        while self._queue and self._queue[0][0] <= end:
            self.now, _, steps, node, endpoint = heapq.heappop(self._queue)
            if node.endpoint is not endpoint:
                continue
            if (held := max(node.paused_until, node.starved_until)) > self.now:
                self._later(held - self.now, steps, node)
            elif (delay := next(steps, None)) is not None:
                self._later(delay, steps, node)
            if until():
                return True
        self.now = end
        return until()

    def works(self):
        """Whether the whole of the latest team is serving, and connected."""
        names = [member.name for member in self.team.members]
        return (
            bool(names)
            and all(self._serves(n, s) for n, s in zip(names, self.team.endpoints, strict=True))
            and all(self._hears(one, other) for one in names for other in names)
        )

    def names(self):
        return {member.name for member in self.team.members}

    def start(self, name, after):
        node = self.nodes[name]
        node.up, node.serving, node.unreached = True, False, set()
        node.member = replace(node.member, draining=False)
        node.endpoint = Endpoint((name, 0), str(next(self._order)))
        node.starved_until = self.now + after  # it is importing
        self._later(after, self._work(node), node)

    def crash(self, name):
        self.nodes[name].up, self.nodes[name].endpoint = False, None

    def drain(self, *names):
        """They stop once the team is without them."""
        for name in names:
            self.nodes[name].member = replace(self.nodes[name].member, draining=True)
        assert self.run(3, lambda: self.names().isdisjoint(names))
        for name in names:
            self.crash(name)

    def isolate(self, *names):
        """Cut these off from the rest, which find them dead. They still reach the registry."""
        self.cut |= {frozenset((a, b)) for a in names for b in self.nodes if b not in names}
        for name in names:
            self.nodes[name].up = False

    def heal(self):
        self.cut.clear()
        for node in self.nodes.values():
            node.up = node.endpoint is not None

    def save(self, holders):
        iteration = self.record.saved.iteration + 1 if self.record.saved else 1
        saved = Saved(iteration, self.record.epoch, Tile("manifest", 0, "pack", 0, ()))
        self.record, self.holders = replace(self.record, saved=saved), set(holders)

    def _fits(self, team):
        return len(team) >= self.least_team

    def _later(self, delay, steps, node):
        heapq.heappush(
            self._queue, (self.now + delay, next(self._order), steps, node, node.endpoint)
        )

    def _serves(self, name, endpoint):
        node = self.nodes[name]
        return node.endpoint == endpoint and node.serving and node.epoch == self.record.epoch

    def _hears(self, one, other):
        return self.nodes[other].paused_until <= self.now and (
            not self.cut or frozenset((one, other)) not in self.cut
        )

    def _work(self, node):
        left, lost = None, 0.0  # the time in which it didn't run, which its clock leaves out
        while True:
            machine = Election(
                node.member.name, node.endpoint, 64, left, self.now - lost, self._fits
            )
            event = None
            while True:
                instruction = machine.handle(event, self.now - lost)
                if isinstance(instruction, election.Join | election.Leave):
                    break
                delay = getattr(instruction, "after", 0) + self.chance.expovariate(50)
                due = self.now + delay
                yield delay
                lost += self.now - due
                event = self._carry_out(node.member.name, instruction)
                slow = (State.SILENT, State.STARVED)
                if any(worker.state in slow for worker in getattr(event, "workers", ())):
                    due = self.now + PROBE_SECONDS
                    yield PROBE_SECONDS
                    lost += self.now - due
                    event = election.Probed(event.workers, event.wanted, self.beat)
            if isinstance(instruction, election.Leave):
                return
            assert node.endpoint in instruction.team.endpoints
            assert instruction.record.epoch > (left.record.epoch if left else 0)
            left = instruction
            yield from self._serve(node, instruction.record.epoch, instruction.team)

    def _serve(self, node, epoch, team):
        """As a mesh does: a closed connection ends it at once, and silence after a while."""
        name, silence = node.member.name, 0.0
        node.epoch, node.serving, node.unreached = epoch, True, set()
        peers = [(self.nodes[m.name], s) for m, s in zip(team.members, team.endpoints, strict=True)]
        while silence < SILENCE and epoch == self.record.epoch and self.record.status == "running":
            if any(p.endpoint != s or (p.epoch == epoch and not p.serving) for p, s in peers):
                break
            leaving = tuple(peer.member.name for peer, _ in peers if peer.member.draining)
            if leaving and node.endpoint == team.endpoints[0]:
                node.plans.setdefault(epoch, leaving)
            if epoch in node.plans:
                break
            unheard = {p.member.name for p, _ in peers if not self._hears(name, p.member.name)}
            silence = silence + 0.5 if unheard else 0.0
            node.unreached = unheard
            if node.endpoint == team.endpoints[0] and self.beats_arrive:
                self.beat = (epoch, next(self._order))
            yield 0.5
        node.serving = False

    def _carry_out(self, name, instruction):
        if self.now < self.registry_away_until and not isinstance(instruction, election.ProbeTeam):
            return None
        up = [node for node in self.nodes.values() if node.up]
        match instruction:
            case election.ReadRegistry():
                names = [node.member.name for node in up]
                return election.RegistryRead(self.record, self.beat, names, self.now, self.wanted)
            case election.ProbeTeam(_, workers):
                me = self.nodes[name]
                me.unreached = {other for other in me.unreached if not self._hears(name, other)}
                return election.Probed(
                    [self._probe(name, m.name, endpoint) for m, endpoint in workers]
                )
            case election.ProbeAll(_, with_lost):
                found = [self._probe(name, node.member.name, node.endpoint) for node in up]
                seats = self.team.seats().items() if with_lost else ()
                lost = [self._probe(name, *seat) for seat in seats if not self.nodes[seat[0]].up]
                return election.Probed(found, self.wanted, lost=lost)
            case election.CheckSave(_, reachable):
                held = self.holders & {member.name for member in reachable}
                return election.SaveChecked([] if held else ["tile 0"], self.last_resort)
            case election.Propose(record, team, futile):
                names = {member.name for member in team.members}
                assert names or team.is_drained
                assert len(names) == len(team.endpoints) <= (self.wanted or 64) and not futile
                if (record.epoch, "running") == (self.record.epoch, self.record.status):
                    encoded = msgspec.msgpack.encode(team)
                    self.record = replace(self.record, epoch=record.epoch + 1, team=encoded)
                    self.team = team
                    self.raised_at.append(self.now)
            case election.MakeOffer(leader, offer):
                self.offers.append(offer)
                if self.growth_pays:
                    self.nodes[leader.address[0]].plans[offer.epoch] = offer.nodes
            case election.ReportLoss(record, _, True) if record.epoch == self.record.epoch:
                self.record = replace(self.record, status="failed")
                self.failed_at = self.failed_at or self.now
        return None

    def _probe(self, asker, name, endpoint):
        node = self.nodes[name]
        if not self._hears(asker, name):
            return Worker(node.member, State.SILENT)
        if not endpoint or node.endpoint != endpoint:
            return Worker(node.member, State.GONE)
        if node.starved_until > self.now:
            return Worker(node.member, State.STARVED)
        state = State.SERVING if node.serving else State.FREE
        planned = node.plans.get(self.record.epoch)
        ending = Ending("by plan", planned=planned) if planned else None
        return Worker(node.member, state, endpoint, frozenset(node.unreached), ending)
