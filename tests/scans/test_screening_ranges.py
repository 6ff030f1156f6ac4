"""Frames outside the chosen range never rescale sound ones inside it."""

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections
from tests.scans.arcs import TIME, assert_asks, errors, for_a_job, wide_scan
from tests.scans.beams import IN_AIR
from tests.scans.making import write_exchange
from tests.scans.screened import COUNT, TRUTH, corrections_of, scan_with, write_keyed

CUTS = {
    "start": (np.s_[:20], 20, 90),
    "most": (np.s_[:55], 55, 90),
    "after the start": (np.s_[3:30], 30, 90),
    "end": (np.s_[70:], 0, 70),
    "before the end": (np.s_[40:85], 0, 40),
}


def in_air(arc, beam):
    made = scan_with(beam * IN_AIR)
    made.degrees = TIME * arc
    return made


@pytest.mark.parametrize("air", [True, False])
@pytest.mark.parametrize("arc", [180, 720])
@pytest.mark.parametrize("cut", CUTS)
@pytest.mark.parametrize("passed", [0, 0.3, 0.93, 2, "fading"])
def test_frames_with_another_beam_that_were_cut_off_change_nothing(tmp_path, air, arc, cut, passed):
    (bad, start, end), beam = CUTS[cut], np.ones(COUNT)
    fade = np.linspace(1, 0.3, len(beam[bad]))[:: -1 if start else 1]
    beam[bad] = fade if passed == "fading" else passed
    made = in_air(arc, beam[:, None, None]) if air else wide_scan(arc, beam)[0]
    path = write_exchange(tmp_path / "s.h5", made)
    assert corrections_of(path, start_proj=start, end_proj=end) == Corrections()


@pytest.mark.parametrize("arc", [180, 360])
@pytest.mark.parametrize("cut", CUTS)
@pytest.mark.parametrize("columns", [8, 30, 48])
def test_a_rig_in_the_frames_that_were_cut_off_is_no_decay(tmp_path, arc, cut, columns):
    (bad, start, end), beam = CUTS[cut], np.ones(TRUTH.shape)
    beam[bad, :, :columns] = np.linspace(1, 0.5, len(beam[bad]))[:: -1 if start else 1, None, None]
    path = write_exchange(tmp_path / "s.h5", in_air(arc, beam))
    assert corrections_of(path, start_proj=start, end_proj=end) == Corrections()


@pytest.mark.parametrize("write", [write_exchange, write_keyed])
@pytest.mark.parametrize("how", ["between the turns", "in the first turn", "denser all along"])
def test_a_later_turn_of_a_changing_sample_is_asked_about(tmp_path, write, how):
    grown = 0.1 * {
        "between the turns": TIME > 0.5,
        "in the first turn": np.minimum(2 * TIME, 1),
    }.get(how, 0 * TIME)
    made, truth = wide_scan(720, base=0.2 + grown)
    if how == "denser all along":
        made.frames = scan_with(np.exp(TRUTH - truth * (1 + 0.3 * TIME[:, None, None]))).frames
    path = write(tmp_path / "s.h5", made)
    with pytest.raises(NearhitError, match=r"--beam steady.*--beam changing"):
        corrections_of(path, start_proj=45)
    assert corrections_of(path, start_proj=45, beam="steady") == Corrections()
    assert max(corrections_of(path, start_proj=45, beam="changing").beam) < 0.97


def test_a_decay_in_the_range_is_followed_whatever_was_cut_off(tmp_path):
    beam = np.where(TIME < 0.6, 1 - 0.2 * TIME, 0)
    path = write_exchange(tmp_path / "s.h5", in_air(360, beam[:, None, None]))
    np.testing.assert_allclose(corrections_of(path, end_proj=50).beam, beam[:50], atol=0.004)


@pytest.mark.parametrize("air", [True, False])
@pytest.mark.parametrize("start, end", [(45, 90), (35, 70)])
@pytest.mark.parametrize("beam", [1 - 0.08 * (TIME > 0.7), 1 - 0.15 * TIME + 0.1 * (TIME > 0.3)])
def test_a_range_between_two_groups_of_flats_gets_its_own_level(tmp_path, air, start, end, beam):
    lit = np.repeat(beam[[0, -1]], 4)
    made, truth = wide_scan(360, beam, lit)
    if air:
        made, truth = scan_with(beam[:, None, None] * IN_AIR, lit), TRUTH - np.log(IN_AIR)
    path = write_keyed(tmp_path / "s.nx", made, 4)
    options = {"start_proj": start, "end_proj": end}
    if not air or end < COUNT:  # it has no air, or no flats beside it
        assert_asks(path, **options)
        options |= {"air": "0:8"} if air else {"beam": "changing"}
    assert np.abs(errors(path, truth, **options)).max() < 0.01


def test_a_light_plate_is_no_air_in_a_range_either(tmp_path):
    beam = 1.1 - 0.1 * TIME
    path = write_keyed(tmp_path / "s.nx", scan_with(beam[:, None, None] * IN_AIR * 0.94), 0)
    for end in 89, 75, 40:
        assert_asks(path, end_proj=end)


def test_a_top_up_beam_that_has_fallen_since_the_flats_is_followed_in_named_air(tmp_path):
    beam = 1 - 0.06 * ((3 * TIME + 1 / 3) % 1)
    assert_asks(path := write_keyed(tmp_path / "s.nx", scan_with(beam[:, None, None] * IN_AIR)))
    np.testing.assert_allclose(corrections_of(path, air="0:8").beam, beam, atol=0.004)


@pytest.mark.parametrize("amid", ["", ",40-42"])
def test_skipping_the_first_views_hides_no_fall_of_the_beam(tmp_path, amid):
    made, truth = wide_scan(360, 1 - 0.12 * np.minimum(np.arange(COUNT) / 12, 1))
    path, skip = write_exchange(tmp_path / "s.h5", made), "0-11" + amid
    assert_asks(path, skip_proj=skip)
    found = for_a_job(path, skip_proj=skip, beam="changing")
    assert found == for_a_job(path, start_proj=12, skip_proj=amid or None, beam="changing")
    assert np.abs(errors(path, truth, skip_proj=skip, beam="changing")).max() < 0.02


@pytest.mark.parametrize("passed", [0, 0.3, 2])
def test_skipped_views_at_the_ends_rescale_no_sound_ones(tmp_path, passed):
    beam = np.ones(COUNT)
    beam[:12] = beam[80:] = passed
    path = write_exchange(tmp_path / "s.h5", in_air(360, beam[:, None, None]))
    assert for_a_job(path, skip_proj="0-11,80-89") == Corrections()
