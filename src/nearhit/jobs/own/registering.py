"""What the first rank of a user's solver does in the registry."""

from collections.abc import Callable
from contextlib import suppress

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.client import submit
from nearhit.jobs.own.kind import OwnSolver, job_id
from nearhit.jobs.records import OWN_PROGRAM, JobRecords, Orders, Progress, Settings
from nearhit.state.disks.peers import Peers
from nearhit.state.errors import Fenced
from nearhit.state.records import JobRecord, Manifest
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.placement import Placement, live_disks
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.run_choice import choose_run
from nearhit.wire import Address

Check = Callable[[Manifest], object]
"""Raises `NearhitError` for the save of another problem."""


class Registration:
    """One launch of one job."""

    def __init__(self, cluster: Cluster, solver: OwnSolver) -> None:
        self.job = job_id(solver.name)
        self._cluster, self._solver = cluster, solver
        self._records = JobRecords(cluster.registry, self.job)
        self._record: JobRecord | None = None
        self._held_runs: set[str] = set()

    def begin(self, check: Check, copies: int | None) -> JobRecord:
        """Raise the epoch, which fences any earlier launch, unless its last save fails `check`."""
        ledger, seen = self._records.ledger, self._latest_record(check)
        if seen and seen.needs_state and (refusal := self._refusal(seen, check)):
            raise refusal
        record = ledger.create(msgspec.json.encode(self._solver), copies=copies)
        if not (raised := ledger.raise_epoch(record, b"")):
            raise Fenced(f"Another launch of the job {self._solver.name} has just begun")
        self._record = raised
        self._records.ended.post(None)
        return raised

    def announce(self, address: Address, iteration: int) -> None:
        """The job counts as running for as long as that address answers."""
        self._records.orders.post(Orders(Settings(), (address,)))
        self.post(iteration)

    def post(self, iteration: int) -> None:
        with suppress(RegistryUnavailable):
            progress = Progress(self.job, self._solver.iterations, OWN_PROGRAM, iteration)
            self._records.progress.post(progress)

    def finish(self) -> None:
        assert self._record
        self._records.ledger.set_status(self._record.epoch, "done", run=self._record.run)
        submit.tidy_up(self._cluster, self.job, is_standing=True, held=self._held_runs)

    def _latest_record(self, check: Check) -> JobRecord | None:
        """With the furthest save that the disks hold, in case the registry has gone back."""
        disks = Recall(self._cluster, self.job, submit.nodes_up(self._cluster))
        self._held_runs, ledger = disks.runs, self._records.ledger
        lost, record = choose_run(disks, ledger.read(), lambda run: bool(self._refusal(run, check)))
        if lost:
            ledger.store_spec(msgspec.json.encode(self._solver), JobRecord(""))
            return disks.adopt(lost.run, record)
        return record

    def _refusal(self, record: JobRecord, check: Check) -> NearhitError | None:
        """A save that can't be read now is checked when it is loaded."""
        cluster = self._cluster
        if not record.saved:
            return None
        peers = Peers(cluster.secret, record.run, None)
        try:
            copies = Copies(peers, Placement(live_disks(cluster.members())), cluster.folder)
            manifest = copies.manifest(record.saved)
        except (NearhitError, OSError):
            return None
        try:
            check(manifest)
        except NearhitError as refusal:
            return refusal
        return None
