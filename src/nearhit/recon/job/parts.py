"""The parts of an `--out-on-nodes` volume, and deleting those that ended epochs have left.

Before an epoch writes drafts on a node, it leaves a note of them in the node's `parts` folder. Only
when every node has its drafts whole does each note them as whole, and give them their names. The
job is recorded as done after that, so a finished part always has such a note. The node's agent
compares the notes with the job's record, also after it has been down or has hung.

An earlier run's part is only moved aside by then, since other nodes may never name theirs.
"""

import fcntl
import glob
import re
import time
from collections.abc import Iterator, Set
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from nearhit import waits
from nearhit.clock import awake
from nearhit.cluster.disk.files import create_once, draft, make_folder, sync_folder
from nearhit.cluster.registry.base import Registry
from nearhit.jobs.records import JobRecords
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.volumes import draft_files
from nearhit.scans.volumes.spec import doubtful_name
from nearhit.state.disks.holdings import PART_NOTES, VOLUMES
from nearhit.state.disks.protocol import Holdings
from nearhit.state.errors import DiskFailed, Fenced
from nearhit.state.ledger import Ledger, job_of, may_delete_drafts, may_delete_parts
from nearhit.state.records import JobRecord

LOCK_SECONDS = 60.0
_REPLACED = ".replaced-by-"


class _Note(msgspec.Struct, frozen=True):
    run: str
    epoch: int
    names: list[str]
    whole: bool = True
    """Up to 0.2.0 notes didn't say, so their parts may be a finished volume's."""
    kept: bool = False
    """Whether the user may have been told of them without the registry."""
    report: bytes = b""
    """Their epoch's, once all of its nodes keep their parts."""
    rows: tuple[int, int] = (0, 0)
    """How many they hold, and how many the volume has. Noted once they have their names."""
    pixel_size: float | None = None
    """As they have it. A later command may ask for another."""
    was_done: bool = False
    """Whether the registry has said that their epoch finished the job."""
    iterations: int = 0
    """As they are labelled. A job's length can change while it runs."""


def _notes_on(disks: dict[str, Holdings], run: str, epoch: int) -> Iterator[_Note]:
    stored = (each for held in disks.values() for each in held.part_notes)
    notes = (msgspec.json.decode(each, type=_Note) for each in stored)
    return (note for note in notes if (note.run, note.epoch) == (run, epoch))


def were_done(disks: dict[str, Holdings], run: str, epoch: int, pixel_size: float | None) -> bool:
    return any(n.was_done and n.pixel_size == pixel_size for n in _notes_on(disks, run, epoch))


def iterations_of(disks: dict[str, Holdings], run: str, epoch: int) -> int | None:
    return max((note.iterations for note in _notes_on(disks, run, epoch)), default=0) or None


def of_whole_volume(disks: dict[str, Holdings], run: str, epoch: int) -> list[str]:
    """The `NODE:PATH` of each part that this epoch has named, if they hold all the rows."""
    paths, counts = [], []
    for node, held in disks.items():
        for note in (msgspec.json.decode(each, type=_Note) for each in held.part_notes):
            present = [f"{node}:{path}" for path in held.parts if Path(path).name in note.names]
            if (note.run, note.epoch, len(note.names)) == (run, epoch, len(present)):
                paths += present
                counts.append(note.rows)
    is_whole = 0 < sum(own for own, _ in counts) == max(total for _, total in counts)
    return sorted(paths, key=lambda path: Path(path).name) if is_whole else []


@waits.on(waits.PEER)
class Parts:
    """Those on one node. Its worker and its agent each have one of these."""

    def __init__(self, data_dir: str) -> None:
        self._volumes, self._notes = Path(data_dir, VOLUMES), Path(data_dir, PART_NOTES)
        self._judged: set[Path] = set()

    def folder(self, job: str) -> Path:
        return self._volumes / job

    def declare(self, run: str, epoch: int) -> None:
        """This epoch is about to write drafts. Those of the run's earlier epochs are deleted."""
        make_folder(self._notes)
        with self._locked():
            for path, note in self._read().items():
                if note.run == run and not note.whole:
                    self._delete(path)
            content = msgspec.json.encode(_Note(run, epoch, [], whole=False))
            create_once(self._draft_note(run, epoch), content)

    @contextmanager
    def naming(
        self,
        run: str,
        epoch: int,
        names: list[str],
        rows: tuple[int, int] = (0, 0),
        pixel_size: float | None = None,
        iterations: int = 0,
    ) -> Iterator[None]:
        """For the block in which this epoch's drafts take these names."""
        with self._locked():
            path, note = self._notes / f"{run}.{epoch}.json", _Note(run, epoch, names)
            notes = self._read().values()
            own = {name for each in notes if each.run == run for name in each.names}
            create_once(path, msgspec.json.encode(note))
            for name in {name for each in notes for name in each.names}.intersection(names) - own:
                with suppress(FileNotFoundError):
                    (self.folder(job_of(run)) / name).rename(self._aside(name, run))
            yield
            with suppress(OSError):  # only a restored registry needs it
                labelled = replace(note, rows=rows, pixel_size=pixel_size, iterations=iterations)
                self._rewrite(path, labelled)
            self._delete(self._draft_note(run, epoch))

    def keep(self, run: str, epoch: int, report: bytes) -> None:
        """From now on, only a run that the user asks to overwrite them deletes these parts."""
        with self._locked():
            if not (note := self._read().get(path := self._notes / f"{run}.{epoch}.json")):
                raise Fenced(f"The parts of epoch {epoch} have been replaced")
            self._rewrite(path, replace(note, kept=True, report=report))

    def _rewrite(self, path: Path, note: _Note) -> None:
        with draft(self._notes, msgspec.json.encode(note), durable=True) as source:
            source.replace(path)
        sync_folder(self._notes)

    def reports(self, run: str) -> dict[int, bytes]:
        """By epoch."""
        notes = self._read().values()
        return {note.epoch: note.report for note in notes if note.run == run and note.report}

    def sweep(self, registry: Registry, again: bool) -> None:
        """Delete the drafts of ended epochs, and parts that a finished volume has replaced.

        Those of a job that has ended are looked at only once, unless `again`.
        """
        self._judged = set() if again else self._judged
        for path, note in self._read().items():
            if path in self._judged:
                continue
            record = Ledger(registry, job := job_of(note.run)).read()
            may_delete = may_delete_parts if note.whole else may_delete_drafts
            is_kept = note.kept and record and record.run == note.run
            if record and may_delete(note.run, note.epoch, record) and not is_kept:
                if spared := _outlasting_a_doubt(registry, note, record):
                    self._judged.add(path)
                with self._locked():
                    if self._read().get(path) == note:  # or it is kept by now
                        self._delete(path, spared)
            elif not record and not any(self.folder(job).glob("*")):
                path.unlink(missing_ok=True)  # the user has taken the parts away
            elif not record or record.status != "running":
                self._judged.add(path)
                if record and record.status == "done":
                    self._note_done(path, note, record)
                elif record and record.discarded and record.run == note.run:
                    self._put_back(path)

    def _aside(self, name: str, run: str) -> Path:
        """Where an earlier part waits while this run is unfinished."""
        return self.folder(job_of(run)) / f".{name}{_REPLACED}{run}"

    def _put_back(self, path: Path) -> None:
        """The earlier parts whose names a cancelled run had taken."""
        with self._locked():
            if not (note := self._read().get(path)) or note.kept:
                return
            for name in note.names:
                if (aside := self._aside(name, note.run)).exists():
                    draft_files.delete(aside.parent, part := aside.with_name(name))
                    aside.rename(part)
                    sync_folder(aside.parent)

    def _note_done(self, path: Path, note: _Note, record: JobRecord) -> None:
        if (note.run, note.epoch) == (record.run, record.epoch) and not note.was_done:
            with suppress(OSError), self._locked():  # only a restored registry needs it
                if self._read().get(path) == note:
                    self._rewrite(path, replace(note, was_done=True))

    def _draft_note(self, run: str, epoch: int) -> Path:
        return self._notes / f"{run}.{epoch}.drafts.json"

    def _delete(self, path: Path, spared: Set[str] = frozenset()) -> None:
        """A note and what it names, but no name or draft that another note still claims."""
        from nearhit.scans.volumes.staging import abandon_all  # large, and seldom needed

        notes = self._read()
        if not (note := notes.pop(path, None)):
            return
        job = job_of(note.run)
        others = [other for other in notes.values() if job_of(other.run) == job]
        if not any(other.run == note.run and not other.whole for other in others):
            abandon_all(self.folder(job), note.run)
        for name in set(note.names).difference(spared, *(other.names for other in others)):
            draft_files.delete(self.folder(job), self.folder(job) / name)
        for name in set(note.names) - spared:
            for aside in self.folder(job).glob(f".{glob.escape(name)}{_REPLACED}*"):
                draft_files.delete(aside.parent, aside)
        if spared:
            return
        if not others:
            with suppress(OSError):
                self.folder(job).rmdir()
        path.unlink()

    def _read(self) -> dict[Path, _Note]:
        notes = {}
        for path in self._notes.glob("*.json"):
            with suppress(FileNotFoundError):
                notes[path] = msgspec.json.decode(path.read_bytes(), type=_Note)
        return notes

    @contextmanager
    def _locked(self) -> Iterator[None]:
        """Or the agent could delete a part just after a later epoch had taken its name."""
        with open(self._notes / "lock", "ab") as file:
            deadline = awake() + LOCK_SECONDS
            while not _try_locking(file.fileno()):
                if awake() > deadline:
                    raise DiskFailed(
                        f"another of this node's processes has held {file.name} for "
                        f"{LOCK_SECONDS:.0f} s; it may be paused, or its disk may have stalled"
                    )
                time.sleep(0.01)
            yield


def _outlasting_a_doubt(registry: Registry, note: _Note, record: JobRecord) -> set[str]:
    """The names of an earlier run's parts whose successors are doubtful."""
    if note.run == record.run or not note.names:
        return set()
    report = JobRecords(registry, job_of(record.run)).report(record, RunReport).peek()
    doubted = {_whole_name(part) for part in (report.doubts if report else ())}
    return {name for name in note.names if doubtful_name(Path(_whole_name(name))) in doubted}


def _whole_name(part: str) -> str:
    return re.sub(r"_y\d{5,}(?=(\.[^.]*)?$)", "", Path(part).name)


def _try_locking(file: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False
