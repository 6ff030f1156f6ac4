import tracemalloc

import numpy as np
import pytest

from benchmarks import sheet_slabs, varied_scans
from benchmarks.geometry_checks import verdict
from nearhit.lamino.checks.examine import Given
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver.survey import wide_grid
from nearhit.recon.job.memory import MemoryNeeds
from tests.recon.jobs import distance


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


@pytest.mark.parametrize("seed", [405, 1059, 1116, 1304, 1685, 1976, 5076, 10024, 10094, 10574])
def test_ghosts_of_a_regular_sheet_are_left_out_of_its_slab(seed):
    scan = varied_scans.make(seed)
    found = examined(scan)
    assert not found.guessed
    assert ends(found.slab) == pytest.approx(ends(true_slab(scan)), abs=1)


@pytest.mark.parametrize(
    "seed", [106, 405, 421, 781, 1059, 1304, 1976, 5076, 8327, 8477, 21182, 40011]
)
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
    found = verdict(frames, scan.degrees, Given(scan.tilt, scan.axis))
    assert not found.guessed
    assert ends(found.slab) == pytest.approx((-5, 33), abs=1)


@pytest.mark.parametrize("seed", [11995, 21182])
def test_a_slab_that_reaches_to_what_may_be_ghosts_is_only_a_guess(seed):
    assert examined(varied_scans.make(seed)).guessed


@pytest.mark.parametrize("seed", [7201, 10419, 10937, 11003])
def test_phase_fringes_do_not_make_a_faint_sheet_look_strong(seed, monkeypatch):
    monkeypatch.setitem(varied_scans._FAULTS, "fringes", 1)
    assert examined(varied_scans.make(seed)).guessed


def test_no_view_shows_the_thickness_of_a_plain_skin():
    """Which is why a faint sheet stops: the data can't choose between these two samples."""
    rng = np.random.default_rng(0)
    centres = rng.uniform(-1, 1, (200, 3)) * [60, 60, 2]
    cells = projector.shapes(projector.Kind.ELLIPSOID, centres, 3, 0.01)
    thin, thick = (
        np.r_[projector.shapes(projector.Kind.BOX, [0, 0, 0], [400, 400, half], 0.5 / half), cells]
        for half in (6, 9)
    )
    views = [
        projector.project(each, np.arange(30) * 0.21, 0.5, 48, 64, 32) for each in (thin, thick)
    ]
    volumes = [projector.sample_rows(each, 64, 24) for each in (thin, thick)]
    assert distance(*views) < 1e-5
    assert distance(*volumes) > 0.6


@pytest.mark.parametrize(
    ("size", "count", "axis", "half"), [(96, 144, 48, 38), (181, 91, 18, 15)], ids=["thick", "edge"]
)
def test_a_sheet_is_examined_within_the_memory_allowed(size, count, axis, half):
    centres = np.random.default_rng(0).uniform(-1, 1, (1500, 3)) * [200, 200, half - 3]
    sheet = np.r_[
        projector.shapes(projector.Kind.BOX, [0, 0, 0], [900, 900, half], 0.01),
        projector.shapes(projector.Kind.ELLIPSOID, centres, 3, 0.05),
    ]
    angles = np.arange(count) * 2 * np.pi / count
    frames = projector.project(sheet, angles, np.pi / 4, size, size, axis)
    geometry = make_geometry(angles, 45, size, size, grid=wide_grid(size, 45))
    tracemalloc.start()
    try:
        assert verdict(frames, np.degrees(angles), Given(45, axis)).slab
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < MemoryNeeds.of(geometry, 1, 1, 1, False).examining


def test_the_faces_are_found_to_a_slice_on_a_binned_copy():
    scan = varied_scans.make(263, scale=3)
    assert ends(examined(scan).slab) == pytest.approx(ends(true_slab(scan)), abs=1)


@pytest.mark.parametrize("seed", [620, 633, 651, 670, 689, 8235])
def test_half_the_slices_stop_or_give_way_to_the_whole_slab(seed):
    scan = varied_scans.make(seed)
    nz, z_offset = true_slab(scan)
    half = examined(scan, (nz // 2, z_offset))
    assert half.finding.cause in ("slab", "cut sheet") if half.finding else half.slab[0] >= nz - 1
