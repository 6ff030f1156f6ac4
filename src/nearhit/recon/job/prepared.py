"""What a job solves and writes, once its geometry is settled."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Self

import numpy as np
from msgspec.structs import replace

from nearhit.checks.geometry.roll import measured_slices
from nearhit.checks.outline import is_wide_and_level
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.beam_fit import KnownBeam
from nearhit.lamino.solver.grid import solved_geometry
from nearhit.lamino.solver.placing import Box, OnGrid, Place
from nearhit.lamino.solver.zoom import Zoom, plan_zoom, why_whole
from nearhit.recon.job.spec import JobSpec, Settled
from nearhit.scans.corrections import Corrections, ShiftTable
from nearhit.scans.prepare.preparer import chain_for
from nearhit.scans.volumes.writing import VolumeSpec
from nearhit.spans import length
from nearhit.stages.chain import Chain

_UNCHECKED_AXIS = (
    "the scan doesn't show its rotation axis, so --rotation-axis was not checked; "
    "--reconstruction-type try shows slices for a range of axes"
)
_UNMEASURED_CORNERS = (
    "The roll turns some rays of the end slices out of the frame, and no opposite view has them, "
    "so those slices have false features"
)


@dataclass(frozen=True)
class PreparedJob:
    """A job as its command stored it, and the geometry that its nodes stored. Neither changes.

    Solving and delivering go by this alone. The geometry in `spec` is only what the command
    expected.
    """

    spec: JobSpec
    settled: Settled
    """With its `grid`."""
    is_examined: bool = True
    """False if `settled` is only `expected`."""
    length: int | None = None
    """The iterations that were made, if the job was steered."""

    @classmethod
    def of(cls, spec: JobSpec, settled: Settled) -> Self:
        """Chooses the grid, unless `settled` has one."""
        if not settled.grid:
            settled = _with_grid(spec, settled, _choose_geometry(spec, settled))
        return cls(spec, settled)

    @classmethod
    def expected(cls, spec: JobSpec) -> Self:
        """As it will be if the examination changes nothing."""
        g = spec.problem.geometry
        given = Settled(g.axis, spec.request.roll or 0.0, (g.nz - 2 * g.rim, g.z_offset))
        return cls(spec, _with_grid(spec, given, g), is_examined=False)

    @cached_property
    def geometry(self) -> Geometry:
        """That of the whole scan."""
        assert self.settled.grid
        return replace(self.settled.grid, angles=self.spec.problem.geometry.angles)

    @cached_property
    def zoom(self) -> Zoom | None:
        """How the job's region is solved, unless it is cut from the whole volume."""
        return self.settled.zoom and self.settled.zoom.with_angles(self.geometry.angles)

    @property
    def problem(self) -> Problem:
        """The one that is iterated and saved."""
        problem, geometry = self.spec.problem, self.zoom.fine if self.zoom else self.geometry
        return replace(problem, geometry=geometry, iterations=self.length or problem.iterations)

    @property
    def shifts(self) -> ShiftTable:
        """The shifts by which the views are moved back."""
        return self.settled.shifts or (self.spec.source.corrections or Corrections()).shifts

    @property
    def crop(self) -> tuple[slice, slice]:
        """The y and x of the `problem`'s grid that are written."""
        g, region, zoom = self.geometry, self.spec.request.region, self.zoom
        if not region:
            return g.crop, g.crop
        return region.on_grid(g, zoom.top, zoom.left) if zoom else region.on_grid(g)

    def start(self, place: Place, read: Callable[[Box], np.ndarray]) -> OnGrid:
        """A volume that lies at `place`, on the `problem`'s grid."""
        if zoom := self.zoom:
            (z, down, across), (x, y) = place.first, zoom.centre(self.geometry)
            place = replace(place, first=(z, down + y, across - x))
        return OnGrid(self.problem.geometry, place, read, self.crop, bool(self.initial_notice))

    @property
    def initial_notice(self) -> str:
        if not self.spec.misplaced_start:
            return ""
        return (
            f"--initial {self.spec.misplaced_start}, so only its detail was used, and not its "
            "densities. If you lowered --iterations, solve again with all 80"
        )

    @property
    def chain(self) -> Chain:
        """All the stages that its frames pass through."""
        g = self.geometry
        return chain_for(self.spec.source, self.shifts).rolled(g.axis, g.roll)

    @property
    def known_beam(self) -> KnownBeam | None:
        """Only if the nodes are to fit the beam."""
        source = self.spec.source
        if source.beam != "changing" or not (self.geometry.wide and source.corrections):
            return None
        return source.corrections.level_views or None

    @property
    def has_lost_its_level(self) -> bool:
        """Whether its views are phase that no air levels."""
        corrections = self.spec.source.corrections
        return bool(corrections and corrections.is_relative)

    @property
    def has_relative_densities(self) -> bool:
        return is_wide_and_level(self.spec.survey, self.geometry) and not self.geometry.outline

    @property
    def density_notice(self) -> str:
        if self.has_lost_its_level:
            return (
                "no air shows the phase's level, so the volume's densities are relative: its "
                "contrasts hold, but its mean and any even slope across it are arbitrary"
            )
        if not self.has_relative_densities:
            return ""
        return (
            "the sample is wider than the detector's view, and under 5° of tilt the scan doesn't "
            "show how wide. So the volume's densities are relative: its contrasts hold, but its "
            "mean is an estimate. --sample-width gives true densities"
        )

    @property
    def region_advice(self) -> str:
        """What to add if it is refused for its size."""
        g, region = self.geometry, self.spec.request.region
        if not region or self.spec.request.may_zoom or self.problem.direct or why_whole(g, region):
            return ""
        return " --approximate-region needs far less, but is 2 to 14% off."

    @property
    def region_notice(self) -> str:
        if self.zoom or not (region := self.spec.approximated):
            return ""
        why = why_whole(self.geometry, region)
        return why and f"the whole volume is solved and cropped to --region, since {why}"

    @property
    def _first_solved(self) -> int:
        """The volume's slice on which the solved slab starts. It may lie outside a window."""
        g, asked = self.geometry, self.spec.request
        depth, z_offset = asked.window or asked.slab or (self.spec.volumes[0].shape[0], 0)
        return depth // 2 - z_offset + g.z_offset - g.nz // 2

    @property
    def written_slices(self) -> range:
        """The solved slices that lie in the volume. If none do, one slice of zeros is written."""
        first, depth = self._first_solved, self.spec.volumes[0].shape[0]
        return range(max(-first, 0), min(depth - first, self.geometry.nz))

    @property
    def measured_slices(self) -> range | None:
        """The volume's slices that are whole, if a roll leaves others partly unmeasured."""
        kept, whole = self.written_slices, measured_slices(self.geometry)
        start, stop = max(kept.start, whole.start), min(kept.stop, whole.stop)
        if not kept or range(start, stop) == kept:
            return None
        return range(self._first_solved + start, self._first_solved + stop)

    @property
    def geometry_notices(self) -> list[str]:
        notices = [_UNCHECKED_AXIS] if self.settled.axis_unchecked else []
        if (whole := self.measured_slices) is not None:
            which = f"only slices {whole.start} to {whole.stop - 1} are" if whole else "no slice is"
            notices.append(f"{which} fully measured. {_UNMEASURED_CORNERS}")
        return notices

    @property
    def volumes(self) -> tuple[VolumeSpec, ...]:
        """The job's volumes, with the width that was solved and labelled with the settings used."""
        g, depth = self.geometry, self.spec.volumes[0].shape[0]
        first, kept = self._first_solved, self.written_slices
        rows, columns = map(length, self.crop)
        used: dict[str, Any] = {
            "rotation_axis": self.spec.request.column(g.axis),
            "rotation_axis_roll": self.settled.roll,
            "solved_slices": [first, first + g.nz],
            "grid": g.n,
            "tolerance": self.problem.tolerance,
        }
        if self.length:
            used["iterations"] = self.length
        if region := self.spec.request.region:
            used |= {"first_x": region.x0, "first_y": region.y0, "full_width": length(g.crop)}
            used |= {"region": str(region), "coarse_voxel": self.zoom and self.zoom.factor}
        if self.zoom:  # it has said so, which a volume without this label has not
            used["release"] = self.spec.release
        if self.settled.axis_assumed:
            used["rotation_axis_assumed"] = True
        if self.settled.axis_unchecked:
            used["rotation_axis_unchecked"] = True
        if (whole := self.measured_slices) is not None:
            used["measured_slices"] = [whole.start, whole.stop] if whole else [0, 0]
        if self.has_lost_its_level:
            used["relative_densities"] = True
        elif self.has_relative_densities:
            used["mean_density_estimated"] = True
        return tuple(
            replace(
                volume,
                shape=(depth, rows, columns),
                parameters=volume.parameters | used,
                slab=(first + kept.start, first + kept.stop) if kept else (0, 1),
            )
            for volume in self.spec.volumes
        )


def _with_grid(spec: JobSpec, settled: Settled, geometry: Geometry) -> Settled:
    zoom = plan_zoom(geometry, spec.approximated) if spec.approximated else None
    return replace(settled, grid=replace(geometry, angles=()), zoom=zoom and zoom.with_angles(()))


def _choose_geometry(spec: JobSpec, settled: Settled) -> Geometry:
    g, tilt = spec.problem.geometry, spec.request.tilt
    chosen = solved_geometry(
        spec.survey, g.angles, tilt, (g.height, g.width), settled.axis, settled.slab,
        g.weighting, settled.roll, spec.problem.direct, g.blur,
    )  # fmt: skip
    return replace(chosen, is_part=g.is_part, outline=g.outline)
