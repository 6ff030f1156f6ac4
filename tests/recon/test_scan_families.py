"""The families of scans on which `benchmarks/reuse/scan_families.py` measures reuse."""

import numpy as np
import pytest

from benchmarks.reuse.samples import PLAIN_SAMPLES, Case, simulator_of


@pytest.mark.parametrize("sample", PLAIN_SAMPLES)
def test_both_projectors_show_the_same_sample(sample):
    rays, voxels = (simulator_of(Case(sample, angles=7, voxels=each)) for each in (False, True))
    view = rays.line_integrals(1)
    assert 0 < np.linalg.norm(voxels.line_integrals(1) - view) < 0.1 * np.linalg.norm(view)
