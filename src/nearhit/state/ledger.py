"""A job's record in the registry: its epoch, its last save and its status.

Every change is one compare-and-swap. A swap whose outcome is unknown is read back, so each change
is written as a function that can tell whether it has already taken effect.
"""

import os
import time
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from nearhit.clock import awake
from nearhit.cluster.registry.base import Registry, RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.state import records
from nearhit.state.errors import Fenced, SaveDelayed
from nearhit.state.records import JobRecord, Saved, Status
from nearhit.state.steps import reached

_RECORDS = "ledger/"
_SPECS = "spec/"
_RETRY_SECONDS = 0.1


def job_of(run: str) -> str:
    return run.rpartition(".")[0]


def list_jobs(registry: Registry) -> dict[str, JobRecord]:
    jobs = (key.removeprefix(_RECORDS) for key in registry.keys(_RECORDS))
    return {job: record for job in jobs if (record := Ledger(registry, job).read())}


class Ledger:
    """Reads and changes one job's record.

    Changes raise `RegistryUnavailable` once the registry has been silent for `patience` s.
    """

    def __init__(self, registry: Registry, job: str, patience: float = 15.0) -> None:
        self._registry = registry
        self._job = job
        self._patience = patience

    def read(self) -> JobRecord | None:
        stored = self._registry.get(_RECORDS + self._job)
        if stored is None:
            return None
        record = records.decode(stored.value, JobRecord, f"The record of job {self._job}")
        return replace(record, version=stored.version)

    def spec(self) -> bytes:
        stored = self._registry.get(_SPECS + self._job)
        if stored is None:
            raise self._unknown()
        return stored.value

    def create(self, spec: bytes) -> JobRecord:
        """Store `spec` and mark the job running. An unfinished job keeps its epoch and its save."""

        def store_spec() -> bool:
            stored = self._registry.get(_SPECS + self._job)
            if stored and stored.value == spec:
                return True
            return self._registry.swap(_SPECS + self._job, stored.version if stored else 0, spec)

        def start(record: JobRecord) -> JobRecord:
            if record.needs_state:
                return replace(record, status="running", message="")
            return JobRecord(run, epoch=record.epoch + 1)  # fences the earlier run's workers

        run = f"{self._job}.{os.urandom(6).hex()}"
        self._persist(store_spec)
        return self._change(start, absent=JobRecord(run))

    def raise_epoch(
        self, seen: JobRecord, team: bytes | Callable[[JobRecord], bytes]
    ) -> JobRecord | None:
        """Start the epoch after `seen`'s, unless someone else has or the job has ended.

        The result names the last save, which no earlier epoch can change from now on. It may be
        later than `seen`'s, so a `team` that depends on it can be a function of the record.
        """
        token = os.urandom(8).hex()

        def advance(record: JobRecord) -> JobRecord:
            if (record.run, record.epoch, record.status) != (seen.run, seen.epoch, "running"):
                return record
            stored = team if isinstance(team, bytes) else team(record)
            return replace(record, epoch=record.epoch + 1, team=stored, raised_by=token)

        record = self._change(advance)
        if record.raised_by != token:
            return None
        iteration = record.saved.iteration if record.saved else None
        reached("recover.epoch_raised", run=record.run, epoch=record.epoch, iteration=iteration)
        return record

    def commit(self, run: str, saved: Saved) -> JobRecord:
        """Make `saved` the last save. Needs the current epoch, and never lowers the iteration."""

        def advance(record: JobRecord) -> JobRecord:
            if record.saved == saved:
                return record
            self._require(record, saved.epoch)
            if record.run != run:
                raise Fenced(f"Job {self._job} has been started afresh")
            if record.saved and record.saved.iteration > saved.iteration:
                raise SaveDelayed(
                    f"the save of iteration {saved.iteration} was overtaken by that of "
                    f"iteration {record.saved.iteration}"
                )
            return replace(record, saved=saved, saves=sorted({*record.saves, saved.iteration}))

        return self._change(advance)

    def set_status(self, epoch: int | None, status: Status, message: str = "") -> JobRecord:
        """A worker passes its epoch. A user passes None, which overrides all but `done`."""

        def update(record: JobRecord) -> JobRecord:
            if (record.status, record.message) == (status, message):
                return record
            if epoch is not None:
                self._require(record, epoch)
            elif record.status == "done":
                return record
            return replace(record, status=status, message=message)

        return self._change(update)

    def mark_discarded(self) -> JobRecord:
        """Give up the job's state, which allows every node to delete it."""

        def give_up(record: JobRecord) -> JobRecord:
            if not record.needs_state:
                return record
            return replace(record, status="cancelled", saved=None, discarded=True)

        return self._change(give_up)

    def delete(self) -> None:
        """Remove an ended job from the registry."""
        self._registry.delete(_RECORDS + self._job)
        self._registry.delete(_SPECS + self._job)

    def _require(self, record: JobRecord, epoch: int) -> None:
        if record.epoch != epoch:
            raise Fenced(f"Job {self._job} is in epoch {record.epoch}, not {epoch}")
        if record.status != "running":
            raise Fenced(f"Job {self._job} is {record.status}")

    def _change(
        self, change: Callable[[JobRecord], JobRecord], absent: JobRecord | None = None
    ) -> JobRecord:
        outcome: list[JobRecord] = []

        def attempt() -> bool:
            stored = self.read()
            before = stored or absent
            if before is None:
                raise self._unknown()
            after = change(before)
            if after == stored:
                outcome.append(after)
                return True
            value = msgspec.json.encode(replace(after, version=0))
            if not self._registry.swap(_RECORDS + self._job, before.version, value):
                return False
            outcome.append(replace(after, version=before.version + 1))
            return True

        self._persist(attempt)
        return outcome[-1]

    def _persist(self, attempt: Callable[[], bool]) -> None:
        deadline = awake() + self._patience
        while True:
            try:
                if attempt():
                    return
            except RegistryUnavailable:
                if awake() > deadline:
                    raise
                time.sleep(_RETRY_SECONDS)

    def _unknown(self) -> NearhitError:
        return NearhitError(f"This cluster has no job {self._job}")
