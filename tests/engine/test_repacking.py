"""A solve on fewer planes than the detector's has the same normal operator."""

import tracemalloc

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.repacking import Repacking
from nearhit.lamino.operators.whole import Operator
from tests.engine.repacked import solves_operator
from tests.engine.team import WAYS, on_team
from tests.recon.jobs import distance

TURN = np.arange(24) * np.pi / 12
ANGLES = {
    "both symmetries": TURN,
    "paired": TURN + 0.1,
    "mirrored": np.arange(-9, 10) / 7,
    "uneven": np.random.default_rng(0).uniform(0, 5, 21),
}


@pytest.mark.parametrize("angles", ANGLES.values(), ids=ANGLES)
@pytest.mark.parametrize(("tilt", "nz", "blur"), [(30, 8, 0), (-35, 13, 0.6), (50, 1, 0)])
def test_repacked_planes_give_the_projectors_normal_operator(angles, tilt, nz, blur):
    g = make_geometry(angles, tilt, 60, 70, 34.2, nz, weighting=0.5, blur=blur)
    assert g.convolved_planes < g.planes
    volume = np.random.default_rng(1).standard_normal((g.n, g.nz, g.n), np.float32)
    assert distance(solves_operator(g).normal(volume), Operator(g).normal(volume)) < 1e-6


@pytest.mark.parametrize(
    ("n", "nz", "tilt", "planes"), [(2048, 128, 30, 129), (1024, 256, 20, 257), (2048, 2048, 20, 0)]
)
def test_a_solve_has_a_plane_for_each_slice_unless_the_detector_has_fewer(n, nz, tilt, planes):
    g = make_geometry(TURN, tilt, n, n, slices=nz)
    assert g.convolved_planes == (planes or g.planes)


@pytest.mark.parametrize("way", WAYS)
def test_any_team_makes_the_same_repacked_kernels(way):
    trial = Trial(Case(size=48, slices=6, tilt=35, iterations=3))
    assert trial.geometry.is_repacked
    alone = on_team(trial, "stacked", nodes=1, tolerance=None).volumes
    assert np.array_equal(on_team(trial, way, tolerance=None).volumes, alone)


def test_mixing_the_lags_of_a_very_thin_slab_takes_little_memory():
    g = make_geometry(TURN, 45, 512, 512, slices=2)
    lags = np.ones((g.planes, 32, 1, g.n), np.float32)
    tracemalloc.start()
    try:
        Repacking(g).mix(lags)
        assert tracemalloc.get_traced_memory()[1] < 6 << 20
    finally:
        tracemalloc.stop()
