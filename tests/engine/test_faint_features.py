"""Features far under the noise, in plain and light parts that no view tells from the rest.

`benchmarks/reuse/faint_features.py` has hundreds of such scans.
"""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

import nearhit
from benchmarks.reuse.bead_plates import on_route, plate
from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.trials import Case, Trial
from nearhit.engine.density import high_density
from nearhit.engine.error_limits import gate
from nearhit.engine.form import Form
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE, choose_form
from nearhit.scans.volumes.drift import CONTRAST_LIMIT, SAMPLE_DRIFT_LIMIT, measure_drift
from nearhit.team.alone import Alone
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread")
THIN = {"slices": 24, "angles": 144, "seed": 2}


@pytest.mark.parametrize(
    "case",
    [
        Case("halves", 192, contrast=0.01, width=3, **THIN),
        Case("halves", 192, contrast=0.01, width=3, tv=3, **THIN),
        Case("pocket", 192, contrast=0.1, **THIN),
        Case("pocket", 192, contrast=0.1, tv=3, voxels=True, **THIN),
        Case("wires", 192, contrast=0.003, bright=15, width=2, **THIN),
        Case("beads", 192, contrast=0.003, bright=10, dose=3e3, iterations=70, **THIN),
    ],
    ids=str,
)
def test_they_keep_their_contrast_with_room_to_spare(case):
    for outcome in Trial(case).on_both_routes():
        assert outcome.contrast < 0.07, outcome


@pytest.mark.parametrize("iterations", [20, 40])
def test_no_tolerance_spoils_them_in_a_short_solve(iterations):
    trial = Trial(Case("beads", contrast=0.003, bright=10, dose=3e3, iterations=iterations, **THIN))
    for tolerance in 0.099, 1000:
        outcome, _ = trial.in_recon(tolerance, streamed=True)
        assert outcome.contrast < 0.02, outcome


@pytest.mark.parametrize(
    ("tv", "dose", "iterations", "bright"),
    [(1, 200, 160, 0), (2, 200, 80, 15), (3, 1e4, 80, 15), (10, 200, 160, 0)],
)
def test_they_keep_it_in_a_noisy_scan_under_any_usual_weight(
    tv, dose, iterations, bright, monkeypatch
):
    """The features have about 200 millionths of the 99th percentile's density."""
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)
    solve = {"tv": tv, "iterations": iterations, "nonnegative": False, "bright": bright}
    trial = Trial(Case("beads", tilt=6, contrast=0.0003, dose=dose, slices=24, seed=4, **solve))
    scan, frames = trial.simulator, trial.simulator.attenuation()
    geometry = nearhit.Geometry(scan.degrees, 6, frames.shape[1:], 24, scan.axis)
    volume, exact = (
        nearhit.solve(frames, geometry, iterations, tv_weight=tv, allow_negative=True, **how)
        for how in ({"cache": "on"}, {"no_cache": True})
    )
    assert np.array_equal(volume, exact), "so slight a tilt got hits"
    outcome = trial.in_recon(streamed=True)[0] if tv <= 1 else trial.judge(volume, 0, 0, exact)
    assert outcome.local or tv > 1  # the default weight is rounded between machines
    assert outcome.contrast < CONTRAST_LIMIT, outcome
    assert outcome.local < 30e-6, outcome  # rounding decides whether it lands on a feature


SHARP = {"contrast": 0.0003, "angles": 96, "slices": 24}


@pytest.mark.parametrize(
    ("case", "most"),
    [
        (
            Case(
                "beads", tilt=8, dose=766232.6504, bright=5.3, nonnegative=False, seed=8156, **SHARP
            ),
            18,
        ),
        (Case("beads", tv=0, dose=2174021.4638, bright=5.2, seed=9347, **SHARP), 100),
    ],
    ids=str,
)
def test_they_keep_it_under_a_slight_tilt_or_without_tv(case, most):
    outcome, _ = Trial(case).in_recon()
    assert outcome.contrast < CONTRAST_LIMIT and 1e6 * outcome.local < most, outcome


@pytest.mark.parametrize(
    "case",
    [Case("beads", dose=7531655.4385, bright=15, seed=9185, **SHARP), plate("cube", 2)],
    ids=str,
)
def test_they_keep_it_among_the_streaks_of_beads(case):
    """Unrepaid hits put the first 29% off, and turns that start on a rough path the second 12%."""
    trial = Trial(case)
    for route in "whole", "resumed":
        outcome = on_route(trial, route)
        assert outcome.contrast < 0.07, outcome


def test_no_spot_changes_enough_to_spoil_a_feature_that_streaks_cancel():
    """One of 300 millionths is then judged against a quarter of that."""
    outcome = on_route(Trial(plate("small", 2045)), "rounded")
    assert outcome.local < CONTRAST_LIMIT * 300e-6 / 4, outcome


def test_nor_does_any_in_a_deep_plate():
    for seed in 2007, 2004:
        assert on_route(Trial(plate("deep", seed)), "whole").local < CONTRAST_LIMIT * 300e-6 / 4


@pytest.mark.parametrize(("tv", "may_hit"), [(0.3, False), (0.49, False), (0.5, True)])
def test_no_plane_rests_under_weak_tv(tv, may_hit):
    """At 0.3, hits put features in a porous cube and in a light pocket 12 and 13% off."""
    trial = Trial(Case("tissue", 48, slices=24, tv=tv))
    assert gate(trial.problem(), trial.survey, tv).may_rest.any() == may_hit


def test_a_very_noisy_scan_is_solved_exactly_since_its_default_tv_is_strong(monkeypatch):
    monkeypatch.delenv(ALWAYS_CACHE_VARIABLE)
    trial = Trial(Case("tissue", 48, slices=24, iterations=1))
    for share, is_cached in (0.02, True), (0.06, False), (0.6, False):
        survey = replace(trial.survey, noise=share * trial.survey.peak)
        assert (choose_form(trial.problem(), survey, Form.LEDGERS) is Form.LEDGERS) == is_cached


def test_the_high_density_is_the_volumes_99th_percentile_rounded_down():
    trial = Trial(Case("chip", 96, slices=24))
    with one_node(trial.problem(None), trial.survey, trial.data_term) as engine:
        engine.run()
        found = high_density(engine.backend, engine.team, trial.geometry)
    assert 0.7 < found / np.quantile(trial.exact, 0.99) < 1


@pytest.mark.parametrize("axis", range(3))
def test_no_dense_wall_of_under_a_percent_passes_for_the_high_density(axis):
    geometry = SimpleNamespace(nz=256, crop=slice(0, 256))
    for place in range(0, 256, 8):
        wall = np.where(np.arange(256) // 2 == place // 2, 14, 1).astype(np.float32)
        volume = np.broadcast_to(np.moveaxis(wall[:, None, None], 0, axis), (256, 256, 256))
        backend = SimpleNamespace(sample=lambda at, v=volume: map(v.__getitem__, at.items()))
        assert high_density(backend, Alone(), geometry) == 1


def test_the_rounding_of_a_long_solve_does_not_add_up(monkeypatch):
    """With steps that shrank only with the root of the iteration, the local change was 19."""
    monkeypatch.setattr("nearhit.engine.error_limits._LEAST_SHARE_TO_REST", 2.0)  # no hits
    case = Case("beads", dose=1e3, bright=0, iterations=400, seed=3, angles=96, slices=24)
    assert Trial(case).in_recon(streamed=True)[0].local < 10e-6


def test_a_plain_crop_of_a_sample_with_dense_grains_keeps_the_limit_by_itself():
    trial = Trial(Case("matrix", 256, 7, dose=1e3, tv=3, plate=1.25, **THIN | {"slices": 16}))
    volume = trial.output(on_team(trial, "streamed").volumes[0])
    crops = [np.s_[4:-4, y : y + 24, x : x + 24] for y in (92, 116, 140) for x in (92, 116, 140)]
    drifts = [measure_drift(volume[crop], trial.exact[crop]).sample for crop in crops]
    assert max(drifts) < SAMPLE_DRIFT_LIMIT / 20
