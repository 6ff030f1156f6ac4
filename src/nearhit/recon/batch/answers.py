"""Whether answers that were added to a batch would leave a finished scan's volume as it is.

One scan's question is answered for all of them, and the answer is part of each job's identity.
"""

import time
from collections.abc import Iterator, Mapping
from itertools import product
from typing import Any

from msgspec.structs import replace

from nearhit.errors import NearhitError
from nearhit.recon.command.new_job import Laps, NewJob
from nearhit.recon.job.options import Options
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import Identity, Initial
from nearhit.scans.corrections import Corrections
from nearhit.scans.exclusions import NO_MASK
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource

_OF_THE_SCAN = ("beam", "air", "phase_sign", "dead_blocks")
"""A volume is labelled with them as they were given, and only screening reads them."""
_OF_THE_GEOMETRY = ("rotation_axis", "rotation_axis_roll")
"""A volume is labelled with the values that were used, whether they were given or found."""


def as_labelled(
    labels: Mapping[str, Any], source: ScanSource, options: Options
) -> tuple[ScanSource, Options]:
    """The same request with the answers that a volume was made with."""
    names = *_OF_THE_SCAN, *["mask"] * (source.mask in (None, NO_MASK))
    source = replace(source, **{name: labels.get(name) for name in names})
    return source, replace(options, sample_width=labels.get("sample_width"))


def leaving_open(labels: Mapping[str, Any], options: Options) -> Iterator[Options]:
    """These options, and the same without an axis or a roll that the nodes may have found."""
    names = [name for name in _OF_THE_GEOMETRY if getattr(options, name) == labels.get(name)]
    for values in product(*({getattr(options, name), None} for name in names)):
        yield replace(options, **dict(zip(names, values, strict=True)))


def decide_alike(
    first: tuple[Scan, Options], second: tuple[Scan, Options], initial: Initial | None
) -> bool:
    """Screens the scan for both, and compares all that the nodes would be told."""
    try:
        return _decisions(*first, initial) == _decisions(*second, initial)
    except NearhitError:
        return False


def _decisions(scan: Scan, options: Options, initial: Initial | None) -> tuple[object, ...]:
    spec = NewJob(scan, ScanStamp(scan), options, Laps(time.monotonic()), initial).make()
    corrections = replace(spec.source.corrections or Corrections(), notes=())
    fits_beam = spec.source.beam == "changing" and bool(corrections.level_views)
    source = replace(spec.source, corrections=corrections, mask=None, **dict.fromkeys(_OF_THE_SCAN))
    volumes = tuple(replace(volume, parameters={}) for volume in spec.volumes)
    identity = Identity({}, spec.identity.scan)
    return fits_beam, replace(spec, source=source, volumes=volumes, identity=identity, notices=())
