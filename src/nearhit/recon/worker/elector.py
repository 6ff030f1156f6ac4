"""The I/O of an election: the registry, probes and the clock. `election` makes the decisions."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.parallel import parallel_map
from nearhit.recon.job.findings import as_solved
from nearhit.recon.job.records import Endpoint, JobRecords, Progress
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue import capacity
from nearhit.recon.worker import election
from nearhit.recon.worker.election import Election, Event, Instruction, Join, Leave, State, Worker
from nearhit.recon.worker.listener import PROBE_SECONDS, Listener
from nearhit.state.errors import Fenced
from nearhit.state.ledger import Ledger
from nearhit.state.saves.saver import available

log = logging.getLogger(__name__)

_PROBES_AT_ONCE = 64
_PROMPT = PROBE_SECONDS / 3
"""If a worker takes longer than this to answer, its agent is asked about it meanwhile."""


class Elector:
    """Takes one worker through the elections of its job."""

    def __init__(
        self, cluster: Cluster, job: str, name: str, listener: Listener, spec: JobSpec
    ) -> None:
        self._cluster, self._job, self._listener = cluster, job, listener
        self._name, self._iterations, self._most = name, spec.problem.iterations, spec.tiles
        self._spec, self._ledger = spec, Ledger(cluster.registry, job)
        self._job_records = JobRecords(cluster.registry, job)
        self._lookers = ThreadPoolExecutor(_PROBES_AT_ONCE, "look")
        self._probes = ThreadPoolExecutor(_PROBES_AT_ONCE, "probe")
        self._joined: Join | None = None
        self._retrying: dict[str, Future[None]] = {}

    def next_epoch(self, on_step: Callable[[], None]) -> Join | None:
        """Wait, as a spare if need be, for a new epoch with this worker. None if the job ends."""
        machine = Election(
            self._name, self._listener.endpoint, self._most, self._joined, awake(), self._fits
        )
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
            case election.ReadRegistry(after):
                time.sleep(after)
                record, progress = self._ledger.read(), self._job_records.progress.peek()
                beat = (progress.epoch, progress.beat) if progress and progress.beat else None
                nodes = self._candidates(self._cluster.poll_interval)
                return election.RegistryRead(record, beat, [node.name for node in nodes])
            case election.ProbeTeam(epoch, workers):
                self._retry_links(epoch)
                found = parallel_map(lambda each: self._probe(*each, epoch), workers, self._lookers)
                return election.Probed(found)
            case election.ProbeAll(epoch):
                nodes = self._candidates(0)
                found = parallel_map(lambda n: self._probe_present(n, epoch), nodes, self._lookers)
                orders = self._job_records.orders.peek()
                return election.Probed(found, orders.settings.nodes if orders else None)
            case election.CheckSave(record, reachable):
                return election.SaveChecked(available(self._cluster, self._job, record, reachable))
            case election.Propose(record, team, futile):
                log.info("proposing epoch %d with %d nodes", record.epoch + 1, len(team.endpoints))
                self._ledger.raise_epoch(record, team.as_stored_in)
                if futile:
                    self._fail(record.epoch + 1, futile)
            case election.Dismiss(epoch, leader, reason):
                progress, orders = (
                    self._job_records.progress.peek(),
                    self._job_records.orders.peek(),
                )
                solving = progress and progress.iteration < progress.iterations
                if solving and not (orders and orders.suspend):
                    self._listener.probe(leader, epoch + 1, reason)
            case election.ReportLoss(record, text, final=True):
                self.refuse(record.epoch, text)
            case election.ReportLoss(record, text):
                assert record.saved
                saved = record.saved.iteration
                waiting = Progress(
                    self._job, self._iterations, "waiting", saved, saved, notice=text
                )
                self._job_records.progress.post(waiting)
        return None

    def _candidates(self, max_age: float) -> list[Member]:
        return [node for node in self._cluster.members(max_age) if node.up and not node.cache_only]

    def _retry_links(self, epoch: int) -> None:
        """In the background. Otherwise a link that has healed would keep a spare out for good."""
        unreached = self._listener.unreached

        def retry(name: str) -> None:
            with suppress(RegistryUnavailable):
                endpoint = self._job_records.endpoint(name).peek()
                if endpoint and (answer := self._listener.probe(endpoint, epoch)) and answer.alive:
                    unreached.discard(name)

        for name in set(unreached):
            if name not in self._retrying or self._retrying[name].done():
                self._retrying[name] = self._probes.submit(retry, name)

    def _probe_present(self, node: Member, epoch: int) -> Worker:
        """The node's latest worker, which may have yet to say where it listens."""
        endpoint = self._job_records.endpoint(node.name).peek()
        found = self._probe(node, endpoint, epoch) if endpoint else Worker(node, State.GONE)
        starting = found.state is State.GONE and self._is_runnable(node)
        return Worker(node, State.STARVED) if starting else found

    def _probe(self, node: Member, endpoint: Endpoint, epoch: int) -> Worker:
        probe, starved = self._probes.submit(self._listener.probe, endpoint, epoch), False
        try:
            probe.result(_PROMPT)
        except TimeoutError:
            starved = self._is_runnable(node)
        if (answer := probe.result()) is None:
            return Worker(node, State.STARVED if starved else State.SILENT)
        if not answer.alive:
            return Worker(node, State.GONE)
        state = State.SERVING if answer.serving else State.FREE
        ending = answer.ending if answer.epoch == epoch else None
        return Worker(node, state, endpoint, answer.unreached, ending)

    def _fits(self, team: list[Member]) -> bool:
        spec = self._spec
        with suppress(RegistryUnavailable):  # the proposal will then fail as well
            if record := self._ledger.read():
                spec = as_solved(self._cluster.registry, spec, record)
        return capacity.needs_of(spec, team).least_memory <= capacity.memory_left(team, team)[0]

    def _is_runnable(self, node: Member) -> bool:
        return control.is_runnable(node, self._cluster.secret, self._job, PROBE_SECONDS - _PROMPT)

    def _fail(self, epoch: int, message: str) -> None:
        with suppress(Fenced):
            self._ledger.set_status(epoch, "failed", message)
