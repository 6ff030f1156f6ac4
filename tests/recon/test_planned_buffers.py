"""An offloaded job's buffers, against its memory plan."""

from unittest.mock import patch

import numpy as np
import pytest

from nearhit.lamino.geometry import make_geometry
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.recon.job.offloading import Offloading
from nearhit.state.offload import banded
from nearhit.state.offload.pager import Pager


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it omits their padding to pages")
def test_the_least_plan_holds_the_buffers_of_the_held_inputs(tmp_path):
    geometry = make_geometry(np.linspace(0, 6, 48), 20, 592, 1024, slices=256)
    plan = Offloading(needs := MemoryNeeds.of(geometry, 2, 4))
    room, row = plan.budget(plan.least).held_ring, needs.held // needs.layers // needs.rows
    last_bands = [slice(0, 1), slice(1, 3)]
    with (
        Pager(tmp_path, 0) as pager,
        patch.object(banded, "Pipeline", wraps=banded.Pipeline) as pipeline,
    ):
        held = pager.banded("held", (needs.layers, 3, row), np.uint8, last_bands)
        for band, _ in held.update(np.arange(needs.layers), False, room):
            band[...] = 0
    size, slots = pipeline.call_args.args[3:5]
    assert size * slots <= room
