"""Under a tilt, the path through a plate that isn't level repeats only every full turn."""

import numpy as np
import pytest

from nearhit.scans.corrections import Corrections
from tests.scans.arcs import (
    TIME,
    assert_asks,
    errors,
    offset,
    offset_once_asked,
    wide_scan,
)
from tests.scans.making import write_exchange
from tests.scans.passers import corrections_for, rod
from tests.scans.screened import COUNT, IGNORED, corrections_of, scan_with, write_keyed


def plate(degrees, tilt, lean, azimuth):
    slope = np.tan(np.radians(lean)) / np.tan(np.radians(tilt))
    path = 1 / (1 + slope * np.cos(np.radians(degrees - azimuth)))
    return path[:, None, None] + rod(degrees, 10, 20, 0.05)


@pytest.mark.parametrize("azimuth", [0, 45, 180])
@pytest.mark.parametrize("tilt, lean, arc", [(20, 0.3, 360), (10, 2, 360), (20, 2, 270)])
def test_a_leaning_plate_is_no_beam(tmp_path, tilt, lean, arc, azimuth):
    degrees = np.arange(120) * arc / 120
    assert (
        corrections_for(tmp_path / "s.h5", plate(degrees, tilt, lean, azimuth), degrees)
        == Corrections()
    )


def lean_of(arc, azimuth, slope):
    return 1 / (1 + slope * np.cos(np.radians(arc * TIME - azimuth)))


@pytest.mark.parametrize(
    "arc, azimuth", [*((360, each) for each in (0, 60, 90, 140, 180, 270)), (180, 0), (180, 130)]
)
def test_a_lean_under_a_decay_is_asked_about_and_keeps_its_path_beside_the_flats(
    tmp_path, arc, azimuth
):
    lean = lean_of(arc, azimuth, 0.1)
    made, truth = wide_scan(arc, np.exp(-0.1 * TIME), base=lean)
    assert_asks(path := write_exchange(tmp_path / "s.h5", made))
    np.testing.assert_allclose(errors(path, truth, beam="changing") + lean, lean[0], atol=0.005)


@pytest.mark.parametrize("arc, azimuth", [(360, 0), (180, 130)])
def test_a_lean_under_a_decay_is_the_same_scan_as_a_level_plate_under_another_beam(arc, azimuth):
    lean = lean_of(arc, azimuth, 0.1)
    leaning = wide_scan(arc, np.exp(-0.1 * TIME), base=lean)[0]
    level = wide_scan(arc, np.exp(lean[0] - lean - 0.1 * TIME), base=lean[0])[0]
    np.testing.assert_array_equal(leaning.frames, level.frames)
    np.testing.assert_array_equal(leaning.flats, level.flats)


@pytest.mark.parametrize("ripples", [0.85, 1])
def test_a_decay_with_a_slow_ripple_is_asked_about_and_taken_out(tmp_path, ripples):
    lost = 0.03 * TIME + 0.03 * (np.sin(2 * np.pi * ripples * TIME + 2.4) - np.sin(2.4))
    made, truth = wide_scan(360, np.exp(-lost), base=0.5)
    made.frames = np.random.default_rng(0).poisson(made.frames / 60) * 60.0
    assert offset_once_asked(write_exchange(tmp_path / "s.h5", made), truth) < 0.008


@pytest.mark.parametrize(
    "arc, lost",
    [
        (180, np.tanh(4 * TIME - 2) + np.tanh(2)),
        (180, -np.tanh(5 * TIME - 2.5) - np.tanh(2.5)),
        (270, 2 * np.sin(np.pi * TIME) ** 2),
    ],
    ids=["S", "rising S", "sag"],
)
def test_on_an_arc_a_beam_that_settles_is_not_taken_for_a_lean(tmp_path, arc, lost):
    made, truth = wide_scan(arc, np.exp(-0.05 * lost), base=0.5)
    assert offset_once_asked(write_exchange(tmp_path / "s.h5", made), truth) < 0.005


@pytest.mark.parametrize(
    "arc, azimuth",
    [(360, 0), (360, 50), (360, 180), (70, 0), (70, -90), (180, 0), (180, 130), (270, 130)],
)
def test_a_lean_is_asked_about_and_a_steady_beam_leaves_it(tmp_path, arc, azimuth):
    made, truth = wide_scan(arc, base=lean_of(arc, azimuth, 0.05))
    assert_asks(path := write_exchange(tmp_path / "s.h5", made))
    assert offset(path, truth, beam="steady") < 0.005


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for a changing beam")
def test_a_lean_under_a_decay_keeps_the_plates_density(tmp_path):
    lean = lean_of(360, 180, 0.1)
    made, truth = wide_scan(360, np.exp(-0.1 * TIME), base=lean)
    sheet = errors(write_exchange(tmp_path / "s.h5", made), truth, beam="changing") + lean
    np.testing.assert_allclose(sheet, 1, atol=0.005)


def test_flats_at_both_ends_of_an_arc_keep_a_fitted_leans_density(tmp_path):
    lean = lean_of(70, -55, 0.1)
    made, truth = wide_scan(70, base=lean)
    sheet = errors(write_keyed(tmp_path / "s.nx", made, 3), truth, beam="changing") + lean
    np.testing.assert_allclose(sheet, 1, atol=0.02)


PASSED = np.arange(COUNT) / COUNT


@pytest.mark.parametrize("keyed", [False, True])
@pytest.mark.parametrize(
    "lost",
    [np.sin(np.pi * PASSED) ** 1.3, 0.5 + np.tanh(4 * PASSED - 2) / 2, np.sin(np.pi * PASSED) ** 2],
    ids=["sag", "S", "cosine"],
)
def test_a_beam_that_is_like_a_lean_is_followed(tmp_path, lost, keyed):
    beam, path = 1 - 0.2 * (lost - lost[0]), tmp_path / "s.h5"
    made, truth = wide_scan(360, beam, np.repeat([1, beam[-1] if keyed else 1], 3))
    path = write_keyed(path, made, 3) if keyed else write_exchange(path, made)
    assert offset_once_asked(path, truth) < 0.01


def test_a_monitor_that_drifts_like_a_lean_is_ignored(tmp_path):
    monitor = np.r_[np.zeros(6), np.ones(6), 1 - 0.03 * np.sin(np.pi * PASSED) ** 2]
    made = scan_with(0.5 * np.exp(0.002 * np.cos(6 * np.pi * PASSED)))
    path = write_keyed(tmp_path / "s.nx", made, control__data=monitor)
    assert corrections_of(path) == Corrections(notes=(IGNORED,))
