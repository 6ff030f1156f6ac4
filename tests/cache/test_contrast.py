import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.cache.keys.contrast import contrast_of_array, contrast_of_rows, share_of_cap

pytestmark = pytest.mark.usefixtures("one_blas_thread")
TEXTURE = np.random.default_rng(0).random((24, 10, 64), np.float32)


def sums_of(rows, first=0):
    return contrast_of_rows(rows.__getitem__, rows.shape, first)


def every_way(case):
    trial = Trial(case)
    return [trial.cached()[0], *trial.on_both_routes()]


@pytest.mark.parametrize("layout", [np.asarray, np.ravel, np.transpose, lambda x: 1j * x])
def test_a_background_shrinks_the_cap_whatever_surrounds_it(layout):
    faint = np.pad(1 + 0.01 * TEXTURE, 6)
    assert share_of_cap(contrast_of_array(layout(np.pad(TEXTURE, 6)))) == 1
    assert share_of_cap(contrast_of_array(layout(faint))) < 0.05


def test_the_sums_of_blocks_of_rows_add_up():
    parts = [sums_of(TEXTURE[a:b], a) for a, b in [(0, 7), (7, 7), (7, 24)]]
    np.testing.assert_allclose(sum(parts), sums_of(TEXTURE))


@pytest.mark.parametrize("x", [np.zeros(99), np.ones(2), np.array(1.0), np.ones((0, 99))])
def test_an_input_with_nothing_to_measure_keeps_the_whole_cap(x):
    assert share_of_cap(contrast_of_array(x)) == 1


def test_a_wide_plate_with_weak_structure_stays_on_course():
    case = Case("tissue", 96, width=3, contrast=0.05, plate=1.25, dose=1e5)
    for outcome in every_way(case):
        assert outcome.on_course, outcome
        assert outcome.hits > 0.1


def test_noise_does_not_pass_for_structure():
    random = np.random.default_rng(0)
    noisy = 1 + 0.1 * random.standard_normal((24, 32, 256), np.float32)
    blocks = np.kron(random.random((24, 4, 32), np.float32), np.ones((1, 8, 8), np.float32))
    assert share_of_cap(sums_of(noisy)) < 0.1
    assert share_of_cap(sums_of(noisy * blocks)) == 1


def test_a_noisy_plate_keeps_its_faint_features_with_room_to_spare():
    case = Case("chip", width=3, contrast=0.05, plate=1.25, seed=914)
    for outcome in every_way(case):
        assert outcome.contrast < 0.02 and outcome.sample_drift < 0.002, outcome


def test_the_strong_tv_of_a_very_noisy_scan_gets_a_wide_state():
    case = Case("tissue", width=3, contrast=0.1, plate=1.25, dose=100, seed=69)
    outcome, _, narrow = Trial(case).in_recon()
    assert outcome.on_course and not narrow, outcome
