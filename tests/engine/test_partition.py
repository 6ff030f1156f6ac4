"""How a team shares a job."""

import numpy as np
import pytest

from nearhit.engine.partition import Partition, most_nodes
from nearhit.lamino.geometry import make_geometry
from nearhit.spans import length


@pytest.mark.parametrize("slices", [512, 2048])
def test_a_thousand_nodes_share_the_rows_evenly(slices):
    geometry = make_geometry(np.linspace(0, 6, 1500), 20, 2048, 2048, 1024, slices)
    assert most_nodes(geometry) >= 1000
    assert set(map(length, Partition.of(geometry, 1000).rows)) == {2, 3}


SLAB = make_geometry(np.linspace(0, 6, 1500), 20, 2048, 2048, 1024, 512)


def by_kind(partition):
    """How many even planes each node owns, and how many odd ones."""
    owners, nodes = partition.owners[: partition.convolved], len(partition.rows)
    return np.array([np.bincount(owners[kind::2], minlength=nodes) for kind in (0, 1)])


@pytest.mark.parametrize("nodes", [2, 3, 8, 16])
def test_every_node_owns_about_as_many_of_the_even_planes_as_of_the_odd(nodes):
    counts = by_kind(Partition.of(SLAB, nodes))
    assert np.ptp(counts, axis=1).max() <= 1 and np.ptp(counts.sum(0)) <= 1


def test_a_node_with_twice_the_cores_takes_twice_the_work():
    partition = Partition.of(SLAB, 3, [4, 8, 4], growth=2)
    assert partition.row_counts.tolist() == [512, 1024, 512]
    assert np.abs(by_kind(partition) - partition.convolved / 8 * np.array([1, 2, 1])).max() < 1.5


@pytest.mark.parametrize("growth", [1, 1.1, 1.37])
def test_no_share_outgrows_the_memory(growth):
    partition = Partition.of(SLAB, 7, [64, 1, 1, 2, 64, 1, 8], growth)
    assert growth - 0.03 < partition.growth <= growth
    assert partition.rows[-1].stop == 2048 and partition.row_counts.min() >= 2


def test_only_the_planes_that_must_change_their_owners():
    old = Partition.of(SLAB, 16)
    speeds = np.random.default_rng(0).uniform(0.3, 1, 16)
    new = old.with_counts(old.rows_for(speeds, 2), planes := old.planes_for(speeds, 2))
    assert new.plane_counts.tolist() == planes.tolist()
    assert 2 * (new.owners != old.owners).sum() == np.abs(planes - old.plane_counts).sum()
    assert np.abs(np.subtract(*by_kind(new))).max() <= 2
