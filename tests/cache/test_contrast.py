import pytest

from benchmarks.reuse.trials import Case, Trial

pytestmark = pytest.mark.usefixtures("one_blas_thread")


def every_way(case):
    trial = Trial(case)
    return [trial.cached()[0], *trial.on_both_routes()]


def test_a_wide_plate_with_weak_structure_stays_on_course():
    case = Case("tissue", 96, width=3, contrast=0.05, plate=1.25, dose=1e5)
    outcomes = every_way(case)
    assert all(outcome.on_course for outcome in outcomes), outcomes


def test_a_noisy_plate_keeps_its_faint_features_with_room_to_spare():
    case = Case("chip", width=3, contrast=0.05, plate=1.25, seed=914)
    for outcome in every_way(case):
        assert outcome.contrast < 0.02 and outcome.sample_drift < 0.002, outcome


def test_the_strong_tv_of_a_very_noisy_scan_keeps_its_course():
    case = Case("tissue", width=3, contrast=0.1, plate=1.25, dose=100, seed=69)
    outcome, _ = Trial(case).in_recon()
    assert outcome.on_course, outcome
