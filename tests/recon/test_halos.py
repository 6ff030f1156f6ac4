"""The step on several domains, in bands, with punctual and late neighbours."""

from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from queue import SimpleQueue

import numpy as np
import pytest

from nearhit.cache.keys.key import Sketch
from nearhit.cache.keys.row_sketch import RowSketch
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.fista import AFTER, BEFORE, Fista
from nearhit.lamino.solver.serial import Operator

GEOMETRY = make_geometry(np.linspace(0, 2 * np.pi, 8, endpoint=False), 20, 40, 40, slices=36)
STEPS = 4
SKETCH = Sketch(5)


class Rows(Operator):
    def __init__(self, rows, band, pool):
        super().__init__(GEOMETRY, pool)
        self.rows, self.band = rows, band

    def each_band(self, planes, arrays):
        for start in range(0, len(arrays[0]), self.band):
            rows = slice(start, min(start + self.band, len(arrays[0])))
            yield rows, planes[:, rows]


class Queues:
    def __init__(self, queues, rank, late):
        self.queues, self.rank, self.late = queues, rank, late
        self.sides = [side for side in (BEFORE, AFTER) if (rank, rank + side) in queues]

    def send(self, side, row):
        self.queues[self.rank, self.rank + side].put(row)
        return row

    def is_late(self, side):
        return side in self.sides and (side in self.late or self.inbox(side).empty())

    def receive(self, side):
        return self.inbox(side).get(timeout=60)

    def inbox(self, side):
        return self.queues[self.rank + side, self.rank]


def solved(cuts, band, late=()):
    n, rng = GEOMETRY.n, np.random.default_rng(0)
    planes = rng.normal(size=(STEPS, GEOMETRY.planes, n, 2, n)).astype(np.float32)
    data_term = rng.normal(size=(n, GEOMETRY.nz, n)).astype(np.float32)
    spans = [slice(*ends) for ends in pairwise((0, *cuts, n))]
    pairs = list(pairwise(range(len(spans))))
    queues = {pair: SimpleQueue() for pair in pairs + [pair[::-1] for pair in pairs]}

    def node(rank):
        rows, halos = spans[rank], Queues(queues, rank, late)
        with ThreadPoolExecutor(3 - rank % 3) as pool:
            solve = Fista(Rows(rows, band, pool), 0.5, 0.1, True)
            solve.dual_before = np.zeros_like(solve.dual[:1]) if rank else None
            for step in range(STEPS):
                watcher = RowSketch(SKETCH, rows.start, GEOMETRY.nz)
                sums = solve.step(step, planes[step][:, rows], data_term[rows], 1, halos, watcher)
        again = RowSketch(SKETCH, rows.start, GEOMETRY.nz)
        again.add(solve.ahead, 0)
        np.testing.assert_allclose(watcher.keys, again.keys, atol=1e-5 * abs(again.keys).max())
        np.testing.assert_allclose(watcher.contrast, again.contrast)
        return *solve.arrays().values(), [sums]

    with ThreadPoolExecutor(len(spans)) as nodes:
        *state, sums = map(np.concatenate, zip(*nodes.map(node, range(len(spans))), strict=True))
    return state, sums.sum(0)


@pytest.mark.parametrize("cuts", [(), (20,), (1, 2, 4, 7, 39)])
@pytest.mark.parametrize("band", [1, 2, 7, 1000])
@pytest.mark.parametrize("late", [(), (BEFORE,), (AFTER,), (BEFORE, AFTER)])
def test_the_state_and_its_keys_are_the_same_however_the_rows_are_split(cuts, band, late):
    (expected, sums), (found, split_sums) = solved((), 1000), solved(cuts, band, late)
    assert all(part.any() for part in expected)
    for whole, joined in zip(expected, found, strict=True):
        np.testing.assert_array_equal(joined, whole)
    np.testing.assert_allclose(split_sums, sums, rtol=1e-9)
