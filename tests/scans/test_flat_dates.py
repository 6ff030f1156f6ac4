"""Flats that were taken amid the scan, or averaged over it, give each projection its beam."""

import h5py
import numpy as np
import pytest
import tifffile

from nearhit.scans.read.flat_dates import by_angle, by_counter, by_words
from tests.scans.beams import IN_AIR, WIDE_AIR
from tests.scans.making import write_exchange
from tests.scans.screened import COUNT, DARK, DEGREES, corrections_of, scan_with

PLATE = 0.7
EVEN, UNEVEN = [0, 22, 45, 68, 90], [0, 10, 20, 90]


def beam_at(taken, fall):
    return 1 - fall * np.asarray(taken) / COUNT


def made_with(groups, fall, passed=WIDE_AIR, each=3):
    """The scan, when its flats were taken, and its true beam."""
    taken, beam = np.repeat(groups, each), beam_at(np.arange(COUNT) + 0.5, fall)
    made = scan_with(beam[:, None, None] * passed, beam_at(taken, fall))
    return made, taken, beam / beam_at(taken, fall).mean()


def write_series(folder, made, taken):
    parts = ("dark", made.darks), ("flat", made.flats), ("proj", made.frames)
    frames = [(name, frame) for name, part in parts for frame in part]
    times = np.r_[[-1] * len(made.darks), taken, :COUNT]
    for number, at in enumerate(np.argsort(times, kind="stable")):
        tifffile.imwrite(folder / f"{frames[at][0]}_{number:04}.tif", frames[at][1])
    np.savetxt(folder / "angles.txt", DEGREES)
    return folder


def assert_beam(path, beam, **options):
    np.testing.assert_allclose(corrections_of(path, **options).beam or 1, beam, atol=0.004)


@pytest.mark.parametrize("passed", [IN_AIR, PLATE], ids=["air", "plate"])
@pytest.mark.parametrize("groups", [EVEN, UNEVEN], ids=str)
@pytest.mark.parametrize("fall", [0.06, 0.2, -0.1])
def test_a_counter_or_their_angles_date_the_flats(tmp_path, passed, groups, fall):
    made, taken, beam = made_with(groups, fall, passed)
    assert_beam(write_series(tmp_path, made, taken), beam)
    with h5py.File(path := write_exchange(tmp_path / "s.h5", made), "a") as file:
        file["exchange/theta_white"] = taken * 4.0
    assert_beam(path, beam)


@pytest.mark.parametrize("passed", [IN_AIR, PLATE], ids=["air", "plate"])
@pytest.mark.parametrize("groups, each", [(EVEN, 3), (EVEN, 1), ([0, 45, 90], 4)], ids=str)
@pytest.mark.parametrize("fall", [0.03, 0.1, 0.3])
def test_undated_groups_of_flats_are_spread_over_the_scan(tmp_path, passed, groups, each, fall):
    made, _, beam = made_with(groups, fall, passed, each)
    assert_beam(write_exchange(tmp_path / "s.h5", made), beam)


@pytest.mark.parametrize("groups", [UNEVEN, [0, 30, 60], [30, 60, 90], [0, 45], [45, 90]], ids=str)
@pytest.mark.parametrize("fall", [0.03, 0.1, 0.3])
def test_air_gives_the_beam_if_they_are_uneven(tmp_path, groups, fall):
    made, taken, beam = made_with(groups, fall)
    flats, path = beam_at(taken, fall), write_exchange(tmp_path / "s.h5", made)
    kept = np.delete(flats, corrections_of(path).dropped("flat"))
    assert_beam(path, beam * flats.mean() / kept.mean())


@pytest.mark.parametrize("groups", [[0, 90], EVEN], ids=str)
@pytest.mark.parametrize("fall", [0.04, 0.1, 0.3, -0.1])
def test_a_mean_flat_matches_the_air_in_mid_scan(tmp_path, groups, fall):
    made, _, beam = made_with(groups, fall)
    made.flats = made.flats.mean(axis=0, dtype="f4")
    assert_beam(write_exchange(tmp_path / "s.h5", made), beam)
    made.frames = (made.frames.astype("f4") - DARK) / (made.flats - DARK)
    path = write_exchange(tmp_path / "s.h5", made, without=("data_white", "data_dark"))
    assert_beam(path, beam, normalised="transmission")


@pytest.mark.parametrize(
    "projections, flats, darks, dates",
    [
        (range(4), [4, 5], [], [4, 4]),
        (range(4), [6, 7], [4, 5], [4, 4]),
        ([4, 5, 7, 8], [0, 6], [], [0, 2]),
        (range(4), [0, 1], [], None),
        (range(10, 14), [0, 1], range(10), None),
        (range(4), [100, 101], [], None),
    ],
)
def test_only_a_shared_counter_dates_flats(projections, flats, darks, dates):
    found = by_counter(*([f"a7_{n}.tif" for n in each] for each in (projections, flats, darks)))
    np.testing.assert_equal(found, dates)


@pytest.mark.parametrize(
    "angles, dates",
    [
        ([0, 180, 0], [0, 45, 90]),
        ([0, 0, 0], None),
        ([0, 4, 8], None),
        ([348, 352, 356], None),
        ([356, 180, 0], None),
    ],
)
@pytest.mark.parametrize("sense", [1, -1])
def test_only_angles_that_follow_the_scan_date_flats(tmp_path, angles, dates, sense):
    with h5py.File(tmp_path / "s.h5", "w") as file:
        file["a/theta"], file["a/theta_white"] = sense * DEGREES, np.multiply(sense, angles)
        np.testing.assert_equal(by_angle(file, "/a/data", COUNT, 3), dates)


@pytest.mark.parametrize("passed, first", [(IN_AIR, -40), (PLATE, -40), (IN_AIR, COUNT)])
def test_many_flats_taken_in_one_go_stay_at_their_end(tmp_path, passed, first):
    made, _, beam = made_with(first + np.arange(40), 0.1, passed, each=1)
    found = corrections_of(write_exchange(tmp_path / "s.h5", made)).beam
    # Behind a plate the nodes fit the rest.
    np.testing.assert_allclose(found or 1, beam[0] if passed is PLATE else beam, atol=0.004)


@pytest.mark.parametrize("last", [0.982, 0.95])
def test_air_shows_a_top_up_between_dated_flats_and_the_first_view(tmp_path, last):
    beam, flats = 1 - 0.06 * (np.linspace(0, 2.3, COUNT) % 1), np.repeat([0.94, last], 4)
    made = scan_with(beam[:, None, None] * IN_AIR, flats)
    path = write_series(tmp_path, made, np.repeat([0, COUNT], 4))
    assert_beam(path, beam / np.delete(flats, corrections_of(path).dropped("flat")).mean())


@pytest.mark.parametrize("form", ["flat_{}_{}.tif", "flats_{}/{}.tif"])
@pytest.mark.parametrize("words", [("before", "mid", "after"), ("start", "middle", "end")], ids=str)
def test_words_in_their_names_date_the_flats(tmp_path, words, form):
    made, taken, beam = made_with([0, 45, 90], 0.1, PLATE)
    for at, flat in enumerate(sorted(write_series(tmp_path, made, 0 * taken).glob("flat*"))):
        (named := tmp_path / form.format(words[at // 3], at % 3)).parent.mkdir(exist_ok=True)
        flat.rename(named)
    assert_beam(tmp_path, beam)


@pytest.mark.parametrize("flat", ["rock_after_heating/flat_1.tif", "clay_post_test/flat_1.tif"])
def test_a_samples_name_dates_no_flat(flat):
    assert by_words(["/d/rock_after_heating/projections/proj_1.tif"], [f"/d/{flat}"]) is None


def test_words_also_date_files_of_many_frames(tmp_path):
    made, _, beam = made_with([0, 45, 90], 0.1, PLATE)
    names = "proj", "dark", "flat_before", "flat_mid", "flat_after"
    for name, part in zip(names, (made.frames, made.darks, *np.split(made.flats, 3)), strict=True):
        tifffile.imwrite(tmp_path / f"{name}.tif", part, photometric="minisblack")
    assert_beam(tmp_path, beam, angle_step=4.0)


def test_a_flat_at_each_views_angle_gives_that_views_beam(tmp_path):
    made, _, beam = made_with(np.arange(COUNT), 0.1, PLATE, each=1)
    with h5py.File(path := write_exchange(tmp_path / "s.h5", made), "a") as file:
        file["exchange/theta_white"] = DEGREES
    assert_beam(path, beam)
