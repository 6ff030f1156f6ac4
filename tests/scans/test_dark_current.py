"""Darks of one exposure, for frames of another."""

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.questions import OpenQuestions
from tests.scans.beams import WIDE_AIR
from tests.scans.making import Made, write_exchange
from tests.scans.screened import (
    COUNT,
    DARK,
    DEGREES,
    GAIN,
    TRUTH,
    corrections_of,
    prepared,
    scan_with,
    write_keyed,
)


def timed(path, times, current, read_noise):
    """A wide plate. `times` are those of the darks, the flats and the projections."""
    rng, gain = np.random.default_rng(0), np.tile(GAIN, (4, 1))
    lights = np.zeros((8, 1, 1)), np.ones((8, 1, 1)), np.exp(-np.tile(TRUTH, (4, 1)) - 0.4)
    counts = [
        rng.poisson(10_000 * seconds * (gain * light + current))
        for seconds, light in zip(times, lights, strict=True)
    ]
    darks, flats, frames = (rng.normal(each + 1000, read_noise).astype("u2") for each in counts)
    made, seconds = Made(frames, flats, darks, DEGREES, None), np.repeat(times, [8, 8, COUNT])
    return write_keyed(path, made, instrument__detector__count_time=seconds)


@pytest.mark.parametrize("times", [(3, 0.5, 3), (1, 1, 0.25), (3, 1, 1)])
@pytest.mark.parametrize("read_noise", [2, 30])
def test_darks_of_another_exposure_are_asked_about_whatever_their_noise(
    tmp_path, times, read_noise
):
    path = timed(tmp_path / "s.nx", times, 0.03, read_noise)
    with pytest.raises(OpenQuestions) as stop:
        corrections_of(path)
    (question,) = stop.value.questions
    assert not corrections_of(path, **question.answers[0].options).left_out


def test_darks_of_the_same_exposure_are_not_asked_about(tmp_path):
    assert not corrections_of(timed(tmp_path / "s.nx", (2, 2, 2), 0.03, 2)).left_out


def test_darks_that_are_too_low_to_matter_suit_any_exposure(tmp_path):
    made, times = scan_with(0.5), np.repeat([1, 1, 0.5], [6, 6, COUNT])
    for frames in made.frames, made.flats:
        frames -= DARK
    made.darks //= DARK // 2
    path = write_keyed(tmp_path / "s.nx", made, instrument__detector__count_time=times)
    assert corrections_of(path).beam == (0.5,) * COUNT


def test_untimed_darks_cannot_suit_both_flats_and_projections_of_unlike_exposures(tmp_path):
    path = write_exchange(tmp_path / "s.h5", scan_with(0.25))
    with pytest.raises(OpenQuestions, match="--dark-current none"):
        corrections_of(path, bright_ratio=4.0)


@pytest.mark.parametrize("short", [COUNT // 2, COUNT // 2 + 1])
def test_two_exposures_with_their_own_darks_stop_even_if_each_has_half_the_views(tmp_path, short):
    own = np.where(np.arange(COUNT) < short, 0.5, 2.0)
    made, on_darks = scan_with(own), np.repeat([0.5, 2.0], 3)
    for frames, times in (made.frames, own), (made.flats, np.ones(6)), (made.darks, on_darks):
        frames += (1600 * times[:, None, None]).astype("u2")
    made.flats = (made.flats - DARK) // 2 + DARK
    times = np.r_[on_darks, np.full(6, 0.5), own]
    with pytest.raises(NearhitError, match="grow with the exposure"):
        corrections_of(write_keyed(tmp_path / "s.nx", made, instrument__detector__count_time=times))


def test_air_makes_up_for_the_dark_current_in_shorter_flats(tmp_path):
    made = scan_with(WIDE_AIR, flats=[0.25] * 6)
    for frames, seconds in (made.frames, 1), (made.flats, 0.25), (made.darks, 1):
        frames += round(200 * seconds)
    frames, _, _ = prepared(write_exchange(tmp_path / "s.h5", made), bright_ratio=0.25)
    assert frames.mean() == pytest.approx((TRUTH - np.log(WIDE_AIR)).mean(), rel=0.02)
