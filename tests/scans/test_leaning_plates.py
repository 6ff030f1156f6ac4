"""Under a tilt, the path through a plate that isn't level repeats only every full turn."""

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections
from tests.scans.arcs import TIME, errors, offset, wide_scan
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


def sheet_under_a_decay(folder, arc, azimuth, **options):
    """The corrected attenuation of a leaning sheet, and its true one."""
    lean = 1 / (1 + 0.1 * np.cos(np.radians(arc * TIME - azimuth)))
    made, truth = wide_scan(arc, np.exp(-0.1 * TIME), base=lean)
    return errors(write_exchange(folder / "s.h5", made), truth, **options) + lean, lean


ASKS = r"--beam steady .* --beam changing"
ALIKE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="lean and beam look alike")


@pytest.mark.parametrize(
    "arc, azimuth",
    [
        *((360, azimuth) for azimuth in (60, 90, 140, 180, 270)),
        pytest.param(360, 0, marks=ALIKE),
        pytest.param(180, 130, marks=ALIKE),
    ],
)
def test_a_decay_and_a_lean_are_taken_out_together(tmp_path, arc, azimuth):
    np.testing.assert_allclose(sheet_under_a_decay(tmp_path, arc, azimuth)[0], 1, atol=0.005)


@pytest.mark.parametrize("arc, beam", [(360, None), (180, "changing")])
def test_where_they_pass_for_a_beam_the_view_beside_the_flats_counts(tmp_path, arc, beam):
    sheet, lean = sheet_under_a_decay(tmp_path, arc, 0, beam=beam)
    np.testing.assert_allclose(sheet, lean[0], atol=0.005)


@pytest.mark.parametrize(
    "ripples, beam", [(0.85, None), (1, "changing"), pytest.param(1, None, marks=ALIKE)]
)
def test_a_decay_with_a_slow_ripple_is_no_lean(tmp_path, ripples, beam):
    lost = 0.03 * TIME + 0.03 * (np.sin(2 * np.pi * ripples * TIME + 2.4) - np.sin(2.4))
    made, truth = wide_scan(360, np.exp(-lost), base=0.5)
    made.frames = np.random.default_rng(0).poisson(made.frames / 60) * 60.0
    assert offset(write_exchange(tmp_path / "s.h5", made), truth, beam=beam) < 0.008


def test_where_they_pass_for_one_steeper_lean_the_run_asks(tmp_path):
    with pytest.raises(NearhitError, match=ASKS):
        sheet_under_a_decay(tmp_path, 180, 0)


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
    path = write_exchange(tmp_path / "s.h5", made)
    with pytest.raises(NearhitError, match=ASKS):
        errors(path, truth)
    assert offset(path, truth, beam="changing") < 0.005


def assert_keeps_its_density(folder, arc, azimuth):
    lean = 1 / (1 + 0.05 * np.cos(np.radians(arc * TIME - azimuth)))
    made, truth = wide_scan(arc, base=lean)
    sheet = errors(write_exchange(folder / "s.h5", made), truth) + lean
    np.testing.assert_allclose(sheet, 1, atol=0.005)


@pytest.mark.parametrize("azimuth", [50, 130, 180, 310])
def test_a_lean_alone_keeps_the_plates_density(tmp_path, azimuth):
    assert_keeps_its_density(tmp_path, 360, azimuth)


@pytest.mark.parametrize("arc, azimuth", [(180, 50), (180, 130), (270, 0), (270, 50), (270, 180)])
def test_so_does_a_lean_on_an_arc(tmp_path, arc, azimuth):
    assert_keeps_its_density(tmp_path, arc, azimuth)


@pytest.mark.parametrize(
    "arc, start", [(360, 0), (360, -20), (70, 0), (70, 90), (180, 0), (180, 180), (270, -130)]
)
def test_a_lean_that_darkens_like_a_beam_is_asked_about(tmp_path, arc, start):
    lean = 1 / (1 + 0.05 * np.cos(np.radians(arc * TIME + start)))
    made, truth = wide_scan(arc, base=lean)
    path = write_exchange(tmp_path / "s.h5", made)
    with pytest.raises(NearhitError, match=ASKS):
        errors(path, truth)
    assert offset(path, truth, beam="steady") < 0.005
    np.testing.assert_allclose(errors(path, truth, beam="changing") + lean, lean[0], atol=0.005)


def test_equal_flats_at_both_ends_of_an_arc_show_that_it_was_a_lean(tmp_path):
    lean = 1 / (1 + 0.1 * np.cos(np.radians(70 * TIME + 55)))
    made, truth = wide_scan(70, base=lean)
    sheet = errors(write_keyed(tmp_path / "s.nx", made, 3), truth) + lean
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
    assert offset(path, truth) < 0.01


def test_a_monitor_that_drifts_like_a_lean_is_ignored(tmp_path):
    monitor = np.r_[np.zeros(6), np.ones(6), 1 - 0.03 * np.sin(np.pi * PASSED) ** 2]
    made = scan_with(0.5 * np.exp(0.002 * np.cos(6 * np.pi * PASSED)))
    path = write_keyed(tmp_path / "s.nx", made, control__data=monitor)
    assert corrections_of(path) == Corrections(notes=(IGNORED,))
