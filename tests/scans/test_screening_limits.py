"""Faults whose frames are those of a sound scan of another sample, so that screening misses them.

Each is expected to fail. To pass, screening would have to alter or stop that sound scan.
"""

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections
from tests.scans.arcs import BEAMS, offset, wide_scan
from tests.scans.beams import plate
from tests.scans.making import write_exchange
from tests.scans.patterns import REFERENCES
from tests.scans.screened import (
    COUNT,
    OPEN,
    OWN_DARKS,
    TRUTH,
    blocks_in_doubt,
    corrections_of,
    scan_with,
    write_keyed,
)


def wrong_exposure(path):
    made, truth = wide_scan(360, np.full(COUNT, 0.8))
    return offset(write_exchange(path, made), truth)


def false_monitor_step(path):
    made, truth = wide_scan(360)
    return offset(
        write_keyed(path, made, control__data=np.repeat([1, 0.9], [12, COUNT])),
        truth,
        beam="changing",
    )


def undated_late_flats(path):
    made, truth = wide_scan(200, BEAMS["straight"], (0.8,) * 6, base=0.4)
    return offset(write_exchange(path, made), truth, beam="changing")


def transmission_given_as_attenuation(path):
    made, truth = wide_scan(360)
    made.frames = np.exp(-truth).astype("f4")
    return offset(write_exchange(path, made, without=REFERENCES), truth, normalised="attenuation")


def scaled_counts_of_an_even_beam(path):
    made, truth = wide_scan(360)
    made.frames = (np.random.default_rng(0).poisson(OPEN * np.exp(-truth)) / 65535).astype("f4")
    return offset(write_exchange(path, made, without=REFERENCES), truth, normalised="transmission")


def beam_that_changes_like_a_plate(path):
    darkening = plate(100, 0, 0.5)
    made, truth = wide_scan(100, np.exp(darkening[0] - darkening), base=0.4)
    return offset(write_exchange(path, made), truth, beam="changing")


def even_light_in_every_dark(path):
    made, truth = wide_scan(360)
    made.darks = made.darks + OPEN // 5
    return offset(write_exchange(path, made), truth)


def steadily_weaker_beam(path):
    return offset(write_exchange(path, scan_with(np.full(COUNT, 0.96))), TRUTH)


SAME_FRAMES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sound scan has the same frames"
)


@SAME_FRAMES
@pytest.mark.parametrize(
    "fault",
    [
        wrong_exposure,
        false_monitor_step,
        undated_late_flats,
        transmission_given_as_attenuation,
        scaled_counts_of_an_even_beam,
        even_light_in_every_dark,
        steadily_weaker_beam,
    ],
)
def test_a_fault_that_looks_like_a_sample_is_corrected_or_stops(tmp_path, fault):
    try:
        error = fault(tmp_path / "s.h5")
    except NearhitError:
        return
    assert error < 0.01


def test_a_beam_that_changes_like_a_plate_is_taken_out(tmp_path):
    assert beam_that_changes_like_a_plate(tmp_path / "s.h5") < 0.01


def test_a_beam_that_changes_like_a_plate_is_the_same_scan_as_that_plate():
    darkening = plate(100, 0, 0.5)
    dimmed = wide_scan(100, np.exp(darkening[0] - darkening), base=0.4)[0]
    sound = wide_scan(100, base=darkening + 0.4 - darkening[0])[0]
    np.testing.assert_array_equal(dimmed.frames, sound.frames)
    np.testing.assert_array_equal(dimmed.flats, sound.flats)


def test_a_steadily_weaker_beam_is_the_same_scan_as_a_wide_sheet():
    dimmed = wide_scan(360, np.full(COUNT, 0.96), base=0.0)[0]
    sound = wide_scan(360, base=-np.log(0.96))[0]
    np.testing.assert_array_equal(dimmed.frames, sound.frames)
    np.testing.assert_array_equal(dimmed.flats, sound.flats)


def test_a_wide_foil_that_is_opaque_edge_on_is_asked_about_and_kept(tmp_path):
    beam = np.ones(TRUTH.shape)
    beam[:, 10:12] = 0
    path = write_exchange(tmp_path / "s.h5", scan_with(beam))
    assert blocks_in_doubt(path) == [(10, 12, 0, TRUTH.shape[2])]
    assert corrections_of(path, dead_blocks="none") == Corrections()


@pytest.mark.parametrize("covered", [(0.26, 1, 1, 0.13), (0, 1, 1, 0.1), (0.2, 1, 0)])
def test_a_foil_that_covers_a_part_of_the_next_row_is_no_gap(tmp_path, covered):
    """Unlike the foil above, it has other frames than dead rows."""
    beam = np.exp(TRUTH - TRUTH[:, 11:12])
    beam[:, 9 : 9 + len(covered)] *= 1 - np.array(covered)[:, None]
    assert corrections_of(write_exchange(tmp_path / "s.h5", scan_with(beam))) == Corrections()


def test_dead_columns_beside_a_sample_that_noise_hides_are_asked_about(tmp_path):
    made, rng = scan_with(), np.random.default_rng(0)
    made.frames = rng.poisson(25 * np.exp(-TRUTH / 100)).astype("u2")
    made.flats, made.darks = rng.poisson(25, made.flats.shape).astype("u2"), 0 * made.darks
    made.frames[:, :, 22:27] = 0
    path = write_exchange(tmp_path / "s.h5", made)
    assert blocks_in_doubt(path, **OWN_DARKS) == [(0, 24, 22, 27)]
