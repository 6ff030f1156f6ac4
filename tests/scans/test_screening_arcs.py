"""Faults in scans of a sample that covers the detector, on arcs that don't close."""

import numpy as np
import pytest
import tifffile

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.arcs import (
    BEAMS,
    TIME,
    errors,
    offset,
    offset_once_asked,
    wide_scan,
)
from tests.scans.making import Made, write_exchange
from tests.scans.screened import (
    COUNT,
    DARK,
    GAIN,
    HEIGHT,
    OPEN,
    OWN_DARKS,
    TRUTH,
    WIDTH,
    assert_corrected,
    corrections_of,
    each,
    scan_with,
    write_keyed,
)


@pytest.mark.parametrize("arc", [120, 160, -250, 360])
@pytest.mark.parametrize("beam", BEAMS)
def test_a_beam_of_any_shape_is_followed_on_any_arc(tmp_path, arc, beam):
    made, truth = wide_scan(arc, BEAMS[beam])
    measure = offset if beam == "steady" else offset_once_asked
    assert measure(write_exchange(tmp_path / "s.h5", made), truth) < 0.01


@pytest.mark.parametrize("arc", [70, 120, 180, 270])
@pytest.mark.parametrize("start", [0, 50, 90])
def test_a_plate_that_turns_is_not_taken_for_a_beam(tmp_path, arc, start):
    plate = 0.3 / np.sqrt(1 - 0.6 * np.sin(np.radians(start + TIME * arc)) ** 2)
    assert not corrections_of(write_exchange(tmp_path / "s.h5", wide_scan(arc, base=plate)[0])).beam


@pytest.mark.parametrize("beam", ["straight", "fast at first"])
@pytest.mark.parametrize("arc", [120, 150, 180, 270])
@pytest.mark.parametrize("start", [0, 50, 90])
def test_a_decay_and_a_window_that_turns_are_taken_out_together(tmp_path, beam, arc, start):
    window = 0.3 / np.sqrt(1 - 0.67 * np.sin(np.radians(start + TIME * arc)) ** 2)
    made, truth = wide_scan(arc, BEAMS[beam], base=window)
    sheet = errors(write_exchange(tmp_path / "s.h5", made), truth, beam="changing") + window
    assert sheet.std() < 0.002
    assert window.min() - 0.02 < sheet.mean() < window[0] + 0.02


@pytest.mark.parametrize("beam", ["straight", "fast at first"])
@pytest.mark.parametrize("keyed", [False, True])
def test_the_projections_give_the_course_between_two_groups_of_flats(tmp_path, beam, keyed):
    made, truth = wide_scan(120, BEAMS[beam], np.repeat(BEAMS[beam][[0, -1]], 4))
    path = tmp_path / "s.h5"
    path = write_keyed(path, made, 4) if keyed else write_exchange(path, made)
    assert (offset if beam == "straight" else offset_once_asked)(path, truth) < 0.01


def test_flats_dimmer_than_the_first_views_are_from_the_end(tmp_path):
    made, truth = wide_scan(200, BEAMS["straight"], (0.8,) * 6, base=0)
    assert offset_once_asked(write_exchange(tmp_path / "s.h5", made), truth) < 0.01


@pytest.mark.parametrize("holds", ["transmission", "attenuation"])
def test_a_decay_is_followed_in_corrected_frames(tmp_path, holds):
    made, truth = wide_scan(200, BEAMS["straight"])
    passed = ((made.frames - DARK) / (OPEN * GAIN)).astype("f4")
    made.frames = passed if holds == "transmission" else -np.log(passed)
    path = write_exchange(tmp_path / "s.h5", made, without=("data_white", "data_dark"))
    assert offset_once_asked(path, truth, normalised=holds) < 0.01


def test_air_that_is_brighter_than_the_flats_gives_the_beam(tmp_path):
    truth = TRUTH * (np.arange(WIDTH) >= 8)
    made = scan_with(1.15 * np.exp(TRUTH - truth))
    assert offset(write_exchange(tmp_path / "s.h5", made), truth) < 0.003


def test_dim_flats_are_left_out_even_if_they_are_most(tmp_path):
    made = scan_with(flats=(1, 1, 0.6, 0.6, 0.6, 0.6, 0.6))
    assert_corrected(write_exchange(tmp_path / "s.h5", made), each("flat", range(2, 7)))


def test_flats_with_the_sample_in_view_are_left_out(tmp_path):
    made = scan_with()
    made.flats[:2] = scan_with(np.exp(TRUTH / 2)).frames[:2]
    assert_corrected(write_exchange(tmp_path / "s.h5", made), each("flat", range(2)))


@pytest.mark.parametrize("value, in_flats", [(0, False), (-1, False), (32767, True)])
@pytest.mark.parametrize("gap", [np.s_[:, :, 30:33], np.s_[:, 18:22]], ids=["columns", "rows"])
def test_lines_of_any_fixed_value_are_gaps(tmp_path, value, in_flats, gap):
    made = scan_with(dtype="i4")
    for frames in (made.frames, made.flats)[: 1 + in_flats]:
        frames[gap] = value
    assert_corrected(write_exchange(tmp_path / "s.h5", made))


def test_saturation_stops_when_each_pixel_has_its_own_ceiling(tmp_path):
    made = scan_with()
    ceiling = np.random.default_rng(0).normal(18_000, 200, (HEIGHT, WIDTH)).astype("u2")
    made.frames, made.flats = np.minimum(made.frames, ceiling), np.minimum(made.flats, ceiling)
    with pytest.raises(NearhitError, match="saturated"):
        corrections_of(write_exchange(tmp_path / "s.h5", made))


@pytest.mark.parametrize("order", [np.r_[:20, 40:60, 20:40, 60:90], np.r_[0:90:2, 1:90:2]])
def test_runs_of_frames_in_the_wrong_order_stop(tmp_path, order):
    made, _ = wide_scan(160)
    made.frames = made.frames[order]
    path = write_exchange(tmp_path / "s.h5", made)
    with pytest.raises(NearhitError, match=r"not in the order of their angles.*--angles-file"):
        corrections_of(path)
    made.degrees = made.degrees[order]
    assert not corrections_of(write_exchange(tmp_path / "right.h5", made)).describe()


def test_a_sample_that_slips_is_not_taken_for_a_wrong_order(tmp_path):
    made, _ = wide_scan(360)
    made.frames[50:] = np.roll(made.frames[50:], 5, axis=2)
    assert not corrections_of(write_exchange(tmp_path / "s.h5", made)).left_out


def marker_scan(radius, row):
    """One small marker in air. Row 5.5 is between two rows of patches."""
    degrees, rng = np.arange(120) * 3.0, np.random.default_rng(3)
    rows, columns = np.ogrid[:HEIGHT, :384]
    across = 192 + radius * np.cos(np.radians(degrees + 1))[:, None, None]
    truth = 2 * np.exp(-((columns - across) ** 2 + (rows - row) ** 2) / 2)
    frames = rng.poisson(OPEN * np.exp(-truth)).astype("u2")
    flats = rng.poisson(OPEN, frames[:6].shape).astype("u2")
    return Made(frames, flats, np.zeros_like(flats), degrees, truth)


@pytest.mark.parametrize("row", [3, 5.5])
@pytest.mark.parametrize("radius", [70, 95, 120])
def test_a_small_marker_is_not_taken_for_a_wrong_order(tmp_path, radius, row):
    path = write_exchange(tmp_path / "s.h5", marker_scan(radius, row))
    assert not corrections_of(path, **OWN_DARKS).left_out


@pytest.mark.parametrize("row", [3, 5.5])
@pytest.mark.parametrize("radius", [70, 95])
def test_a_small_marker_can_show_a_wrong_order(tmp_path, radius, row):
    made = marker_scan(radius, row)
    made.frames = made.frames[np.r_[:20, 50:80, 20:50, 80:120]]
    with pytest.raises(NearhitError, match=r"projection (19|20|49|50|79|80) is unlike"):
        corrections_of(write_exchange(tmp_path / "s.h5", made), **OWN_DARKS)


@pytest.mark.parametrize("folder", ["proj", "run/frames"])
def test_projections_below_a_folder_of_only_flats(tmp_path, folder):
    made = scan_with()
    (tmp_path / folder).mkdir(parents=True)
    for name, frames in ((f"{folder}/x", made.frames), ("flat", made.flats)):
        for index, frame in enumerate(frames):
            tifffile.imwrite(tmp_path / f"{name}_{index}.tif", frame)
    with open_scan(ScanSource(str(tmp_path), angle_step=4)) as scan:
        np.testing.assert_array_equal(scan.read_raw(0, COUNT), made.frames)
        np.testing.assert_array_equal(scan.flats.read(0, 6), made.flats)
