"""The memory and disk of a job with `--region`, which solves twice."""

import math
from collections.abc import Callable
from dataclasses import dataclass, fields, replace

from nearhit.engine.budget import Budget
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.zoom import Zoom
from nearhit.recon.job.memory import MemoryNeeds


@dataclass(frozen=True)
class _RegionNeeds(MemoryNeeds):
    """Those of the fine solve, and of the coarse one that goes before it."""

    coarse: MemoryNeeds

    def with_encryption(self) -> MemoryNeeds:
        return _joined(super().with_encryption(), self.coarse.with_encryption())

    @property
    def memory(self) -> int:
        return max(super().memory, self.coarse.memory)

    @property
    def useful_memory(self) -> int:
        return max(super().useful_memory, self.coarse.useful_memory)

    @property
    def sharing_memory(self) -> int:
        return max(super().sharing_memory, self.coarse.sharing_memory)

    @property
    def least_memory(self) -> int:
        return max(super().least_memory, self.coarse.least_memory)

    def scratch_disk(self, budget: Budget) -> int:
        assert budget.coarse
        coarse = self.coarse.scratch_disk(budget.coarse)
        return max(super().scratch_disk(budget), coarse)

    def budget(self, limit: int, whose: str) -> Budget:
        return replace(super().budget(limit, whose), coarse=self.coarse.budget(limit, whose))


def needs_with_zoom(
    needs_of: Callable[[Geometry, int], MemoryNeeds],
    whole: Geometry,
    solves: int,
    zoom: Zoom | None,
    nodes: int,
) -> MemoryNeeds:
    """`needs_of` gives those of an ordinary job, for a geometry and a number of solves."""
    reading = needs_of(whole, solves)
    if not zoom:
        return reading
    pixels = sum(each.height * each.width for each in (zoom.coarse, zoom.box))
    shadows = 4 * pixels * math.ceil(len(whole.angles) / nodes)

    def from_whole_frames(own: MemoryNeeds, saves: bool) -> MemoryNeeds:
        filtering = reading if reading.frames else own  # stripes are removed from whole frames
        return replace(
            own,
            saves=own.saves and saves,
            fixed=max(own.fixed, reading.fixed),
            fill=own.fill + shadows,
            frames=reading.frames,
            frame_thread=own.frame_thread + reading.frame_thread,
            setup_thread=max(own.setup_thread + reading.frame_thread, filtering.setup_thread),
            plane=max(own.plane, filtering.plane),
            examining=reading.examining,
        )

    fine, coarse = needs_of(zoom.fine, solves), needs_of(zoom.coarse, 1)
    return _joined(from_whole_frames(fine, True), from_whole_frames(coarse, False))


def _joined(fine: MemoryNeeds, coarse: MemoryNeeds) -> MemoryNeeds:
    own = {field.name: getattr(fine, field.name) for field in fields(MemoryNeeds)}
    return _RegionNeeds(**own, coarse=coarse)
