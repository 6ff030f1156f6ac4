"""The job that follows from a scan and the user's options."""

import msgspec
import numpy as np

from nearhit.cache.gates import DEFAULT_TOLERANCE
from nearhit.errors import NearhitError
from nearhit.lamino import survey
from nearhit.lamino.geometry import make_geometry
from nearhit.recon.options import Options
from nearhit.recon.partition import tile_count
from nearhit.recon.spec import JobSpec, Problem, digest, stamp
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare import Preparer
from nearhit.scans.scan import Scan
from nearhit.scans.slab import choose_slab
from nearhit.scans.source import ScanSource
from nearhit.scans.volume_spec import VolumeSpec, format_for


def make_job(source: ScanSource, scan: Scan, options: Options) -> tuple[str, JobSpec]:
    """The job's id and its specification."""
    scan_stamp = stamp(source)
    axis = scan.axis(options.rotation_axis)
    shape = (scan.angles, options.lamino_angle, scan.height, scan.width, axis)
    nz, z_offset = choose_slab(
        make_geometry(*shape).nz,
        source.bin_factor,
        options.slices,
        options.lamino_start_row,
        options.lamino_end_row,
    )
    chosen = _spread_over(len(scan.angles), survey.SURVEY_FRAMES)
    preparer = Preparer(source, scan.references())
    frames = in_threads(lambda i: preparer.prepare(scan.read_raw(i, i + 1), i)[0], chosen)
    sample = np.concatenate(list(frames))
    found = survey.survey(sample, options.lamino_angle)
    weighting = survey.DEFAULT_WEIGHTING if options.weighting is None else options.weighting
    tolerance = DEFAULT_TOLERANCE if options.tolerance is None else options.tolerance
    geometry = make_geometry(*shape, nz, weighting, found.grid, z_offset)
    problem = Problem(
        geometry,
        options.tv_weight,
        options.iterations,
        not options.allow_negative,
        None if options.no_cache else tolerance,
    )
    formats = [format_for(str(path), options.save_format) for path in options.outputs]
    if options.out.endswith("/") and "h5" in formats:
        raise NearhitError(
            f"--out {options.out} names a folder; add a file name such as volume.h5, "
            "or pass --save-format tiff or zarr"
        )
    # The survey is left out: its last digits may differ between machines.
    job = digest(list(map(str, options.outputs)), formats, scan.fingerprint(), problem)
    parameters = {
        "job": job,
        "lamino_angle": options.lamino_angle,
        "rotation_axis": options.rotation_axis,
        "slices": nz,
        "z_offset": z_offset,
        "grid": geometry.n,
        "iterations": options.iterations,
        "weighting": weighting,
        "allow_negative": options.allow_negative,
        "tolerance": problem.tolerance,
    } | {
        name: value
        for name, value in msgspec.structs.asdict(source).items()
        if value is not None and value not in source.files
    }
    size = geometry.crop.stop - geometry.crop.start
    volumes = tuple(
        VolumeSpec(
            str(path),
            kind,
            (nz, size, size),
            scan.pixel_size,
            parameters | {"tv_weight": weight},
            options.overwrite,
        )
        for path, kind, weight in zip(options.outputs, formats, options.tv_weight, strict=True)
    )
    return job, JobSpec(
        problem, source, scan_stamp, found, volumes, tile_count(geometry), options.out_on_nodes
    )


def _spread_over(total: int, count: int) -> list[int]:
    return sorted({total * index // count for index in range(count)})
