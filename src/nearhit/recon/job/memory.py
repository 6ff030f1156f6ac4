"""How much memory and disk a job needs on each node, and how it lives within less."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np

from nearhit.alignment.plan import Plan
from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.scratch import SolveScratch
from nearhit.backends.host.state import declared as declared_state
from nearhit.checks.geometry.sampling import Sampling, is_arc
from nearhit.cluster.resources import size_text
from nearhit.engine.budget import (
    BATCH_BYTES,
    MOST_KEPT,
    STREAMED_COPIES,
    Budget,
    Exchanges,
    Threads,
)
from nearhit.engine.form import Form
from nearhit.engine.partition import most_nodes
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.native.fft import fast_length
from nearhit.lamino.operators.planes import Planes
from nearhit.recon.job.offloading import Offloading
from nearhit.stages.chain import Chain
from nearhit.state.arrays import Array, most_bytes
from nearhit.state.packs import KEPT_FREE, PAGE, most_parity_bytes

_PROCESSES = 150 << 20
"""The agent, the cache process, and a worker with its small buffers but no arrays."""
ENCRYPTION = 35 << 20
"""The cipher's library and buffers in those three, if the node can be called from elsewhere."""
_STRIPE_LIBRARIES = 250 << 20
_MARGIN_LIBRARIES = 40 << 20
_GAP_SOLVE = 130 << 20
"""The small solve that fills a detector's gaps. It doesn't grow with the scan."""
_FRAMES_PER_THREAD, _REFERENCES = 6, 3
_FRAMES_BESIDE_STAGES = 2
_BEFORE_THE_SOLVE = 130 << 20
"""The same three processes while the scan is examined, before there is an exchange or a solver."""
_EXAMINING, _EXAMINING_AN_ARC = 5.5, 7
"""The leader's peak while it examines the small copy of the scan, in such copies."""
_BESIDE_SMOOTHING, _SMOOTHING = 5, 36
"""Such copies while a spectrum is smoothed, and bytes for each pair of frequencies along a side."""
_REFITTING, _MOST_REFITTING = 20, 40 << 20
"""What a small solve takes beside that copy: so many more of them, up to so many bytes."""
_SLACK = 1.025
"""For what the allocator keeps, and for small arrays that grow with the large ones."""
_PADDING = 1.1
"""Thin bands on disk are rounded up to whole pages."""
_STATE_ARRAYS = len(declared_state((1, 1, 1), ""))
_SHARED_OUT = (
    "rows", "volume", "planes", "solver", "totals", "held", "owed", "trends", "kernels",
    "first_misses", "usual_misses", "fill", "spectra",
)  # fmt: skip
"""The needs that grow with a node's share of the rows and the planes."""


class Instrument(NamedTuple):
    """What a job does about its instrument, as far as that takes memory."""

    chain: Chain = Chain()
    moves: bool = False
    """Whether views are shifted, so that gaps fall on other pixels in each."""
    aligns: bool = False
    weighs_rays: bool = False
    more_rows: int = 0
    """The binned rows that are read beside a band."""


class _Binning(NamedTuple):
    """What it takes on top that frames are read and corrected before they are binned."""

    references: int
    """Once, for the dark and the gain."""
    thread: int

    @classmethod
    def of(cls, geometry: Geometry, bin_factor: int, more_rows: int = 0) -> "_Binning":
        prepared = 4 * geometry.height * geometry.width
        raw = (prepared + 4 * more_rows * geometry.width) * bin_factor**2
        more = max(raw - max(prepared, BATCH_BYTES), 0)
        return cls(_REFERENCES * (raw - prepared) >> 20 << 20, _FRAMES_PER_THREAD * more)


class _OfForm(NamedTuple):
    """Those of the `MemoryNeeds` that depend on the `Form`."""

    totals: int
    held: int
    owed: int
    trends: int
    keys: int
    first_misses: int
    usual_misses: int
    plane_thread: int
    paged_plane: int
    exchanging: Exchanges
    form: Form

    @classmethod
    def of(
        cls, declared: SolveArrays, operator: Planes, nodes: int, solves: int, form: Form
    ) -> "_OfForm":
        scratch = SolveScratch(declared, operator, nodes, solves, form)
        kept = {n: solves * most_bytes(a, nodes) for n, a in declared.kept(form)._asdict().items()}
        found: dict[str, Any] = vars(scratch) | kept | {"form": form}
        return cls(*(found[name] for name in cls._fields))


@dataclass(frozen=True)
class MemoryNeeds:
    """Bytes on the node with the most rows: sums of `SolveArrays`, and its `SolveScratch`."""

    nodes: int
    rows: int
    layers: int
    """The number of planes."""
    solves: int
    volume: int
    """As floats, like the data term."""
    planes: int
    """All of them, whole."""
    solver: int
    """The solves' own states, which are saved."""
    totals: int
    """This and the next three are those of `Kept`."""
    held: int
    owed: int
    trends: int
    """Of planes that cross links. A job without the room sends more bytes instead."""
    keys: int
    kernels: int
    first_misses: int
    usual_misses: int
    spectra: int
    frames: int
    """The prepared projections, which are held only to remove stripes."""
    fill: int
    """One more volume if the columns beside the detector are filled again, and the spectra and
    the former fill if its gaps are."""
    saves: bool
    form: Form
    on_disk: _OfForm
    """What takes the place of some of these if the state is offloaded."""
    cores: int
    fixed: int
    row_thread: int
    plane_thread: int
    paged_plane: int
    exchanging: Exchanges
    frame_thread: int
    """A thread's scratch for preparing frames."""
    setup_thread: int
    """The same for the set-up's work on planes, and to measure the misfit."""
    plane: int
    """The largest thing that one thread of an exchange works on."""
    examining: int
    """What the leader needs for that, which it gives back before the solve."""
    gap_solve: int
    """Likewise what every node needs to fill a detector's gaps."""
    is_warm: bool = field(default=False, kw_only=True)
    """Whether it keeps an initial volume, on its disk and in its saves."""
    is_lean: bool = field(default=False, kw_only=True)
    """Whether its passes over the disk may go without spare buffers, which is slower."""
    growth: float = field(default=1.0, kw_only=True)
    """How many times its even share a node may have a use for, among unequal machines."""
    stages_last: bool = field(default=False, kw_only=True)
    """Whether the staging of saves gets only the memory that the iterations can't use."""

    @classmethod
    def of(
        cls,
        geometry: Geometry,
        nodes: int,
        cores: int,
        solves: int = 1,
        form: Form = Form.LEDGERS,
        stripes: bool = False,
        gaps: float = 0.0,
        bin_factor: int = 1,
        decoding: int = 0,
        instrument: Instrument = Instrument(),  # noqa: B008
    ) -> "MemoryNeeds":
        """No `solves` is a filtered backprojection.

        `gaps` is the share of the detector that has to be filled, and `decoding` the scan's
        `decoding_bytes`.
        """
        g, form = geometry, form if solves else Form.EXACT
        nodes = min(nodes, most_nodes(g))
        declared, operator = SolveArrays(g), Planes(g)
        scratch = SolveScratch(declared, operator, nodes, solves, form)

        def size(*arrays: Array) -> int:
            return most_bytes(arrays, nodes)

        filtering = stripes * 48 * g.width * (len(g.angles) + g.width)
        binning = _Binning.of(g, bin_factor, instrument.more_rows)
        batch = max(scratch.frame, BATCH_BYTES)
        staging = _FRAMES_BESIDE_STAGES * batch + instrument.chain.memory(
            g.height + instrument.more_rows, g.width
        )
        reading = max(_FRAMES_PER_THREAD * batch + binning.thread, staging)
        libraries = (
            stripes * _STRIPE_LIBRARIES
            + bool(g.wide or gaps or instrument.moves) * _MARGIN_LIBRARIES
        )
        libraries += binning.references
        spectra = size(declared.spectra)
        refilled = 1.0 if instrument.weighs_rays or (gaps and instrument.moves) else gaps
        fills = declared.pixel_fills(int(refilled * scratch.frame / 4))
        in_gaps = bool(refilled) * spectra + size(*fills)
        return cls(
            nodes=nodes,
            rows=math.ceil(g.n / nodes),
            layers=g.planes,
            solves=solves,
            volume=size(declared.data_term),
            planes=size(declared.planes),
            solver=solves * size(*declared.state(0)),
            **_OfForm.of(declared, operator, nodes, solves, form)._asdict(),
            on_disk=_OfForm.of(declared, operator, nodes, solves, form.on_disk),
            kernels=bool(solves) * size(declared.kernels(operator)),
            spectra=spectra,
            frames=stripes * size(declared.projections(g.height + instrument.more_rows, g.width)),
            fill=bool(solves) * (g.refilled * size(declared.margin_fill) + in_gaps),
            saves=nodes > 1 and solves > 0,
            cores=cores,
            fixed=_PROCESSES + libraries + decoding + scratch.fixed,
            row_thread=scratch.row_thread,
            frame_thread=reading,
            setup_thread=max(filtering, scratch.gridding, reading) + scratch.setup_lanes,
            plane=scratch.layer,
            examining=_examining(g, instrument.aligns)
            + binning.references
            + binning.thread
            + decoding,
            gap_solve=bool(gaps) * _GAP_SOLVE,
        )

    def with_encryption(self) -> "MemoryNeeds":
        """The same job on nodes that talk to other machines."""
        return replace(
            self,
            fixed=self.fixed + ENCRYPTION,
            examining=self.examining + ENCRYPTION,
        )

    def grown(self, growth: float, saves_often: bool = True) -> "MemoryNeeds":
        """On a node with so many times the rows and the planes. They are worth a few slow saves."""
        sizes: dict[str, Any] = {n: math.ceil(growth * getattr(self, n)) for n in _SHARED_OUT}
        return replace(self, growth=1.0, stages_last=growth > 1 and not saves_often, **sizes)

    @property
    def offloaded(self) -> "MemoryNeeds":
        return replace(self, **self.on_disk._asdict())

    @property
    def cached(self) -> bool:
        """Whether the planes are rounded, and the data term is seldom read."""
        return self.form not in (Form.EXACT, Form.INCREMENTS)

    @property
    def state(self) -> int:
        """The arrays that iterations pass over."""
        exact = (self.form is Form.EXACT) * self.volume + (not self.cached) * self.first_misses
        return self.changing + self.kernels + exact

    @property
    def saved(self) -> int:
        """One save, with the data term."""
        return self.saves * (self.volume + self.solver)

    @property
    def iterating_memory(self) -> int:
        """With this much, nothing is offloaded and every core iterates."""
        return max(self._in_memory(self.cores), self.fixed + self.gap_solve)

    @property
    def memory(self) -> int:
        """With this much, every core also sets up, and saves of the state are staged."""
        setup = self.fixed + max(self._setup_arrays, self.gap_solve)
        setup += self.cores * self.setup_thread
        return max(setup, self.iterating_memory + self.saves * self.solver)

    @property
    def useful_memory(self) -> int:
        """With this much, everything is in memory at once."""
        grown = self.grown(self.growth)
        streams = int(STREAMED_COPIES * grown.first_misses)
        return grown._without_streams + streams + (self.nodes > 1) * grown.trends

    @property
    def streaming_memory(self) -> int:
        """With this much, all but the first iterations go at full speed."""
        staging = self.saves * self.solver * self.stages_last
        least = max(self.memory - staging, self._in_memory(self.cores))
        return least + self._for_links

    @property
    def _for_links(self) -> int:
        """The trends, and what usual streams take beyond the stack whose place they have."""
        streams = max(int(STREAMED_COPIES * self.usual_misses) - self.first_misses, 0)
        return self.cached * streams + (self.nodes > 1) * self.trends

    @property
    def sharing_memory(self) -> int:
        """With a limit of this much, nodes on one machine exchange planes in shared memory.

        Each then maps those of all, which count against its limit though they exist only once.
        """
        mapped = self.spectra + self.planes + self._stack + self.kernels + self.owed
        return self._without_streams + (self.nodes - 1) * mapped if self.nodes > 1 else 0

    @property
    def _without_streams(self) -> int:
        return self.memory + self.saves * self.volume + self.cores * self.setup_thread

    @property
    def least_memory(self) -> int:
        solving = min(self._in_memory(1), self.fixed + Offloading(self).least)
        before = max(_BEFORE_THE_SOLVE + self.examining, self.fixed + self.gap_solve)
        return max(solving, before)

    @property
    def one_copy_disk(self) -> int:
        """One copy of the data term and of two generations."""
        return self.saves * (self._in_packs(generations=2) + KEPT_FREE)

    @property
    def saves_disk(self) -> int:
        """Its own and a partner's copy. Where a node can be spared, also one of that node's part
        of the last save, and the larger packs of the next."""
        more = self._in_packs(1 + 2 / (self.nodes - 1)) if self.nodes > 2 else 0
        return 2 * (self.one_copy_disk + self.saves * more // 2)

    def _in_packs(self, generations: float) -> int:
        """With what lasts. Each row of each array ends in a page of its own."""
        padding = PAGE * self.rows
        state = self.solver + self.solves * _STATE_ARRAYS * padding
        tiles = math.ceil((1 + self.is_warm) * (self.volume + padding) + generations * state)
        return tiles + most_parity_bytes(tiles)

    def scratch_disk(self, budget: Budget) -> int:
        if budget.arrays is None:
            return max(self.volume - budget.data, 0) + self.is_warm * self.volume

        def padding(size: int, block: int) -> int:
            """Each plane's part of each block ends in a page of its own."""
            band = max(budget.band_rows, 1)
            bands = max(block * self.rows // size // band, 1)
            return PAGE * self.layers * (math.ceil(self.rows / (bands * band)) + 1)

        stacks, on_disk = self.planes + padding(self.planes, budget.stack_block), self.offloaded
        if on_disk.cached:  # each solve reads one stack, fills one, and keeps those of its replays
            whole = 2 * on_disk.first_misses
            padded = (2 + budget.postponed) * padding(whole, budget.stack_block)
            kept = bool(budget.postponed) * int(MOST_KEPT * (self.solver + on_disk.totals))
            stacks = max(stacks, kept + self.solves * (2 * whole + padded))
        passing = max(self.spectra + self.frames + self.planes, self.kernels + stacks)
        passing += self.is_warm * self.volume
        mirrors = on_disk.totals
        return int(_PADDING * (on_disk.changing + mirrors + self.volume + self.fill + passing))

    def budget(self, limit: int, whose: str) -> Budget:
        """How to run within `limit`. `whose` says where the limit comes from, for a refusal."""
        if limit < self.least_memory:
            raise NearhitError(
                f"this job needs at least {size_text(self.least_memory)} on each node, and {whose} "
                f"is {size_text(limit, is_room=True)}. Allow more memory, or bin the scan."
            )
        if self.offloads_within(limit) and limit - self.fixed >= Offloading(self).least:
            return Offloading(self).budget(limit - self.fixed)
        return self._resident(limit, self._cores_within(limit))

    def offloads_within(self, limit: int) -> bool:
        """The disk is so slow that half of the cores are worth more than all of them with it."""
        return 2 * self._cores_within(limit) < self.cores

    def _cores_within(self, limit: int) -> int:
        return max(n for n in range(self.cores + 1) if not n or self._in_memory(n) <= limit)

    @property
    def changing(self) -> int:
        return self.solver + self.totals + self.held + self.owed

    @property
    def _setup_arrays(self) -> int:
        return self.spectra + max(self.frames, self.planes + self.volume + self.fill)

    @property
    def _stack(self) -> int:
        """Codes may be as wide as the entries. A refill's planes are the detector's, whole, and an
        exact solve keeps the memory of those."""
        is_whole = bool(self.fill) or bool(self.solves and not self.cached)
        return max((1 + self.cached) * self.first_misses, self.planes * is_whole)

    def _iterating(self, cores: int) -> int:
        """With the data term. Even if that is on disk, a step that reads it holds it."""
        arrays = int(_SLACK * (self.changing + self.kernels + self.fill + self.volume))
        arrays += self.keys
        return self.fixed + arrays + self._stack + cores * (self.row_thread + self.plane_thread)

    def _in_memory(self, cores: int) -> int:
        """One thread sets up, and measures the misfit once the entries are gone."""
        ending = self.fixed + self.solver + self.kernels + self.volume + self.planes + self.fill
        one = max(self.fixed + self._setup_arrays, ending) + self.setup_thread
        return max(self._iterating(cores), one)

    def _resident(self, limit: int, cores: int) -> Budget:
        """What is spare goes to staging saves, then to the trends, and then to streaming."""

        def threads(free: int) -> int:
            return max(min(free // self.setup_thread, cores), 1)

        spare = limit - self._iterating(cores)
        snapshot = (
            self.saves * self.solver * (self.solver <= spare - self.stages_last * self._for_links)
        )
        spare -= snapshot
        has_trends = self.trends <= spare
        spare -= self.trends * (has_trends and self.nodes > 1)
        if snapshot and self.volume <= spare - STREAMED_COPIES * self.usual_misses:
            snapshot, spare = self.saved, spare - self.volume
        setting_up = limit - self.fixed - self._setup_arrays
        ending = limit - self.fixed - self.solver - self.kernels - self.planes - self.fill
        frames = max(min(setting_up // self.frame_thread, cores), 1)
        counts = Threads(
            frames, threads(setting_up), cores, cores, threads(ending - self.volume - snapshot)
        )
        return Budget(
            counts,
            data=self.volume,
            exchanges=Exchanges(planes=self._stack + spare),  # of a stack that is too large for it
            stack=self._stack + spare,
            streams=self.first_misses * self.cached + spare,
            has_trends=has_trends,
            form=self.form,
            snapshot=snapshot,
            roomy=setting_up - self.gap_solve
            >= cores * self.setup_thread + self.changing + self.kernels,
        )


def form_on_one_machine(
    needs_in: Callable[[Form], MemoryNeeds], limit: int, is_limited: bool
) -> Form:
    """That in which a default job is fastest there. The `limit` is the user's if it `is_limited`.

    See `journal/decisions/offloading/no-ledger-on-disk.md`.
    """
    exact, near, apart = map(needs_in, (Form.EXACT, Form.INCREMENTS, Form.LEDGERS))

    def shares_memory(needs: MemoryNeeds) -> bool:
        return not is_limited or limit >= needs.sharing_memory

    if exact.offloads_within(limit):
        return Form.INCREMENTS if limit >= near.least_memory else Form.EXACT
    if limit >= near.iterating_memory and shares_memory(near):
        return Form.INCREMENTS
    crosses_sockets = not shares_memory(exact) and limit >= apart.iterating_memory
    return Form.LEDGERS if crosses_sockets else Form.EXACT


def examining_threads(
    geometry: Geometry,
    cores: int,
    limit: int | None,
    bin_factor: int = 1,
    decoding: int = 0,
    aligns: bool = False,
) -> int:
    """How many may make the small copy of the scan and examine it, before there is a budget."""
    if not limit:
        return cores
    each = _FRAMES_PER_THREAD * max(4 * geometry.height * geometry.width, BATCH_BYTES)
    each = max(each, _smoothing(_sampling(geometry)))
    binning = _Binning.of(geometry, bin_factor)
    room = limit - _PROCESSES - _examining(geometry, aligns) - binning.references - decoding
    return max(min(room // (each + binning.thread), cores), 1)


def _examining(geometry: Geometry, aligns: bool = False) -> int:
    if aligns:
        plan = Plan(np.array(geometry.angles), geometry.height, geometry.width)
        return _MARGIN_LIBRARIES + max(plan.memory(geometry), _examining(geometry))
    sampling = _sampling(geometry)
    copy = 4 * len(sampling.views) * sampling.size
    refitting = copy + min(_REFITTING * copy, _MOST_REFITTING)
    copies = _EXAMINING_AN_ARC if is_arc(sampling.angles) else _EXAMINING
    return max(int(copies * copy), refitting, _BESIDE_SMOOTHING * copy + _smoothing(sampling))


def _sampling(geometry: Geometry) -> Sampling:
    return Sampling(np.array(geometry.angles), geometry.height, geometry.width)


def _smoothing(sampling: Sampling) -> int:
    """It is large for a band of a few rows, which the small copy hardly bins."""
    return _SMOOTHING * (2 * fast_length(max(sampling.shape))) ** 2
