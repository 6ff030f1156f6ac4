"""Opening a stored job of any format.

| Format | Written by | How it differs from today's |
|---|---|---|
| 1 | 0.1.0 | No request and no identity: see `old_ids.py` |
| 2 | 0.2.0 and 0.3.0 | No identity |
| 3 | 0.4.0 | Only fields that have defaults |
| 4 | 0.5.0 | The same |
| 5 | 0.6.0 | The same |

A job of an earlier format can be listed, cancelled and recognised, but it runs only once a command
has stored it as `convert.py` gives it.
"""

import math
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from nearhit.cluster.registry.base import Registry
from nearhit.errors import NearhitError
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.scans.volumes.spec import SaveFormat
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger

WITH_IDENTITY = 3
"""From this format on, a job is recognised as today's are."""
HELD = "an earlier release began this job, so it waits until its command is run again"


def stored_outputs(stored: JobSpec, options: Options) -> list[tuple[str, SaveFormat]]:
    """As today's commands name them. Up to 0.4.0, a sweep of `cell_3.2V` had `cell_3_tv1.0.2V`."""
    out, pairs = Path(options.out), zip(options.tv_weight, options.outputs, strict=True)
    names = {f"{out.stem}_tv{weight!r}{out.suffix}": now.name for weight, now in pairs}
    names = names if len(names) > 1 else {}
    paths = ((Path(volume.path), volume.format) for volume in stored.volumes)
    return [(str(path.parent / names.get(path.name, path.name)), kind) for path, kind in paths]


def read_spec(stored: bytes) -> JobSpec:
    """Of any format, which it keeps. One of format 1 or 2 has an empty `identity`."""
    fields = msgspec.json.decode(stored)
    if "kind" in fields:
        raise UnknownJob(f"the job is no reconstruction, but of the kind {fields['kind']}")
    if fields["format"] > FORMAT:
        raise NearhitError(
            f"the job was stored by nearhit {fields.get('release')} in format {fields['format']}, "
            "which needs a newer nearhit"
        )
    if fields["format"] < WITH_IDENTITY:
        g = fields["problem"]["geometry"]
        as_solved = {"tilt": math.degrees(g["tilt"]), "axis": g["axis"], "roll": 0.0}
        as_solved |= {"slab": (g["nz"], g["z_offset"]), "checks": False, "columns": (0.0, 1.0)}
        fields["request"] = fields.get("request") or as_solved
        fields["identity"] = {"options": {}, "scan": {}}
        later = "0.3.0" if fields.get("family") else "0.2.0 or earlier"
        fields["release"] = "0.1.0" if fields["format"] == 1 else later
    return msgspec.convert(fields, JobSpec)


def is_of_another_release(spec: JobSpec) -> bool:
    from importlib.metadata import version  # it would delay every worker's start

    return spec.is_converted or spec.release != version("nearhit")


def is_due(registry: Registry, job: str) -> bool:
    with suppress(UnknownJob):
        return read_spec(Ledger(registry, job).spec()).format < FORMAT
    return False


def hold(registry: Registry, job: str) -> bool:
    """Stop an unfinished job that is still to be migrated. Returns whether it is one.

    A command calls this before it stores the new specification, so that a worker that has read the
    old one can't stop the job afterwards.
    """
    ledger = Ledger(registry, job)
    if not (record := ledger.read()) or not record.needs_state:
        return False
    if read_spec(stored := ledger.spec()).format == FORMAT:
        return False
    ledger.interrupt(stored, HELD)
    return True


def is_unasked_approximation(labels: Mapping[str, object]) -> bool:
    """Whether 0.4.0 approximated this volume's region, which it did without a notice."""
    return bool(labels.get("coarse_voxel")) and "release" not in labels
