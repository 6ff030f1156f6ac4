"""Phase that is wrapped, or has offsets and ramps, is not taken for attenuation."""

from functools import cache

import numpy as np
import pytest

import nearhit
from nearhit.checks import raw_phase
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import Made, write_exchange
from tests.scans.staged import corrections_of

VIEWS, HEIGHT, WIDTH = 90, 48, 64
DEGREES = np.arange(VIEWS) * 360 / VIEWS
DOWN, ACROSS = np.meshgrid(np.linspace(-1, 1, HEIGHT), np.linspace(-1, 1, WIDTH), indexing="ij")
TIMES = np.linspace(-1, 1, VIEWS)[:, None, None]
OFFSETS, _LEFT, _UP = np.random.default_rng(0).normal(size=(3, VIEWS, 1, 1))
RAMPS = _LEFT * ACROSS + _UP * DOWN


@cache
def plate(side):
    """A grainy plate of so many pixels a side, whose phase lag is up to 2."""
    rng, g = np.random.default_rng(1), nearhit.Geometry(DEGREES, 25, (HEIGHT, WIDTH), 8)
    volume = np.kron(rng.uniform(0.5, 1.5, (2, side // 4, side // 4)), np.ones((4, 4, 4)))
    frames = nearhit.Projector(g, side).forward(volume)
    return 2 * frames / frames.max() + rng.normal(0, 0.02, frames.shape)


def wrapped(phase):
    return np.angle(np.exp(1j * phase))


def written(folder, frames, degrees=DEGREES):
    made = Made(frames.astype("f4"), None, None, degrees, None)
    return write_exchange(folder / "scan.h5", made, without=("data_white", "data_dark"))


def check(path, tilt=25):
    with open_scan(ScanSource(str(path), normalised="attenuation")) as scan:
        raw_phase.check_raw_phase(scan, tilt=tilt)


SPOILT = {
    "wrapped": (lambda p: wrapped(1.8 * p), "wrapped phase"),
    "wrapped from 0": (lambda p: (3.6 * p) % (2 * np.pi), "wrapped phase"),
    "wrapped in degrees": (lambda p: np.degrees(wrapped(-3 * p)), "jump by 360"),
    "wrapped in one view": (lambda p: wrapped(p + 2 * (TIMES == -1)), "wrapped phase"),
    "wrapped, then levelled": (lambda p: wrapped(2 * p) + 0.4 * ACROSS + TIMES, "wrapped phase"),
    "wrapped and masked": (
        lambda p: np.where(np.hypot(ACROSS, DOWN) < 1, wrapped(2 * p), np.nan),
        "wrapped phase",
    ),
    "ramps": (lambda p: p + 0.2 * RAMPS, "a ramp that changes"),
    "offsets and ramps": (lambda p: p + OFFSETS + 0.2 * RAMPS, "a ramp that changes"),
    "ramps inside a mask": (
        lambda p: (p + OFFSETS + 0.3 * RAMPS) * (np.hypot(ACROSS, DOWN) < 1.1),
        "a ramp that changes",
    ),
}


@pytest.mark.parametrize("side", [32, 192])
@pytest.mark.parametrize("fault", SPOILT)
def test_raw_phase_stops_the_run_and_is_named(tmp_path, fault, side):
    spoil, words = SPOILT[fault]
    with pytest.raises(nearhit.NearhitError, match=words):
        corrections_of(written(tmp_path, spoil(plate(side))), normalised="attenuation")


@pytest.mark.parametrize("slope", [0.3 * DOWN, 0.3 * TIMES * ACROSS + np.sin(3 * TIMES)])
def test_a_slow_ramp_shows_in_the_air(tmp_path, slope):
    with pytest.raises(nearhit.NearhitError, match="the air around the sample slopes"):
        check(written(tmp_path, plate(32) + slope))


def test_offsets_stop_the_run_only_without_air(tmp_path):
    check(written(tmp_path, plate(32) + OFFSETS))
    with pytest.raises(nearhit.NearhitError, match="an offset that changes"):
        check(written(tmp_path, plate(192) + OFFSETS))


def test_views_of_zero_mean_stop_the_run_only_without_air(tmp_path):
    narrow, wide = (each - each.mean(axis=(1, 2), keepdims=True) for each in map(plate, (32, 192)))
    check(written(tmp_path, narrow))
    with pytest.raises(nearhit.NearhitError, match="each view's mean taken out"):
        check(written(tmp_path, wide))


def test_a_scan_that_is_too_large_to_search_whole_shows_its_wraps_too(tmp_path, monkeypatch):
    monkeypatch.setattr(raw_phase, "_MOST_BYTES", 0)
    with pytest.raises(nearhit.NearhitError, match="wrapped phase"):
        check(written(tmp_path, wrapped(2 * plate(192))))


def _dropped(frames, level):
    return np.where(np.random.default_rng(2).random(frames.shape) < 0.01, level, frames)


def _jittering_dome():
    across = ACROSS + 0.1 * OFFSETS
    return 3 * np.sqrt(3 - across**2 - DOWN**2)


SOUND = {
    "phase of many turns": lambda p: 15 * p,
    "phase of the other sign": lambda p: -p,
    "dead pixels near 2π": lambda p: _dropped(p, -np.log(0.002)),
    "pixels that counted one photon": lambda p: _dropped(p, np.log(500 + 100 * ACROSS)),
    "an opaque bar": lambda p: np.where(np.abs(ACROSS - 0.5 * TIMES) < 0.1, 6.25, p),
    "an opaque pin on the axis, behind an uneven flat": lambda p: np.where(
        np.abs(ACROSS) < 0.1, 6.15 + 0.05 * DOWN, 0.02 * p
    ),
    "a beam that flickers and wobbles": lambda p: p + 0.05 * OFFSETS + 0.01 * RAMPS,
    "a wedge": lambda p: p + 1 + 0.5 * ACROSS * np.cos(np.pi * TIMES),
    "a dome that jitters": lambda p: 0.1 * p + _jittering_dome(),
}


@pytest.mark.parametrize("side", [32, 192])
@pytest.mark.parametrize("kind", SOUND)
def test_line_integrals_are_not_taken_for_raw_phase(tmp_path, kind, side):
    order = np.random.default_rng(3).permutation(VIEWS)
    check(written(tmp_path, SOUND[kind](plate(side))[order], DEGREES[order]))


@pytest.mark.parametrize("slope", [DOWN, ACROSS], ids=["down", "across"])
def test_a_fixed_ramp_in_a_wide_samples_phase_stops_the_run(tmp_path, slope):
    with pytest.raises(nearhit.NearhitError, match="ramp"):
        check(written(tmp_path, plate(192) + 0.3 * slope))


def test_an_untilted_sample_may_thicken_along_the_axis(tmp_path):
    check(written(tmp_path, plate(192) + 0.3 * DOWN), tilt=0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a wedge casts much the same")
def test_a_drifting_ramp_in_a_wide_samples_phase_stops_the_run(tmp_path):
    with pytest.raises(nearhit.NearhitError, match="ramp"):
        check(written(tmp_path, plate(192) + 0.3 * TIMES * DOWN))


def test_phase_that_is_wrapped_in_cycles_stops_the_run(tmp_path):
    with pytest.raises(nearhit.NearhitError, match="wrapped phase"):
        check(written(tmp_path, wrapped(1.8 * plate(192)) / (2 * np.pi)))
