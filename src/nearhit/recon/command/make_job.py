"""The job that follows from a scan and the user's options."""

from importlib.metadata import version

import msgspec

from nearhit.alignment.plan import Plan
from nearhit.checks.outline import ask_for_outline, ask_if_too_wide, check_outline
from nearhit.checks.screening.named_air import ask_for_air_in_place_of_a_fit
from nearhit.engine.error_limits import tolerance_for
from nearhit.engine.problem import Problem
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import default_slices, make_geometry
from nearhit.lamino.solver import survey
from nearhit.lamino.solver.zoom import Region
from nearhit.recon.command.few_views import look_at_views
from nearhit.recon.command.same_request import named
from nearhit.recon.job.identity import KNOWN, identity_of, job_id
from nearhit.recon.job.options import Options, given_column, parse_region
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.slab_rows import written_slab
from nearhit.recon.job.spec import Identity, JobSpec, Request, Settled
from nearhit.scans.content import left_out_content
from nearhit.scans.sample_width import outline_of
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.spec import VolumeSpec, format_for


def make_job(
    source: ScanSource, scan: Scan, options: Options, identity: Identity | None = None
) -> tuple[str, JobSpec]:
    """The job's id and its specification. What the user left open has a default for now."""
    identity = identity or identity_of(scan, options)
    scan_stamp = ScanStamp(scan).text
    axis = scan.axis(column := given_column(options.rotation_axis))
    shape = (scan.angles, options.lamino_angle, scan.height, scan.width, axis)
    make_geometry(*shape, slices=1)  # refuses a bad tilt before any frame is read
    written_slab(scan, options)  # and bad slices
    direct, placed = options.reconstruction_type == "fbp", ""
    found, noise, gaps, fringes = look_at_views(
        scan, options.lamino_angle, not direct, not options.no_checks, options.allow_negative
    )
    if options.thickness is not None:
        from nearhit.recon.command.placed_slab import with_placed_slab  # slow to import

        options, placed = with_placed_slab(scan, options, found.is_wide)
    depth = default_slices(scan.height, options.lamino_angle)
    rows = options.lamino_start_row, options.lamino_end_row
    written = written_slab(scan, options)
    # Under a tilt every ray crosses the whole sample, so a part of it can't be solved alone.
    solves_all = options.slices == "all" or not (options.no_checks or options.slices)
    window = written if rows != (0, -1) and options.lamino_angle and solves_all else None
    nz, z_offset = (depth, 0) if window else written
    weighting = survey.DEFAULT_WEIGHTING if options.weighting is None else options.weighting
    tolerance = tolerance_for(options.tolerance, options.most_iterations)
    roll = options.rotation_axis_roll
    grid, offset_scan = survey.choose_grid(
        found, scan.angles, options.lamino_angle, scan.width, axis, direct
    )
    if is_part := bool(direct and window):  # its slices don't depend on one another
        window, (nz, z_offset) = None, written
    blur = options.detector_blur / source.bin_factor
    geometry = make_geometry(
        *shape, nz, weighting, grid, z_offset, roll or 0.0, offset_scan, direct, blur=blur
    )
    outline = outline_of(options.sample_width, scan.pixel_size, source.bin_factor)
    check_outline(outline, found, options.lamino_angle, scan.width)
    is_relative = bool(source.corrections and source.corrections.is_relative)
    if not (direct or options.no_checks):
        if options.sample_width is None and not is_relative:
            ask_for_outline(found, options.lamino_angle)
        ask_if_too_wide(outline, found, options.lamino_angle, scan.width)
    geometry = msgspec.structs.replace(geometry, is_part=is_part, outline=outline)
    if not (geometry.wide or options.no_checks):
        ask_for_air_in_place_of_a_fit(scan.source)
    if options.align:
        Plan(scan.angles, scan.height, scan.width)  # refuses too small a scan
    is_open = options.slices is None and (window or rows == (0, -1))
    slab = None if is_open else (nz, z_offset)
    given = None if column is None else axis, roll
    if window and is_open and found.is_wide:
        slab = window  # only the user can say where such a sample's faces are
    columns = scan.column(0), scan.column(1)
    request = Request(
        options.lamino_angle,
        *given,
        slab,
        not options.no_checks,
        columns,
        window,
        aligns=options.align,
        weighs_rays=options.ray_weights == "counts",
        accepts_axis=options.rotation_axis == "auto",
        region=Region(*parse_region(options.region)) if options.region else None,
        may_zoom=options.approximate_region,
    )
    # Such a scan doesn't show each slice's level, and a floor at zero can then erase a faint layer.
    has_no_level = options.slices == "all" and options.lamino_angle and found.is_wide
    problem = Problem(
        geometry,
        options.weights,
        options.most_iterations,
        not (options.allow_negative or has_no_level or is_relative),
        None if options.no_cache else tolerance,
        settles=options.iterations == "auto",
    )
    if direct:
        problem = Problem(geometry, (0.0,), 0, False, None)
    formats = [format_for(str(path), options.save_format) for path in options.outputs]
    if options.out.endswith("/") and "h5" in formats:
        raise NearhitError(
            f"--out {options.out} names a folder; add a file name such as volume.h5, "
            "or pass --save-format tiff or zarr"
        )
    chosen = ""
    if "auto" in options.tv_weight and not direct:
        from nearhit.recon.command.chosen_weight import with_chosen_weight  # slow to import

        problem, chosen = with_chosen_weight(scan, problem, request)
    parameters = {
        "job": "",
        "release": version("nearhit"),
        "lamino_angle": options.lamino_angle,
        "rotation_axis": options.rotation_axis,
        "slices": written[0],
        "z_offset": written[1],
        "grid": geometry.n,
        "iterations": problem.iterations,
        "weighting": weighting,
        "allow_negative": not problem.nonnegative,
        "tolerance": problem.tolerance,
        KNOWN: sorted(identity.scan),
    } | {
        name: value
        for name, value in msgspec.structs.asdict(source).items()
        if value is not None and value not in source.files and name != "corrections"
    }
    for name in ("sample_width", "align", "detector_blur", "ray_weights", "no_checks"):
        if name in identity.options:
            parameters[name] = getattr(options, name)
    if options.initial:
        parameters["initial"] = identity.options["initial"]
    if direct:
        parameters["reconstruction_type"] = "fbp"
    size = geometry.crop.stop - geometry.crop.start
    volumes = tuple(
        VolumeSpec(
            str(path),
            kind,
            (written[0], size, size),
            scan.pixel_size,
            parameters | {"tv_weight": weight},
            options.overwrite,
        )
        for path, kind, weight in zip(options.outputs, formats, problem.tv_weights, strict=True)
    )
    spec = JobSpec(
        problem, source, scan_stamp, found, volumes, request, identity, version("nearhit")
    )
    frame_rows = scan.layout.projections.stack.shape[1]
    # Labelled so, the volumes need no remaking if the nodes settle on these defaults.
    expected = PreparedJob.of(spec, Settled(axis, roll or 0.0, slab or (nz, z_offset)))
    # An axis that is found near the edge can double the volume's width.
    if request.region and (column is not None or max(request.region) > 2 * scan.width):
        request.region.check(expected.geometry)
    spec = msgspec.structs.replace(
        spec,
        problem=msgspec.structs.replace(problem, geometry=expected.geometry),
        volumes=expected.volumes,
        out_on_nodes=options.out_on_nodes,
        notices=tuple(filter(None, (placed, chosen, fringes))),
        doubt="" if options.allow_negative else fringes,
        frame_noise=noise,
        fits_levels=True,
        gaps=gaps,
        cropped=scan.unbinned_height < frame_rows,
        off_middle=frame_rows // 2 - source.start_row not in range(scan.unbinned_height),
        decoding=scan.decoding_bytes,
        left_out_content=left_out_content(scan),
    )
    return (job := job_id(identity, options)), named(spec, job)
