"""A job keeps within the memory and the disk that were planned for it."""

import tracemalloc

import numpy as np
import pytest

import nearhit
from nearhit.cluster.membership.member import Member
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.survey import wide_grid
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.recon.queue import capacity
from nearhit.recon.start import gaps
from tests.recon.jobs import TILT, simulate


def test_the_first_saves_state_does_not_stay_on_disk_with_the_data_term(tmp_path):
    simulator = simulate(tmp_path / "scan.h5", size=96)
    shape = simulator.angles, TILT, simulator.height, simulator.width
    needs = MemoryNeeds.of(make_geometry(*shape, slices=simulator.slices), 2, 1, cached=False)

    def stop_after_some_saves(progress):
        if (progress.saved_iteration or 0) >= 20:
            raise KeyboardInterrupt

    options = {"slices": simulator.slices, "nodes": 2, "no_cache": True, "save_every": 5}
    with pytest.raises(KeyboardInterrupt):
        nearhit.reconstruct(
            tmp_path / "scan.h5", lamino_angle=TILT, out=tmp_path / "v.h5", iterations=10_000,
            progress=stop_after_some_saves, **options,
        )  # fmt: skip
    packs = list(tmp_path.glob("v.h5.work/nodes/node0/state/*/*.pack"))
    first = min(int(pack.name.split("-")[1]) for pack in packs)
    kept = sum(pack.stat().st_size for pack in packs if int(pack.name.split("-")[1]) == first)
    assert first == 5 and 2 * needs.volume <= kept < 2 * needs.volume + needs.solver / 4  # padding


@pytest.mark.xfail(strict=True, reason="the plan doesn't know of the detector's gaps")
def test_filling_gaps_fits_the_least_memory(monkeypatch):
    monkeypatch.setattr(gaps, "_WIDE_EFFORT", gaps._WIDE_EFFORT._replace(iterations=1))
    geometry = make_geometry(
        np.arange(96) / 15, TILT, 200, 256, None, 64, 0.5, wide_grid(256, TILT)
    )
    needs, missing = MemoryNeeds.of(geometry, 2, 1), np.zeros((200, 256), np.float32)
    missing[:, 40:48] = 1
    frames = np.broadcast_to(np.float32(1), (96, 200, 256))
    tracemalloc.start()
    try:
        gaps.margin.solve_coarse(geometry, frames, effort=gaps._WIDE_EFFORT, missing=missing)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak <= needs.least_memory - needs.fixed


@pytest.mark.xfail(strict=True, reason="a job is given the room of the node's cache too")
def test_a_job_and_a_full_cache_fit_a_nodes_memory_together():
    node = Member(name="node0", memory=4 << 30, cache_memory=1 << 30, machine_memory=64 << 30)
    assert capacity.memory_left([node], [node])[0] + node.cache_memory <= node.memory
