"""How much memory and disk a job needs on each node, and how it lives within less."""

import math
from dataclasses import dataclass, replace

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.solver import tv
from nearhit.recon.partition import length, split, tile_count

BATCH_BYTES = 4 << 20
"""How much of the scan one thread reads at a time, unless a frame is larger."""

_PROCESSES = 180 << 20
"""The agent, the cache process, and a worker with its exchange's buffers but no arrays."""
_STRIPE_LIBRARIES = 250 << 20
_MARGIN_LIBRARIES = 40 << 20
_SAVE_BUFFERS = 16 << 20
"""For each core: blocks of a save on their way to or from the disk."""
_PLANES_PER_CORE = 12
"""The scratch of the 2-D transforms during set-up, and the planes being exchanged."""
_FRAMES_PER_CORE = 6
_ROWS_OF_HALOS = 6 * tv.HALO
_WINDOWS = 4
"""One being read, one in use, one being written, and one for their ragged ends."""
_WINDOW_SHARE = 0.1
_MOST_OVERHEAD = 0.6
"""Of a limit. An offloaded job waits for the disk, so more threads would only take its memory."""
_PADDING = 1.1
"""Thin bands on disk are rounded up to whole pages."""
_LARGEST_WINDOW = 512 << 20


def size_text(size: float) -> str:
    return f"{size / 2**30:.1f} GiB" if size >= 2**30 else f"{math.ceil(size / 2**20)} MiB"


@dataclass(frozen=True)
class Budget:
    """How a worker spends its memory. Every worker of a team has the same."""

    cores: int
    arrays: int | None = None
    """For the arrays that may be offloaded. None if they all fit."""
    window: int | None = None
    """The most of them to work on at a time."""
    planes_fit: bool = True
    cached: bool = True
    """Reuse needs the planes, and the volumes that they are made from, to stay in memory."""
    snapshot: int = 0
    """For a save's copy of the state. Without it the solver waits for a write to its own disk."""
    spare: int = 0


@dataclass(frozen=True)
class MemoryNeeds:
    """Bytes on the node that has the most rows."""

    volume: int
    planes: int
    kernels: int
    spectra: int
    frames: int
    """The prepared projections, which are held only to remove stripes."""
    solves: int
    saves: bool
    cached: bool
    cores: int
    fixed: int
    per_core: int
    plane: int
    """The largest thing that one thread of an exchange works on."""
    row: int
    fill: int = 0
    """One more volume, if the columns beside the detector are filled again."""

    @classmethod
    def of(
        cls,
        geometry: Geometry,
        nodes: int,
        cores: int,
        solves: int = 1,
        cached: bool = True,
        stripes: bool = False,
    ) -> "MemoryNeeds":
        g, tiles = geometry, tile_count(geometry)
        nodes = min(nodes, tiles)
        bounds = split(g.n, tiles)
        rows = max(sum(map(length, bounds[share])) for share in split(tiles, nodes))
        angles = math.ceil(len(g.angles) / nodes)
        row, plane = 4 * g.nz * g.n, 8 * g.n**2
        spectrum = 8 * len(g.angles) * g.padded_width
        frame = 4 * max(g.height, g.padded_height) * max(g.width, g.padded_width)
        filtering = 48 * g.width * (len(g.angles) + g.width)
        per_core = _SAVE_BUFFERS + max(
            stripes * filtering,
            _PLANES_PER_CORE * plane + 2 * spectrum,
            _FRAMES_PER_CORE * max(frame, BATCH_BYTES),
        )
        libraries = stripes * _STRIPE_LIBRARIES + g.wide * _MARGIN_LIBRARIES
        return cls(
            volume=rows * row,
            planes=g.planes * rows * 8 * g.n,
            kernels=math.ceil(g.planes / nodes) * 4 * math.prod(Planes(g).kernel_shape),
            spectra=g.planes * angles * 8 * g.padded_width,
            frames=stripes * angles * 4 * g.height * g.width,
            solves=solves,
            saves=nodes > 1,
            cached=cached,
            cores=cores,
            fixed=_PROCESSES + libraries + _ROWS_OF_HALOS * state_bytes(row),
            per_core=per_core,
            plane=max(plane, spectrum, frame),
            row=row_bytes(g),
            fill=g.refilled * rows * row,
        )

    @property
    def working(self) -> int:
        """What can't be offloaded: the processes, and each thread's scratch."""
        return self.fixed + self.cores * self.per_core

    @property
    def least_window(self) -> int:
        return 2 * max(self.cores * self.plane, tv.HALO * self.row)

    @property
    def state(self) -> int:
        """The arrays that iterations pass over."""
        planes = self.planes * (self.solves if self.cached else 1)
        volumes = self.volume + self.fill + self.solves * state_bytes(self.volume)
        return volumes + planes + self.kernels

    @property
    def saved(self) -> int:
        """One save, with the data term."""
        return self.saves * (self.volume + self.solves * state_bytes(self.volume))

    @property
    def arrays(self) -> int:
        """The most that is held at once, during set-up or while iterating."""
        return max(
            self.state, self.spectra + max(self.frames, self.planes + self.volume + self.fill)
        )

    @property
    def memory(self) -> int:
        """With this much, nothing is offloaded and saves are staged in memory."""
        return self.working + max(self.arrays, self.state + self.saved)

    @property
    def least_memory(self) -> int:
        one = replace(self, cores=1)
        return one.working + min(one.arrays, _WINDOWS * one.least_window)

    @property
    def saves_disk(self) -> int:
        """Its own and a partner's copy of the data term and of two generations."""
        return self.saves * 2 * (2 * self.saved - self.volume)

    def scratch_disk(self, budget: Budget) -> int:
        if budget.arrays is None:
            return 0
        return int(_PADDING * (self.state + max(self.spectra + self.frames - self.kernels, 0)))

    def budget(self, limit: int, whose: str) -> Budget:
        """How to run within `limit`. `whose` says where the limit comes from, for a refusal."""
        if limit < self.least_memory:
            raise NearhitError(
                f"this job needs at least {size_text(self.least_memory)} on each node, and {whose} "
                f"is {size_text(limit)}. Allow more memory, or bin the scan."
            )
        for cores in range(self.cores, 0, -1):
            needs = replace(self, cores=cores)
            overhead = needs.working + _WINDOWS * needs.least_window
            if needs.working + needs.arrays <= limit or overhead <= _MOST_OVERHEAD * limit:
                break
        return needs._spend(limit - needs.working)

    def _spend(self, room: int) -> Budget:
        if room >= self.arrays:
            snapshot = self.saved if room >= self.state + self.saved else 0
            spare = room - self.state - snapshot
            return Budget(self.cores, cached=self.cached, snapshot=snapshot, spare=spare)
        window = max(min(int(_WINDOW_SHARE * room), _LARGEST_WINDOW), self.least_window)
        left = room - _WINDOWS * window
        for_reuse = self.solves * (self.planes + self.volume)
        if self.cached and left >= for_reuse:
            return Budget(self.cores, left - for_reuse, window)
        if left >= self.planes:
            return Budget(self.cores, left - self.planes, window, cached=False)
        return Budget(self.cores, left, window, planes_fit=False, cached=False)


def row_bytes(geometry: Geometry) -> int:
    """What one row takes of the arrays that the larger of an iteration's passes uses."""
    row = 4 * geometry.nz * geometry.n
    return max(state_bytes(row), 2 * row + 8 * geometry.planes * geometry.n)


def state_bytes(volume: int) -> int:
    """Of a solve's two volumes and its dual, given the bytes of one volume."""
    return 2 * volume + volume // 4 * 3 * tv.DUAL_DTYPE.itemsize
