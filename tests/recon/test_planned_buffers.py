"""An offloaded job's buffers, against its memory plan."""

from unittest.mock import Mock, patch

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.recon.job.offloading import Offloading
from nearhit.recon.queue import capacity
from nearhit.state.offload import banded
from nearhit.state.offload.pager import Pager
from tests.recon.jobs import TILT, simulate
from tests.recon.memory_rig import peak_of_a_node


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


def test_a_tall_job_whose_rows_are_far_shorter_than_a_page_keeps_its_least_memory(tmp_path):
    made = simulate(scan := tmp_path / "scan.h5", size=128, slices=2048, angles=12)
    geometry = make_geometry(made.angles, TILT, made.height, made.width, slices=2048)
    limit = MemoryNeeds.of(geometry, 2, 1).least_memory
    job = {"encrypts": False, "rotation_axis_roll": 0, "iterations": 3, "save_every": 9}
    assert peak_of_a_node(scan, limit, tmp_path, 2048, 64, **job) <= limit


OLD_LEAST = 1044 << 20  # as 0.4.0 planned this cube


def needs_of_a_cube():
    geometry = make_geometry(np.linspace(0, 6, 48), 20, 2600, 2048, slices=2048)
    return MemoryNeeds.of(geometry, 64, 4)


def test_an_earlier_releases_cube_exceeds_no_limit_by_over_64_mib():
    needs, old = needs_of_a_cube(), Mock(release="0.4.0")
    lowest = needs.least_memory - (64 << 20)
    assert capacity.budget_within(old, needs, lowest, Mock(memory=lowest))
    for limit in OLD_LEAST, lowest - 1:
        with pytest.raises(NearhitError, match=r"needs at least .+ on each node, and --memory is"):
            capacity.budget_within(old, needs, limit, Mock(memory=limit))


@pytest.mark.xfail(strict=True, raises=NearhitError, reason="that plan left out more buffers")
def test_an_earlier_releases_cube_resumes_at_that_releases_least_memory():
    node = Mock(memory=OLD_LEAST)
    assert capacity.budget_within(Mock(release="0.4.0"), needs_of_a_cube(), OLD_LEAST, node)
