import numpy as np
import pytest

from benchmarks import sheet_slabs, varied_scans
from benchmarks.geometry_checks import verdict
from nearhit.lamino.checks.examine import Given
from nearhit.lamino.simulation import projector


def ends(slab):
    nz, z_offset = slab
    return z_offset - nz // 2, z_offset - nz // 2 + nz


def true_slab(scan):
    first, end = np.ceil(scan.depth).astype(int).tolist()
    return end - first, first + (end - first) // 2


def examined(scan, slab=None):
    return verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, scan.axis, slab=slab))


@pytest.mark.parametrize("seed", [40, 24, 78], ids=["covers the detector", "rim in view", "chip"])
def test_a_sheets_volume_is_about_as_good_as_on_its_true_slab(seed):
    assert sheet_slabs.measure(seed)[1] < sheet_slabs.BAR


@pytest.mark.parametrize("seed", [405, 1059, 1116, 1304, 1685, 1976, 5076])
def test_ghosts_of_a_regular_sheet_are_left_out_of_its_slab(seed):
    scan = varied_scans.make(seed)
    found = examined(scan)
    assert not found.guessed
    assert ends(found.slab) == pytest.approx(ends(true_slab(scan)), abs=1)


@pytest.mark.parametrize("seed", [106, 405, 421, 781, 1059, 1304, 1976, 5076, 8327, 8477])
def test_ghosts_and_noise_do_not_overrule_the_true_slices(seed):
    scan = varied_scans.make(seed)
    chosen = examined(scan, true_slab(scan))
    assert (chosen.finding, chosen.slab) == (None, None)


@pytest.mark.parametrize("second", [53, 414], ids=["grains", "another lattice"])
def test_a_weaker_layer_beside_a_regular_sheet_is_no_ghost(second):
    scan, layer = varied_scans.make(93), varied_scans.make(second).shapes[1:]
    layer[:, [3, 6]] *= 0.4
    layer[:, 3] += 27
    frames, tilt = scan.attenuation(), np.radians(scan.tilt)
    frames += projector.project(layer, np.radians(scan.degrees), tilt, *frames.shape[1:], scan.axis)
    assert ends(verdict(frames, scan.degrees, Given(scan.tilt, scan.axis)).slab)[1] > 30


def test_the_faces_are_found_to_a_slice_on_a_binned_copy():
    scan = varied_scans.make(263, scale=3)
    assert ends(examined(scan).slab) == pytest.approx(ends(true_slab(scan)), abs=1)


@pytest.mark.parametrize("seed", [620, 633, 651, 670, 689, 8235])
def test_half_the_slices_stop_or_give_way_to_the_whole_slab(seed):
    scan = varied_scans.make(seed)
    nz, z_offset = true_slab(scan)
    half = examined(scan, (nz // 2, z_offset))
    assert half.finding.cause in ("slab", "cut sheet") if half.finding else half.slab[0] >= nz - 1
