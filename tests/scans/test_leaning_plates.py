"""Under a tilt, the path through a plate that isn't level repeats only every full turn."""

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.scans.mends import Mends
from tests.scans.making import write_exchange
from tests.scans.test_screening import COUNT, IGNORED, mends_of, scan_with, write_keyed
from tests.scans.test_screening_passers import TIME, mends_for, rod


def plate(degrees, tilt, lean, azimuth):
    slope = np.tan(np.radians(lean)) / np.tan(np.radians(tilt))
    path = 1 / (1 + slope * np.cos(np.radians(degrees - azimuth)))
    return path[:, None, None] + rod(degrees, 10, 20, 0.05)


@pytest.mark.parametrize("azimuth", [0, 45, 180])
@pytest.mark.parametrize("tilt, lean, arc", [(20, 0.3, 360), (10, 2, 360), (20, 2, 270)])
def test_a_leaning_plate_is_no_beam(tmp_path, tilt, lean, arc, azimuth):
    degrees = np.arange(120) * arc / 120
    assert mends_for(tmp_path / "s.h5", plate(degrees, tilt, lean, azimuth), degrees) == Mends()


NO_REPEAT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="both only darken")


@pytest.mark.parametrize(
    "arc, azimuth",
    [(360, 0), (360, 90), (360, 180), (360, 270), pytest.param(180, 0, marks=NO_REPEAT)],
)
def test_a_decay_behind_it_is_followed(tmp_path, arc, azimuth):
    degrees = np.arange(120) * arc / 120
    lines = plate(degrees, 20, 2, azimuth) + 0.1 * TIME[:, None, None]
    beam = mends_for(tmp_path / "s.h5", lines, degrees).beam or 1
    np.testing.assert_allclose(-np.log(beam), 0.1 * TIME, atol=0.005)


PASSED = np.arange(COUNT) / COUNT


@pytest.mark.parametrize("keyed", [False, True])
@pytest.mark.parametrize(
    "lost", [np.sin(np.pi * PASSED) ** 1.3, 0.5 + np.tanh(4 * PASSED - 2) / 2], ids=["sag", "S"]
)
def test_a_beam_that_is_like_a_lean_is_asked_about(tmp_path, lost, keyed):
    beam, path = 1 - 0.2 * (lost - lost[0]), tmp_path / "s.h5"
    made = scan_with(beam / 2, flats=np.repeat([1, beam[-1] if keyed else 1], 3))
    path = write_keyed(path, made, 3) if keyed else write_exchange(path, made)
    with pytest.raises(NearhitError, match="--beam changing"):
        mends_of(path)
    followed = np.array(mends_of(path, beam="changing").beam)
    assert np.log(followed / beam).std() < 0.02


def test_a_monitor_that_drifts_like_a_lean_is_ignored(tmp_path):
    monitor = np.r_[np.zeros(6), np.ones(6), 1 - 0.03 * np.sin(np.pi * PASSED) ** 2]
    made = scan_with(0.5 * np.exp(0.002 * np.cos(6 * np.pi * PASSED)))
    path = write_keyed(tmp_path / "s.nx", made, control__data=monitor)
    assert mends_of(path) == Mends(notes=(IGNORED,))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lean gives the same brightness")
def test_a_sag_that_is_a_cosine_is_not_left_in(tmp_path):
    made = scan_with(0.5 - 0.05 * np.sin(np.pi * PASSED) ** 2)
    assert mends_of(write_exchange(tmp_path / "s.h5", made), beam="changing").beam
