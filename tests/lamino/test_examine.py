from concurrent.futures import ThreadPoolExecutor
from functools import cache

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from benchmarks import varied_scans
from nearhit.lamino.checks.examine import Given, examine
from nearhit.lamino.checks.sampling import Sampling
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.projector import Kind, shapes
from nearhit.scans.opening import open_files
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource

TURN = np.arange(120) * 3.0


def verdict(frames, degrees, given, pool=None):
    sampling = Sampling(np.radians(degrees), *frames.shape[1:])
    copy = np.array([sampling.shrink(frames[view]) for view in sampling.views])
    return examine(sampling, copy, given, pool)


def balls(radius, low, high, count, density=0.03, seed=0):
    rng = np.random.default_rng(seed)
    centres = rng.uniform([-radius, -radius, low + 2], [radius, radius, high - 2], (count, 3))
    return shapes(Kind.ELLIPSOID, centres[np.hypot(*centres[:, :2].T) < radius], 2, density)


def seen(table, degrees=TURN, tilt=25, height=72, width=96, axis=50.3):
    lines = projector.project(table, np.radians(degrees), np.radians(tilt), height, width, axis)
    return lines + np.random.default_rng(0).normal(0, 0.005, lines.shape).astype("f4")


def z_range(found):
    nz, z_offset = found.slab
    return z_offset - nz // 2 - 0.5, z_offset - nz // 2 + nz - 0.5


@cache
def sheet():
    return seen(balls(110, -2, 12, 2500))


@pytest.mark.parametrize("seed", range(0, 100, 6))
def test_good_scans_go_on_with_their_own_axis_and_their_whole_sample(seed):
    scan = varied_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    assert (found.finding, found.roll) == (None, 0)
    assert found.axis == pytest.approx(scan.axis, abs=0.25)
    if "wide" in scan.kinds and found.slab:
        # A spare slice harms a sheet as much as a missing one.
        assert z_range(found) == pytest.approx(scan.depth, abs=2.5 if found.guessed else 1.5)
        assert z_range(found)[0] - 1 <= scan.depth[0] < scan.depth[1] <= z_range(found)[1] + 1
    elif found.slab:
        assert z_range(found)[0] <= scan.depth[0] < scan.depth[1] <= z_range(found)[1]


@pytest.mark.parametrize("tilt, arc, axis", [(20, 360, 61.7), (0, 360, 61.7), (0, 180, 263.4)])
def test_the_axis_is_found_to_a_fraction_of_a_pixel_on_a_binned_copy(tilt, arc, axis):
    degrees = np.arange(301) * arc / 301
    frames = seen(balls(240, -30, 30, 3000), degrees, tilt, 160, 512, axis)
    assert verdict(frames, degrees, Given(tilt)).axis == pytest.approx(axis, abs=0.15)


@pytest.mark.parametrize("seed", [173, 190])
def test_an_odd_number_of_untilted_views_shows_one_axis(seed):
    scan = varied_scans.make(seed)
    assert verdict(scan.attenuation(), scan.degrees, Given(0, scan.axis)).finding is None
    found = verdict(scan.attenuation(), scan.degrees, Given(0))
    assert found.axis == pytest.approx(scan.axis, abs=0.5)


def test_the_slab_of_a_wide_sheet_is_tight_and_the_same_on_any_number_of_threads():
    found = verdict(sheet(), TURN, Given(25))
    assert z_range(found) == pytest.approx((-4, 14), abs=2)
    with ThreadPoolExecutor(3) as pool:
        assert verdict(sheet(), TURN, Given(25), pool) == found


@pytest.mark.parametrize("seed", [47, 77, 146, 42, 1560, 5222])
def test_a_faint_sheets_slab_is_only_a_guess_and_its_true_one_goes_on(seed):
    scan = varied_scans.make(seed)
    frames, (first, end) = scan.attenuation(), np.rint(np.add(scan.depth, 0.5)).astype(int)
    assert verdict(frames, scan.degrees, Given(scan.tilt, scan.axis)).guessed
    nz = end - first
    chosen = verdict(frames, scan.degrees, Given(scan.tilt, scan.axis, slab=(nz, first + nz // 2)))
    assert (chosen.finding, chosen.slab) == (None, None)


@pytest.mark.parametrize("seed", [14, 21, 52, 68, 87, 66, 108, 122])
def test_a_sheet_full_of_structure_or_a_sample_behind_a_window_needs_no_thickness(seed):
    scan = varied_scans.make(seed)
    assert not verdict(scan.attenuation(), scan.degrees, Given(scan.tilt)).guessed


@pytest.mark.parametrize("seed", [347, 422, 1047, 3065, 3109, 4564, 6875, 7287])
def test_an_axis_that_noise_or_a_lattice_hides_is_right_or_asked_for(seed):
    scan = varied_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    assert found.finding.cause == "no axis" if found.finding else abs(found.axis - scan.axis) < 0.5
    assert verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, scan.axis)).finding is None


@pytest.mark.parametrize("seed", [2, 48, 80, 106, 126, 174])
def test_a_wrong_axis_stops_a_very_noisy_or_periodic_scan(seed):
    scan = varied_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, scan.axis - 6)).finding
    assert (found.cause, found.value) == ("axis", pytest.approx(scan.axis, abs=0.5))


@pytest.mark.parametrize("arc", [360, 180])
@pytest.mark.parametrize(
    "extra, top",
    [
        (shapes(Kind.ELLIPSOID, [14, -9, 24], 2.5, 0.06), 26.5),
        (balls(40, 18, 24, 150, 0.012, seed=1), 24),
        (shapes(Kind.CYLINDER, [0, 0, 8], [38, 38, 12], 0.01), 20),
        (shapes(Kind.BOX, [3, 2, 8], [28, 24, 12], 0.01), 20),
    ],
    ids=["lone grain", "faint layer", "plain disc", "plain block"],
)
def test_the_slab_keeps_what_lies_apart_from_the_main_layer(extra, top, arc):
    degrees = TURN * arc / 360
    frames = seen(np.concatenate([balls(40, -4, 4, 250), extra]), degrees)
    found = verdict(frames, degrees, Given(25))
    assert z_range(found)[0] <= -4 and top <= z_range(found)[1]


@pytest.mark.parametrize("roll", [-4, 1, 9])
def test_a_roll_is_found_and_a_wrong_one_stops(roll):
    scan = varied_scans.make(73, roll=roll)
    frames = scan.attenuation()
    found = verdict(frames, scan.degrees, Given(scan.tilt))
    assert (found.roll, found.axis) == pytest.approx((roll, scan.axis), abs=0.15)
    assert verdict(frames, scan.degrees, Given(scan.tilt, roll=roll)).finding is None
    assert verdict(frames, scan.degrees, Given(scan.tilt, roll=-roll)).finding.cause == "roll"


@pytest.mark.parametrize(
    "sign, degrees, given, advice",
    [
        (1, -TURN, Given(25, 50.3), "--lamino-angle -25"),
        (1, TURN, Given(65, 50.3), "--lamino-angle 25"),
        (1, TURN, Given(25, 48), "--rotation-axis 50.2"),
        (1, TURN, Given(25, slab=(12, 0)), "--slices 28"),
        (1, np.radians(TURN), Given(25), "--angle-units radians"),
        (1, np.degrees(TURN), Given(25), "--angle-units degrees"),
        (-1, TURN, Given(25), "--allow-negative"),
        (1, np.arange(120) * 137.50776 % 360, Given(25), "order"),
        (1, TURN[np.argsort(np.arange(120) % 4, kind="stable")], Given(25), "order"),
    ],
)
def test_a_better_explanation_is_named(sign, degrees, given, advice):
    assert advice in verdict(sign * sheet(), degrees, given).finding.message()


@pytest.mark.parametrize("half", [25, 50, 70, 90])
def test_a_square_plate_is_not_taken_for_frames_out_of_order(half):
    plate = seen(shapes(Kind.BOX, [0, 0, 0], [half, half, 9], 0.02), height=56)
    found = verdict(plate, TURN, Given(25))
    assert found.finding is None
    assert found.axis == pytest.approx(50.3, abs=0.5)
    chosen = verdict(plate, TURN, Given(25, 50.3, slab=(19, 0)))
    assert (chosen.finding, chosen.slab) == (None, None)


@pytest.mark.parametrize("seed", [2, 106, 126, 155, 174, 1400, 1609])
def test_the_axis_of_a_very_noisy_or_periodic_scan_is_found(seed):
    scan = varied_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    assert found.finding is None
    assert found.axis == pytest.approx(scan.axis, abs=0.5)
    assert verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, scan.axis)).finding is None


def test_an_axis_that_nothing_shows_is_asked_for():
    degrees = TURN / 3  # untilted, no two of these views share anything
    wide = seen(balls(110, -8, 8, 600), degrees, tilt=0, height=16)
    assert "pass --rotation-axis (48 is" in verdict(wide, degrees, Given(0)).finding.message()
    assert verdict(wide, degrees, Given(0, 50.3)).finding is None
    for axis in 48, 53.4:
        small = seen(balls(35, -8, 8, 200), degrees, tilt=0, height=16, axis=axis)
        found = verdict(small, degrees, Given(0))
        assert (found.axis, found.finding) == (pytest.approx(axis, abs=0.1), None)


@pytest.mark.parametrize("seed", [4, 11, 22, 42, 63])
def test_shuffled_frames_are_named_through_noise(seed):
    scan = varied_scans.make(seed)
    frames = np.random.default_rng(0).permutation(scan.attenuation())
    assert verdict(frames, scan.degrees, Given(scan.tilt, scan.axis)).finding.cause == "order"


def test_an_untilted_lattice_is_not_taken_for_frames_out_of_order():
    scan = varied_scans.make(432)
    assert verdict(scan.attenuation(), scan.degrees, Given(0, scan.axis)).finding is None


def test_half_the_slices_of_a_faint_sheet_stop():
    scan = varied_scans.make(612)
    half = round(np.ptp(scan.depth) / 2), round(np.mean(scan.depth))
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, slab=half))
    assert found.finding.cause == "cut sheet"


def test_the_right_geometry_goes_on():
    assert verdict(sheet(), TURN, Given(25, 50.3, 0, (14, 5))).finding is None
    assert verdict(-sheet(), TURN, Given(25, nonnegative=False)).finding is None
    dim_flats = seen(balls(40, -4, 4, 250)) - 0.1
    assert verdict(dim_flats, TURN, Given(25)).finding is None


@pytest.mark.parametrize("shape", [(60, 8, 200), (32, 16, 32), (12, 1, 24), (3, 5, 5)])
@pytest.mark.parametrize("tilt, arc", [(0, 180), (0, 360), (20, 360), (20, 0)])
@pytest.mark.parametrize("level, blur", [(0, 0), (1, 0), (1, 1.5)])
def test_noise_or_an_empty_scan_shows_no_geometry(shape, tilt, arc, level, blur):
    noise = np.random.default_rng(0).normal(0, level, shape).astype("f4")
    frames, degrees = gaussian_filter(noise, (0, blur, blur)), np.arange(shape[0]) * arc / shape[0]
    found = verdict(frames, degrees, Given(tilt, nonnegative=not blur))
    assert (found.axis, found.roll, found.slab, found.finding) == (shape[2] / 2, 0, None, None)


@pytest.mark.parametrize("name, axis", [("tooth.h5", 295.6), ("k11_diad/k11-18014.nxs", 13)])
def test_measured_scans_go_on(outside_data, name, axis):
    with open_files(ScanSource(str(outside_data / name))) as scan:
        raw, degrees = scan.read_raw(0, len(scan.angles)), np.degrees(scan.angles)
        frames = Preparer(scan.source, scan.references()).prepare(raw, 0)[0]
    assert verdict(frames, degrees, Given(0)).axis == pytest.approx(axis, abs=0.5)
    for given in (None, axis - 1, axis + 1):
        assert verdict(frames, degrees, Given(0, given)).finding is None
