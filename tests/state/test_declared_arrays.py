"""Declared arrays are shared, offloaded, saved and loaded alike in any layout and on any team."""

from dataclasses import dataclass, replace

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.parallel import split
from nearhit.state.arrays import Array, Dealt, Rows, Saves
from nearhit.state.node_arrays import NodeArrays
from nearhit.state.offload.pager import Pager
from nearhit.state.records import Manifest, Tile
from nearhit.state.saves import tiling

SHAPE = 50, 3, 24
WHOLE = np.random.default_rng(0).random(SHAPE, np.float32)


@dataclass(frozen=True)
class Blocks:
    """Two columns of nodes, if the team is even. A tile is a quarter of a row."""

    def region(self, shape, nodes, rank):
        across = 2 - nodes % 2
        row, column = divmod(rank, across)
        rows, columns = split(shape[0], nodes // across), split(shape[2], across)
        return rows[row], slice(0, shape[1]), columns[column]

    def grid(self, shape):
        return shape[0], 1, 4


LAYOUTS = [Rows(), Rows(2), Blocks()]


def declared(layout):
    return Array("x-y", SHAPE, np.float32, layout, Saves.ALWAYS)


def team(array, nodes, pager):
    """Every rank's part."""
    ranks = [NodeArrays(pager, nodes, rank) for rank in range(nodes)]
    for each in ranks:
        each.allocate(array)
    return [part for each in ranks for part in each.saved(Saves.ALWAYS)]


@pytest.mark.parametrize("written", LAYOUTS)
@pytest.mark.parametrize("read", LAYOUTS)
@pytest.mark.parametrize(("nodes", "memory"), [(1, None), (6, None), (7, 0)])
def test_a_save_loads_into_any_layout_on_any_team(make_rig, tmp_path, written, read, nodes, memory):
    with Pager(tmp_path / "scratch", memory) as pager:
        saver, _ = make_rig("ab").new_epoch(pager)
        tiles = []
        for part in team(array := declared(written), 4, pager):
            with pager.using([part.values]):
                part.values[...] = WHOLE[part.region]
            tiles += saver.secure(saver.stage(1, tiling.tiles_of([part]), None))
        manifest = saver.commit(1, tiles, b"", [tiling.described(array)])
        for part in team(declared(read), nodes, pager):
            tiling.fill([part], manifest, lambda into: saver.load(manifest, into), pager)
            np.testing.assert_array_equal(part.values, WHOLE[part.region])


@pytest.mark.parametrize("tiles", [3, 12, 50])
@pytest.mark.parametrize("nodes", [1, 7, 25])
def test_a_save_that_describes_no_arrays_loads_whatever_rows_its_tiles_have(tiles, nodes, tmp_path):
    saved = {f"x-y-{n}": WHOLE[rows] for n, rows in enumerate(split(len(WHOLE), tiles))}
    manifest = Manifest(1, 1, [Tile(name, 0, "", 0, ()) for name in saved], b"")

    def load(into):
        for name, target in into.items():
            assert target.shape == saved[name].shape
            target[...] = saved[name]

    with Pager(tmp_path, None) as pager:
        for part in team(array := declared(Rows()), nodes, pager):
            tiling.fill([part], manifest, load, pager)
            np.testing.assert_array_equal(part.values, WHOLE[part.region])
    assert (tiling.as_saved(manifest, [array]) == [tiling.described(array)]) == (tiles == 50)


@pytest.mark.parametrize(
    ("change", "why"),
    [
        ({"shape": (50, 24, 3)}, r"\(50, 3, 24\) of float32, not as \(50, 24, 3\)"),
        ({"dtype": np.int32}, "of float32, not .* of int32"),
        ({"name": "z"}, "has no z"),
    ],
)
def test_a_save_of_other_arrays_is_refused_though_their_bytes_would_fit(change, why):
    manifest = Manifest(1, 1, [], b"", arrays=[tiling.described(array := declared(Rows()))])
    with pytest.raises(NearhitError, match=why):
        tiling.as_saved(manifest, [replace(array, **change)])


@pytest.mark.parametrize("layout", [Rows(), Rows(2), Dealt()])
@pytest.mark.parametrize("nodes", [1, 7, 24])
def test_the_parts_cover_an_array_once_and_the_largest_is_as_planned(layout, nodes, tmp_path):
    array, covered, sizes = Array("x", SHAPE, np.int16, layout), np.zeros(SHAPE), []
    with Pager(tmp_path, None) as pager:
        for rank in range(nodes):
            arrays = NodeArrays(pager, nodes, rank)
            is_dealt = layout == Dealt()
            mine = layout.indices(SHAPE, nodes, rank) if is_dealt else arrays.region(array)
            covered[mine] += 1 + (values := arrays.allocate(array))
            sizes.append(values.nbytes)
            assert not arrays.saved(*Saves)
    assert (covered == 1).all() and max(sizes) == array.most_bytes(nodes)


def test_an_array_that_is_dealt_out_cannot_be_declared_as_saved():
    with pytest.raises(ValueError, match="can't be saved"):
        declared(Dealt())
