"""`--air` names a part of the frames that shows each projection's beam."""

import numpy as np
import pytest

from nearhit import NearhitError, OpenQuestions
from tests.scans.arcs import TIME, assert_asks, for_a_job, offset_once_asked, wide_scan
from tests.scans.beams import WIDE_AIR
from tests.scans.making import write_exchange
from tests.scans.screened import COUNT, DARK, GAIN, OPEN, TRUTH, WIDTH, scan_with, write_keyed

BEAM = 0.97 - 0.1 * np.sin(3 * TIME)
PLATE = np.exp(-0.3 * (np.arange(WIDTH) >= 4))  # so the air is narrower than a patch
AIR = np.exp(TRUTH * (np.arange(WIDTH) < 4)) * PLATE


@pytest.fixture
def made():
    return scan_with(BEAM[:, None, None] * AIR)


@pytest.mark.parametrize("air", ["0:4", " 1:4, 6:20"])
@pytest.mark.parametrize(
    "more", [{}, {"flip": "both"}, {"binning": 1}, {"start_row": 8}, {"beam": "changing"}]
)
def test_it_answers_the_question_in_the_frames_as_stored(tmp_path, made, air, more):
    assert_asks(path := write_exchange(tmp_path / "s.h5", made))
    found = for_a_job(path, air=air, **more)
    np.testing.assert_allclose(found.beam, BEAM, atol=0.006)
    assert not found.level_views and "followed --air" in found.notes[-1]


def test_a_range_and_lost_frames_keep_their_own_beam(tmp_path, made):
    made.frames[50], made.flats[0] = made.darks[0], made.darks[0]
    found = for_a_job(write_exchange(tmp_path / "s.h5", made), air="0:4", start_proj=30)
    assert (found.dropped("projection"), found.dropped("flat")) == ([50], [0])
    np.testing.assert_allclose(found.beam, np.delete(BEAM, 50)[30:], atol=0.004)


def test_it_replaces_the_monitor_and_includes_the_exposures(tmp_path):
    made = scan_with(2 * BEAM[:, None, None] * AIR)
    times, readings = np.repeat([1, 2], [12, COUNT]), np.linspace(1, 2, 12 + COUNT)
    path = write_keyed(
        tmp_path / "s.nx", made, control__data=readings, instrument__detector__count_time=times
    )
    np.testing.assert_allclose(for_a_job(path, air="0:4").beam, 2 * BEAM, rtol=0.004)


@pytest.mark.parametrize("holds", ["transmission", "attenuation"])
def test_it_serves_corrected_frames(tmp_path, made, holds):
    passed = ((made.frames - DARK) / (OPEN * GAIN)).astype("f4")
    made.frames = passed if holds == "transmission" else -np.log(passed)
    path = write_exchange(tmp_path / "s.h5", made, without=("data_white", "data_dark"))
    np.testing.assert_allclose(for_a_job(path, air="0:4", normalised=holds).beam, BEAM, atol=0.004)


@pytest.mark.parametrize("air", ["12:16", "0:24", "20:28,8:14"])
def test_a_part_that_the_sample_crosses_is_refused(tmp_path, made, air):
    with pytest.raises(NearhitError, match=f"something moves through --air {air}"):
        for_a_job(write_exchange(tmp_path / "s.h5", made), air=air)


def test_a_part_that_a_plate_may_cover_is_asked_about(tmp_path):
    path = write_exchange(tmp_path / "s.h5", scan_with(0.8 * AIR))
    with pytest.raises(OpenQuestions, match="20% darker than the flats"):
        for_a_job(path, air="0:4")
    np.testing.assert_allclose(for_a_job(path, air="0:4", beam="changing").beam, 0.8, atol=0.004)


@pytest.mark.parametrize(
    "options, cause",
    [
        ({"air": "4"}, "takes columns X0:X1"),
        ({"air": "4:2"}, "takes columns X0:X1"),
        ({"air": ""}, "takes columns X0:X1"),
        ({"air": "40:49"}, "outside the 48 columns and 24 rows"),
        ({"air": "0:4,0:6", "start_row": 8}, "no working pixel in the chosen rows"),
        ({"air": "0:4", "beam": "steady"}, "leave out --beam steady"),
    ],
)
def test_bad_input_names_its_cause(tmp_path, options, cause):
    with pytest.raises(NearhitError, match=cause):
        for_a_job(write_exchange(tmp_path / "s.h5", wide_scan(360)[0]), **options)


@pytest.mark.parametrize("at_ends", [0.94, 1, 1.06])
def test_plain_air_need_not_be_named_under_a_strong_flicker(tmp_path, at_ends):
    beam = np.r_[at_ends, np.random.default_rng(0).normal(1, 0.03, COUNT - 2), at_ends]
    path = write_exchange(tmp_path / "s.h5", scan_with(beam[:, None, None] * WIDE_AIR))
    np.testing.assert_allclose(for_a_job(path, air="0:8").beam, beam, atol=0.006)
    np.testing.assert_allclose(for_a_job(path).beam, beam, atol=0.006)


@pytest.mark.parametrize("seed", range(4))
def test_nor_need_it_if_the_flats_flicker_too(tmp_path, seed):
    beam, flats = np.split(np.random.default_rng(seed).normal(1, 0.04, COUNT + 10), [COUNT])
    path = write_exchange(tmp_path / "s.h5", scan_with(beam[:, None, None] * WIDE_AIR, flats))
    kept = np.delete(flats, (found := for_a_job(path)).dropped("flat"))
    np.testing.assert_allclose(found.beam, beam / kept.mean(), atol=0.006)


def test_a_bright_first_view_of_a_flicker_makes_no_plate_air(tmp_path):
    beam = np.r_[1.06, np.random.default_rng(0).normal(1, 0.03, COUNT - 1)]
    made = scan_with(0.94 * beam[:, None, None] * WIDE_AIR)
    assert_asks(write_exchange(tmp_path / "s.h5", made))


def test_a_fitted_flicker_gets_its_level_from_many_views(tmp_path):
    beam = np.random.default_rng(1).normal(1, 0.04, COUNT)
    beam[:4] = 1.06, 1.03, 1.05, 1.01
    made, truth = wide_scan(360, beam)
    assert offset_once_asked(write_exchange(tmp_path / "s.h5", made), truth) < 0.025


def test_a_light_plate_that_is_named_as_air_is_asked_about(tmp_path):
    path = write_exchange(tmp_path / "s.h5", scan_with(0.963 * AIR))
    with pytest.raises(OpenQuestions, match="darker than the flats"):
        for_a_job(path, air="0:4")


def test_a_bright_first_view_makes_no_plate_air_in_the_outermost_columns(tmp_path):
    beam = np.r_[1.06, np.random.default_rng(0).normal(1, 0.03, COUNT - 1)]
    made = scan_with(0.94 * beam[:, None, None] * AIR)
    assert_asks(write_exchange(tmp_path / "s.h5", made))
