"""Delivering a node's rows of a finished volume, band by band, for a job or for `nearhit.solve`."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import pairwise
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from nearhit.backends.host.backend import HostBackend
from nearhit.clock import awake
from nearhit.lamino.solver.levels import Levels
from nearhit.parallel import parallel_map
from nearhit.scans.volumes import writing
from nearhit.scans.volumes.coding import Coding
from nearhit.scans.volumes.formats import coding_of
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.spans import length, shifted

_BAND_BYTES = 1 << 30
"""The most of the solver's state whose rows are written together."""
_BLOCK_BYTES = 4 << 20
"""Of float32 voxels: a band's slices that one thread converts and writes at once."""
_BLOCK_COPIES = 4
_BANDS = 4
_LEAST_STRIP_BYTES = 64 << 10
_COMMIT_SECONDS = 1.0


class BlockSink(Protocol):
    """Takes blocks from any thread and in any order, also while it commits other rows."""

    @property
    def connections(self) -> int:
        """How many carry them to another machine, or 0."""

    def write(self, block: writing.Block, /) -> None: ...

    def commit(self, cuts: Sequence[int], /) -> None: ...


class _Extremes(list[float]):
    """A sink that keeps only each block's least and largest value."""

    connections = 0

    def write(self, block: writing.Block) -> None:
        self.extend((block.values.min(), block.values.max()))

    def commit(self, cuts: Sequence[int]) -> None:
        pass


class Rows:
    """This node's rows of one solved volume, cropped to what is written."""

    def __init__(
        self, backend: HostBackend, solved: np.ndarray, levels: Levels | None,
        kept: tuple[slice, slice], slices: range,
    ) -> None:  # fmt: skip
        """`kept` are the grid's y and x that are written, and `slices` its z."""
        self._levels = levels
        self._backend, self._solved, self._slices = backend, solved, slices
        held, (crop, self._columns) = backend.local.rows, kept
        first = max(held.start, crop.start)
        self._kept = slice(first, max(first, min(held.stop, crop.stop)))
        self.place = shifted(self._kept, -crop.start)
        """Its rows of the output."""

    def write(
        self, volume: VolumeSpec, first: int, committed: list[tuple[int, int]], sink: BlockSink
    ) -> None:
        """Write and commit those that are not `committed`, from the row `first` of `volume` on."""
        backend, (_, _, width) = self._backend, volume.shape
        slab, together = range(*volume.slab or volume.shape[:1]), writing.slices_together(volume)
        coding = coding_of(volume)
        threads = min(backend.cores, backend.store.budget.threads.misfit)
        if is_relayed := bool(sink.connections):
            threads = min(threads, sink.connections)
        # It holds a band, the last one and the blocks, in the memory that the misfit's planes had.
        budget = backend.store.budget
        band_bytes = min(max(budget.window or 0, budget.exchanges.misfit // 4), _BAND_BYTES)
        block_bytes = min(band_bytes // (_BLOCK_COPIES * threads), _BLOCK_BYTES)
        row_bytes = self._solved.strides[0]
        most = max(min(band_bytes // row_bytes, block_bytes // (4 * width * together)), 1)
        if is_relayed:  # that can take long, and a later epoch keeps what is committed
            most = min(
                most, max(length(self.place) // _BANDS, _LEAST_STRIP_BYTES // (4 * width), 1)
            )

        def write_block(y0: int, stored: np.ndarray, ends: tuple[int, int]) -> None:
            backend.team.check()
            low, high = np.clip([slab.start, slab.stop], *ends).tolist()
            chosen = shifted(slice(low, high), -slab.start) if high > low else slice(0, 0)
            values = stored[:, chosen]
            if self._levels and self._slices and high > low:
                rows = shifted(slice(0, len(values)), y0 - first + self._kept.start)
                slices = shifted(chosen, self._slices.start)
                values = self._levels.added_to(values, rows, slices, self._columns)
            if (low, high) != ends:
                values = np.pad(values, [(0, 0), (low - ends[0], ends[1] - high), (0, 0)])
            sink.write(writing.Block(y0, ends[0], coding.encode(values)))

        with ThreadPoolExecutor(1, "commit") as beside:  # the link stays busy while a disk syncs
            for span in _without(range(first, first + length(self.place)), committed):
                # Bands end on multiples of a power of two, to hold whole rows of a Zarr pyramid.
                cuts, since, commits = [span.start], awake(), []
                for start, stop in pairwise(_cuts(span, 2 ** (most.bit_length() - 1))):
                    depth = max(block_bytes // (4 * width * (stop - start) * together), 1)
                    with self._stored(shifted(slice(start, stop), -first)) as stored:
                        blocks = pairwise(_cuts(volume.written_slices, together * depth))
                        parallel_map(partial(write_block, start, stored), blocks, threads)
                    cuts.append(stop)
                    if stop == span.stop or (is_relayed and awake() - since > _COMMIT_SECONDS):
                        commits.append(beside.submit(sink.commit, cuts))
                        cuts, since = [stop], awake()
                for commit in commits:
                    commit.result()

    def coding(self, volume: VolumeSpec) -> Coding:
        """Collective. How the volume's `dtype` holds all nodes' values."""
        if volume.dtype == "float32":
            return coding_of(volume)
        team = self._backend.team
        self.write(replace(volume, parameters={}), self.place.start, [], extremes := _Extremes())
        ends = np.zeros((team.size, 2))
        ends[team.rank] = np.min([0, *extremes]), np.max([0, *extremes])
        ends = team.allreduce(ends)
        return Coding.covering(volume.dtype, float(ends.min()), float(ends.max()))

    @contextmanager
    def _stored(self, band: slice) -> Iterator[np.ndarray]:
        """Some of the kept rows as the solver holds them."""
        backend, z = self._backend, self._slices
        values = self._solved[shifted(band, self._kept.start - backend.local.rows.start)]
        with backend.store.pager.using([values]):
            if z:
                yield values[:, z.start : z.stop, self._columns]
            else:
                yield np.zeros(values[:, :1, self._columns].shape, np.float32)


def _cuts(span: range, step: int) -> list[int]:
    """Its ends, and the multiples of `step` between them."""
    return [span.start, *range(span.start - span.start % step + step, span.stop, step), span.stop]


def _without(span: range, taken: list[tuple[int, int]]) -> list[range]:
    left, start = [], span.start
    for low, high in [*sorted(taken), (span.stop, span.stop)]:
        left.append(range(start, min(low, span.stop)))
        start = max(start, high)
    return [each for each in left if each]
