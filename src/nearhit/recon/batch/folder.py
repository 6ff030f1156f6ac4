"""What batches record in their output folder, under `.nearhit-batch`.

    names.json   the scan that each name belongs to
    JOB          a digest of the scan's content and the options that this job was made from

Both are written before a job begins, and a volume names its job. So no crash leaves a volume whose
origin is unknown.
"""

import os
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path

import msgspec

from nearhit import outputs, waits
from nearhit.cluster import data_folder
from nearhit.cluster.disk import files, nfs
from nearhit.errors import NearhitError

_LONGEST_NAME = 180  # bytes, which leaves room for a weight, a mark and suffixes
_ADDED_TO_NAMES = re.compile(r"(_tv\d+[.e][\de+-]+|\.doubtful(-\d+)?)$", re.IGNORECASE)
"""A name that ended so could be that of another scan's sweep, or of its doubtful volume."""


class _Owner(msgspec.Struct, frozen=True):
    """A scan. Its path from the output folder still finds it if both are moved together."""

    absolute: str
    relative: str


@waits.on(waits.VOLUME)
class OutputFolder:
    """Several batches may share one, also at the same time."""

    def __init__(self, path: Path) -> None:
        self.path, self._records = path, path / ".nearhit-batch"

    def claim_names(self, scans: list[Path]) -> dict[Path, str]:
        """A name for each scan's outputs. It keeps that name, and no other scan ever gets it."""
        busy = f"another batch has been choosing names in {self.path} for a minute"
        with self._explained():
            files.make_folder(self._records)
            with data_folder.lock(self._records / "lock", busy, patience=60.0):
                owners = self._read_owners()
                names = self._choose_names(scans, owners)
                claimed = {name: self._owner(scan) for scan, name in names.items()}
                if owners | claimed != owners:
                    self._write("names.json", msgspec.json.encode(owners | claimed))
        return names

    def without_outputs(self, paths: list[Path]) -> list[Path]:
        """On a rerun, a pattern such as `data/*/*.h5` may match this folder or its volumes too."""
        with self._explained():
            names = self._read_owners() if self._records.is_dir() else {}
        starts = tuple(f"{self.path / name}{mark}" for name in names for mark in (".", "_tv"))
        others = (path for path in paths if os.path.realpath(path) != str(self.path))
        return [path for path in others if not str(path).startswith(starts)]

    def note_request(self, job: str, request: str) -> None:
        if self.request_of(job) != request:
            with self._explained():
                self._write(job, request.encode())

    def request_of(self, job: str) -> str | None:
        with self._explained():
            path = self._records / job
            return path.read_text(errors="replace") if job.isalnum() and path.exists() else None

    def _choose_names(self, scans: list[Path], owners: dict[str, _Owner]) -> dict[Path, str]:
        names: dict[Path, str] = {}
        for way in _Owner.__struct_fields__:
            given = set(names.values())
            free = {getattr(o, way): name for name, o in owners.items() if name not in given}
            for scan in scans:
                if scan not in names and (name := free.get(getattr(self._owner(scan), way))):
                    names[scan] = name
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

    def _owner(self, scan: Path) -> _Owner:
        return _Owner(str(scan), os.path.relpath(scan, self.path))

    def _read_owners(self) -> dict[str, _Owner]:
        nfs.refresh(self._records)
        if not (path := self._records / "names.json").exists():
            return {}
        try:
            return msgspec.json.decode(path.read_bytes(), type=dict[str, _Owner])
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise NearhitError(
                f"{path} is damaged; remove it, or choose another --out-dir"
            ) from None

    def _write(self, name: str, content: bytes) -> None:
        files.make_folder(self._records)
        with files.draft(self._records, content, durable=True) as draft:
            draft.replace(self._records / name)
        files.sync_folder(self._records)

    @contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise NearhitError(
                f"cannot use --out-dir {self.path}: {outputs.cause(error)}"
            ) from None


def _names_for(scan: Path) -> list[str]:
    """For `/data/a/scan.h5`: `scan`, `a_scan` and `data_a_scan`."""
    parts = [*scan.parent.parts[1:], scan.name if os.path.isdir(scan) else scan.stem]
    names = ("_".join(parts[start:]) or "scan" for start in reversed(range(len(parts))))
    names = (_ADDED_TO_NAMES.sub(r"\1_", name) for name in names)
    return [name.encode()[-_LONGEST_NAME:].decode(errors="ignore") for name in names]
