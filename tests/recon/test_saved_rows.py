"""Any team loads any save, whether its tiles have one row or, as in earlier releases, several."""

from contextlib import closing

import numpy as np
import pytest

from nearhit.engine.partition import Partition, most_nodes
from nearhit.jobs.worker.saved_rows import SavedRows
from nearhit.lamino.geometry import make_geometry
from nearhit.parallel import split
from nearhit.spans import length
from nearhit.state.offload.pager import Pager
from nearhit.state.records import Manifest, Tile

ROWS = 50


@pytest.mark.parametrize("tiles", [3, 12, ROWS])
@pytest.mark.parametrize("nodes", [1, 7, 25])
def test_every_node_gets_its_own_rows(tiles, nodes, tmp_path):
    rng = np.random.default_rng(0)
    whole = {"data": rng.random((ROWS, 3)), "dual0": rng.integers(99, size=(ROWS, 2, 2))}
    saved = {
        f"{name}-{number}": array[rows]
        for name, array in whole.items()
        for number, rows in enumerate(split(ROWS, tiles))
    }
    manifest = Manifest(1, 1, [Tile(name, 0, "", 0, ()) for name in saved], b"")

    def load(into):
        for name, target in into.items():
            assert target.shape == saved[name].shape
            target[...] = saved[name]

    with closing(Pager(tmp_path, None)) as pager:
        for rows in split(ROWS, nodes):
            arrays = {name: np.zeros_like(array[rows]) for name, array in whole.items()}
            mine = SavedRows(arrays, rows, ROWS, pager)
            mine.fill(manifest, load)
            assert all(np.array_equal(arrays[name], whole[name][rows]) for name in whole)
            assert mine.has_same_tiles(manifest) == (tiles == ROWS)
            if tiles == ROWS:
                assert all(np.array_equal(t, saved[name]) for name, t in mine.tiles().items())


@pytest.mark.parametrize("slices", [512, 2048])
def test_a_thousand_nodes_share_the_rows_evenly(slices):
    geometry = make_geometry(np.linspace(0, 6, 1500), 20, 2048, 2048, 1024, slices)
    assert most_nodes(geometry) >= 1000
    assert set(map(length, Partition.of(geometry, 1000).rows)) == {2, 3}
