"""The families of scans on which `benchmarks/reuse/scan_families.py` measures reuse."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.reuse.samples import PLAIN_SAMPLES, Case, simulator_of
from benchmarks.reuse.scan_families import FAMILIES, draw
from benchmarks.reuse.trials import Trial

LEAST_HITS = {
    "textured": 0.53,
    "matrix": 0.52,
    "regular-chip": 0.45,
    "grains": 0.41,
    "wide-board": 0.42,
    "low-dose": 0.47,
    "high-dose": 0.4,
    "faint-plate": 0.39,
    "scintillator": 0.45,
    "untilted": 0.27,
    "markers": 0.2,
    "dense-markers": 0.0,
}
"""At 128 pixels. Larger scans get more."""


@pytest.mark.usefixtures("one_blas_thread")
@pytest.mark.parametrize("family", FAMILIES)
def test_each_family_keeps_its_course_its_hits_and_its_rounding(family):
    case = draw(family, 128, seed=3 if family == "scintillator" else 2)
    # So few pixels need as many photons as a large scan has, to show that grains lie in mere air.
    trial = Trial(replace(case, dose=1e6) if case.phantom == "grains" else case)
    for streamed in False, True:
        outcome, tally, _ = trial.in_recon(streamed=streamed)
        assert outcome.on_course and outcome.hits >= LEAST_HITS[family], outcome
        assert tally.near_misses + tally.hits_local == tally.lookups and not tally.discarded


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their blur passes for a matrix")
def test_grains_behind_a_scintillator_get_hits():
    assert Trial(replace(draw("scintillator", 128, seed=2), dose=1e6)).in_recon()[0].hits > 0.25


@pytest.mark.parametrize("sample", PLAIN_SAMPLES)
def test_both_projectors_show_the_same_sample(sample):
    rays, voxels = (simulator_of(Case(sample, angles=7, voxels=each)) for each in (False, True))
    view = rays.line_integrals(1)
    assert 0 < np.linalg.norm(voxels.line_integrals(1) - view) < 0.1 * np.linalg.norm(view)
