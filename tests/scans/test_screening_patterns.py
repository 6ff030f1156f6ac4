"""Faults that only the detector's pattern or its noise gives away, and sound scans like them."""

import numpy as np
import pytest

from nearhit.checks.screening.screen import screen
from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.source import ScanSource
from tests.scans.arcs import BEAMS, TIME, offset, wide_scan
from tests.scans.making import write_exchange
from tests.scans.patterns import REFERENCES
from tests.scans.screened import (
    COUNT,
    DARK,
    GAIN,
    HEIGHT,
    OPEN,
    TRUTH,
    WIDTH,
    assert_corrected,
    corrections_of,
    each,
    scan_with,
)

PROFILE = np.exp(-0.15 * np.linspace(-1, 1, WIDTH) ** 2) * np.ones((6, HEIGHT, 1))


@pytest.mark.parametrize("light", [0.03, 0.1, 0.4])
def test_the_same_light_in_every_dark_is_taken_out(tmp_path, light):
    made = scan_with(PROFILE[:1], PROFILE, light * PROFILE)
    path = write_exchange(tmp_path / "s.h5", made)
    assert_corrected(path)
    with open_scan(ScanSource(str(path))) as scan:
        assert screen(scan).fingerprint() != scan.fingerprint()


def test_stray_light_that_reaches_every_frame_is_left_in_the_darks(tmp_path):
    made = scan_with(PROFILE[:1] + 0.1 * np.exp(TRUTH), PROFILE + 0.1, (0.1,) * 6)
    assert corrections_of(write_exchange(tmp_path / "s.h5", made)) == Corrections()


@pytest.mark.parametrize("stated", ["transmission", "attenuation"])
@pytest.mark.parametrize("scale", [1 / 65535, 1 / 20_000])
def test_scaled_counts_of_a_sheet_stop(tmp_path, stated, scale):
    made, _ = wide_scan(360)
    made.frames = (scale * made.frames).astype("f4")
    path = write_exchange(tmp_path / "s.h5", made, without=REFERENCES)
    with pytest.raises(NearhitError, match=f"hold counts.*not {stated}"):
        corrections_of(path, normalised=stated)
    with pytest.raises(NearhitError, match="whose frames hold counts"):
        corrections_of(path)


@pytest.mark.parametrize("holds", ["transmission", "attenuation"])
def test_rings_in_corrected_frames_are_not_taken_for_gain(tmp_path, holds):
    made, _ = wide_scan(360)
    rings = np.random.default_rng(3).normal(1, 0.022, GAIN.shape)
    passed = ((made.frames - DARK) / (OPEN * GAIN) * rings).astype("f4")
    made.frames = passed if holds == "transmission" else -np.log(passed)
    path = write_exchange(tmp_path / "s.h5", made, without=REFERENCES)
    assert corrections_of(path, normalised=holds) == Corrections()


@pytest.mark.parametrize("ceiling", [13_000, 16_383])
def test_saturation_stops_after_the_dark_was_subtracted(tmp_path, ceiling):
    made = scan_with()
    dark = made.darks.mean(axis=0)
    made.frames, made.flats = (np.minimum(x, ceiling) - dark for x in (made.frames, made.flats))
    with pytest.raises(NearhitError, match="saturated"):
        corrections_of(write_exchange(tmp_path / "s.h5", made, without=("data_dark",)))


def test_a_scan_without_noise_is_not_taken_for_saturated(tmp_path):
    made = scan_with()
    made.frames = np.rint(OPEN * GAIN * np.exp(-TRUTH * (TRUTH > 0.1)))
    made.flats = np.rint(OPEN * GAIN * np.ones((6, 1, 1)))
    path = write_exchange(tmp_path / "s.h5", made, without=("data_dark",))
    assert corrections_of(path, dark_path="none") == Corrections(
        notes=("found no darks, so took them as zero",)
    )


def test_flats_among_the_views_of_a_faint_sample_are_left_out(tmp_path):
    made = scan_with()
    made.frames[40:46] = made.flats
    assert TRUTH.mean() < 0.15
    assert_corrected(write_exchange(tmp_path / "s.h5", made), each("projection", range(40, 46)))


def test_a_small_sample_that_leaves_the_view_loses_no_frame(tmp_path):
    across = WIDTH / 2 + 26 * np.cos(2 * np.pi * TIME)[:, None, None]
    truth = np.abs(np.arange(WIDTH) - across) < 1.5
    assert not corrections_of(
        write_exchange(tmp_path / "s.h5", scan_with(np.exp(TRUTH - truth)))
    ).left_out


def test_a_steady_weak_beam_is_the_same_scan_as_a_thicker_sheet(tmp_path):
    weak, (thick, truth) = (
        wide_scan(360, np.full(COUNT, 0.6))[0],
        wide_scan(360, base=0.2 - np.log(0.6)),
    )
    np.testing.assert_array_equal(weak.frames, thick.frames)
    np.testing.assert_array_equal(weak.flats, thick.flats)
    assert offset(write_exchange(tmp_path / "s.h5", thick), truth) < 0.003


def test_late_flats_are_the_same_scan_as_early_flats_and_a_thinner_sheet(tmp_path):
    late, _ = wide_scan(200, 1.25 * BEAMS["straight"], base=0.4)  # the flats' beam is the last one
    early, truth = wide_scan(200, BEAMS["straight"], base=0.4 - np.log(1.25))
    np.testing.assert_array_equal(late.frames, early.frames)
    np.testing.assert_array_equal(late.flats, early.flats)
    assert offset(write_exchange(tmp_path / "s.h5", early), truth, beam="changing") < 0.01
