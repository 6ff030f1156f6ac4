"""Flats at two levels, damaged darks, and darks of other exposures."""

import numpy as np
import pytest

from nearhit.errors import NearhitError
from tests.scans.arcs import wide_scan
from tests.scans.making import write_exchange
from tests.scans.screened import (
    COUNT,
    DARK,
    GAIN,
    OPEN,
    assert_corrected,
    corrections_of,
    scan_with,
    write_keyed,
)


@pytest.mark.parametrize("write", [write_exchange, write_keyed])
@pytest.mark.parametrize(("dim", "count"), [(6, 10), (7, 10), (20, 30)])
def test_most_flats_may_show_a_wide_sample(tmp_path, write, dim, count):
    made, _ = wide_scan(360)
    made.flats = np.concatenate([made.frames[:dim], made.flats[np.arange(count - dim) % 6]])
    assert corrections_of(write(tmp_path / "s.h5", made)).dropped("flat") == list(range(dim))


@pytest.mark.parametrize("write", [write_exchange, write_keyed])
@pytest.mark.parametrize(("levels", "odd"), [((0.85, 1), range(6)), ((1, 1.15), range(6, 10))])
def test_the_air_says_which_of_two_levels_is_right(tmp_path, write, levels, odd):
    made = scan_with(flats=np.repeat(levels, [6, 4]))
    assert_corrected(write(tmp_path / "s.h5", made), [("flat", at) for at in odd])


@pytest.mark.parametrize("write", [write_exchange, write_keyed])
@pytest.mark.parametrize("bright", [[0, 1], [1, 4]])
def test_without_air_two_even_levels_are_asked_about(tmp_path, write, bright):
    made, _ = wide_scan(360)
    made.flats[bright] = made.flats[bright] * 1.12
    with pytest.raises(NearhitError, match=r"more light than the others.*--flat-file-name"):
        corrections_of(write(tmp_path / "s.h5", made))


def test_so_is_one_sound_flat_of_three_whose_noise_nothing_shows(tmp_path):
    made, _ = wide_scan(360)
    made.flats = np.concatenate([made.frames[:2], made.flats[:1]])
    with pytest.raises(NearhitError, match=r"flat 2 of .* had more light than the others"):
        corrections_of(write_exchange(tmp_path / "s.h5", made))


def camera_scan(light=(0,) * 10):
    """Its offset has read noise, and no shot noise."""
    made, rng = scan_with(), np.random.default_rng(2)
    made.frames, made.flats = made.frames + 2000, made.flats + 2000
    light = rng.poisson(OPEN * GAIN * np.reshape(light, (-1, 1, 1)))
    made.darks = (light + rng.normal(2000 + DARK, 3, light.shape)).astype("u2")
    return made


@pytest.mark.parametrize("fault", ["torn", "halved", "blank among fractions"])
def test_one_damaged_dark_does_not_displace_the_sound_ones(tmp_path, fault):
    made = camera_scan()
    made.darks[0, 6 * (fault == "torn") :] //= 2 if fault == "halved" else 60_000
    if fault == "blank among fractions":
        made.frames, made.flats, made.darks = (
            each / np.float32(65535) for each in (made.frames, made.flats, made.darks)
        )
    assert_corrected(write_exchange(tmp_path / "s.h5", made), [("dark", 0)])


def patterned_scan(pattern):
    made = camera_scan()
    made.frames, made.flats, made.darks = (
        (each + pattern).astype("u2") for each in (made.frames, made.flats, made.darks)
    )
    return made


@pytest.mark.parametrize("shape", [GAIN.shape, GAIN.shape[1:]], ids=["pixels", "columns"])
def test_nor_does_it_if_the_offset_has_a_fixed_pattern(tmp_path, shape):
    made = patterned_scan(np.random.default_rng(4).normal(0, 150, shape))
    made.darks[0] //= 2
    assert_corrected(write_exchange(tmp_path / "s.h5", made), [("dark", 0)])


def test_a_dark_that_may_be_the_damaged_or_the_only_sound_one_is_asked_about(tmp_path):
    made = patterned_scan(2000 * (GAIN - 1))
    made.darks[0] //= 2
    with pytest.raises(NearhitError, match=r"damaged, or these saw light.*--dark-file-name"):
        corrections_of(write_exchange(tmp_path / "s.h5", made))


@pytest.mark.parametrize("light", [0.02, 0.3, 1])
def test_one_sound_dark_still_displaces_those_that_saw_light(tmp_path, light):
    made = camera_scan([0] + [light] * 9)
    assert_corrected(write_exchange(tmp_path / "s.h5", made), [("dark", at) for at in range(1, 10)])


def test_also_if_the_beam_has_a_pattern_that_wanders(tmp_path):
    made, rng = camera_scan(), np.random.default_rng(3)
    pattern = 1 + 0.1 * rng.standard_normal(GAIN.shape)
    beams = np.array([OPEN * GAIN * np.roll(pattern, at, 0) for at in range(6)])
    made.flats = (rng.poisson(beams) + 2000 + DARK).astype("u2")
    made.darks[:6] += rng.poisson(0.1 * beams).astype("u2")
    assert corrections_of(write_exchange(tmp_path / "s.h5", made), False).dropped("dark") == [
        *range(6)
    ]


def timed_scan(path, on_darks, on_flats, on_frames, current):
    """A beam of one per second, and a dark current as a share of that."""
    made, times = scan_with(on_frames, on_flats), [on_darks, on_flats, on_frames]
    for frames, seconds in zip((made.darks, made.flats, made.frames), times, strict=True):
        frames += np.reshape(current * OPEN * np.array(seconds), (-1, 1, 1)).astype("u2")
    return write_keyed(path, made, instrument__detector__count_time=np.concatenate(times))


def test_one_dark_is_not_used_for_exposures_that_it_does_not_suit(tmp_path):
    times = [1] * 3 + [2.5] * 3, [1] * 6, np.repeat([1, 2.5], [35, COUNT - 35])
    assert_corrected(timed_scan(tmp_path / "quiet.nx", *times, current=0))
    path = timed_scan(tmp_path / "s.nx", *times, current=0.03)
    with pytest.raises(NearhitError, match=r"grow with the exposure.* 1 to 2.5 s.*--start-proj"):
        corrections_of(path)
    assert not corrections_of(path, start_proj=35).left_out


def test_an_aborted_projection_is_left_out_and_stops_nothing(tmp_path):
    on_frames = np.where(np.arange(COUNT) == 50, 0.001, 1)
    path = timed_scan(tmp_path / "s.nx", [1] * 3 + [3] * 3, [1] * 6, on_frames, 0.003)
    assert_corrected(path, [("projection", 50)])


def test_closing_flats_may_be_longer_to_make_up_for_a_decayed_beam(tmp_path):
    times = np.r_[np.ones(6 + 3 + COUNT), [1.25] * 3]
    made = scan_with(np.linspace(1, 0.8, COUNT))
    assert_corrected(
        write_keyed(tmp_path / "s.nx", made, 3, instrument__detector__count_time=times)
    )


def test_a_flat_that_contradicts_its_exposure_stops_the_run(tmp_path):
    times = np.r_[np.ones(6), 0.2, np.ones(5 + COUNT)]
    path = write_keyed(tmp_path / "s.nx", scan_with(), instrument__detector__count_time=times)
    with pytest.raises(NearhitError, match=r"equally bright.*--bright-ratio"):
        corrections_of(path)
    assert not corrections_of(path, bright_ratio=1.0).left_out


def test_very_short_exposures_are_believed(tmp_path):
    on_frames = np.repeat([0.15, 2], [20, COUNT - 20])
    assert_corrected(
        timed_scan(tmp_path / "s.nx", [2] * 6, [2] * 6, on_frames, 0),
        tolerance=0.01,
        dark_current="none",
    )


def test_flats_without_darks_of_their_exposure_are_asked_about(tmp_path):
    with pytest.raises(NearhitError, match=r"flats of 0.5 s.*--dark-current none"):
        corrections_of(timed_scan(tmp_path / "s.nx", [2.5] * 6, [0.5] * 6, [2.5] * COUNT, 0.03))
