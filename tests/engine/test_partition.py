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
