"""A team whose processors have different vector widths, and so round differently."""

import threading

import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.backends.cpu.backend import CpuBackend
from nearhit.lamino.native import builds
from tests.engine.team import moving_after, on_team
from tests.recon.jobs import distance

pytestmark = pytest.mark.usefixtures("one_blas_thread", "early_hits")


@pytest.fixture
def used(monkeypatch):
    """Neighbouring nodes have different widths, which are noted here."""
    if len(builds.widths()) < 2:
        pytest.skip("this processor runs only one width")
    used = set()
    start, make = threading.Thread.start, CpuBackend.__init__

    def operators():
        used.add(lanes := getattr(threading.current_thread(), "lanes", None) or 4)
        return builds.build(lanes)

    def inheriting(thread):
        thread.lanes = getattr(threading.current_thread(), "lanes", None)
        start(thread)

    def on_a_processor(self, geometry, mesh, *more, **options):
        threading.current_thread().lanes = builds.widths()[mesh.rank % len(builds.widths())]
        make(self, geometry, mesh, *more, **options)

    monkeypatch.setattr(builds, "operators", operators)
    monkeypatch.setattr(threading.Thread, "start", inheriting)
    monkeypatch.setattr(CpuBackend, "__init__", on_a_processor)
    return used


@pytest.mark.parametrize("way", ["streamed", "stacked"])  # only one machine shares memory
def test_nodes_of_different_widths_agree_on_their_plans_and_halos(way, used):
    """Nodes check both against each other, and a mismatch would end the solve."""
    trial = Trial(Case("particles", 64, iterations=40))
    volumes, tally = on_team(trial, way)
    crop = trial.geometry.crop
    outcome = trial.judge(volumes[0][crop, :, crop].swapaxes(0, 1), tally.hit_rate, 0)
    assert used == set(builds.widths())
    assert outcome.on_course and outcome.hits > 0.2, outcome


@pytest.mark.parametrize("arc", [360, 250])
def test_kernels_stay_right_when_their_planes_move_to_another_width(used, arc):
    trial, exact = Trial(Case("chip", 64, arc=arc, iterations=6)), {"tolerance": None}
    moved = on_team(trial, "stacked", each=moving_after([2, 4]), **exact).volumes
    assert distance(moved, on_team(trial, "stacked", **exact).volumes) < 1e-5
