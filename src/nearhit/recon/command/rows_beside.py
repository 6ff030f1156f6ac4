"""The rows beside a small scan's chosen ones, which a filter or a shift draws on.

They are a label of the volume, since stored jobs and batches are known by ids that lack them.
"""

import dataclasses
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from nearhit.recon.job.spec import JobSpec, digest
from nearhit.scans.corrections import Corrections
from nearhit.scans.scan import Scan

_LABEL = "rows_beside"


def labelled(spec: JobSpec, scan: Scan) -> JobSpec:
    """A large scan's are among its `ReadFrames`."""
    corrections = scan.source.corrections or Corrections()
    reach = corrections.spare_rows
    if scan.is_large or not (reach or corrections.phase_length):
        return spec
    label = {_LABEL: [reach, _digest(scan, reach)]}
    volumes = (replace(each, parameters=each.parameters | label) for each in spec.volumes)
    return replace(spec, volumes=tuple(volumes))


def differ(labels: Mapping[str, object], scan: Scan) -> bool:
    label = msgspec.convert(labels.get(_LABEL), tuple[int, str] | None)
    return bool(label and label[1] != _digest(scan, label[0]))


def _digest(scan: Scan, reach: int) -> str:
    """Shifts have `reach` more rows read. Empty if the chosen ones are all that is read."""
    raw = scan.with_corrections(Corrections(followed=(reach,)))
    if raw.rows_read == raw.projections.rows:
        return ""
    stacks = filter(None, (raw.projections, raw.flats, raw.darks))
    return digest([dataclasses.replace(each, rows=raw.rows_read).digest() for each in stacks])
