"""A job's record in the registry: its epoch, its last save and its status.

Every change is one compare-and-swap. A swap whose outcome is unknown is read back, so each change
is written as a function that can tell whether it has already taken effect.

The `may_delete` functions are the only judges of what may go. A registry can be lost or restored
from a backup, so they want a record that names the run and says that it ended or was replaced.
An absent record, or one of another run, is no evidence.
"""

import hashlib
import logging
import os
import time
from collections.abc import Callable, Sequence, Set

import msgspec
from msgspec.structs import replace

from nearhit.clock import awake
from nearhit.cluster.registry.base import Race, Record, Registry, RegistryUnavailable, Unsealed
from nearhit.cluster.registry.rolling import RollingRecord
from nearhit.errors import NearhitError
from nearhit.state import records
from nearhit.state.errors import Fenced, RecordChanged, SaveDelayed, UnknownJob
from nearhit.state.records import JobRecord, Receipt, Saved, Status
from nearhit.state.steps import reached

log = logging.getLogger(__name__)

_RECORDS = "ledger/"
_SPECS = "spec/"
_FORGOTTEN = "forgotten-epoch"
"""The latest epoch of any job whose record has been deleted."""
_FORGOTTEN_RUNS = "forgotten-runs"
"""A digest of each ended run that no record names any more. An old disk may bring it back."""
_DIGEST_SIZE = 8
_RETRY_SECONDS = 0.1
_ENDED_RUNS = 100
_LOST = "the registry had lost this job's save"
ALIAS = "alias"
FOLLOWS = "follows"
"""The job's last few runs that had ended when this one began."""
_FOLLOWED_RUNS = 10
_FINDINGS = ("settled", "examined", "content", "exact", ALIAS, FOLLOWS)
"""The findings without which a save can't be found or used."""


def job_of(run: str) -> str:
    return run.rpartition(".")[0]


def finding_key(run: str, name: str) -> str:
    return f"findings/{run}/{name}"


def may_delete(run: str, record: JobRecord | None) -> bool:
    """Whether a run's saves may go."""
    if record is None:
        return False
    return run in record.ended or (
        run in (record.run, *record.displaced) and not record.needs_state
    )


def may_delete_drafts(run: str, epoch: int, record: JobRecord | None) -> bool:
    """Whether the parts that an epoch left unfinished may go."""
    if record and record.run == run:
        return record.epoch > epoch or record.status != "running"
    return may_delete(run, record)


def may_delete_parts(run: str, epoch: int, record: JobRecord | None) -> bool:
    """Whether an epoch's whole parts may go: only once others have been finished in their place."""
    if not record or record.status != "done":
        return False
    return record.epoch > epoch if record.run == run else run in record.overwrites


def list_jobs(registry: Registry) -> dict[str, JobRecord]:
    """A record that can't be read is left out, so that it harms only its own job."""
    try:
        stored: dict[str, Record | None] = {**registry.get_all(_RECORDS)}
    except Unsealed:
        stored = dict.fromkeys(registry.keys(_RECORDS))
    found = {}
    for key, each in stored.items():
        job = key.removeprefix(_RECORDS)
        try:
            if each := each or registry.get(key):
                found[job] = _decoded(job, each)
        except RegistryUnavailable:
            raise
        except NearhitError as error:
            log.warning("note: %s", error)
    return found


def _decoded(job: str, stored: Record) -> JobRecord:
    record = records.decode(stored.value, JobRecord, f"The record of job {job}")
    return replace(record, version=stored.version)


def _digest(run: str) -> bytes:
    return hashlib.blake2b(run.encode(), digest_size=_DIGEST_SIZE).digest()


class Ledger:
    """Reads and changes one job's record.

    Changes raise `RegistryUnavailable` once the registry has been silent for `patience` s.
    """

    def __init__(self, registry: Registry, job: str, patience: float = 15.0) -> None:
        self._registry = registry
        self._job = job
        self._patience = patience
        self._forgotten_runs = RollingRecord(registry, _FORGOTTEN_RUNS)

    def read(self) -> JobRecord | None:
        stored = self._registry.get(_RECORDS + self._job)
        return stored and _decoded(self._job, stored)

    def has_ended(self, run: str, record: JobRecord | None) -> bool:
        """`may_delete`, also for a run that ended before any that the job's `record` names."""
        if record and run in (record.run, *record.displaced, *record.ended):
            return may_delete(run, record)
        return _digest(run) in self._forgotten_runs.read()

    def spec(self, record: JobRecord | None = None) -> bytes:
        """That of `record`'s run, or else of the present one."""
        stored = self._registry.get(self._spec_key(record or self.read()))
        if stored is None:
            raise self._unknown()
        return stored.value

    def store_spec(self, spec: bytes, record: JobRecord | None = None) -> None:
        def attempt() -> bool:
            stored = self._registry.get(key := self._spec_key(record or self.read()))
            if stored and stored.value == spec:
                return True
            return self._registry.swap(key, stored.version if stored else 0, spec)

        self._persist(attempt)

    def _spec_key(self, record: JobRecord | None) -> str:
        return _SPECS + (record.run if record and record.has_own_spec else self._job)

    def create(
        self,
        spec: bytes,
        after: str | None = None,
        overwrites: Sequence[str] = (),
        copies: int | None = None,
        resumed: JobRecord | None = None,
        restart: bool = False,
    ) -> JobRecord:
        """Store `spec` and mark the job running. An unfinished job keeps its epoch and its save.

        With `after`, a finished job starts afresh only if that is its run. Any other has finished
        since the caller looked, and is returned as it is. `spec` is that of the `resumed` run.
        """

        def start(record: JobRecord) -> JobRecord:
            if record.status == "done" and after not in (None, record.run):
                return record
            if not record.needs_state:  # the next epoch fences the earlier run's workers
                new = JobRecord(run, epoch=record.epoch + 1, ended=self._with_its_run(record))
                record = replace(new, follows_a_finish=record.status == "done")
            if record.run == run:
                record = replace(record, is_restarted=restart)
                if followed := " ".join(record.ended[-_FOLLOWED_RUNS:]):
                    self._registry.swap(finding_key(run, FOLLOWS), 0, followed.encode())
            replaced = sorted({*record.overwrites, *overwrites} - {record.run})
            record = replace(record, copies=copies or record.copies)
            return replace(record, status="running", message="", overwrites=replaced)

        run = f"{self._job}.{os.urandom(6).hex()}"
        self.store_spec(spec, JobRecord(run))
        if resumed and resumed.has_own_spec:
            self.store_spec(spec, resumed)
        return self._change(start, absent=JobRecord(run, self.forgotten_epoch()))

    def findings(self, run: str, only_alias: bool = False) -> dict[str, bytes]:
        """For a receipt. Only the alias can change during an epoch, when a command joins."""
        names = (ALIAS,) if only_alias else _FINDINGS
        stored = {name: self._registry.get(finding_key(run, name)) for name in names}
        return {name: found.value for name, found in stored.items() if found}

    def adopt(
        self, run: str, receipt: Receipt, epoch: int, seen: JobRecord | None, goes_on: bool = False
    ) -> JobRecord:
        """Take back a save that the registry has lost. `epoch` is the last that a disk has seen.

        `run` is `seen`'s own, or a later one, which then waits for its command. But a job that
        `goes_on` stays running, and is left alone if it has stopped. A specification that was
        stored for `run` becomes the job's.
        """

        def catch_up(record: JobRecord) -> JobRecord:
            if goes_on and record.status != "running":
                return record
            if record.run == run:
                if not (record.needs_state and receipt.is_newer_than(record.saved)):
                    return record
            elif seen and record.run == seen.run:
                ended = record.ended if record.needs_state else self._with_its_run(record)
                displaced = sorted({record.run, *record.displaced} - {run, *ended})
                record = replace(found, epoch=record.epoch, ended=ended, copies=record.copies)
                record = replace(record, displaced=displaced)
            else:
                return record
            later = max(record.epoch, receipt.saved.epoch, epoch) + 1
            # A restored record may be older than the command that asked for more.
            record = replace(
                record, copies=record.copies and max(record.copies, receipt.saved.copies)
            )
            return replace(record.without_team(later), saved=receipt.saved, saves=receipt.saves)

        found = JobRecord(run) if goes_on else JobRecord(run, status="failed", message=_LOST)
        found = replace(found, has_own_spec=bool(self._registry.get(_SPECS + run)))
        self.restore_findings(run, receipt)
        return self._change(catch_up, absent=None if seen else found)

    def take_back(self, seen: JobRecord, receipt: Receipt, epoch: int) -> JobRecord:
        """Make a save that the run went on without the last again, unless that has changed since.

        It gets the new epoch's number, so that its receipts are newer than any made meanwhile.
        `epoch` is the last that a disk has seen.
        """

        def go_back(record: JobRecord) -> JobRecord:
            is_as_seen = (record.run, record.epoch, record.saved) == (
                seen.run,
                seen.epoch,
                seen.saved,
            )
            if not (is_as_seen and record.needs_state):
                return record
            saved = replace(receipt.saved, epoch=max(record.epoch, epoch) + 1)
            if record.set_aside and record.set_aside.saved.iteration <= saved.iteration:
                record = replace(record, set_aside=None, set_aside_epochs=0)
            return replace(record.without_team(saved.epoch), saved=saved, saves=receipt.saves)

        self.restore_findings(seen.run, receipt)
        return self._change(go_back)

    def restore_findings(self, run: str, receipt: Receipt) -> None:
        for name, value in receipt.findings.items():
            self._registry.swap(finding_key(run, name), 0, value)

    def skip_to_epoch(self, run: str, epoch: int) -> JobRecord:
        """One that a restored registry has forgotten, so that its number is not used again."""

        def skip(record: JobRecord) -> JobRecord:
            is_behind = record.run == run and record.needs_state and record.epoch < epoch
            return record.without_team(epoch) if is_behind else record

        return self._change(skip)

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
            return replace(
                record, epoch=record.epoch + 1, team=stored, former_team=b"", raised_by=token
            )

        record = self._change(advance)
        if record.raised_by != token:
            return None
        iteration = record.saved.iteration if record.saved else None
        reached("recover.epoch_raised", run=record.run, epoch=record.epoch, iteration=iteration)
        return record

    def commit(self, run: str, saved: Saved, version: int | None = None) -> JobRecord:
        """Make `saved` the last save. Needs the current epoch, and never lowers the iteration.

        `version` is the record's from before the save's copies were counted.
        """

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
            if record.given_up and saved.manifest.pack == record.given_up:
                raise SaveDelayed(f"the save of iteration {saved.iteration} was given up")
            if version not in (None, record.version):
                raise RecordChanged("the job's record changed while its save was being committed")
            return replace(record, saved=saved, saves=sorted({*record.saves, saved.iteration}))

        return self._change(advance)

    def give_up(self, manifest: str = "") -> JobRecord:
        """Void any commit that is under way, and for good that of the save with this `manifest`.

        The result's last save is that one only if it had been committed already.
        """
        return self._change(
            lambda record: replace(record, given_up=manifest or record.given_up), force=True
        )

    def set_status(
        self, epoch: int | None, status: Status, message: str = "", run: str | None = None
    ) -> JobRecord:
        """A worker passes its epoch. A user passes None, which overrides all but `done`.

        With `run`, any other run is left as it is.
        """

        def update(record: JobRecord) -> JobRecord:
            if run not in (None, record.run):
                if epoch is not None:
                    raise Fenced(f"Job {self._job} has been started afresh")
                return record
            is_own = epoch in (None, record.epoch)
            if is_own and (record.status, record.message) == (status, message):
                return record
            if epoch is not None:
                self._require(record, epoch)
            elif record.status == "done":
                return record
            return replace(record, status=status, message=message)

        return self._change(update)

    def note_finished(self, run: str, epoch: int, last: int) -> JobRecord:
        """That epoch has made the volumes. But one after the `last` may be replacing them."""

        def update(record: JobRecord) -> JobRecord:
            is_due = record.run == run and record.needs_state and record.epoch <= last
            return replace(record, epoch=epoch, status="done", message="") if is_due else record

        return self._change(update)

    def interrupt(self, spec: bytes, message: str) -> None:
        """Stop a running job, unless its specification is no longer `spec`."""

        def update(record: JobRecord) -> JobRecord:
            if record.status != "running" or self.spec() != spec:
                return record
            return replace(record, status="interrupted", message=message)

        self._change(update)

    def mark_discarded(self, run: str | None = None, unless_saved: bool = False) -> JobRecord:
        """Give up a run's state, which allows every node to delete it.

        Only the user's own order to cancel the job may leave the run open.
        """

        def give_up(record: JobRecord) -> JobRecord:
            has_saved = record.saved or record.set_aside
            is_spared = run not in (None, record.run) or (unless_saved and has_saved)
            if is_spared or not record.needs_state:
                return record
            return replace(record, status="cancelled", saved=None, discarded=True)

        return self._change(give_up)

    def end_rivals(self, run: str, rivals: Set[str]) -> JobRecord:
        """Once `run` has ended, runs of its job that the registry has lost are of no use."""

        def end(record: JobRecord) -> JobRecord:
            if record.run != run or record.needs_state:
                return record
            return replace(record, ended=[*record.ended, *sorted(rivals - {run, *record.ended})])

        return self._change(end)

    def note_ended(self, record: JobRecord) -> None:
        """Before it is deleted. An old disk may return, and its run must not be taken for lost."""
        self._remember([*record.ended, *record.displaced, record.run])
        if record.epoch > self.forgotten_epoch():
            self._registry.post(_FORGOTTEN, b"%d" % record.epoch)

    def _with_its_run(self, record: JobRecord) -> list[str]:
        """The latest ended runs, now that the record's own has ended."""
        ended = [*dict.fromkeys([*record.ended, *record.displaced, record.run])]
        self._remember(ended[:-_ENDED_RUNS])
        return ended[-_ENDED_RUNS:]

    def _remember(self, ended: list[str]) -> None:
        def add(known: bytes) -> bytes:
            return known + b"".join(each for each in map(_digest, ended) if each not in known)

        if ended:
            self._forgotten_runs.change(add)

    def forgotten_epoch(self) -> int:
        def attempt() -> bool:
            found.append(int(self._registry.peek(_FORGOTTEN) or 0))
            return True

        found: list[int] = []
        self._persist(attempt)
        return found[-1]

    def delete(self) -> None:
        """Remove an ended job from the registry."""
        self._registry.delete(_RECORDS + self._job)
        self._registry.delete(_SPECS + self._job)  # with those of its runs

    def _require(self, record: JobRecord, epoch: int) -> None:
        if record.epoch != epoch:
            raise Fenced(f"Job {self._job} is in epoch {record.epoch}, not {epoch}")
        if record.status != "running":
            raise Fenced(f"Job {self._job} is {record.status}")

    def _change(
        self,
        change: Callable[[JobRecord], JobRecord],
        absent: JobRecord | None = None,
        force: bool = False,
    ) -> JobRecord:
        outcome: list[JobRecord] = []

        def attempt() -> bool:
            stored = self.read()
            before = stored or absent
            if before is None:
                raise self._unknown()
            after = change(before)
            if after == stored and not force:
                outcome.append(after)
                return True
            value = msgspec.json.encode(replace(after, version=0))
            _decoded(self._job, Record(0, value))  # or no later change could read it
            if not self._registry.swap(_RECORDS + self._job, before.version, value):
                return False
            outcome.append(replace(after, version=before.version + 1))
            return True

        self._persist(attempt)
        return outcome[-1]

    def _persist(self, attempt: Callable[[], bool]) -> None:
        deadline, race = awake() + self._patience, Race(f"job {self._job}")
        while True:
            try:
                if attempt():
                    return
                race.lost()
            except RegistryUnavailable:
                if awake() > deadline:
                    raise
                time.sleep(_RETRY_SECONDS)

    def _unknown(self) -> UnknownJob:
        return UnknownJob(f"This cluster has no job {self._job}")
