"""The survey of a noisy sample in air, behind Paganin's filter."""

import numpy as np
import pytest

from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver.survey import survey
from nearhit.stages.phase import Paganin


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="smooth noise passes for shade")
def test_noisy_filtered_air_is_not_taken_for_a_wide_sample():
    faint = Simulation(phantom="particles", sample_width=0.6, dose=300, attenuation=0.03, angles=16)
    views = -np.log(Paganin(5).apply(np.exp(-Simulator(faint).attenuation())))
    assert not survey(views, 0, tail=5).cut_at
