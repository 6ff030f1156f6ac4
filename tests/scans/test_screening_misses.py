"""Faults that hide in noise, in a sample's own changes, or between the frames that are sampled."""

import h5py
import hdf5plugin
import numpy as np
import pytest

from benchmarks import screening as planted
from benchmarks import varied_scans
from nearhit.checks.screening import lost_frames
from nearhit.checks.screening import screen as screening
from nearhit.errors import NearhitError
from tests.scans.arcs import TIME, wide_scan
from tests.scans.beams import COURSES, IN_AIR, plate
from tests.scans.making import Made, write_exchange
from tests.scans.screened import (
    COUNT,
    HEIGHT,
    IGNORED,
    TRUTH,
    WIDTH,
    corrections_of,
    scan_with,
    write_keyed,
)

COMPRESSED = {"chunks": (1, HEIGHT, WIDTH), **hdf5plugin.Bitshuffle()}
JITTER = np.random.default_rng(4).normal(1, 0.02, COUNT)


@pytest.mark.parametrize(
    "fault, seed, small_scan",
    [
        (planted.half_the_beam, 173, screening.SMALL_SCAN),
        (planted.rig_sweeps_past, 54, screening.SMALL_SCAN),
        (planted.flats_among_projections, 187, screening.SMALL_SCAN),
        (planted.blocked_twice, 18, screening.SMALL_SCAN),
        (planted.half_the_beam, 66, 0),
        (planted.flats_among_projections, 46, 0),
        (planted.flats_among_projections, 88, 1 << 20),
        (planted.flats_among_projections, 88, 0),
    ],
)
def test_planted_faults_are_found(monkeypatch, fault, seed, small_scan):
    monkeypatch.setattr(screening, "SMALL_SCAN", small_scan)
    assert planted.outcome(varied_scans.make(seed), fault, seed, small_scan < 1 << 21) == "right"


@pytest.mark.parametrize("order", ["interlaced", "golden"])
def test_an_interlaced_plate_that_turns_edge_on_loses_no_frame(order):
    for seed in range(20):
        angles = np.radians(varied_scans.angles(order, 60 + 13 * seed, np.random.default_rng(seed)))
        cos = np.abs(np.cos(angles))
        attenuation = np.minimum(0.3 / np.maximum(cos, 0.02), 5.8) * np.minimum(1, 8 * cos + 0.02)
        nothing = np.zeros(len(angles), bool)
        assert not lost_frames._dark_together(attenuation, angles, nothing).any()


def test_a_flicker_is_not_interpolated_between_sampled_frames(tmp_path, monkeypatch):
    monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    made = scan_with(COURSES["flicker"][:, None, None] * IN_AIR)
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", made, **COMPRESSED))
    np.testing.assert_allclose(corrections.beam, COURSES["flicker"], atol=0.003)


def monitored(path, beam, readings):
    made = wide_scan(360, beam, base=plate(360, 20, 0.7))[0]
    return corrections_of(write_keyed(path, made, control__data=np.r_[np.ones(12), readings]))


def test_a_monitors_flicker_counts_only_if_the_frames_have_it(tmp_path):
    assert monitored(tmp_path / "false.nx", 1.0, JITTER).describe() == [IGNORED]
    np.testing.assert_allclose(monitored(tmp_path / "s.nx", JITTER, JITTER).beam, JITTER, atol=1e-3)


def test_a_noisy_monitor_still_gives_the_slow_change(tmp_path):
    beam = 0.9 - 0.2 * TIME
    assert (monitored(tmp_path / "s.nx", beam, beam * JITTER).beam / beam).std() < 0.01


def test_a_false_step_of_the_monitor_is_asked_about_in_noisy_air(tmp_path):
    scan, path = varied_scans.make(156), tmp_path / "s.nx"
    with h5py.File(path, "w") as file:
        detector = file.create_group("entry/instrument/detector")
        detector["data"] = np.concatenate([scan.darks, scan.flats, scan.data])
        detector["image_key"] = np.repeat([2, 1, 0], [10, 10, len(scan.data)])
        file["entry/sample/rotation_angle"] = np.r_[np.zeros(20), scan.degrees]
        file["entry/control/data"] = np.repeat([1, 1.05], [20, len(scan.data)])
    with pytest.raises(NearhitError, match="monitor"):
        corrections_of(path)


@pytest.mark.parametrize("count", [45, 46])
def test_two_half_turns_of_different_samples_are_no_full_turn(tmp_path, count):
    made = scan_with()
    assert corrections_of(write_exchange(tmp_path / "s.h5", made), angle_step=4.0).describe() == []
    made.frames[count:] = scan_with(np.exp(TRUTH - np.roll(TRUTH, 7, axis=1))).frames[:-count]
    path = write_exchange(tmp_path / "s.h5", made)
    with pytest.raises(NearhitError, match=f"another scan began with projection {count}"):
        corrections_of(path, angle_step=4.0)
    assert corrections_of(path, angle_step=4.0, end_proj=count).describe() == []


def test_also_with_only_fifteen_views_each(tmp_path):
    made = scan_with()
    made.frames, made.degrees = made.frames[::3], made.degrees[::3]
    assert corrections_of(write_exchange(tmp_path / "s.h5", made), angle_step=12.0).describe() == []
    made.frames[15:] = scan_with(np.exp(TRUTH - np.roll(TRUTH, 7, axis=1))).frames[:45:3]
    with pytest.raises(NearhitError, match="another scan began with projection 15"):
        corrections_of(write_exchange(tmp_path / "s.h5", made), angle_step=12.0)


def test_two_half_turns_are_told_in_a_large_compressed_scan(tmp_path, monkeypatch):
    monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    made = scan_with()
    made.frames[45:] = scan_with(np.exp(TRUTH - np.roll(TRUTH, 7, axis=1))).frames[:45]
    with pytest.raises(NearhitError, match="another scan began with projection 45"):
        corrections_of(write_exchange(tmp_path / "s.h5", made, **COMPRESSED), angle_step=4.0)


@pytest.mark.parametrize("seed", range(20, 40))
def test_flats_that_only_flicker_are_all_kept(seed):
    outcome = planted.outcome(varied_scans.make(seed), planted.flicker, seed, False)
    assert outcome != "good frames left out"


@pytest.mark.parametrize("empty", [range(78, 90), range(40, 43)])
def test_frames_without_a_compact_sample_are_left_out(tmp_path, empty):
    rows, columns = np.ogrid[:48, :128]
    across = 64 + 9 * np.cos(2 * np.pi * TIME)[:, None, None]
    ball = 0.04 * np.sqrt(np.maximum(10**2 - (rows - 24) ** 2 - (columns - across) ** 2, 0))
    ball[empty] = 0
    light = np.exp(-ball), np.ones((6, 48, 128)), np.zeros((6, 48, 128))
    counts = (np.random.default_rng(0).poisson(20_000 * part + 100).astype("u2") for part in light)
    path = write_exchange(tmp_path / "s.h5", Made(*counts, 360 * TIME, None))
    assert corrections_of(path).dropped("projection") == list(empty)


@pytest.mark.parametrize("seed", [8, 10, 22])
def test_darks_with_a_share_of_the_flats_changing_pattern_saw_light(seed):
    assert planted.outcome(varied_scans.make(seed), planted.lit_darks, seed, False) == "right"
