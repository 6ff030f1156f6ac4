import numpy as np
import pytest
from scipy.optimize import nnls

from benchmarks import varied_scans
from benchmarks.geometry_checks import right_geometry, verdict
from nearhit.lamino.checks import examine
from nearhit.lamino.checks.slab import shadow


def examined(scan, share=1.0):
    right = right_geometry(scan)
    slab = int(right.slab[0] * share), right.slab[1]
    return verdict(scan.attenuation(), scan.degrees, right._replace(slab=slab))


@pytest.mark.parametrize("seed, share", [(2, 0.5), (126, 0.5), (8633, 0.5), (136, 0.25)])
def test_too_few_slices_of_a_noisy_sample_give_way_to_all_of_it(seed, share):
    scan = varied_scans.make(seed)
    found = examined(scan, share)
    assert found.finding is None
    nz, z_offset = found.slab
    low = z_offset - nz // 2 - 0.5
    assert low <= scan.depth[0] and scan.depth[1] <= low + nz


def test_the_shadow_alone_shows_the_depths_on_a_binned_copy(monkeypatch):
    monkeypatch.setattr(examine, "find_depths", lambda *_: None)
    scan = varied_scans.make(2, scale=4)
    assert examined(scan).slab is None
    nz, z_offset = examined(scan, 0.5).slab
    low = z_offset - nz // 2 - 0.5
    assert low <= scan.depth[0] and scan.depth[1] <= low + nz < low + 2 * np.ptp(scan.depth)


@pytest.mark.parametrize(
    "seed", [8519, 8592, 8534, 695], ids=["rim", "far rim", "faces", "lattice"]
)
def test_half_the_slices_of_a_faint_sheet_stop(seed):
    assert examined(varied_scans.make(seed), 0.5).finding.cause == "cut sheet"


@pytest.mark.parametrize("seed", [2, 16, 126, 134, 695, 8519, 8592, 51003, 51232, 60765, 62307])
def test_the_true_slices_of_a_faint_sample_are_solved_as_given(seed):
    found = examined(varied_scans.make(seed))
    assert (found.finding, found.slab) == (None, None)


def test_the_non_negative_fit_is_scipys():
    rng = np.random.default_rng(0)
    for _ in range(20):
        matrix, data = rng.random((60, 30)), rng.random(60)
        found = shadow._nonnegative(matrix.T @ matrix, matrix.T @ data)
        assert found == pytest.approx(nnls(matrix, data)[0], abs=1e-5)
