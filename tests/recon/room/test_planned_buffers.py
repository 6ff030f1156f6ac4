"""An offloaded job's buffers, against its memory plan."""

from dataclasses import replace
from unittest.mock import Mock
from weakref import WeakSet

import numpy as np
import pytest

from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.trials import Case, Trial
from nearhit.backends.cpu.fista import Fista
from nearhit.backends.host.arrays import Form
from nearhit.engine.problem import Problem
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.recon.job.offloading import Offloading
from nearhit.recon.job.spec import FORMAT
from nearhit.recon.queue import capacity
from nearhit.scans.source import ScanSource
from nearhit.stages.chain import Chain
from nearhit.state.offload import pipeline
from nearhit.state.packs import aligned_buffer
from tests.recon.jobs import TILT, simulate
from tests.recon.memory_rig import peak_of_a_node


def test_a_tall_job_whose_rows_are_far_shorter_than_a_page_keeps_its_least_memory(tmp_path):
    made = simulate(scan := tmp_path / "scan.h5", size=128, slices=2048, angles=12)
    geometry = make_geometry(made.angles, TILT, made.height, made.width, slices=2048)
    limit = MemoryNeeds.of(geometry, 2, 1).least_memory
    job = {"encrypts": False, "rotation_axis_roll": 0, "iterations": 3, "save_every": 9}
    assert peak_of_a_node(scan, limit, tmp_path, 2048, 64, **job) <= limit


WIDE = pytest.mark.xfail(strict=True, raises=NearhitError, reason="exact planes take more")


def spec_of(is_converted, geometry):
    spec = Mock(zoom=None, shifts=None, initial=None, gaps=0, decoding=0, format=FORMAT)
    spec.is_converted = is_converted
    spec.problem, spec.chain = Problem(geometry, (1.0,), 80, True, None), Chain()
    spec.source = ScanSource("scan.h5")
    spec.request = Mock(aligns=False, weighs_rays=False)
    spec.spec, spec.geometry = spec, geometry  # it stands for the prepared job too
    return spec


@pytest.mark.parametrize(
    ("size", "rows", "nodes", "mib"),
    [
        (2048, 2600, 64, 1044),
        (2048, 2600, 64, 995),
        (4096, 5200, 256, 3685),
        (4096, 5529, 1, 2660),
    ],
)
def test_an_earlier_releases_cube_resumes_at_that_releases_least_memory(size, rows, nodes, mib):
    """The figures are from the plans of 0.4.0. Its cached jobs go on as exact ones."""
    geometry = make_geometry(np.linspace(0, 6, 48), 20, rows, size, slices=size)
    old, new = (spec_of(each, geometry) for each in (True, False))
    team = [Mock(cores=4, encrypts=False)] * nodes

    def budget(spec, limit):
        return capacity.budget_within(spec, capacity.needs_of(spec, team), limit, team[0])

    lowest = capacity.needs_of(old, team).least_memory - (64 << 20)
    least_new = capacity.needs_of(new, team).least_memory
    assert budget(old, mib << 20) and not budget(old, lowest).overlaps
    assert budget(old, 2 * mib << 20).overlaps
    for spec, limit in (old, lowest - 1), (new, least_new - 1):
        with pytest.raises(NearhitError, match=r"needs at least .+ on each node, and --memory is"):
            budget(spec, limit)


@WIDE
def test_an_earlier_releases_wide_cached_slab_resumes_at_that_releases_least_memory():
    old = spec_of(True, make_geometry(np.linspace(0, 6, 48), 20, 1920, 4096, slices=256))
    team = [Mock(cores=4, encrypts=False)]
    assert capacity.budget_within(old, capacity.needs_of(old, team), 1618 << 20, team[0])


@pytest.mark.parametrize("tolerance", [0.1, None])
def test_without_spare_buffers_a_step_keeps_its_plan_and_its_bits(tolerance, monkeypatch):
    trial = Trial(Case("tissue", 32, slices=512, angles=8, iterations=4))
    needs = replace(
        MemoryNeeds.of(trial.geometry, 1, 1, form=Form.LEDGERS if tolerance else Form.EXACT),
        setup_thread=1,
    )
    alive, sizes, peaks, volumes, step = WeakSet(), [], [], [], Fista.step

    def counted(size):
        alive.add((buffer := aligned_buffer(size)).obj)
        sizes.append(sum(map(len, [*alive])))
        return buffer

    def measured(*arguments, **options):
        sizes.clear()
        sums = step(*arguments, **options)
        peaks[-1] = max(peaks[-1], *sizes)
        return sums

    monkeypatch.setattr(pipeline, "aligned_buffer", counted)
    monkeypatch.setattr(pipeline, "HUGE_PAGE", 1)
    monkeypatch.setattr(Fista, "step", measured)
    for plan in Offloading(needs), Offloading(replace(needs, is_lean=True)):
        budget = plan.budget(plan.least)
        monkeypatch.setattr("benchmarks.reuse.one_node.budget_of", Mock(return_value=budget))
        peaks.append(0)
        with one_node(trial.problem(tolerance), trial.survey, trial.data_term) as engine:
            engine.run(lambda iteration: iteration == 2 and engine.stop())  # for a refresh
            volumes.append(engine.backend.volumes[0].copy())
        assert 0.98 < peaks[-1] / plan._least_pass.memory < 1.01  # in whole pages
    assert peaks[1] < 0.75 * peaks[0] and np.array_equal(*volumes)
