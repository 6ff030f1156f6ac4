"""A job as its command stores it."""

from typing import Any

import msgspec
import xxhash

from nearhit.engine.partition import most_nodes
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.placing import Place
from nearhit.lamino.solver.survey import Survey
from nearhit.lamino.solver.zoom import MOST_NODES, Region, Zoom
from nearhit.questions import Answer, Question, ask_all
from nearhit.scans.corrections import ShiftTable
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.writing import VolumeSpec

FORMAT = 6
"""A new field needs no new format if its default means what happened before it existed. A job of
an earlier format is converted once, so a release that lists a fault of the last one raises it."""


class Settled(msgspec.Struct, frozen=True):
    """The geometry to solve with, in prepared pixels and degrees."""

    axis: float
    roll: float
    slab: tuple[int, int]
    """Its `nz` and `z_offset`. An earlier release may have stored ones that it guessed."""
    axis_assumed: bool = False
    """Whether the axis is the middle column because the scan shows none, under `--no-checks`."""
    grid: Geometry | None = None
    """What `PreparedJob.of` chose, without its angles. The saves fit no other."""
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
    voxels: str = ""
    """A digest of its voxels alone, by which a node can check its own copy without a command."""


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
    """A job as the `recon` command stores it. A `PreparedJob` adds what the nodes settle.

    A command that resumes the job keeps every field, but for those that `Asked.placed` renews.
    """

    problem: Problem
    """With the geometry that the command expects."""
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
    """Only in a converted job whose findings lack the grid."""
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
    fits_levels: bool = False
    """Whether the mass that the floor at zero has added is taken out of its volumes."""
    left_out_content: str = ""
    """Of a large scan, the digest of the projections that the nodes don't read."""
    is_converted: bool = False
    """Whether an earlier release began it."""
    iterates_again: bool = False
    """Whether only the data term is used of a save that was made before `sound_format`."""
    sound_format: int = 5

    @property
    def is_known_sound(self) -> bool:
        """False if it is still to be converted, or that showed a fault."""
        has_a_fault = self.is_converted and (self.iterates_again or self.doubt)
        return self.format == FORMAT and not has_a_fault

    @property
    def approximated(self) -> Region | None:
        """The region, unless it must be cut from the whole volume, as a backprojection's is."""
        return self.request.region if self.request.may_zoom and not self.problem.direct else None

    @property
    def most_nodes(self) -> int:
        """It holds for any geometry that the nodes may settle on."""
        most = most_nodes(self.problem.geometry)
        return min(most, MOST_NODES) if self.approximated else most

    @property
    def misplaced_start(self) -> str:
        """Why the initial volume's densities should not be used."""
        return self.initial.misplaced if self.initial and self.request.checks else ""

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
        placed = Answer({"thickness": "LENGTH"}, "(such as 120um) to have that slab found")
        return Question(
            f"the sample is {why}, so the scan doesn't show its thickness, which its density "
            "depends on",
            (
                thickness,
                *[placed] * (not asked.aligns),
                Answer(
                    {"slices": "all"}, "for the whole depth, in which a flat sample reads too low"
                ),
            ),
        )

    def check_thickness_is_known(self) -> None:
        if question := self.thickness_question:
            ask_all([question])

    @property
    def gathered(self) -> tuple[VolumeSpec, ...]:
        """The volumes that are written whole, at their own paths."""
        return () if self.out_on_nodes else self.volumes


def digest(*parts: object) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(parts))
