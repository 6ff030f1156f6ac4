"""Noise adds no mass to a volume."""

import numpy as np
import pytest

import nearhit
from nearhit.lamino.simulation.scan import Simulation, Simulator

HAZY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the logarithm and the floor turn noise into mass"
)


@pytest.mark.parametrize("dose", [10_000, pytest.param(25, marks=HAZY)])
def test_a_sample_in_air_keeps_its_mean_density(dose):
    scan = Simulator(Simulation(size=64, dose=dose, sample_width=0.6))
    frames = scan.attenuation()
    geometry = nearhit.Geometry(np.degrees(scan.angles), 20, frames.shape[1:], 16, 32)
    volume = nearhit.solve(frames, geometry, no_cache=True)
    assert volume.mean() == pytest.approx(scan.truth().mean(), rel=0.05)
