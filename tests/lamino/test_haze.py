"""Noise adds no mass to a volume."""

import numpy as np
import pytest

import nearhit
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver.levels import Knots, Levels, share_to_remove
from tests.recon.jobs import distance


def solved(dose, tilt=20.0, fields=None, **options):
    scan = Simulator(Simulation(size=64, dose=dose, tilt=tilt, sample_width=0.6, **fields or {}))
    frames = scan.attenuation()
    geometry = nearhit.Geometry(np.degrees(scan.angles), tilt, frames.shape[1:], 16, 32)
    return nearhit.solve(frames, geometry, photons=dose, **options), scan.truth()


@pytest.mark.parametrize(
    ("dose", "tilt", "fields"),
    [
        (10_000, 20.0, {}),
        (25, 20.0, {}),
        (25, 0.0, {"phantom": "particles"}),
        (100, 35.0, {"phantom": "tissue", "attenuation": 0.3}),
    ],
)
def test_a_sample_in_air_keeps_its_mean_density(dose, tilt, fields):
    volume, truth = solved(dose, tilt, fields, no_cache=True)
    assert volume.mean() == pytest.approx(truth.mean(), rel=0.05)


def test_the_haze_goes_but_the_floors_gain_and_the_samples_density_stay():
    (volume, truth), (free, _) = solved(25), solved(25, allow_negative=True)
    assert distance(volume, truth) < 0.87 * distance(free, truth)
    body = truth > 0.1 * truth.max()
    assert volume[body].mean() == pytest.approx(free[body].mean(), rel=0.06)


def test_a_volume_without_a_haze_is_nowhere_negative():
    assert solved(10_000)[0].min() == 0


def test_nearly_equal_excesses_get_nearly_equal_levels():
    shares = [share_to_remove(excess) for excess in np.linspace(-0.1, 0.1, 201)]
    assert shares[0] == 0 and shares[-1] == 1 and np.diff(shares).max() < 0.06


@pytest.mark.parametrize(("tilt", "slices"), [(0, 1), (0, 21), (25, 18)])
def test_a_fields_planes_and_sums_are_those_of_its_voxels(tilt, slices):
    g = make_geometry([0.0, 1.0], tilt, 30, 26, slices=slices)
    knots, rng, whole = Knots(g), np.random.default_rng(0), slice(None)
    levels = Levels(knots, rng.normal(size=knots.shape), 0.0)
    volume = levels.added_to(np.zeros((g.n, g.nz, g.n), "f4"), whole, whole, whole)
    planes = np.empty((g.planes, g.n, 2, g.n), "f4")
    ZTransform(g).forward(volume, np.arange(g.planes), planes)
    own = [knots.plane_of(levels.field, plane) for plane in range(g.planes)]
    np.testing.assert_allclose(own, planes, atol=1e-4)

    ZTransform(g).adjoint(planes, volume)
    sums = np.zeros(knots.shape)
    for y, row in enumerate(volume):
        knots.add_row(sums, row, y)
    by_plane = sum(knots.sums_of_plane(values, plane) for plane, values in enumerate(planes))
    assert distance(by_plane, sums) < 1e-4
