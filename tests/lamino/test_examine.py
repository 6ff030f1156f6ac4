from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from benchmarks import layered_scans, plain_scans, varied_scans
from benchmarks.geometry_checks import right_geometry, verdict
from nearhit.checks.geometry.examine import Given
from nearhit.checks.geometry.sampling import Sampling
from nearhit.lamino.simulation.projector import Kind, shapes
from nearhit.scans.opening import open_files
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource
from tests.lamino.open_cases import asked_for, still
from tests.lamino.samples import balls
from tests.lamino.views import TURN, seen, sheet


@pytest.mark.parametrize("seed", [*range(0, 48, 6), *asked_for(48), *range(54, 100, 6)])
def test_good_scans_go_on_with_their_own_axis(seed):
    scan = varied_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    assert (found.finding, found.roll) == (None, 0)
    assert found.axis == pytest.approx(scan.axis, abs=0.25)


@pytest.mark.parametrize(
    "seed", [20049, 20201, 20287, 22004], ids=["steeper", "rolled", "untilted", "sideways"]
)
def test_a_round_outline_does_not_overrule_the_true_geometry(seed):
    scan = plain_scans.make(seed)
    assert verdict(scan.attenuation(), scan.degrees, right_geometry(scan)).finding is None


@pytest.mark.parametrize(("scans", "seed"), [(plain_scans, 20002), (varied_scans, 83294)])
def test_an_outline_still_shows_a_wrong_tilt(scans, seed):
    scan = scans.make(seed)
    given = right_geometry(scan)._replace(tilt=scan.tilt * 2 / 3 or 20)
    found = verdict(scan.attenuation(), scan.degrees, given).finding
    assert (found.cause, found.value) == ("tilt", pytest.approx(scan.tilt, abs=0.5))


@pytest.mark.parametrize(("tilt", "axis"), [(25, None), (-25, 36), (0, None)])
def test_frames_on_their_side_stop_and_show_no_axis(tilt, axis):
    frames = seen(balls(30, -8, 8, 150), tilt=tilt).swapaxes(1, 2)
    found = verdict(frames, TURN, Given(tilt, axis))
    assert found.axis == axis
    assert "horizontal rotation axis" in found.finding.message()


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


def test_the_verdict_is_the_same_on_any_number_of_threads():
    given = Given(23, slab=(14, 5))
    with ThreadPoolExecutor(3) as pool:
        assert verdict(sheet(), TURN, given, pool) == verdict(sheet(), TURN, given)


@pytest.mark.parametrize(
    "seed",
    [
        48,
        174,
        347,
        422,
        614,
        695,
        1047,
        1400,
        1609,
        3065,
        3109,
        4564,
        6875,
        7287,
        10514,
        11077,
        13667,
    ],
)
def test_an_axis_that_noise_or_a_lattice_hides_is_right_or_asked_for(seed):
    scan = varied_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    assert found.finding.cause == "no axis" if found.finding else abs(found.axis - scan.axis) < 0.5
    assert verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, scan.axis)).finding is None


@pytest.mark.parametrize("seed", [72007, 111809, 112509, 116841, 133593])
def test_the_ends_of_an_untilted_half_turn_give_no_false_axis_or_tilt(seed):
    scan = layered_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(0))
    assert found.finding.cause == "no axis" if found.finding else abs(found.axis - scan.axis) < 0.5
    assert verdict(scan.attenuation(), scan.degrees, Given(0, scan.axis)).finding is None


@pytest.mark.parametrize("seed", [2, 48, 80, 106, 126, *still("the wrong axis goes on", 174)])
def test_a_wrong_axis_stops_a_very_noisy_or_periodic_scan(seed):
    scan = varied_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, scan.axis - 6)).finding
    assert (found.cause, found.value) == ("axis", pytest.approx(scan.axis, abs=0.5))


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
        (1, TURN, Given(25, slab=(12, 0)), "lies off centre"),
        (1, np.radians(TURN), Given(25), "--angle-units radians"),
        (1, np.degrees(TURN), Given(25), "--angle-units degrees"),
        (-1, TURN, Given(25), "--allow-negative"),
        (1, np.arange(120) * 137.50776 % 360, Given(25), "order"),
        (1, TURN[np.argsort(np.arange(120) % 4, kind="stable")], Given(25), "order"),
    ],
)
def test_a_better_explanation_is_named(sign, degrees, given, advice):
    assert advice in verdict(sign * sheet(), degrees, given).finding.message()


@pytest.mark.parametrize("half", [25, *asked_for(50, 70, 90)])
def test_the_axis_of_a_square_plate_is_found(half):
    plate = seen(shapes(Kind.BOX, [0, 0, 0], [half, half, 9], 0.02), height=56)
    found = verdict(plate, TURN, Given(25))
    assert (found.finding, found.axis) == (None, pytest.approx(50.3, abs=0.5))


@pytest.mark.parametrize("half", [25, 50, 70, 90])
def test_a_square_plate_is_not_taken_for_frames_out_of_order(half):
    plate = seen(shapes(Kind.BOX, [0, 0, 0], [half, half, 9], 0.02), height=56)
    found = verdict(plate, TURN, Given(25))
    assert found.finding.cause == "no axis" if found.finding else abs(found.axis - 50.3) < 0.5
    chosen = verdict(plate, TURN, Given(25, 50.3, slab=(19, 0)))
    assert chosen.finding is None


@pytest.mark.parametrize("seed", [2, 106, 126, 155, *asked_for(174, 1400, 1609)])
def test_the_axis_of_a_very_noisy_or_periodic_scan_is_found(seed):
    scan = varied_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(scan.tilt))
    assert found.finding is None
    assert found.axis == pytest.approx(scan.axis, abs=0.5)
    assert verdict(scan.attenuation(), scan.degrees, Given(scan.tilt, scan.axis)).finding is None


def test_an_axis_that_nothing_shows_is_asked_for():
    degrees = TURN / 3  # untilted, no two of these views share anything
    wide = seen(balls(110, -8, 8, 600), degrees, tilt=0, height=16)
    assert "--rotation-axis COLUMN (48 is" in verdict(wide, degrees, Given(0)).finding.message()
    assert verdict(wide, degrees, Given(0, 50.3)).finding is None
    for axis in 48, 53.4:
        small = seen(balls(35, -8, 8, 200), degrees, tilt=0, height=16, axis=axis)
        found = verdict(small, degrees, Given(0))
        assert (found.axis, found.finding) == (pytest.approx(axis, abs=0.1), None)


@pytest.mark.parametrize("seed", [4, 11, 22, 42, *still("the order is not named", 63), 81])
def test_shuffled_frames_are_named_through_noise(seed):
    scan = varied_scans.make(seed)
    frames = np.random.default_rng(0).permutation(scan.attenuation())
    found = verdict(frames, scan.degrees, Given(scan.tilt, scan.axis)).finding
    assert found and found.cause == "order"


def test_an_untilted_lattice_is_not_taken_for_frames_out_of_order():
    scan = varied_scans.make(432)
    assert verdict(scan.attenuation(), scan.degrees, Given(0, scan.axis)).finding is None


@pytest.mark.parametrize(
    "seed, given", [(5, 10), (17, 27), (20, -27.5), (24, 20), (25, 0), (43, 12), (10, -22), (4, 20)]
)
def test_a_wrong_tilt_stops_with_a_value_that_goes_on(seed, given):
    scan = layered_scans.make(seed)
    found = verdict(scan.attenuation(), scan.degrees, Given(given)).finding
    assert (found.cause, found.value) == ("tilt", pytest.approx(scan.tilt, abs=0.3))
    for tilt in found.value, scan.tilt + 0.2 * bool(scan.tilt):
        assert verdict(scan.attenuation(), scan.degrees, Given(tilt, scan.axis)).finding is None


@pytest.mark.parametrize("tilt, arc", [(25, 360), (12, 180), (0, 180), (0, 360)])
def test_a_perfect_lattice_under_noise_is_in_order(tilt, arc):
    sites = np.stack(np.meshgrid(*[np.arange(-150, 150, 10.0)] * 2, 0), -1).reshape(-1, 3)
    degrees = TURN * arc / 360
    frames = seen(shapes(Kind.ELLIPSOID, sites, 3, 0.05), degrees, tilt, 48)
    frames += np.random.default_rng(1).normal(0, 0.25, frames.shape)
    assert verdict(frames, degrees, Given(tilt, 50.3, slab=(7, 0))).finding is None


@pytest.mark.parametrize(
    "table",
    [
        shapes(Kind.CYLINDER, [[9, 4, 0], [-20, 7, 0], [3, -25, 0]], [2.5, 2.5, 300], 0.1),
        shapes(Kind.BOX, [405, 0, 0], [400, 800, 5], 0.03),
        shapes(Kind.ELLIPSOID, [8, 5, 0], [85, 60, 8], 0.03),
    ],
    ids=["rods", "one edge", "lens"],
)
@pytest.mark.parametrize("arc", [360, 180])
def test_plain_shapes_that_the_detector_cuts_overrule_nothing(table, arc):
    degrees = TURN * arc / 360
    frames = seen(table, degrees, height=56)
    assert verdict(frames, degrees, Given(25, 50.3, 0, (17, 0))).finding is None
    assert verdict(frames, degrees, Given(25)).axis in (None, pytest.approx(50.3, abs=0.5))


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
    assert (found.axis, found.roll, found.finding.cause) == (None, 0, "no axis")
    assert (
        verdict(frames, degrees, Given(tilt, 3.0, slab=(2, 0), nonnegative=not blur)).finding
        is None
    )


@pytest.mark.parametrize("name, axis", [("tooth.h5", 295.6), ("k11_diad/k11-18014.nxs", None)])
def test_measured_scans_go_on(outside_data, name, axis):
    with open_files(ScanSource(str(outside_data / name))) as scan:
        raw, degrees = scan.read_raw(0, len(scan.angles)), np.degrees(scan.angles)
        frames = Preparer(scan.source, scan.references()).prepare(raw, 0)[0]
    assert verdict(frames, degrees, Given(0)).axis == (axis and pytest.approx(axis, abs=0.5))
    for given in (axis - 1, axis + 1) if axis else (12, 13, 14):
        assert verdict(frames, degrees, Given(0, given)).finding is None


def test_the_small_copy_keeps_places_and_white_noise_and_makes_no_moire():
    sampling, columns = Sampling(np.radians(TURN), 600, 900), np.arange(900, dtype="f4")

    def shrunk(frame):
        return sampling.shrink(np.broadcast_to(frame, (600, 900))).reshape(sampling.shape)[:, 5:-5]

    places = sampling.unbinned(np.arange(sampling.shape[1]))[5:-5]
    np.testing.assert_allclose(shrunk(np.cos(0.3 * columns))[0], np.cos(0.3 * places), atol=0.02)
    assert shrunk(np.cos(columns)).std() < 0.02
    noise = shrunk(np.random.default_rng(0).standard_normal((600, 900), "f4")) * sampling.factor
    assert (noise.std(), np.diff(noise).var()) == pytest.approx((1, 2), rel=0.05)
