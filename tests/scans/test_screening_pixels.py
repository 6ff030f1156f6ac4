"""Clipped, overflowed and dead pixels are told from one another, and from an opaque sample."""

from contextlib import suppress

import msgspec
import numpy as np
import pytest

from nearhit.checks import instrument
from nearhit.checks.screening import screen as screening
from nearhit.errors import NearhitError
from nearhit.questions import OpenQuestions
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.exclusions import blocks_text
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.stripes import remove_stripes
from nearhit.scans.source import ScanSource
from tests.scans.arcs import TIME, wide_scan
from tests.scans.making import write_exchange
from tests.scans.patterns import REFERENCES
from tests.scans.pixels import ACROSS, corrected
from tests.scans.screened import (
    COUNT,
    DARK,
    GAIN,
    OPEN,
    OWN_DARKS,
    TRUTH,
    WIDTH,
    assert_corrected,
    blocks_in_doubt,
    corrections_of,
    each,
    scan_with,
)

BLOCKS = {"block": np.s_[:, 8:14, 30:40], "corner": np.s_[:, :6, :7], "lines": np.s_[:, :, 30:34]}


@pytest.mark.parametrize("rim", ["round", "sharp"])
def test_saturated_air_is_no_gap(tmp_path, rim):
    rod = np.sqrt(np.maximum(22**2 - ACROSS**2, 0)) / 10 if rim == "round" else abs(ACROSS) < 21
    made = scan_with(5 * np.exp(-1.5 * rod) * np.ones_like(TRUTH), dtype="u4")
    made.frames, made.flats = np.minimum(made.frames, 65535).astype("u2"), made.flats.astype("u2")
    path = write_exchange(tmp_path / "s.h5", made)
    with pytest.raises(NearhitError, match="saturated"):
        corrections_of(path, bright_ratio=0.2)


def test_a_saturated_middle_of_the_beam_is_no_gap(tmp_path):
    profile = 3.7 * np.exp(-((ACROSS / 14) ** 2) / 2) * np.ones_like(TRUTH)
    made = scan_with(profile * np.exp(TRUTH), profile[:6], dtype="u4")
    made.frames, made.flats = (np.minimum(a, 65535).astype("u2") for a in (made.frames, made.flats))
    with pytest.raises(NearhitError, match="saturated"):
        corrections_of(write_exchange(tmp_path / "s.h5", made))


@pytest.mark.parametrize("kind, at", [("projection", 9), ("projection", 45), ("flat", 3)])
@pytest.mark.parametrize("beam", [1, 0.5])
def test_one_overexposed_frame_is_left_out_wherever_it_is(tmp_path, kind, at, beam):
    made = scan_with(beam, (beam,) * 6)
    (made.flats if kind == "flat" else made.frames)[at] = 65535
    left_out = corrections_of(write_exchange(tmp_path / "s.h5", made)).left_out
    assert [(frame.kind, frame.index) for frame in left_out] == each(kind, [at])


@pytest.mark.parametrize("dtype, value", [("u4", 2**32 - 1), ("i4", 2**30), ("f4", 1e10)])
def test_one_wild_pixel_costs_no_other_flat(tmp_path, dtype, value):
    made = scan_with(dtype=dtype)
    made.flats[2, 9, 30] = value
    assert corrections_of(write_exchange(tmp_path / "s.h5", made)).dropped("flat") in ([], [2])


def test_an_overflow_in_a_projection_hides_no_change_of_beam(tmp_path):
    made = scan_with(1 - 0.2 * TIME, dtype="u4")
    made.frames[20, 9, 30] = 2**32 - 1
    assert_corrected(write_exchange(tmp_path / "s.h5", made), tolerance=0.005)


@pytest.mark.parametrize("where", ["block", "corner"])
@pytest.mark.parametrize("reads", ["zero", "the dark"])
def test_a_block_that_died_after_the_flats_is_a_gap(tmp_path, where, reads):
    made = scan_with()
    made.frames[BLOCKS[where]] = 0 if reads == "zero" else scan_with(0.0).frames[BLOCKS[where]]
    path = write_exchange(tmp_path / "s.h5", made)
    wanted = np.zeros(TRUTH.shape, bool)
    wanted[BLOCKS[where]] = True
    options = {"start_row": 2, "flip": "both"}
    if (where, reads) == ("block", "the dark"):
        options["dead_blocks"] = blocks_text(blocks_in_doubt(path, **options))
    with open_scan(ScanSource(str(path), **options)) as opened:
        scan = instrument.corrected(opened)
        preparer = Preparer(scan.source, scan.references())
        missing = preparer.missing(scan.read_raw(0, 1)[0])
        assert scan.fingerprint() != opened.fingerprint()
    np.testing.assert_array_equal(missing[::-1, ::-1], wanted[0, 2:])


@pytest.mark.parametrize("holds", ["transmission", "attenuation"])
@pytest.mark.parametrize("value", [0, -1])
@pytest.mark.parametrize("where", ["block", "lines"])
def test_masked_gaps_in_corrected_frames_are_filled_like_nan(tmp_path, holds, value, where):
    found = []
    for mark in (value, np.nan):
        made = wide_scan(360)[0]
        made.frames = corrected(made, holds)
        made.frames[BLOCKS[where]] = mark
        path = write_exchange(tmp_path / f"{mark}.h5", made, without=REFERENCES)
        options = {"normalised": holds}
        if (holds, mark) == ("transmission", 0):
            options["dead_blocks"] = blocks_text(blocks_in_doubt(path, **options))
        with open_scan(ScanSource(str(path), **options)) as opened:
            scan = instrument.corrected(opened)
            preparer = Preparer(scan.source, scan.references())
            found.append(preparer.prepare(scan.read_raw(0, COUNT), 0)[0])
    assert (found[0] - found[1]).std() < 0.01


@pytest.mark.parametrize("shadow", [np.s_[:, 10:, 20:28], np.s_[:, 10:14]], ids=["pin", "plate"])
def test_an_opaque_part_that_keeps_its_place_is_no_gap(tmp_path, shadow):
    beam = np.ones(TRUTH.shape)
    beam[shadow] = 0
    assert (
        corrections_of(write_exchange(tmp_path / "s.h5", scan_with(beam)), dead_blocks="none")
        == Corrections()
    )


@pytest.mark.parametrize("noisy", [True, False])
@pytest.mark.parametrize("rows", [np.s_[6:16], np.s_[:]], ids=["short", "long"])
@pytest.mark.parametrize("density", [1.1, 1.5])
def test_a_dense_rod_on_the_axis_is_no_gap(tmp_path, noisy, rows, density):
    beam = np.ones(TRUTH.shape)
    beam[:, rows] = np.exp(-2 * density * np.sqrt(np.maximum(4**2 - (ACROSS + 0.5) ** 2, 0)))
    made = scan_with(beam)
    if not noisy:
        rod = np.where(beam < 1, beam, np.exp(-TRUTH))
        made.frames, made.darks = (
            np.rint(OPEN * GAIN * rod + DARK).astype("u2"),
            0 * made.darks + DARK,
        )
    assert corrections_of(write_exchange(tmp_path / "s.h5", made), **OWN_DARKS) == Corrections()


@pytest.mark.parametrize("large", [False, True])
@pytest.mark.parametrize("where", [np.s_[8:12, 30:34], np.s_[20:, 10:14]], ids=["inside", "edge"])
@pytest.mark.parametrize("when", [np.s_[40:], np.s_[86:], np.s_[:30], np.s_[35:60]], ids=str)
@pytest.mark.parametrize("reads", ["zero", "the dark"])
def test_a_block_that_dies_in_mid_scan_is_a_gap(tmp_path, monkeypatch, large, where, when, reads):
    if large:
        monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    made = scan_with()
    made.frames[when, *where] = 0 if reads == "zero" else scan_with(0.0).frames[when, *where]
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", made))
    assert corrections.dead == ((*where[0].indices(24)[:2], *where[1].indices(WIDTH)[:2]),)
    assert not (corrections.left_out or corrections.beam)


@pytest.mark.parametrize("reach", [2, 9, 20])
def test_an_opaque_bar_that_circles_the_axis_is_no_gap(tmp_path, reach):
    beam = np.ones(TRUTH.shape)
    beam[:, 6:16] = np.abs(ACROSS - reach * np.cos(2 * np.pi * TIME)[:, None, None]) > 2
    assert not corrections_of(write_exchange(tmp_path / "s.h5", scan_with(beam)), checks=False).dead


def test_air_that_is_stored_as_zero_is_no_gap(tmp_path):
    made = scan_with()
    made.frames = corrected(made, "attenuation") * (TRUTH > 0.05)
    path = write_exchange(tmp_path / "s.h5", made, without=REFERENCES)
    assert corrections_of(path, normalised="attenuation") == Corrections()


def test_corrections_that_were_stored_without_dead_blocks_still_decode():
    stored = b'{"left_out":[],"beam":[0.9],"gap_values":[],"notes":[],"dark_light":0.0}'
    assert msgspec.json.decode(stored, type=Corrections) == Corrections(beam=(0.9,))


@pytest.mark.parametrize("scale", [1, -100, 100])
def test_stripes_are_removed_from_a_smooth_rod_and_from_phase(scale):
    rod = np.sqrt(np.maximum(60**2 - (np.arange(128) - 64) ** 2, 0)) / 30
    clean = scale * np.random.default_rng(0).normal(rod, 0.005, (120, 1, 128)).astype("f4")
    striped = clean.copy()
    striped[..., 66] += 0.1 * scale
    remove_stripes("vo-all", striped)
    assert np.abs((striped - clean).mean(axis=0)).max() < 0.03 * abs(scale)


def test_a_dead_block_that_gives_the_counts_of_an_opaque_pin_is_asked_about(tmp_path):
    beam = np.ones(TRUTH.shape)
    beam[:, 10:, 20:28] = 0
    assert blocks_in_doubt(write_exchange(tmp_path / "s.h5", scan_with(beam))) == [(10, 24, 20, 28)]


@pytest.mark.parametrize("counter", [False, True])
@pytest.mark.parametrize("columns", [np.s_[21:28], np.s_[17:32]], ids=["pin", "disc"])
def test_a_sharp_opaque_part_on_the_axis_is_no_gap_once_the_user_says_so(
    tmp_path, counter, columns
):
    beam = np.ones(TRUTH.shape)
    beam[:, 8:14, columns] = 0
    made = scan_with(beam)
    if counter:
        made.frames[:, 8:14, columns] = made.darks[:] = 0
    path = write_exchange(tmp_path / "s.h5", made)
    assert blocks_in_doubt(path, **OWN_DARKS) == [(8, 14, columns.start, columns.stop)]
    assert corrections_of(path, dead_blocks="none", **OWN_DARKS) == Corrections()


def test_a_dead_block_on_the_bottom_edge_beside_the_axis_is_asked_about(tmp_path):
    beam = np.ones(TRUTH.shape)
    beam[:, 16:, 30:38] = 0
    assert blocks_in_doubt(write_exchange(tmp_path / "s.h5", scan_with(beam))) == [(16, 24, 30, 38)]


@pytest.mark.parametrize("dtype", ["u4", "f4"])
def test_a_mark_in_the_flats_need_not_fit_the_projections_type(tmp_path, dtype):
    made = scan_with()
    made.flats = made.flats.astype(dtype)
    made.flats[:, 5, 30] = 2**32 - 1
    assert_corrected(write_exchange(tmp_path / "s.h5", made))


@pytest.mark.parametrize("holds", ["transmission", "attenuation"])
@pytest.mark.parametrize("value", [0, -1])
def test_a_block_that_is_masked_from_mid_scan_on_is_a_gap(tmp_path, holds, value):
    made = wide_scan(360)[0]
    made.frames = corrected(made, holds)
    made.frames[50:, 8:12, 30:34] = value
    path = write_exchange(tmp_path / "s.h5", made, without=REFERENCES)
    assert corrections_of(path, normalised=holds).dead == ((8, 12, 30, 34),)


@pytest.mark.parametrize("kind", ["flats", "darks"])
def test_a_zinger_in_one_flat_or_dark_stays_out_of_the_mean(tmp_path, kind):
    made, found = scan_with(), []
    for name in ("clean.h5", "hit.h5"):
        with open_scan(ScanSource(str(write_exchange(tmp_path / name, made)))) as scan:
            found.append(scan.references().frame(scan.references().response))
        getattr(made, kind)[2, [3, 9, 20], [40, 12, 25]] += 9000
    np.testing.assert_allclose(found[1], found[0], rtol=0.01)


def response_of(path, made):
    with open_scan(ScanSource(str(write_exchange(path, made)))) as scan:
        references = instrument.corrected(scan).references()
        return references.frame(references.response)


@pytest.mark.parametrize("count", [1, 2, 3])
@pytest.mark.parametrize("added", [9000, 40_000])
def test_a_wide_zinger_stays_out_of_few_flats(tmp_path, count, added):
    made = scan_with(flats=[1] * count)
    clean = response_of(tmp_path / "clean.h5", made)
    made.flats[0, 8:10, 12:14] += added
    np.testing.assert_allclose(response_of(tmp_path / "hit.h5", made), clean, rtol=0.04)


def test_a_pixel_that_drops_out_of_one_of_two_flats_makes_no_zinger_of_the_other(tmp_path):
    made = scan_with(flats=[1, 1])
    made.flats[0, 8, 12] //= 2
    assert response_of(tmp_path / "s.h5", made)[8, 12] > 0.7 * made.flats[1, 8, 12]


@pytest.mark.parametrize("glare", [0, 0.02])
def test_the_light_between_narrow_slits_marks_no_gap(tmp_path, glare):
    beam = np.full(TRUTH.shape, 0.1 * glare)
    beam[:, :6] = 0.1
    made = scan_with(beam, beam[:6])
    made.flats[:, 2, 5] = made.flats[0, 2, 5]  # as some do by chance
    assert not corrections_of(write_exchange(tmp_path / "s.h5", made)).gap_values
    made.frames[:, 1:3, 30] = 60_000
    assert corrections_of(write_exchange(tmp_path / "gap.h5", made)).gap_values == (60_000,)


@pytest.mark.parametrize("reach", [1.2, 2, 3])
def test_an_opaque_edge_that_uncovers_a_line_of_pixels_is_no_seam(tmp_path, reach):
    beam = np.ones(TRUTH.shape)
    beam[:, 6:16] = np.abs(ACROSS - reach * np.cos(2 * np.pi * TIME)[:, None, None]) > 2
    assert corrections_of(write_exchange(tmp_path / "s.h5", scan_with(beam))) == Corrections()


@pytest.mark.parametrize("when", [np.s_[:], np.s_[40:]], ids=str)
@pytest.mark.parametrize("without", [(), ("data_dark",)])
def test_a_dead_block_may_read_more_than_the_darks(tmp_path, when, without):
    made = scan_with()
    made.frames[when, 8:14, 30:36] = scan_with(0.0).frames[when, 8:14, 30:36] + 15
    path = write_exchange(tmp_path / "s.h5", made, without=without)
    options = {"dark_path": "none" if without else None}
    is_always = when == np.s_[:]
    found = blocks_in_doubt(path, **options) if is_always else corrections_of(path, **options).dead
    assert list(found) == [(8, 14, 30, 36)]


def test_a_large_block_that_is_out_for_a_while_costs_only_those_frames(tmp_path):
    made = scan_with()
    made.frames[40:50, 12:, 24:] = 0
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", made))
    assert (corrections.dropped("projection"), corrections.dead) == (list(range(40, 50)), ())


def test_a_wide_block_on_the_axis_that_is_briefly_out_costs_only_those_frames(tmp_path):
    """As a gap, it would hide a part of the sample from every view, and stop the run."""
    for first in range(40, 46):
        made = scan_with()
        made.frames[first : first + 4, 7:15, 19:29] = DARK
        corrections = corrections_of(write_exchange(tmp_path / f"{first}.h5", made))
        assert (corrections.dropped("projection"), corrections.dead) == (
            list(range(first, first + 4)),
            (),
        )


@pytest.mark.parametrize("reach", [0, 0.6, 1.6, 3])
def test_a_tall_opaque_rod_on_a_photon_counter_is_left_alone(tmp_path, reach):
    rod = np.abs(ACROSS - reach * np.cos(2 * np.pi * TIME)[:, None, None]) > 8.2
    made = scan_with()
    made.frames, made.flats, made.darks = (
        (made.frames - DARK) * rod,
        made.flats - DARK,
        0 * made.darks,
    )
    path = write_exchange(tmp_path / "s.h5", made)
    assert corrections_of(path, dead_blocks=None if reach else "none", **OWN_DARKS) == Corrections()


def test_a_round_part_that_goes_dark_in_mid_scan_is_a_gap(tmp_path):
    made, speck = scan_with(), np.hypot(*np.ogrid[-10:14, -36:12]) < 3.5
    made.frames[60:, speck] = DARK
    found = np.zeros(speck.shape, bool)
    for top, bottom, left, right in corrections_of(write_exchange(tmp_path / "s.h5", made)).dead:
        found[top:bottom, left:right] = True
    np.testing.assert_array_equal(found, speck)


@pytest.mark.parametrize(
    "where", [np.s_[45:, 10:12], np.s_[::4, 8:16, 10:18]], ids=["rows", "blinks"]
)
def test_pixels_that_go_dark_in_some_frames_are_not_solved_as_sample(tmp_path, where):
    made = scan_with()
    made.frames[where] = DARK
    with suppress(NearhitError):
        assert corrections_of(write_exchange(tmp_path / "s.h5", made)) != Corrections()


@pytest.mark.parametrize("where", [np.s_[:, :, 30:33], np.s_[:, 8:14, 30:36]], ids=str)
@pytest.mark.parametrize("counter", [False, True])
@pytest.mark.parametrize("share", [0.03, 0.06])
def test_dead_pixels_beside_a_faint_sample_are_no_opaque_part(tmp_path, where, counter, share):
    made = scan_with(np.exp((1 - share) * TRUTH))
    if counter:
        made.frames, made.flats, made.darks = made.frames - DARK, made.flats - DARK, 0 * made.darks
    made.frames[where] = 0
    path = write_exchange(tmp_path / "s.h5", made, without=() if counter else ("data_dark",))
    assert blocks_in_doubt(path, dark_path="exchange/data_dark" if counter else "none")


@pytest.mark.parametrize("passes", [2, 3, 5])
def test_an_opaque_ball_that_jumps_between_interlaced_passes_is_no_gap(tmp_path, passes):
    taken = np.argsort(np.arange(COUNT) % passes, kind="stable")
    across = 12 * np.cos(np.pi * taken / COUNT)[:, None, None]
    made = scan_with(np.exp(TRUTH) * (np.hypot(ACROSS - across, np.ogrid[-12:12][:, None]) > 6))
    made.degrees = 180 * taken / COUNT
    assert corrections_of(write_exchange(tmp_path / "s.h5", made)) == Corrections()


def test_the_rim_of_an_opaque_rod_is_no_dead_line(tmp_path):
    made, rod = scan_with(), np.ones(TRUTH.shape[1:], bool)
    rod[:, 21:28] = rod[:20, 20:29] = False
    made.frames, made.flats = (made.frames - DARK) * rod, made.flats - DARK
    made.darks[:] = 0
    assert corrections_of(write_exchange(tmp_path / "s.h5", made), **OWN_DARKS) == Corrections()


def test_a_told_block_leaves_the_question_about_others_open(tmp_path):
    beam = np.ones(TRUTH.shape)
    beam[:, 8:14, 21:28] = beam[:, 8:14, 34:40] = 0
    path = write_exchange(tmp_path / "s.h5", scan_with(beam))
    with pytest.raises(OpenQuestions) as stop:
        corrections_of(path, dead_blocks="34:40,8:14")
    answers = [answer.options["dead_blocks"] for answer in stop.value.questions[0].answers]
    assert answers == ["34:40,8:14 21:28,8:14", "34:40,8:14 none"]
    for answer, masked in zip(answers, (78, 36), strict=True):
        assert not corrections_of(path, dead_blocks=answer).dead
        with open_scan(ScanSource(str(path), dead_blocks=answer)) as scan:
            assert scan.masked_pixels().sum() == masked


@pytest.mark.parametrize("rows, columns", [(2, 2), (2, 4), (3, 3), (4, 4), (4, 8), (12, 3)])
def test_a_small_dead_block_is_filled_or_asked_about(tmp_path, rows, columns):
    beam = np.ones(TRUTH.shape)
    beam[:, 8 : 8 + rows, 30 : 30 + columns] = 0
    with suppress(OpenQuestions):
        assert corrections_of(write_exchange(tmp_path / "s.h5", scan_with(beam))).dead


@pytest.mark.parametrize("count", [2, 3])
def test_spots_in_every_frame_stay_out_of_few_flats_and_darks(tmp_path, count):
    made, rng = scan_with(flats=[1] * count, darks=[0] * count), np.random.default_rng(0)
    clean = response_of(tmp_path / "clean.h5", made)
    for at, frame in enumerate((*made.frames, *made.flats, *made.darks)):
        top = 8 * (at % 3)
        for row, column in rng.integers((top, 0), (top + 5, 45), size=(2, 2)):
            frame[row : row + 3, column : column + 3] += 9000
    made.flats[-2:, 20:23, 4:7] += 9000  # which outvotes any third
    np.testing.assert_allclose(response_of(tmp_path / "hit.h5", made), clean, rtol=0.1)
