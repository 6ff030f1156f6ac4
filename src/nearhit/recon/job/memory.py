"""How much memory and disk a job needs on each node, and how it lives within less."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from nearhit.cache.local.rows import near_miss_bytes
from nearhit.errors import NearhitError
from nearhit.lamino.checks.sampling import Sampling
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.solver import tv
from nearhit.recon.partition import length, split, tile_count

BATCH_BYTES = 4 << 20
"""How much of the scan one thread reads at a time, unless a frame is larger."""

_PROCESSES = 180 << 20
"""The agent, the cache process, and a worker with its exchange's buffers but no arrays."""
_IDLE_BUFFERS = 30 << 20
"""The part of that which an offloaded job has no use for, as it exchanges only small groups."""
_STRIPE_LIBRARIES = 250 << 20
_MARGIN_LIBRARIES = 40 << 20
_ROW_THREAD = 6 << 20
"""A block of a save on its way to or from the disk, and the scratch of TV and the z transform."""
_FRAMES_PER_THREAD = 6
_ROWS_OF_HALOS = 6
_BEFORE_THE_SOLVE = 125 << 20
"""The same three processes while the scan is examined, before there is an exchange or a solver."""
_EXAMINING = 5.5
"""The leader's peak while it examines the small copy of the scan, in such copies."""
_WIDE_SHEET = 72 << 20
"""Its peak for a wide sheet. Even with a small copy, finding the faces can take 58 MiB."""

# In planes, for each thread.
_CONVOLVING = 2.5
_GRIDDING = 7
"""What the set-up's transforms need on top of that."""
_EXCHANGED = 2
_FROM_DISK = 4.5
"""A plane and its kernel in use, another two being read, and two being written."""

WINDOWS_AHEAD = 2
_WINDOWS = WINDOWS_AHEAD + 5
"""Of rows: those being read, two in use and one being written. Two more hold the planes' rows."""
_PHASE_SHARE = 0.45
"""Of an offloaded job's room, for windows and threads. The rest holds state, to spare the disk."""
_ROW_THREAD_SHARE = 0.15
_PADDING = 1.1
"""Thin bands on disk are rounded up to whole pages."""
_LARGEST_WINDOW = 512 << 20


def differences_bytes(geometry: Geometry, rows: int) -> int:
    """What a node with these `rows` holds so that one solve's misses and halos can be rounded."""
    seams = 4 * geometry.nz * geometry.n * np.dtype(np.float32).itemsize  # two rows at each side
    return geometry.planes * rows * near_miss_bytes(2 * geometry.n) + seams


def size_text(size: float) -> str:
    return f"{size / 2**30:.1f} GiB" if size >= 2**30 else f"{math.ceil(size / 2**20)} MiB"


class Threads(NamedTuple):
    """How many each phase may use. Their scratch differs tenfold, and they never run together."""

    setup: int
    planes: int
    rows: int
    misfit: int


@dataclass(frozen=True)
class Budget:
    """How a worker spends its memory. Every worker of a team has the same."""

    threads: Threads
    arrays: int | None = None
    """For the arrays that may be offloaded. None if they all fit."""
    window: int | None = None
    """The most of them to work on at a time. None unless they are offloaded."""
    snapshot: int = 0
    """For a save's copy of the state. Without it the solver waits for a write to its own disk."""
    spare: int = 0
    extra_tiles: int = 0
    """How many tiles of slower nodes a worker has room for."""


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
    """0 for a filtered backprojection, which has no kernels, state or saves."""
    saves: bool
    cached: bool
    cores: int
    fixed: int
    row_thread: int
    convolving: int
    """A thread's scratch for a plane of an iteration."""
    setting_up: int
    """What a thread needs on top of that during the set-up, and to measure the misfit."""
    plane: int
    """The largest thing that one thread of an exchange works on."""
    row: int
    examining: int
    """What the leader needs for that, which it gives back before the solve."""
    differences: int
    """What the cache adds when it has room."""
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
        extra_tiles: int = 0,
    ) -> "MemoryNeeds":
        g, tiles = geometry, tile_count(geometry)
        nodes = min(nodes, tiles)
        bounds = split(g.n, tiles)
        rows = max(sum(map(length, bounds[share])) for share in split(tiles, nodes))
        rows += extra_tiles * math.ceil(g.n / tiles) + bool(extra_tiles and g.n % tiles)
        angles = math.ceil(len(g.angles) / nodes)
        row, plane = 4 * g.nz * g.n, 8 * g.n**2
        kernel = 4 * math.prod(Planes(g).kernel_shape)
        spectrum = 8 * len(g.angles) * g.padded_width
        frame = 4 * max(g.height, g.padded_height) * max(g.width, g.padded_width)
        filtering = 48 * g.width * (len(g.angles) + g.width)
        convolving, gridding = int(_CONVOLVING * plane), _GRIDDING * plane + 2 * spectrum
        reading = _FRAMES_PER_THREAD * max(frame, BATCH_BYTES)
        setup = max(stripes * filtering, convolving + gridding, reading)
        if g.offset_scan:  # its iterations use the set-up's transforms
            convolving += gridding
        libraries = stripes * _STRIPE_LIBRARIES + g.wide * _MARGIN_LIBRARIES
        return cls(
            volume=rows * row,
            planes=g.planes * rows * 8 * g.n,
            kernels=bool(solves) * math.ceil(g.planes / nodes) * kernel,
            spectra=g.planes * angles * 8 * g.padded_width,
            frames=stripes * angles * 4 * g.height * g.width,
            solves=solves,
            saves=nodes > 1 and solves > 0,
            cached=cached,
            cores=cores,
            fixed=_PROCESSES + libraries + _ROWS_OF_HALOS * state_bytes(row),
            row_thread=_ROW_THREAD + 8 * g.planes * g.n,
            convolving=convolving,
            setting_up=setup - convolving,
            plane=max(plane, spectrum, frame),
            row=row_bytes(g),
            examining=_examining(g),
            differences=cached * solves * differences_bytes(g, rows),
            fill=bool(solves) * g.refilled * rows * row,
        )

    @property
    def working(self) -> int:
        """The processes, and the scratch of every core while it iterates."""
        return self.fixed + self.cores * self._per_core

    @property
    def _per_core(self) -> int:
        return self.row_thread + self.convolving + _EXCHANGED * self.plane

    @property
    def least_window(self) -> int:
        return 2 * max(self.plane, self.row)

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
        """With this much, nothing is offloaded, every core works, and saves of state are staged."""
        setup = self.arrays + self.cores * self.setting_up
        return self.working + max(setup, self.state + self._saved_again + self.setting_up)

    @property
    def iterating_memory(self) -> int:
        """With this much, nothing is offloaded and every core iterates."""
        return self.working + self.arrays + self.setting_up

    @property
    def _saved_again(self) -> int:
        """A save without the data term, which is saved once and as a rule by itself."""
        return self.saved - self.saves * self.volume

    @property
    def useful_memory(self) -> int:
        """With this much, the cache has its extra room, and the misfit has every core."""
        held = self.state + self.saved + self.differences + self.cores * self.setting_up
        return max(self.memory, self.working + held)

    @property
    def least_memory(self) -> int:
        in_memory = self._per_core + self.setting_up + self.arrays
        offloaded = self.row_thread + _EXCHANGED * self.plane + self._least_phase
        solving = self.fixed + min(in_memory, offloaded - _IDLE_BUFFERS)
        return max(solving, _BEFORE_THE_SOLVE + self.examining)

    @property
    def _paged_plane(self) -> int:
        """What a thread needs for an iteration's planes while they are on disk."""
        return self.convolving + int(_FROM_DISK * self.plane)

    @property
    def _least_phase(self) -> int:
        return max(_WINDOWS * self.least_window, self._paged_plane + self.setting_up)

    @property
    def saves_disk(self) -> int:
        """Its own and a partner's copy of the data term and of two generations."""
        return self.saves * 2 * (2 * self.saved - self.volume)

    def scratch_disk(self, budget: Budget) -> int:
        if budget.arrays is None:
            return 0
        entries = self.cached * self.planes  # beside the planes of exact passes
        setup = self.spectra + self.frames - self.kernels
        return int(_PADDING * (self.state + max(entries, setup)))

    def budget(self, limit: int, whose: str) -> Budget:
        """How to run within `limit`. `whose` says where the limit comes from, for a refusal."""
        if limit < self.least_memory:
            raise NearhitError(
                f"this job needs at least {size_text(self.least_memory)} on each node, and {whose} "
                f"is {size_text(limit)}. Allow more memory, or bin the scan."
            )
        room = limit - self.fixed
        # The disk is so slow that half of the cores are worth more than all of them with it.
        cores = min((room - self.arrays - self.setting_up) // self._per_core, self.cores)
        offloaded = self._offloaded(room + _IDLE_BUFFERS)
        if offloaded and 2 * cores < offloaded.threads.planes:
            return offloaded
        return self._in_memory(room - cores * self._per_core, cores)

    def _in_memory(self, room: int, cores: int) -> Budget:
        def threads(free: int) -> int:
            return min(free // self.setting_up, cores) if self.setting_up else cores

        spare = room - self.state - self.setting_up
        snapshot = max(size for size in (0, self._saved_again, self.saved) if size <= max(spare, 0))
        spare -= snapshot
        unused = spare - self.differences if spare >= self.differences else spare
        counts = Threads(
            threads(room - self.arrays), cores, cores, threads(unused + self.setting_up)
        )
        return Budget(counts, snapshot=snapshot, spare=spare)

    def _offloaded(self, room: int) -> Budget | None:
        """The phases take turns with one share of the memory."""
        setup = self._paged_plane + self.setting_up
        wanted = max(_WINDOWS * _LARGEST_WINDOW, self.cores * self._paged_plane)
        phase = max(min(int(_PHASE_SHARE * room), wanted), self._least_phase)
        for_rows = int(_ROW_THREAD_SHARE * room)
        rows = max(min(for_rows // self.row_thread, self.cores), 1)
        planes = min(phase // self._paged_plane, self.cores)
        left = room - phase - rows * self.row_thread - planes * _EXCHANGED * self.plane
        if left < 0:
            rows, planes = 1, 1
            left = room - phase - self.row_thread - _EXCHANGED * self.plane
        if left < 0:
            return None
        others = min(phase // setup, planes)
        threads = Threads(others, planes, rows, others)
        window = max(min(phase // _WINDOWS, _LARGEST_WINDOW), self.least_window)
        return Budget(threads, left, window)


def examining_threads(geometry: Geometry, cores: int, limit: int | None) -> int:
    """How many may make the small copy of the scan and examine it, before there is a budget."""
    if not limit:
        return cores
    each = _FRAMES_PER_THREAD * max(4 * geometry.height * geometry.width, BATCH_BYTES)
    return max(min((limit - _PROCESSES - _examining(geometry)) // each, cores), 1)


def _examining(geometry: Geometry) -> int:
    sampling = Sampling(np.array(geometry.angles), geometry.height, geometry.width)
    copy = 4 * len(sampling.views) * sampling.size
    return max(int(_EXAMINING * copy), _WIDE_SHEET * geometry.wide)


def row_bytes(geometry: Geometry) -> int:
    """What one row takes of the volumes that a step passes over, or of the planes if more."""
    row = 4 * geometry.nz * geometry.n
    return max(row + state_bytes(row), 8 * geometry.planes * geometry.n)


def state_bytes(volume: int) -> int:
    """Of a solve's two volumes and its dual, given the bytes of one volume."""
    return 2 * volume + volume // 4 * 3 * tv.DUAL_DTYPE.itemsize
