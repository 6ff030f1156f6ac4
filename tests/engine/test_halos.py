"""The step on several domains, in bands, with halos that travel whole or as differences."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import pairwise

import numpy as np
import pytest

from nearhit.backends.cpu.fista import AFTER, BEFORE, Fista
from nearhit.backends.cpu.halos import Halos
from nearhit.backends.cpu.sweep import Gradient
from nearhit.backends.host.state import State, in_memory
from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.codes import WHOLE, Damaged, Table, code_bytes
from nearhit.engine.budget import Budget
from nearhit.engine.store import BandStore
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.team.mesh import MeshBroken
from tests.engine.states import contents
from tests.team.ranks import on_each_rank

N, NZ, STEPS = 40, 36, 12
GEOMETRY = make_geometry(np.linspace(0, 2 * np.pi, 8, endpoint=False), 20, N, N, slices=NZ)
DATA = np.random.default_rng(0).normal(size=(N, NZ, N)).astype(np.float32)
PLANES = np.random.default_rng(1).normal(0, 0.01, (GEOMETRY.planes, N, 2, N)).astype(np.float32)
SKETCH = Sketch(5)
CUTS = (2, 4, 20)
UNROUNDED, FINE, COARSE = 0.0, 2**-15, 2**-9


class Node:
    """Some rows of a solve that draws near to `DATA`. It follows its own steps, to make keys."""

    def __init__(self, mesh, rows, band, pool):
        self.z, self.pool = ZTransform(GEOMETRY), pool
        count = rows.stop - rows.start
        edges = {0, *range(0, count - 1, band), count}
        self.rows, self.cuts = rows, [slice(*ends) for ends in pairwise(sorted(edges))]
        self.store = BandStore(Budget.unlimited(1), "unused")
        self.state = State((count, NZ, N), in_memory)
        self.fista, self.couriers = Fista(self, self.state, 1, 0.3, True), ThreadPoolExecutor(2)
        self.halos = Halos(mesh, self.couriers, self.fista)

    def check(self):
        pass

    def timed(self, _):
        return nullcontext()

    def step(self, number, unit):
        table = Table(self.state.shape[0], N, WHOLE)
        kept, update = np.zeros((self.state.shape[0], NZ, table.row_bytes), "u1"), table.update()

        def bands(order):
            return (PLANES[:, self.rows][:, self.cuts[band]] for band in order)

        towards = (DATA[self.rows] - self.state.ahead) / 2
        gradient = Gradient(bands, towards, kept, lambda rows, at: update.adder(rows, (at, 0)))
        self.unfinished = list(range(len(self.cuts)))
        self.keys = np.zeros((NZ, SKETCH.size), np.float32)
        self.halos.begin(unit)
        sums = self.fista.step(number, gradient, 1, self.halos, self)
        self.halos.end()
        assert self.unfinished == []
        return sums

    def reader(self, start, row, slab):
        return SKETCH.reader(self.rows.start + start, self.keys)

    def finished(self, band):
        assert band.number == self.unfinished.pop(0)


def solved(units, cuts=CUTS, band=1000, upset=lambda *_: None):
    """The state's arrays, its volume, the last sums, and the bytes sent. `units` is by step."""
    spans = [slice(*ends) for ends in pairwise((0, *cuts, N))]

    def task(mesh):
        with ThreadPoolExecutor(3 - (mesh.rank + band) % 3) as pool:
            node = Node(mesh, spans[mesh.rank], band, pool)
            try:
                for step, unit in enumerate(units):
                    upset(step, mesh.rank, node)
                    sums = node.step(step, unit)
            except (Damaged, MeshBroken) as error:
                mesh.end(str(error))
                return error
        again = SKETCH.of_rows(node.state.ahead, node.rows.start)
        np.testing.assert_allclose(node.keys, again, atol=1e-5 * abs(again).max())
        return node, sums, mesh.bytes_sent

    results = on_each_rank(len(spans), task)
    for error in (each for each in results if isinstance(each, Damaged)):
        raise error
    nodes, sums, sent = zip(*results, strict=True)
    for earlier, later in pairwise(nodes):
        np.testing.assert_array_equal(
            contents(later.fista.before)[0], contents(earlier.state)[0][-1:]
        )
    arrays = list(map(np.concatenate, zip(*(contents(n.state) for n in nodes), strict=True)))
    totals = np.sum(sums, 0)
    return arrays, arrays[1], totals, sum(sent)


def worst_row(volume, exact):
    return np.sqrt(np.square(volume - exact).mean((1, 2)) / np.square(exact).mean((1, 2))).max()


@pytest.mark.parametrize("cuts", [(), (20,), (1, 2, 4, 7, 11, 39)])
@pytest.mark.parametrize("band", [1, 2, 7, 1000])
def test_the_state_and_its_keys_are_the_same_however_the_rows_are_split(cuts, band, each_width):
    expected, _, sums, _ = solved([UNROUNDED] * 4, ())
    found, _, split_sums, _ = solved([UNROUNDED] * 4, cuts, band)
    assert all(part.any() for part in expected)
    for whole, joined in zip(expected, found, strict=True):
        np.testing.assert_array_equal(joined, whole)
    np.testing.assert_allclose(split_sums, sums, rtol=1e-9)


@pytest.mark.parametrize(("unit", "bits"), [(COARSE, 8), (FINE, 16)])
def test_each_unit_saves_its_bytes_and_keeps_every_row_close(unit, bits):
    _, exact, _, whole = solved([UNROUNDED] * STEPS)
    _, volume, _, sent = solved([unit] * STEPS)
    # The dual's own rounding, to 16 bits, makes any difference as large as its unit.
    assert 0 < worst_row(volume, exact) <= (2**-8 if bits == 8 else 1e-4)
    assert sent <= whole * (1.001 * code_bytes(N, bits) / (4 * N) + 0.001)


def test_rounding_does_not_depend_on_bands_or_threads(each_width):
    expected = solved([COARSE] * STEPS)[0]
    for band in 1, 5:
        for whole, found in zip(expected, solved([COARSE] * STEPS, band=band)[0], strict=True):
            np.testing.assert_array_equal(found, whole)


def test_the_unit_may_change_and_rounding_may_stop():
    volume = solved([0, FINE, COARSE, 0, COARSE, 0, 0, FINE, COARSE, COARSE, FINE, COARSE])[1]
    assert 0 < worst_row(volume, solved([UNROUNDED] * STEPS)[1]) < 2**-8


def test_new_halos_take_up_a_solve_in_its_middle():
    def again(step, rank, node):
        if step == 3:
            node.halos = Halos(node.halos._mesh, node.couriers, node.fista)

    found, expected = (solved([UNROUNDED] * 6, upset=u)[1] for u in (again, lambda *_: None))
    np.testing.assert_array_equal(found, expected)


@pytest.mark.parametrize("side", [BEFORE, AFTER])
@pytest.mark.parametrize("which", ["_own", "_other"])
def test_a_damaged_row_is_never_used(side, which):
    def damage(step, rank, node):
        if step == 3 and rank == 2:
            getattr(node.halos, which)[side].kept[0, 3, 0] ^= 1

    with pytest.raises(Damaged, match="boundary row"):
        solved([COARSE] * 4, upset=damage)
