"""What one node's disk holds of a job, whatever the registry says."""

import re
from pathlib import Path

from nearhit.state.disks.protocol import Holdings
from nearhit.state.disks.store import PackStore, names_in, runs_in
from nearhit.state.ledger import job_of

VOLUMES, PART_NOTES = "volumes", "parts"
"""The data folder's folders for `--out-on-nodes`."""
_PART = r"[^.].*_y\d{5,}(\.[^.]*)?"


def holdings(data_dir: Path, job: str) -> Holdings:
    stores = {run: PackStore(data_dir, run) for run in runs_in(data_dir) if job_of(run) == job}
    notes = (name for name in names_in(data_dir / PART_NOTES) if name.startswith(f"{job}."))
    folder = data_dir / VOLUMES / job
    return Holdings(
        receipts={run: store.receipts() for run, store in stores.items()},
        epoch=max((store.last_epoch() for store in stores.values()), default=0),
        parts=[str(folder / name) for name in names_in(folder) if re.fullmatch(_PART, name)],
        part_runs=sorted({".".join(name.split(".")[:2]) for name in notes}),
    )
