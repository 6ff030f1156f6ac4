"""Everything that the workers need to know about a job."""

import math
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from nearhit.checks.geometry.roll import measured_slices
from nearhit.engine.partition import most_nodes
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.beam_fit import KnownBeam
from nearhit.lamino.solver.grid import solved_geometry
from nearhit.lamino.solver.placing import Box, OnGrid, Place
from nearhit.lamino.solver.survey import Survey
from nearhit.lamino.solver.zoom import MOST_NODES, Region, Zoom, plan_zoom, why_whole
from nearhit.questions import Answer, Question, ask_all
from nearhit.scans.corrections import Corrections, ShiftTable
from nearhit.scans.prepare.preparer import chain_for
from nearhit.scans.source import LEAST_FITTED_TILT, ScanSource
from nearhit.scans.volumes.writing import VolumeSpec
from nearhit.spans import length
from nearhit.stages.chain import Chain

FORMAT = 5
"""A new field needs no new format if its default means what happened before it existed. A job of
an earlier format is converted once, so a release that lists a fault of the last one raises it."""
_NEARLY_LEVEL = math.radians(5)
_UNFITTED_BEAM = "; if the beam changed with no air in view to show it, pass --beam changing"
_UNCHECKED_AXIS = (
    "the scan doesn't show its rotation axis, so --rotation-axis was not checked; "
    "--reconstruction-type try shows slices for a range of axes"
)
_UNMEASURED_CORNERS = (
    "The roll turns some rays of the end slices out of the frame, and no opposite view has them, "
    "so those slices have false features"
)


class Settled(msgspec.Struct, frozen=True):
    """The geometry to solve with, in prepared pixels and degrees."""

    axis: float
    roll: float
    slab: tuple[int, int]
    """Its `nz` and `z_offset`. An earlier release may have stored ones that it guessed."""
    axis_assumed: bool = False
    """Whether the axis is the middle column because the scan shows none, under `--no-checks`."""
    grid: Geometry | None = None
    """What `JobSpec.settle` chose, without its angles. The saves fit no other."""
    shifts: ShiftTable = ()
    """Under `--align`, those that the nodes found, on top of any that were given."""
    zoom: Zoom | None = None
    """The same as `grid` for a region's two solves, unless the whole volume is solved."""
    axis_unchecked: bool = False
    """Whether the checks could neither confirm nor refute the axis that was given."""


class Identity(msgspec.Struct, frozen=True):
    """What a command asked for, in the form in which commands are compared: see `identity.py`."""

    options: dict[str, Any]
    scan: dict[str, str]
    """Digests of what the files hold, before any correction."""
    files: str = ""
    """Only for a large scan: its files' stamp, which stands in for most of the projections."""


class Initial(msgspec.Struct, frozen=True):
    """The volume that a job starts from."""

    path: str
    content: str
    """A digest of its voxels and of where they lie, by which it counts in the job's identity."""
    stamp: str
    """Of its files, when they had that content."""
    place: Place
    run: str
    """The one that wrote it, if that is known."""
    misplaced: str = ""
    """Why its mass may lie in the wrong slices, from which a tilted scan hardly moves it."""


class Request(msgspec.Struct, frozen=True):
    """What the user gave, in the same units. The nodes find an axis or a roll that is None."""

    tilt: float
    axis: float | None
    roll: float | None
    slab: tuple[int, int] | None
    """The `nz` and `z_offset` to solve. None is the whole depth."""
    checks: bool
    """Whether to stop if another geometry explains the scan better."""
    columns: tuple[float, float]
    """Prepared columns 0 and 1, as values of `--rotation-axis`."""
    window: tuple[int, int] | None = None
    """The `nz` and `z_offset` of the slices to write, if they were chosen by their rows."""
    aligns: bool = False
    weighs_rays: bool = False
    accepts_axis: bool = False
    """Whether an axis that is found on less than a full turn may be used."""
    region: Region | None = None
    may_zoom: bool = True
    """Whether what lies around that region may be solved coarsely."""

    def column(self, axis: float) -> float:
        """A prepared column as a value of `--rotation-axis`."""
        first, second = self.columns
        return round(first + (second - first) * axis, 6)


class JobSpec(msgspec.Struct, frozen=True):
    """A job as the `recon` command stores it. `settle` gives it the geometry that is solved.

    A command that resumes the job keeps every field, but for those that `Asked.placed` renews.
    """

    problem: Problem
    source: ScanSource
    scan_stamp: str
    survey: Survey
    volumes: tuple[VolumeSpec, ...]
    """One for each TV weight."""
    request: Request
    identity: Identity
    release: str
    """The version of nearhit that began the job."""
    out_on_nodes: bool = False
    format: int = FORMAT
    settled: Settled | None = None
    notices: tuple[str, ...] = ()
    """For the user of every command that runs it."""
    doubt: str = ""
    """Why its volumes are doubtful, if that is known before they are solved."""
    home: str = ""
    """The cluster's folder, as the latest command saw it."""
    frame_noise: float | None = None
    """The scan's `frame_noise`. Without it, a misfit near 1 can't be told from noise."""
    gaps: float = 0.0
    """The share of the detector that lies in wide gaps, whose filling takes memory."""
    cropped: bool = False
    """Whether only some of the scan's rows were chosen."""
    off_middle: bool = False
    """Whether those leave out its middle row."""
    decoding: int = 0
    """The scan's `decoding_bytes`."""
    flips: tuple[bool, bool] = (False, False)
    """Those of the scan's layout, with which its shifts can be listed without the scan."""
    initial: Initial | None = None
    change_times: str = ""
    """Those of the scan's files, as the latest command found them."""
    left_out_content: str = ""
    """Of a large scan, the digest of the projections that the nodes don't read."""
    is_converted: bool = False
    """Whether an earlier release began it."""
    iterates_again: bool = False
    """Whether only the data term is used of a save that was made in an earlier format."""

    @property
    def is_known_sound(self) -> bool:
        """False if it is still to be converted, or that showed a fault."""
        has_a_fault = self.is_converted and (self.iterates_again or self.doubt)
        return self.format == FORMAT and not has_a_fault

    def settle(self, settled: Settled | None) -> "JobSpec":
        """The same job with this geometry. `volumes` stay as the command staged them."""
        if settled is None or self.settled:
            return self
        angles = self.problem.geometry.angles
        geometry = replace(settled.grid or self._choose_geometry(settled), angles=angles)
        spec = replace(self, problem=replace(self.problem, geometry=geometry))
        zoom = settled.zoom if settled.grid else spec.zoom and spec.zoom.with_angles(())
        return replace(spec, settled=replace(settled, grid=replace(geometry, angles=()), zoom=zoom))

    @property
    def zoom(self) -> Zoom | None:
        """How its region is solved, unless it is cut from the whole volume."""
        g, region = self.problem.geometry, self._approximated
        if self.settled:
            return self.settled.zoom and self.settled.zoom.with_angles(g.angles)
        return plan_zoom(g, region) if region else None

    @property
    def _approximated(self) -> Region | None:
        """The region, unless it must be cut from the whole volume, as a backprojection's is."""
        return self.request.region if self.request.may_zoom and not self.problem.direct else None

    @property
    def solved(self) -> Problem:
        """The one that is iterated and saved. `problem` has the whole scan's geometry."""
        return replace(self.problem, geometry=zoom.fine) if (zoom := self.zoom) else self.problem

    @property
    def crop(self) -> tuple[slice, slice]:
        """The y and x of the `solved` grid that are written."""
        g, region, zoom = self.problem.geometry, self.request.region, self.zoom
        if not region:
            return g.crop, g.crop
        return region.on_grid(g, zoom.top, zoom.left) if zoom else region.on_grid(g)

    @property
    def most_nodes(self) -> int:
        """It holds for any geometry that the nodes may settle on."""
        most = most_nodes(self.problem.geometry)
        return min(most, MOST_NODES) if self._approximated else most

    def start(self, place: Place, read: Callable[[Box], np.ndarray]) -> OnGrid:
        """A volume that lies at `place`, on the `solved` grid."""
        if zoom := self.zoom:
            (z, down, across), (x, y) = place.first, zoom.centre(self.problem.geometry)
            place = replace(place, first=(z, down + y, across - x))
        return OnGrid(self.solved.geometry, place, read, self.crop, bool(self.initial_notice))

    @property
    def misplaced_start(self) -> str:
        """Why the initial volume's densities should not be used."""
        return self.initial.misplaced if self.initial and self.request.checks else ""

    @property
    def initial_notice(self) -> str:
        if not self.misplaced_start:
            return ""
        return (
            f"--initial {self.misplaced_start}, so only its detail was used, and not its "
            "densities. If you lowered --iterations, solve again with all 80"
        )

    def _choose_geometry(self, settled: Settled) -> Geometry:
        g, tilt = self.problem.geometry, self.request.tilt
        chosen = solved_geometry(
            self.survey, g.angles, tilt, (g.height, g.width), settled.axis, settled.slab,
            g.weighting, settled.roll, self.problem.direct, g.blur,
        )  # fmt: skip
        return replace(chosen, is_part=g.is_part)

    @property
    def shifts(self) -> ShiftTable:
        """Those that are undone."""
        return (self.settled and self.settled.shifts) or (
            self.source.corrections or Corrections()
        ).shifts

    @property
    def chain(self) -> Chain:
        """All the stages that its frames pass through."""
        g = self.problem.geometry
        return chain_for(self.source, self.shifts).rolled(g.axis, g.roll)

    @property
    def known_beam(self) -> KnownBeam | None:
        """Only if the nodes are to fit the beam."""
        views = (
            self.source.corrections
            and self.problem.geometry.wide
            and self.source.corrections.level_views
        )
        return (
            KnownBeam(views, self.source.beam == "changing", self.request.checks) if views else None
        )

    @property
    def thickness_question(self) -> Question | None:
        """Tilted views miss a cone of frequencies, which holds a flat sample's faces."""
        asked = self.request
        if asked.slab or self.settled or self.problem.direct or not (asked.checks and asked.tilt):
            return None
        why = "wider than the detector's view" if self.survey.is_wide else "tilted"
        thickness = Answer(
            {"slices": "N"},
            "for a thickness of N pixels of the volume (with --lamino-start-row and "
            "--lamino-end-row, if it is not centred)",
        )
        return Question(
            f"the sample is {why}, so the scan doesn't show its thickness, which its density "
            "depends on",
            (
                thickness,
                Answer(
                    {"slices": "all"}, "for the whole depth, in which a flat sample reads too low"
                ),
            ),
        )

    def check_thickness_is_known(self) -> None:
        if question := self.thickness_question:
            ask_all([question])

    @property
    def density_notice(self) -> str:
        """Nearly level rays through a wide sample fit a narrower, denser one as well."""
        g = self.problem.geometry
        may_be_wide = self.survey.is_wide or len(self.survey.cut_at) > 1  # as a light plate is
        if not (g.wide and may_be_wide and abs(g.tilt) < _NEARLY_LEVEL):
            return ""
        return (
            "the sample is wider than the detector's view, and under 5° of tilt the scan hardly "
            "shows how wide, so the volume's mean density is an estimate"
        ) + _UNFITTED_BEAM * (not self.source.beam and abs(self.request.tilt) < LEAST_FITTED_TILT)

    @property
    def region_advice(self) -> str:
        """What to add if it is refused for its size."""
        g, region = self.problem.geometry, self.request.region
        if not region or self.request.may_zoom or self.problem.direct or why_whole(g, region):
            return ""
        return " --approximate-region needs far less, but is 2 to 14% off."

    @property
    def region_notice(self) -> str:
        if self.zoom or not (region := self._approximated):
            return ""
        why = why_whole(self.problem.geometry, region)
        return why and f"the whole volume is solved and cropped to --region, since {why}"

    @property
    def _first_solved(self) -> int:
        """The volume's slice on which the solved slab starts. It may lie outside a window."""
        g, asked = self.problem.geometry, self.request
        depth, z_offset = asked.window or asked.slab or (self.volumes[0].shape[0], 0)
        return depth // 2 - z_offset + g.z_offset - g.nz // 2

    @property
    def written_slices(self) -> range:
        """The solved slices that lie in the volume. If none do, one slice of zeros is written."""
        first, depth = self._first_solved, self.volumes[0].shape[0]
        return range(max(-first, 0), min(depth - first, self.problem.geometry.nz))

    @property
    def measured_slices(self) -> range | None:
        """The volume's slices that are whole, if a roll leaves others partly unmeasured."""
        kept, whole = self.written_slices, measured_slices(self.problem.geometry)
        start, stop = max(kept.start, whole.start), min(kept.stop, whole.stop)
        if not kept or range(start, stop) == kept:
            return None
        return range(self._first_solved + start, self._first_solved + stop)

    @property
    def geometry_notices(self) -> list[str]:
        notices = [_UNCHECKED_AXIS] if self.settled and self.settled.axis_unchecked else []
        if (whole := self.measured_slices) is not None:
            which = f"only slices {whole.start} to {whole.stop - 1} are" if whole else "no slice is"
            notices.append(f"{which} fully measured. {_UNMEASURED_CORNERS}")
        return notices

    @property
    def solved_volumes(self) -> tuple[VolumeSpec, ...]:
        """`volumes`, with the width that was solved and labelled with the settings used."""
        if self.settled is None:
            return self.volumes
        g, depth = self.problem.geometry, self.volumes[0].shape[0]
        first, kept = self._first_solved, self.written_slices
        rows, columns = map(length, self.crop)
        used: dict[str, Any] = {
            "rotation_axis": self.request.column(g.axis),
            "rotation_axis_roll": self.settled.roll,
            "solved_slices": [first, first + g.nz],
            "grid": g.n,
            "tolerance": self.problem.tolerance,
        }
        if region := self.request.region:
            used |= {"first_x": region.x0, "first_y": region.y0, "full_width": length(g.crop)}
            used |= {"region": str(region), "coarse_voxel": self.zoom and self.zoom.factor}
        if self.zoom:  # it has said so, which a volume without this label has not
            used["release"] = self.release
        if self.settled.axis_assumed:
            used["rotation_axis_assumed"] = True
        if self.settled.axis_unchecked:
            used["rotation_axis_unchecked"] = True
        if (whole := self.measured_slices) is not None:
            used["measured_slices"] = [whole.start, whole.stop] if whole else [0, 0]
        if self.density_notice:
            used["mean_density_estimated"] = True
        return tuple(
            replace(
                volume,
                shape=(depth, rows, columns),
                parameters=volume.parameters | used,
                slab=(first + kept.start, first + kept.stop) if kept else (0, 1),
            )
            for volume in self.volumes
        )

    @property
    def gathered(self) -> tuple[VolumeSpec, ...]:
        """The volumes that are written whole, at their own paths."""
        return () if self.out_on_nodes else self.volumes


def digest(*parts: object) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(parts))
