"""How a job whose state is larger than memory divides the memory that it has."""

from typing import TYPE_CHECKING, NamedTuple

from nearhit.engine.budget import (
    BAND_BUFFERS,
    FRESH_SLOTS,
    LEAST_SLOTS,
    REMAINDER_SLOTS,
    STREAMED_COPIES,
    WINDOWS_AHEAD,
    Budget,
    Exchanges,
    Threads,
)
from nearhit.state.packs import whole_pages

if TYPE_CHECKING:
    from nearhit.recon.job.memory import MemoryNeeds

_WINDOWS = WINDOWS_AHEAD + 5
"""In the set-up: those being read, and others in use or being written."""
_STREAMS_SLACK = 1 / 8  # of their room, for iterations with more misses than usual
_BANDS_OF_A_STEP, _ROWS_OF_A_REPLAY = 2, 8
"""What its stages hold: bands of the state, and TV's fronts as rows of floats."""
_MOVING, _LEAST_MOVING = 30 << 20, 1
"""The bytes that keep a disk busy, and the fewest bands that are on their way."""
_THREAD_VOXELS = 1 << 18
"""A band has so many for each thread, so that handing it on is a small part of its time."""
_THICK_BAND = 8
"""Rows. A thinner band costs the cores more, since TV works on its first row apart."""
_JOINED_RUNS = 16
"""Bands that stay in memory are joined for TV, to at most a node's rows over this."""
_SEAMS = 0.1
"""The share of such a band that TV keeps on top, for the seams between its tiles."""
_MOST_POSTPONED = 2
"""A third replay costs more time than its bytes save.

See journal/decisions/offloading/band-pipeline.md.
"""
_LONG_TRANSFER = 96 << 10
"""A plane's part of a block of a stack."""
_CHECKSUM_BYTES = 8  # in memory, for each such part
_STACK_CROSSINGS = 3
"""How many more times a byte of a stack goes to or from the disk if it has no memory."""
_PHASE_SHARE = 0.4
"""About the most of an offloaded job's room for bands and planes in turn. The rest holds state."""
_BLOCK_SHARE = 0.15
_THREAD_SHARE, _STREAM_SHARE = 0.3, 0.25
_LEAST_KEPT_TO_STREAM = 0.6
_LARGEST_WINDOW = 256 << 20


class _Pass(NamedTuple):
    """The shape of a pass over an offloaded state, as in `Budget`, and the memory that it takes."""

    band_rows: int
    joined_rows: int
    slots: int
    postponed: int
    stack_block: int
    overlaps: bool
    memory: int
    """While it runs."""
    lasting: int
    """Between passes too."""


class Offloading:
    def __init__(self, needs: "MemoryNeeds") -> None:
        self.needs = needs.offloaded

    @property
    def _row(self) -> int:
        """What a step reads and writes of each row."""
        return (self.needs.solver + self.needs.totals) // self.needs.rows

    def _band(self, planes: int, band_rows: int) -> int:
        """The buffer for any band of so many bytes of `planes`. The last band has two rows."""
        layers, rows = self.needs.layers, self.needs.rows
        return layers * whole_pages(max(band_rows, 2) * planes // rows // layers)

    def _pass(
        self,
        band_rows: int,
        postponed: int,
        moving: int,
        blocks: int,
        resident: bool = False,
        lanes: int = 0,
        overlaps: bool = True,
    ) -> _Pass:
        """With so many bytes `moving` to and from the disk, and for `blocks` of planes.

        If the state is `resident`, only the data term's bands come from the disk. Without
        `overlaps`, the cores and the disk take turns, and no buffer is spare.
        """
        needs = self.needs
        data = needs.volume // needs.rows
        row = self._row + data * (not needs.cached)
        slots = _BANDS_OF_A_STEP * (1 + postponed) + 2  # the follower's, and the last band
        slots += max(moving // (band_rows * row), _LEAST_MOVING)
        if not overlaps:
            slots, row = LEAST_SLOTS, self._row + data  # as in a cached solve's first step
        if resident:
            row = int(FRESH_SLOTS * data) if needs.cached else data
        # A step fills a stack and reads one, and for each replay reads or writes another.
        stacks = (1 + overlaps) * (2 + postponed)
        stack = min(blocks // stacks, needs.layers * _LONG_TRANSFER)
        solves, rows = max(needs.solves, 1), max(band_rows, 2)
        rounded = max(stack, self._band(needs.first_misses, band_rows))
        whole = max(stack, self._band((1 + needs.cached) * needs.first_misses, band_rows))
        planes = (1 + overlaps) * whole + (stacks - 1 - overlaps) * rounded  # a refresh's are whole
        last = 2 * (band_rows == 1)  # the last band has two rows
        remainders = (REMAINDER_SLOTS * band_rows + last) * needs.held // solves // needs.rows
        planes, bands = max(planes - lanes, 0) + remainders, (slots * band_rows + last) * row
        lasting = postponed * _ROWS_OF_A_REPLAY * data * solves
        joined = bool(blocks) * min(needs.rows // _JOINED_RUNS, 2 * _THICK_BAND)
        lasting += int(_SEAMS * max(joined, rows) * needs.solver / needs.rows)
        lasting += needs.cached * solves * max(joined, rows) * data  # TV's steps
        files = 1 + needs.cached * solves * (1 + postponed)
        lasting += _CHECKSUM_BYTES * files * needs.layers * needs.rows // band_rows
        return _Pass(band_rows, joined, slots, postponed, stack, overlaps, bands + planes, lasting)

    @property
    def _least_pass(self) -> _Pass:
        return self._pass(1, 0, 0, 0, overlaps=not self.needs.is_lean)

    def _best_pass(self, room: int, threads: int, free: int, planes: int, lanes: int) -> _Pass:
        """The one that moves the fewest bytes, if it and the `planes` take turns with some of the
        `free` memory. A replay saves writes, but takes cores, and memory from the state.

        A solve that streams has no replays, and its stacks' blocks use the memory of its `lanes`.
        """
        needs = self.needs

        def spare(each: _Pass) -> int:
            return free - max(each.memory, planes) - each.lasting

        def moved(each: _Pass) -> float:
            stack = min(spare(each), needs.usual_misses)  # which gets memory first
            on_disk = max(needs.solver + needs.totals - spare(each) + stack, 0)
            planes = _STACK_CROSSINGS * (needs.usual_misses - stack)
            planes += (each.postponed * needs.usual_misses + bool(each.postponed) * stack) // 2
            written = 1 + needs.totals / (needs.solver + needs.totals)  # with the mirror
            return planes + on_disk * (1 + written / (1 + each.postponed))

        def thickest(postponed: int, resident: bool) -> _Pass:
            """Bands grow into whatever the planes would leave unused."""
            rows = range(band_rows, max(band_rows, min(_THICK_BAND, needs.rows // 4)) + 1)
            passes = [
                self._pass(each, postponed, _MOVING, blocks, resident, lanes) for each in rows
            ]
            return max((each for each in passes if each.memory <= planes), default=passes[0])

        wanted = _THREAD_VOXELS * threads * 4 * needs.rows // needs.volume
        band_rows = max(min(wanted, int(_PHASE_SHARE * room) // self._least_pass.memory), 1)
        blocks, most = (
            int(_BLOCK_SHARE * room),
            needs.cached * min(needs.cores - 1, _MOST_POSTPONED),
        )
        most, ending = 0 if lanes else most, room - self._setup_on_disk
        if needs.cached and not moved(best := thickest(0, True)) and spare(best) <= ending:
            return best
        passes = [thickest(each, False) for each in range(most + 1)]
        fitting = [each for each in passes if spare(each) >= 0]
        return min(fitting, key=moved, default=self._least_pass)

    @property
    def _setup_on_disk(self) -> int:
        return self.needs.setup_thread + (BAND_BUFFERS + 1) * self.needs.plane

    @property
    def least(self) -> int:
        phase = max(self._least_pass.memory, self.needs.plane_thread + self.needs.paged_plane)
        return max(self.needs.row_thread + phase + self._least_pass.lasting, self._setup_on_disk)

    def _streams(self, room: int, rows: int, free: int, planes: int, lanes: int) -> int:
        """Their share of the `free` memory, in place of a stack and the `planes`' `lanes`.

        They rule out replays, so a solve gets none if much of its state would be on disk.
        """
        needs = self.needs
        least = int((needs.usual_misses + lanes) / (1 - _STREAMS_SLACK))
        most = int(min(_STREAM_SHARE * room, free - max(planes, self._least_pass.memory)))
        if not (needs.cached and needs.saves and needs.solves == 1 and least <= most):
            return 0
        streams = max(least, min(int(STREAMED_COPIES * needs.usual_misses), most))
        passing = self._best_pass(room, rows, free - streams, planes - lanes, lanes)
        left = free - streams - max(passing.memory, planes - lanes)
        return streams * (left >= _LEAST_KEPT_TO_STREAM * (needs.solver + needs.totals))

    def budget(self, room: int) -> Budget:
        """Bands and planes take turns with one share of the memory."""
        needs = self.needs

        def threads(share: float, each: int) -> int:
            return max(min(int(share * room) // each, needs.cores), 1)

        rows = threads(_THREAD_SHARE / 2, needs.row_thread)
        planes = min(
            threads(_THREAD_SHARE, needs.plane_thread), threads(_PHASE_SHARE, needs.paged_plane)
        )
        free, each = room - rows * needs.row_thread, needs.plane_thread + needs.paged_plane
        if free < max(planes * each, self._least_pass.memory) + self._least_pass.lasting:
            rows, planes, free = 1, 1, room - needs.row_thread
        convolving, lanes = planes * each, planes * needs.exchanging.planes
        if streams := self._streams(room, rows, free, convolving, lanes):
            free, convolving = free - streams + needs.usual_misses, convolving - lanes
            lanes = int((1 - _STREAMS_SLACK) * streams) - needs.usual_misses
        passing = self._best_pass(room, rows, free, convolving, streams and lanes)
        phase = max(passing.memory, convolving)
        left = free - phase - passing.lasting
        stack = min(left, needs.usual_misses)
        left = min(left - stack, room - self._setup_on_disk)  # one thread measures the misfit
        arrays = min(left, needs.changing)
        data = min(left - arrays, needs.volume * (not needs.cached))
        kernels = min(left - arrays - data, needs.kernels)
        spare = (left - arrays - data - kernels) * needs.cached
        stack, streams = stack + spare, streams and streams + spare
        rows_kept = arrays // self._row if needs.cached else needs.rows
        setting_up = room - kernels - data
        # By the end the entries are gone, and only a refill's planes travel whole.
        ending = setting_up - min(arrays, needs.solver * min(rows_kept, needs.rows) // needs.rows)
        measuring = self._setup_on_disk if needs.fill else needs.setup_thread
        setup = max(min(setting_up // self._setup_on_disk, needs.cores), 1)
        misfit = max(min(ending // measuring, setup), 1)
        exchanges = Exchanges(
            setting_up - setup * (self._setup_on_disk - needs.exchanging.setup),
            lanes + phase - convolving,
            ending - misfit * (self._setup_on_disk - needs.exchanging.misfit),
        )
        windows = max(phase, min(exchanges.setup, exchanges.misfit, room - left, 2 * phase))
        window = max(min(windows // 8, _LARGEST_WINDOW), needs.plane)
        frames = max(min((room - _WINDOWS * window) // needs.frame_thread, needs.cores), 1)
        return Budget(
            Threads(frames, setup, planes, rows, misfit),
            arrays=arrays,
            window=window,
            band_rows=passing.band_rows,
            joined_rows=passing.joined_rows,
            slots=passing.slots,
            stack_block=passing.stack_block,
            overlaps=passing.overlaps,
            exchanges=exchanges,
            rows_kept=rows_kept,
            postponed=passing.postponed,
            kernels=kernels,
            data=data,
            stack=stack,
            streams=streams,
            form=needs.form,
        )
