"""The parts of an `--out-on-nodes` volume, and deleting those that no finished job has listed.

Before an epoch writes parts on a node, it leaves a note of them in the node's `parts` folder. The
node's agent compares the notes with the job's record, also after it has been down or has hung.
"""

import fcntl
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from nearhit.cluster.disk.files import create_once, make_folder
from nearhit.cluster.registry.base import Registry
from nearhit.state.ledger import Ledger, job_of


class _Note(msgspec.Struct, frozen=True):
    run: str
    epoch: int
    names: list[str]


class Parts:
    """Those on one node. Its worker and its agent each have one of these."""

    def __init__(self, data_dir: str) -> None:
        self._volumes, self._notes = Path(data_dir, "volumes"), Path(data_dir, "parts")
        self._judged: set[Path] = set()

    def folder(self, job: str) -> Path:
        return self._volumes / job

    def declare(self, run: str, epoch: int, names: list[str]) -> None:
        """This epoch is about to write these. What the run's earlier epochs wrote is deleted."""
        if not names and not self._notes.exists():
            return
        make_folder(self._notes)
        with self._locked():
            for path, note in self._read().items():
                if note.run == run and note.epoch < epoch:
                    self._delete(path)
            if names:
                content = msgspec.json.encode(_Note(run, epoch, names))
                create_once(self._notes / f"{run}.{epoch}.json", content)

    def sweep(self, registry: Registry, again: bool) -> None:
        """Delete the parts of ended epochs, and of a run that a later one has replaced.

        Finished parts are looked at only once, unless `again`.
        """
        self._judged = set() if again else self._judged
        for path, note in self._read().items():
            if path in self._judged:
                continue
            record = Ledger(registry, job_of(note.run)).read()
            if record is None:  # it ended long ago, and its parts are the user's
                path.unlink(missing_ok=True)
                continue
            if record.run == note.run:
                obsolete = record.epoch > note.epoch or record.status not in ("running", "done")
            else:
                obsolete = record.status == "done" and record.epoch > note.epoch
            if obsolete:
                with self._locked():
                    self._delete(path)
            elif record.status != "running":
                self._judged.add(path)

    def _delete(self, path: Path) -> None:
        """A note, and the parts that it names, unless a later epoch has taken their names."""
        from nearhit.scans.volumes.staging import abandon_all  # large, and seldom needed

        notes = self._read()
        if not (note := notes.get(path)):
            return
        job = job_of(note.run)
        later = [n for n in notes.values() if job_of(n.run) == job and n.epoch > note.epoch]
        abandon_all(self.folder(job), note.run)
        for name in set(note.names).difference(*(each.names for each in later)):
            shutil.rmtree(part := self.folder(job) / name, ignore_errors=True)
            part.unlink(missing_ok=True)
        if not later:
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
            fcntl.flock(file, fcntl.LOCK_EX)
            yield
