"""What one node's disk holds of a job, whatever the registry says."""

import os
import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from nearhit.errors import NearhitError
from nearhit.state.disks.protocol import Holdings
from nearhit.state.disks.store import PackStore, names_in, runs_in
from nearhit.state.ledger import job_of
from nearhit.state.packs import EXTENT_SIZE, PAGE, checksum, end_of_tiles
from nearhit.state.records import Manifest, Saved, Tile, decode

VOLUMES, PART_NOTES = "volumes", "parts"
"""The data folder's folders for `--out-on-nodes`."""
_PART = r".*_y\d{5,}(\.[^.]*)?"
_MANIFEST_START = b'{"iteration":'


def holdings(data_dir: Path, job: str) -> Holdings:
    runs = runs_in(data_dir)
    stores = {run: PackStore(data_dir, run) for run in runs if job_of(run) == job}
    found = (re.match(rf"({job}\.[^.]+)\.(\d+)", name) for name in names_in(data_dir / PART_NOTES))
    notes = [*filter(None, found)]
    receipts = {run: store.receipts() for run, store in stores.items()}
    return Holdings(
        receipts=receipts,
        manifests={run: _manifests(store) for run, store in stores.items()},
        hints={run: store.hints() for run, store in stores.items()},
        epoch=max((store.last_epoch() for store in stores.values()), default=0),
        parts=_parts_in(data_dir / VOLUMES / job),
        part_runs=dict(sorted((note[1], int(note[2])) for note in notes)),
        other_jobs=sorted({*map(job_of, runs)} - {job}),
        part_notes=_contents(data_dir / PART_NOTES / note.string for note in notes),
    )


def finished_parts(data_dir: Path) -> list[str]:
    """The paths of those of every job."""
    folder = data_dir / VOLUMES
    return [part for job in names_in(folder) for part in _parts_in(folder / job)]


def _parts_in(folder: Path) -> list[str]:
    return [str(folder / name) for name in names_in(folder) if re.fullmatch(_PART, name)]


def _contents(paths: Iterable[Path]) -> list[bytes]:
    found = []
    for path in paths:
        with suppress(OSError):
            found.append(path.read_bytes())
    return found


def _manifests(store: PackStore) -> list[Saved]:
    """Each is the only tile of its pack: JSON, and then zeros to the end of the page."""
    found = []
    for pack in store.packs_past_its_receipts():
        with suppress(OSError, NearhitError), open(store.folder / pack, "rb") as file:
            if os.pread(file.fileno(), len(_MANIFEST_START), PAGE) != _MANIFEST_START:
                continue
            content = file.read()
            stored = content[PAGE : end_of_tiles(content) or None].partition(b"\0")[0]
            manifest = decode(stored, Manifest, "A manifest")
            starts = range(0, len(stored), EXTENT_SIZE)
            sums = tuple(checksum(memoryview(stored)[start:][:EXTENT_SIZE]) for start in starts)
            tile = Tile("manifest", len(stored), pack, PAGE, sums).sealed()
            found.append(Saved(manifest.iteration, manifest.epoch, tile))
    return found
