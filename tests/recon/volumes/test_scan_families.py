"""The families of scans on which `benchmarks/reuse/scan_families.py` measures reuse."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.reuse.samples import PLAIN_SAMPLES, Case, simulator_of
from benchmarks.reuse.scan_families import FAMILIES, draw
from benchmarks.reuse.trials import Trial

REFUSED = ("grains", "untilted", "hidden-parts", "dense-markers")
REFUSED += ("high-dose", "markers", "scintillator")
"""These seeds have no tilt, could hide a far lighter part, or are over the budget for hits."""
LEAST_HITS = dict.fromkeys(FAMILIES, 0.01) | dict.fromkeys(REFUSED, 0)
"""At 128 pixels. Larger scans get more."""


@pytest.mark.usefixtures("one_blas_thread")
@pytest.mark.parametrize(
    ("family", "seed"), [*((each, 2) for each in FAMILIES), ("scintillator", 3)]
)
def test_each_family_keeps_its_course_its_hits_and_its_rounding(family, seed):
    trial = Trial(draw(family, 128, seed))
    for streamed in False, True:
        outcome, tally = trial.in_recon(streamed=streamed)
        assert outcome.on_course and outcome.hits >= LEAST_HITS[family], outcome
        assert not tally.discarded
        assert tally.near_misses == streamed * (tally.lookups - tally.hits_local)


@pytest.mark.parametrize("dose", [25, 200])
def test_grains_keep_their_course_where_noise_could_hide_a_body_around_them(dose):
    for outcome in Trial(replace(draw("grains", 128, seed=2), dose=dose)).on_both_routes():
        assert outcome.on_course and outcome.contrast < 0.001, outcome


@pytest.mark.parametrize("sample", PLAIN_SAMPLES)
def test_both_projectors_show_the_same_sample(sample):
    rays, voxels = (simulator_of(Case(sample, angles=7, voxels=each)) for each in (False, True))
    view = rays.line_integrals(1)
    assert 0 < np.linalg.norm(voxels.line_integrals(1) - view) < 0.1 * np.linalg.norm(view)
