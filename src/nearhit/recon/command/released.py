"""Finding a job that nearhit 0.1.0 left unfinished, from the command that started it.

That version stored format 1, and took the middle column and the whole depth where this one examines
the scan. Its saves fit only its own geometry, so such a job goes on under its own id and problem.
"""

import math

import msgspec
from msgspec.structs import replace

from nearhit.lamino.geometry import default_slices
from nearhit.lamino.solver import margin
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import JobSpec, digest, read_spec
from nearhit.scans.mends import Mends
from nearhit.scans.scan import Scan
from nearhit.scans.slab import choose_slab
from nearhit.scans.volumes.spec import VolumeSpec

_WEIGHTING, _TOLERANCE = 0.5, 0.1  # its defaults


def fingerprint_of(
    job: str, stored: bytes, scan: Scan, options: Options, spec: JobSpec
) -> str | None:
    """The fingerprint from which this command made the job, or None if it is another's.

    That version mended nothing. `spec` is what the command would submit today.
    """
    old = read_spec(stored)
    outputs = [volume.path for volume in spec.volumes], [volume.format for volume in spec.volumes]
    if outputs[0] != [volume.path for volume in old.volumes]:
        return None
    if not _same_options(old, scan, options):
        return None
    problem = msgspec.json.decode(stored)["problem"]
    problem = {name: problem[name] for name in _PROBLEM}
    problem["geometry"] = {name: problem["geometry"][name] for name in _GEOMETRY}
    scan.fingerprint()  # first, so that the scan is read only once
    fingerprint = scan.mended(Mends()).fingerprint()
    return fingerprint if job == digest(*outputs, fingerprint, problem) else None


def has_false_layers(solved: JobSpec) -> bool:
    """Whether it has a slab whose density 0.2.0 or earlier spoilt, by too small a coarse volume."""
    g = solved.problem.geometry
    is_slab = g.nz < default_slices(g.height, math.degrees(g.tilt))
    return not solved.family and is_slab and margin.needs_wider_cells(g)


def lacks_tv(stored: JobSpec, asked: JobSpec) -> bool:
    """Whether 0.2.0 or earlier found neither noise nor a peak, of which TV is a multiple."""
    has_tv = any(asked.problem.tv_weights) and asked.survey.tv_noise > 0
    return has_tv and not stored.survey.tv_noise


def notices(solved: JobSpec) -> list[str]:
    """What an earlier release decided for a job that goes on, and this one would not."""
    if (asked := solved.request) is None:
        return [
            "nearhit 0.1.0 began this job, which goes on with that geometry, unchecked; "
            "--restart would examine the scan"
        ]
    if asked.slab or solved.unsliced or not (asked.checks and asked.tilt) or solved.problem.direct:
        return []
    return [
        f"an earlier release chose the {solved.problem.geometry.nz} slices that this job goes on "
        "with. The density depends on them, so give the true thickness as --slices N if it matters"
    ]


def repeated(spec: JobSpec, report: RunReport) -> list[str]:
    if not 0 < spec.inherited <= report.discarded:
        return []
    return [f"the {spec.inherited} iterations that an earlier release had saved were done again"]


def relabelled(
    old: tuple[VolumeSpec, ...], asked: tuple[VolumeSpec, ...]
) -> tuple[VolumeSpec, ...]:
    """Its volumes keep their shapes and parameters, which no examination will settle."""
    return tuple(
        replace(theirs, pixel_size=ours.pixel_size, overwrite=ours.overwrite)
        for theirs, ours in zip(old, asked, strict=True)
    )


_PROBLEM = ("geometry", "tv_weights", "iterations", "nonnegative", "tolerance")
_GEOMETRY = (
    "angles", "tilt", "height", "width", "axis", "n", "nz", "padded_height", "padded_width",
    "period", "weighting", "wide", "z_offset",
)  # fmt: skip
"""The fields that made its id, in their order."""


def _same_options(old: JobSpec, scan: Scan, options: Options) -> bool:
    problem, g, tilt = old.problem, old.problem.geometry, math.radians(options.lamino_angle)
    tolerance = _TOLERANCE if options.tolerance is None else options.tolerance
    depth = 2 * math.ceil(scan.height / math.cos(tilt) / 2)
    rows = options.lamino_start_row, options.lamino_end_row
    return (
        not options.rotation_axis_roll
        and options.reconstruction_type == "full"
        and (g.tilt, g.axis) == (tilt, scan.axis(options.rotation_axis))
        and (g.nz, g.z_offset) == choose_slab(depth, scan.source.bin_factor, options.slices, *rows)
        and g.weighting == (_WEIGHTING if options.weighting is None else options.weighting)
        and (problem.tv_weights, problem.iterations) == (options.tv_weight, options.iterations)
        and problem.nonnegative != options.allow_negative
        and problem.tolerance == (None if options.no_cache else tolerance)
    )
