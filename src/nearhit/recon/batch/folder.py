"""What batches record in their output folder, under `.nearhit-batch`.

    names.json   the scan that each name belongs to
    JOB          a digest of the scan's content and the options that this job was made from
    JOB-DIGEST   another such request, whose answers change nothing for that job's scan

The first two are written before a job begins, and a volume names its job. So no crash leaves a
volume whose origin is unknown.
"""

import os
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from itertools import count
from operator import attrgetter
from pathlib import Path

import msgspec

from nearhit import outputs, ownership, waits
from nearhit.cluster import cluster_folder, data_folder
from nearhit.cluster.disk import files, nfs
from nearhit.errors import NearhitError
from nearhit.recon.batch.owner import Owner

_LONGEST_NAME = 180  # bytes, which leaves room for a weight, a mark and suffixes
_ADDED_TO_NAMES = re.compile(r"(_tv\d+[.e][\de+-]+|\.doubtful(-\d+)?)$", re.IGNORECASE)
"""A name that ended so could be that of another scan's sweep, or of its doubtful volume."""
_ENDING = re.compile(
    r"((_tv[\d.e+-]+)?(\.doubtful(-\d+)?)?\.(h5|tiff|zarr))?(\.work|\.json|\.shifts\.txt)?"
)
"""What follows a scan's name in those of its outputs."""
_MARKS_OF_FOLDERS = ("parameters.json", ".zattrs", cluster_folder.MARKER)


@waits.on(waits.VOLUME)
class OutputFolder:
    """Several batches may share one, also at the same time.

    `was_made_from` says whether the volume of a name is a scan's, for records without a digest.
    """

    def __init__(
        self, path: Path, was_made_from: Callable[[str, Path], bool] = lambda *_: False
    ) -> None:
        self._was_made_from = was_made_from
        self.path, self._records = path, path / ".nearhit-batch"

    def claim_names(self, scans: list[Path]) -> dict[Path, str]:
        """A name for each scan's outputs. It keeps that name, and no other scan ever gets it."""
        busy = f"another batch has been choosing names in {self.path} for a minute"
        given = {scan: Owner.of(scan, self.path) for scan in scans}
        with self._explained():
            self._make_records()
            with data_folder.lock(self._records / "lock", busy, patience=60.0):
                owners = self._read_owners()
                names = self._choose_names(given, owners)
                claimed = {name: given[scan] for scan, name in names.items()}
                if owners | claimed != owners:
                    self._write("names.json", msgspec.json.encode(owners | claimed))
        return names

    def without_outputs(self, paths: list[Path]) -> list[Path]:
        """On a rerun, a pattern such as `data/*/*.h5` may match this folder or its volumes too."""
        with self._explained():
            names = self._read_owners() if self._records.is_dir() else {}
            return [
                path
                for path in paths
                if not self._is_output(path, names)
                and (os.path.realpath(path) != str(self.path) or self._holds_frames(names))
            ]

    def note_request(self, job: str, request: str) -> None:
        if self.request_of(job) != request:
            with self._explained():
                self._write(job, request.encode())

    def note_alike(self, job: str, request: str) -> None:
        with self._explained():
            if job.isalnum():
                self._write(f"{job}-{request}", b"")

    def is_alike(self, job: str, request: str) -> bool:
        return job.isalnum() and os.path.exists(self._records / f"{job}-{request}")

    def request_of(self, job: str) -> str | None:
        with self._explained():
            path = self._records / job
            return path.read_text(errors="replace") if job.isalnum() and path.exists() else None

    def _choose_names(self, scans: dict[Path, Owner], owners: dict[str, Owner]) -> dict[Path, str]:
        names: dict[Path, str] = {}
        for way in ("absolute", "relative"), ("relative",), ("absolute",), ("sample",):
            given, place = set(names.values()), attrgetter(*way)
            free = defaultdict(list)
            for name in (name for name in owners if name not in given):
                free[place(owners[name])].append(name)
            for scan, now in scans.items():
                for name in free[place(now)]:
                    is_free = scan not in names and name not in given
                    if is_free and self._is_owner(name, owners[name], now):
                        names[scan] = name
                        given.add(name)
        # Some file systems ignore case. A name that would suit several scans goes to none.
        taken = {name.casefold() for name in owners}
        wanted = {scan: _names_for(scan) for scan in scans if scan not in names}
        uses = Counter(name.casefold() for each in wanted.values() for name in set(each))
        for scan, choices in wanted.items():
            own = (n for n in choices if uses[n.casefold()] == 1 and n.casefold() not in taken)
            numbered = (f"{choices[0]}-{number}" for number in count(1))
            names[scan] = next(own, "") or next(n for n in numbered if n.casefold() not in taken)
            taken.add(names[scan].casefold())
        return names

    def _is_owner(self, name: str, recorded: Owner, now: Owner) -> bool:
        if recorded.absolute != now.absolute and recorded.relative != now.relative:
            may_be = recorded.may_have_moved_to(now, self.path)
            return may_be and self._was_made_from(name, Path(now.absolute))
        if recorded.is_now(now, self.path):
            return True
        return not recorded.sample and self._was_made_from(name, Path(now.absolute))

    def _is_output(self, path: Path, names: Collection[str]) -> bool:
        """Or a part of one."""
        if self.path not in path.parents:
            return False
        entry = self.path / path.relative_to(self.path).parts[0]
        endings = (entry.name.removeprefix(name) for name in names if entry.name.startswith(name))
        if not any(ending and _ENDING.fullmatch(ending) for ending in endings):
            return False
        if entry.is_dir():
            return any((entry / mark).exists() for mark in _MARKS_OF_FOLDERS)
        return entry.suffix != ".h5" or (entry.is_file() and outputs.is_a(entry, "h5 volume"))

    def _holds_frames(self, names: Collection[str]) -> bool:
        found = (path for depth in ("*", "*/*") for path in self.path.glob(depth))
        frames = (path for path in found if path.suffix.lower() in (".tif", ".tiff"))
        return any(path.is_file() and not self._is_output(path, names) for path in frames)

    def _read_owners(self) -> dict[str, Owner]:
        nfs.refresh(self._records)
        if not (path := self._records / "names.json").exists():
            return {}
        try:
            return msgspec.json.decode(path.read_bytes(), type=dict[str, Owner])
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise NearhitError(f"{path} is damaged; remove it, or choose another folder") from None

    def _make_records(self) -> None:
        """They say which volumes may be skipped, so no other user's are trusted."""
        files.make_folder(self._records)
        ownership.check_folder(
            self._records, "choose another folder for the volumes", is_for_outputs=True
        )

    def _write(self, name: str, content: bytes) -> None:
        self._make_records()
        with files.draft(self._records, content, durable=True) as draft:
            draft.replace(self._records / name)
        files.sync_folder(self._records)

    @contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise NearhitError(
                f"cannot keep volumes in {self.path}: {outputs.cause(error)}"
            ) from None


def _names_for(scan: Path) -> list[str]:
    """For `/data/a/scan.h5`: `scan`, `a_scan` and `data_a_scan`."""
    parts = [*scan.parent.parts[1:], scan.name if os.path.isdir(scan) else scan.stem]
    names = ("_".join(parts[start:]) or "scan" for start in reversed(range(len(parts))))
    names = (_ADDED_TO_NAMES.sub(r"\1_", name) for name in names)
    return [name.encode()[-_LONGEST_NAME:].decode(errors="ignore") for name in names]
