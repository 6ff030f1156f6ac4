"""`nearhit plan`: the memory and disk that a job needs, from its scan or that scan's shape."""

import dataclasses
import json
from typing import TYPE_CHECKING, Annotated, Any, Literal, NamedTuple

from typer import Option

from nearhit.cli.options.config import with_config
from nearhit.cli.options.scan import with_scan_options
from nearhit.errors import NearhitError
from nearhit.recon.job.options import (
    MOST_BLUR,
    CacheMode,
    cache_mode,
    check_roll,
    given_column,
    parse_axis,
    parse_region,
)
from nearhit.scans.sample_width import slices_in
from nearhit.scans.slab import parse_slices
from nearhit.scans.source import ScanSource

if TYPE_CHECKING:
    import numpy as np

_MOST = 1 << 16
_USUAL_ITERATIONS = 80


def _from_recon(found: dict[str, Any]) -> dict[str, Any]:
    """Of a parameter file's TV weights only their number counts."""
    if isinstance(weights := found.pop("tv_weight", None), tuple):
        found.setdefault("tv_weights", len(weights))
    return found


@with_config(_from_recon)
@with_scan_options
def plan(
    lamino_angle: Annotated[float, Option(metavar="DEG", help="Tilt; 0 is plain tomography.")],
    nodes: Annotated[
        int | None,
        Option(min=1, max=_MOST, help="Nodes to solve on.", show_default="as recon starts here"),
    ] = None,
    source: ScanSource | None = None,
    shape: Annotated[
        tuple[int, int, int] | None,
        Option(metavar="ANGLES ROWS COLUMNS", help="In place of a scan: its shape, after binning."),
    ] = None,
    cores: Annotated[
        int | None,
        Option(min=1, max=_MOST, help="Cores of each node.", show_default="8, if --nodes is given"),
    ] = None,
    slices: Annotated[
        str | None, Option(metavar="N|all", help="As for recon.", show_default="all")
    ] = None,
    thickness: Annotated[str | None, Option(metavar="24|120um", help="As for recon.")] = None,
    region: Annotated[str | None, Option(metavar="X0:X1,Y0:Y1", help="As for recon.")] = None,
    approximate_region: Annotated[
        bool, Option("--approximate-region", help="As for recon.")
    ] = False,
    memory: Annotated[
        str | None, Option(metavar="SIZE", help="Show how the job runs within this limit.")
    ] = None,
    rotation_axis: Annotated[
        str | None,
        Option(metavar="COL|auto", help="As for recon; with --shape, after binning."),
    ] = None,
    rotation_axis_roll: Annotated[float | None, Option(metavar="DEG", help="As for recon.")] = None,
    fits: Annotated[
        bool, Option("--sample-fits", help="The sample is narrower than the detector.")
    ] = False,
    tv_weights: Annotated[int, Option(min=1, max=16, help="How many weights a sweep has.")] = 1,
    stripes: Annotated[bool, Option("--stripes", help="Stripes are to be removed.")] = False,
    align: Annotated[bool, Option("--align", help="As for recon.")] = False,
    detector_blur: Annotated[float, Option(min=0, max=MOST_BLUR, help="As for recon.")] = 0.0,
    ray_weights: Annotated[Literal["none", "counts"], Option(help="As for recon.")] = "none",
    initial: Annotated[str | None, Option(metavar="VOLUME", help="As for recon.")] = None,
    cache: Annotated[CacheMode, Option(help="As for recon.")] = "auto",
    no_cache: Annotated[bool, Option("--no-cache", help="The exact solve.")] = False,
    copies: Annotated[int, Option(min=2, max=_MOST, help="Disks that hold a save.")] = 2,
    device: Annotated[Literal["cpu", "cuda"], Option(help="As for recon.")] = "cpu",
    as_json: Annotated[bool, Option("--json", help="Print JSON, in bytes.")] = False,
) -> None:
    """Say how much memory and disk each node needs. `recon` makes the same check."""
    column = given_column(parse_axis(rotation_axis))
    mode = cache_mode(cache, no_cache)
    views = _views(source, shape, column, align)
    angles, height, width, axis, gaps, decoding, source, _ = views
    count = _slices(slices, thickness, views)
    stripes = stripes or bool(source and source.remove_stripe_method != "none")

    from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
    from nearhit.cluster.resources import (
        default_nodes,
        machine_cores,
        parse_size,
        share_cores,
        size_text,
    )
    from nearhit.engine.budget import ANY_ROOM
    from nearhit.engine.form import Form
    from nearhit.engine.payoff import choose_form
    from nearhit.engine.problem import Problem
    from nearhit.jobs.queue.room import check_copies
    from nearhit.lamino.geometry import Geometry, default_slices, is_off_centre_arc, make_geometry
    from nearhit.lamino.solver.grid import blur_rim
    from nearhit.lamino.solver.shades import Shades
    from nearhit.lamino.solver.survey import (
        DEFAULT_TV_WEIGHT,
        DEFAULT_WEIGHTING,
        Survey,
        choose_grid,
        wide_grid,
    )
    from nearhit.lamino.solver.zoom import MOST_NODES, Region, plan_zoom
    from nearhit.recon.job.memory import Instrument, MemoryNeeds, form_on_one_machine
    from nearhit.recon.job.region_memory import needs_with_zoom
    from nearhit.recon.queue.capacity import corner_share, saves_disk, scratch_disk, with_disks
    from nearhit.scans.prepare.preparer import chain_for, rows_beside

    check_roll(roll := rotation_axis_roll or 0.0)
    may_span_machines = nodes is not None
    if nodes is None:
        nodes = default_nodes(copies) if device == "cpu" else 1
        cores = cores or max(share_cores(machine_cores(), nodes))
    cores = cores or 8
    disks = nodes if device == "cpu" else max(nodes, copies)  # as `recon` starts them
    check_copies(copies, disks)
    cut = Survey(wide_grid(width, lamino_angle), 0, 0, ("left", "right"))
    chain, factor = chain_for(source or ScanSource("")), source.bin_factor if source else 1
    part = None if region is None else Region(*parse_region(region))
    zoomed = part if approximate_region else None
    nodes = min(nodes, MOST_NODES) if zoomed else nodes
    more_rows = rows_beside(source) if source else 0
    rim = blur_rim(detector_blur / factor, lamino_angle, width)

    def plan_for(axis: float, form: Form, any_roll: bool = False) -> tuple[Geometry, MemoryNeeds]:
        grid, offset = choose_grid(
            Survey(None, 0, 0) if fits else cut, angles, lamino_angle, width, axis
        )
        nz = default_slices(height, lamino_angle) if count is None else count
        nz += 2 * rim
        geometry = make_geometry(
            angles, lamino_angle, height, width, axis, nz, DEFAULT_WEIGHTING, grid,
            roll_degrees=roll, offset_scan=offset, blur=detector_blur / factor,
            far_side=fits and is_off_centre_arc(angles, width, axis),
        )  # fmt: skip
        if geometry.planes > _MOST:
            raise NearhitError(f"a tilt of {lamino_angle:g}° needs more than {_MOST} planes")
        filled = gaps + corner_share(geometry, any_roll)
        zoom = plan_zoom(geometry, zoomed) if zoomed else None
        moves = bool(align or chain.moves or zoom)
        instrument = Instrument(chain, moves, align, ray_weights == "counts", more_rows)
        job = form, stripes, filled, factor, decoding, instrument

        def needs_of(solved: Geometry, solves: int) -> MemoryNeeds:
            return MemoryNeeds.of(solved, nodes, cores, solves, *job)

        needs = with_disks(needs_with_zoom(needs_of, geometry, tv_weights, zoom, nodes), disks)
        needs = dataclasses.replace(needs, is_warm=bool(initial))
        return geometry, needs.with_encryption() if may_span_machines else needs

    middle, fastest = width / 2 if axis is None else axis, Form.LEDGERS
    if nodes == 1 or not may_span_machines:
        limit = parse_size(memory) if memory else ANY_ROOM
        fastest = form_on_one_machine(lambda each: plan_for(middle, each)[1], limit, bool(memory))
    geometry, tolerance = plan_for(middle, fastest)[0], None if mode == "off" else DEFAULT_TOLERANCE
    # Other settings, or an uneven sample, can only make the job exact.
    usual = Problem(
        geometry, (DEFAULT_TV_WEIGHT,), _USUAL_ITERATIONS, True, tolerance, mode == "auto"
    )
    even, zoom = Survey(None, 0, 1, shades=Shades(1, 1)), zoomed and plan_zoom(geometry, zoomed)
    needs = plan_for(middle, form := choose_form(usual, even, fastest, device, bool(part)))[1]
    # `recon` may find the axis at the edge, and solve twice the width. A roll takes a small solve.
    axes = (width / 2, 0.0) if axis is None else (axis,)
    least = max(plan_for(each, form, rotation_axis_roll is None)[1].least_memory for each in axes)
    full = max(needs.memory, needs.least_memory)  # a small job needs the most before its solve
    budget = needs.budget(parse_size(memory) if memory else full, "--memory")
    area = (geometry.crop.stop - geometry.crop.start) ** 2
    if part:
        part.check(geometry)
        area = (part.x1 - part.x0) * (part.y1 - part.y0)
    if zoom:
        geometry = zoom.fine
    rows = [
        ("state", (needs.offloaded if budget.window else needs).state, "solver state"),
        ("memory", full, "memory for full speed"),
        (
            "iterating_memory",
            max(needs.iterating_memory, needs.least_memory),
            "  for the iterations only",
        ),
        ("least_memory", least, "least --memory"),
        ("saves_disk", saves_disk(needs, copies), "disk for saves"),
        ("least_saves_disk", saves_disk(needs, 1), "  at least, on one machine"),
        (
            "scratch_disk",
            scratch_disk(needs, budget, may_span_machines),
            "disk for offloaded state",
        ),
    ]
    if needs.sharing_memory and not may_span_machines:
        rows.insert(3, ("sharing_memory", needs.sharing_memory, "  with shared memory"))
    if device == "cuda":
        from nearhit.backends.cuda.placement import full_room, least_room
        from nearhit.lamino.operators.planes import Planes

        operator, owned = Planes(geometry), -(-geometry.convolved_planes // nodes)
        room = full_room(operator, needs.rows, owned, tv_weights, form is not Form.EXACT)
        rows.append(("gpu_memory", room, "GPU memory for full speed"))
        rows.append(("least_gpu_memory", least_room(operator, tv_weights), "least GPU memory"))
    output = tv_weights * 4 * area * (geometry.nz - 2 * rim)
    if as_json:
        facts: dict[str, object] = {"grid": [geometry.nz, geometry.n, geometry.n], "output": output}
        facts |= {"cores": budget.threads.rows, "cache": form is not Form.EXACT}
        print(json.dumps(facts | {key: size for key, size, _ in rows}))
        return
    print(f"Solved grid {geometry.n}×{geometry.n}×{geometry.nz}, output {size_text(output)}.")
    print(f"On each of {nodes} nodes with {cores} core{'s' * (cores != 1)}:")
    for _, size, label in rows:
        print(f"  {label:26}{size_text(size):>10}")
    if min(threads := (budget.threads.setup, budget.threads.planes, budget.threads.rows)) < cores:
        print(
            "Within this limit, the set-up uses {} cores, planes {} and rows {}.".format(*threads)
        )
    if least > needs.least_memory:
        print("Only the least --memory allows for any axis and roll that recon may find.")
        print("Pass --rotation-axis and --rotation-axis-roll for the figures of your own.")
    if not needs.saves:
        print("With one node nothing is saved.")


class _Views(NamedTuple):
    """What a plan needs of a scan. The rows, columns and axis are a prepared frame's."""

    angles: "np.ndarray"
    height: int
    width: int
    axis: float | None
    gaps: float = 0.0
    decoding_bytes: int = 0
    source: ScanSource | None = None
    """With its corrections."""
    pixel_size: float | None = None


def _slices(slices: str | None, thickness: str | None, views: _Views) -> int | None:
    """Those that the user asks for. None is all."""
    if slices and thickness:
        raise NearhitError("--thickness chooses the slices, so leave out --slices")
    factor = views.source.bin_factor if views.source else 1
    count = slices_in(thickness, views.pixel_size, factor) if thickness else parse_slices(slices)
    if isinstance(count, int) and not 1 <= count <= _MOST:
        given = f"--thickness must be 1 to {_MOST} slices" if thickness else None
        raise NearhitError(f"{given or f'--slices must be 1 to {_MOST} or all'}, not {count}")
    return count if isinstance(count, int) else None


def _views(
    source: ScanSource | None, shape: tuple[int, int, int] | None, axis: float | None, aligns: bool
) -> _Views:
    """A `shape` means an even turn, and no gaps."""
    if source and not shape:
        from nearhit.checks.instrument import corrected
        from nearhit.recon.job.synthetic import open_any
        from nearhit.recon.start.gaps import wide_share
        from nearhit.scans.prepare.preparer import Preparer

        with open_any(source) as opened:
            scan = corrected(opened, checks=False, aligns=aligns)
            gaps = wide_share(scan, Preparer(scan.source, scan.references()))
            column = None if axis is None else scan.axis(axis)
            frames = scan.angles, scan.height, scan.width, column, gaps
            return _Views(*frames, scan.decoding_bytes, scan.source, scan.pixel_size)
    if source or not shape:
        raise NearhitError("name either a scan or --shape ANGLES ROWS COLUMNS")
    if not 1 <= min(shape) <= max(shape) <= _MOST:
        raise NearhitError(f"each number of --shape must be 1 to {_MOST}")

    import numpy as np

    return _Views(np.linspace(0, 2 * np.pi, shape[0], endpoint=False), *shape[1:], axis)
