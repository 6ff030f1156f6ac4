"""Darks that are all zero: never filled on a camera, but true on a photon counter."""

from contextlib import suppress

import numpy as np
import pytest

from nearhit.checks.screening.screen import screen
from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import Made, write_exchange

SHAPE = (32, 48)
EVEN, UNEVEN = np.full(SHAPE, 4000.0), np.broadcast_to(np.linspace(2500, 5000, 48), SHAPE)


def left_out(path, beam, offset, darks):
    rng = np.random.default_rng(0)
    frames, flats = (offset + rng.poisson(beam * share, (24, *SHAPE)) for share in (0.7, 1))
    counts = (np.asarray(each).astype("u2") for each in (frames, flats, darks))
    write_exchange(path, Made(*counts, np.arange(24) * 15.0, None))
    with open_scan(ScanSource(str(path))) as scan:
        return screen(scan).source.corrections.dropped("dark")


@pytest.mark.parametrize("beam", [EVEN, UNEVEN, 4000 + (UNEVEN - 3750) / 3])
@pytest.mark.parametrize("count, filled", [(2, 1), (20, 8), (20, 1), (20, 15)])
def test_a_cameras_blank_darks_are_left_out(tmp_path, beam, count, filled):
    darks = np.random.default_rng(1).normal(400, 3, (count, *SHAPE))
    darks[filled:] = 0
    assert left_out(tmp_path / "s.h5", beam, 400, darks) == list(range(filled, count))


@pytest.mark.parametrize("beam", [EVEN, UNEVEN])
@pytest.mark.parametrize("shares", [(0.1,), (1, 1), (0.6, 0.05)])
def test_a_photon_counters_zero_darks_are_kept(tmp_path, beam, shares):
    darks = [np.random.default_rng(1).poisson(beam * share) for share in (*shares, 0, 0, 0)]
    assert left_out(tmp_path / "s.h5", beam, 0, darks) == list(range(len(shares)))


def test_steady_darks_that_may_be_either(tmp_path):
    darks = np.random.default_rng(1).poisson(400, (6, *SHAPE))
    darks[3:] = 0
    with pytest.raises(NearhitError, match=r"never filled, or these saw light.*--dark-file-name"):
        left_out(tmp_path / "s.h5", EVEN, 400, darks)


def test_a_lone_real_dark_whose_noise_is_like_shot_noise_is_not_displaced(tmp_path):
    darks = np.random.default_rng(1).normal(400, 20, (6, *SHAPE))
    darks[1:] = 0
    with suppress(NearhitError):  # asking would do
        assert left_out(tmp_path / "s.h5", EVEN, 400, darks) == [1, 2, 3, 4, 5]
