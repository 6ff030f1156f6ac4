"""Parts of the detector that are wrong in only some frames are filled, or those frames left out."""

import hdf5plugin
import numpy as np
import pytest

from benchmarks import bar_scans, varied_scans
from nearhit.checks.screening import screen as screening
from nearhit.checks.screening import sweep
from nearhit.errors import NearhitError
from nearhit.lamino.simulation import projector
from nearhit.scans import scan as scans
from nearhit.scans.corrections import Corrections
from tests.scans.arcs import TIME, wide_scan
from tests.scans.making import Made, write_exchange
from tests.scans.patterns import REFERENCES
from tests.scans.pixels import ACROSS, corrected
from tests.scans.screened import (
    COUNT,
    DARK,
    HEIGHT,
    TRUTH,
    WIDTH,
    blocks_in_doubt,
    corrections_of,
    scan_with,
)

WHERE = {"rows": np.s_[10:12, :], "column": np.s_[:, 30:31], "block": np.s_[8:16, 10:18]}
WHEN = {"late": np.s_[45:], "early": np.s_[1:20], "blinks": np.s_[1::4], "brief": np.s_[31:35]}
FAULTS = {
    "dark": lambda now, before: DARK,
    "saturated": lambda now, before: 65535,
    "bright": lambda now, before: now * 1.4,
    "dim": lambda now, before: now * 0.7,
    "frozen": lambda now, before: before,
}


def spoil(frames, when, where, fault):
    """Returns the marks of the pixels that it changed."""
    marks = np.zeros(frames.shape, bool)
    marks[when, *where] = True
    for at in np.arange(len(frames))[when]:
        frames[at][where] = FAULTS[fault](frames[at][where], frames[at - 1][where])
    return marks


def assert_only_these_are_given_up(marks, corrections):
    pixels = np.zeros(marks.shape[1:], bool)
    for top, bottom, left, right in corrections.dead:
        pixels[top:bottom, left:right] = True
    views = np.isin(np.arange(len(marks)), corrections.dropped("projection"))
    assert not marks[~views][:, ~pixels].any()
    assert not (pixels & ~marks.any(axis=0)).any()
    assert not (views & ~marks.any(axis=(1, 2))).any()
    assert not corrections.beam


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("where", WHERE)
@pytest.mark.parametrize("when", WHEN)
def test_a_part_that_fails_in_some_frames_is_given_up(tmp_path, fault, where, when):
    made = scan_with()
    marks = spoil(made.frames, WHEN[when], WHERE[where], fault)
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", made))
    if not corrections.gap_values:
        assert_only_these_are_given_up(marks, corrections)
    else:
        assert (fault, corrections.gap_values) == ("saturated", (65535,))


STORAGES = {
    "plain": {},
    "frames": {"chunks": (1, HEIGHT, WIDTH), **hdf5plugin.Bitshuffle()},
    "tiles": {"chunks": (6, 2, WIDTH), "compression": "gzip"},
}


@pytest.mark.parametrize("storage", STORAGES)
@pytest.mark.parametrize("fault, when", [("dark", np.s_[33:34]), ("frozen", np.s_[33:40])])
def test_a_brief_outage_is_found_in_a_large_scan(tmp_path, monkeypatch, storage, fault, when):
    monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    monkeypatch.setattr(scans, "LARGE_SCAN", 0)
    monkeypatch.setattr(sweep, "BATCH_BYTES", 0)
    monkeypatch.setattr(sweep, "_MOST_BYTES", 0)
    made = scan_with()
    marks = spoil(made.frames, when, np.s_[13:21, 36:44], fault)
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", made, **STORAGES[storage]))
    assert_only_these_are_given_up(marks, corrections)


@pytest.mark.parametrize("holds", ["transmission", "attenuation"])
@pytest.mark.parametrize("fault", ["dark", "frozen"])
def test_corrected_frames_have_outages_too(tmp_path, holds, fault):
    made = wide_scan(360)[0]
    marks = spoil(made.frames, WHEN["blinks"], WHERE["rows"], fault)
    made.frames = corrected(Made(made.frames + 1, *[None] * 4), holds)
    path = write_exchange(tmp_path / "s.h5", made, without=REFERENCES)
    assert_only_these_are_given_up(marks, corrections_of(path, normalised=holds))


def test_repeated_frames_are_left_out_or_stop_the_run(tmp_path):
    made = scan_with()
    made.frames[21:30] = made.frames[20]
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", made))
    assert corrections.dropped("projection") == list(range(21, 30))
    made.frames[21:] = made.frames[20]
    with pytest.raises(NearhitError, match=r"projections 21 to 89 .* frozen.*--end-proj"):
        corrections_of(path := write_exchange(tmp_path / "s.h5", made))
    assert corrections_of(path, end_proj=21) == Corrections()


@pytest.mark.parametrize("seed", [1, 7, 8, 15])
def test_rows_that_go_dark_are_found_in_any_order_of_angles(tmp_path, seed):
    scan = varied_scans.make(seed)
    marks = spoil(scan.data, np.s_[len(scan.data) // 2 :], WHERE["rows"], "dark")
    scan.write(tmp_path / "s.h5")
    assert_only_these_are_given_up(marks, corrections_of(tmp_path / "s.h5"))


@pytest.mark.parametrize("seed", [33, 114, 164, 178, 228, 246, 339, 342, 433])
def test_a_face_that_lines_up_with_the_beam_is_no_outage(tmp_path, seed):
    bar_scans.make(seed).write(tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") == Corrections()


@pytest.mark.parametrize("reach", [3, 20, 60])
@pytest.mark.parametrize("half_width", [0.5, 1, 2])
def test_an_opaque_wire_is_no_outage(tmp_path, reach, half_width):
    beam = np.ones(TRUTH.shape)
    across = reach * np.cos(2 * np.pi * TIME + 0.3)[:, None, None]
    beam[:, 6:16] = np.abs(ACROSS - across) > half_width
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", scan_with(beam)), checks=False)
    assert not (corrections.dead or corrections.left_out)


@pytest.mark.parametrize("photons", [0.3, 3])
def test_few_counts_that_repeat_by_chance_are_no_outage(tmp_path, photons):
    rng = np.random.default_rng(0)
    frames, flats = rng.poisson(photons * np.exp(-TRUTH)), rng.poisson(photons, TRUTH.shape)
    made = Made(frames.astype("u2"), flats.astype("u2"), 0 * flats[:2], TIME * 356, None)
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", made), checks=False)
    assert len(frames) == COUNT
    assert not any("frozen" in line or "some views" in line for line in corrections.describe())


@pytest.mark.parametrize("when", [np.s_[30:37], np.s_[:9], np.s_[80:]], ids=str)
@pytest.mark.parametrize("depth", [1, 5])
@pytest.mark.parametrize("sample", ["in air", "wide"])
def test_a_small_soft_obstruction_is_left_out(tmp_path, when, depth, sample):
    beam = np.ones(TRUTH.shape)
    beam[when] = np.exp(-depth * np.exp(-((np.hypot(*np.ogrid[-7:17, -36:12]) / 4) ** 4)))
    truth = TRUTH if sample == "in air" else wide_scan(360)[1]
    corrections = corrections_of(
        write_exchange(tmp_path / "s.h5", scan_with(beam * np.exp(TRUTH - truth)))
    )
    assert (corrections.dropped("projection"), corrections.beam) == (list(range(COUNT)[when]), ())


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("pattern", [0, 0.01])
def test_the_still_parts_of_a_scan_without_noise_are_not_frozen(tmp_path, seed, pattern):
    rng = np.random.default_rng(seed)
    rod = projector.shapes(projector.Kind.CYLINDER, [0] * 3, [42, 42, 99], 0.004)
    centres = rng.uniform(-1, 1, (320, 3)) * [29, 29, 14]
    sample = np.concatenate([rod, projector.shapes(projector.Kind.ELLIPSOID, centres, 2.5, 0.01)])
    degrees = np.arange(120) * 3.0
    frames = projector.project(sample, np.radians(degrees), 0, 16, 96, 48)
    frames += pattern * rng.random(frames.shape[1:], "f4")
    path = write_exchange(
        tmp_path / "s.h5", Made(frames, None, None, degrees, None), without=REFERENCES
    )
    assert corrections_of(path, normalised="attenuation") == Corrections()


SEVERAL = {
    "a line that spreads": [np.s_[40:, 10], np.s_[70:, 11:13]],
    "a line that doubles": [np.s_[30:, 10], np.s_[84:, 11]],
    "two heights": [np.s_[20:23, 10:12], np.s_[60:62, 10:15]],
    "one that darkens the frame": [np.s_[20:60, 10:13], np.s_[70:72, 10:14]],
    "lost packets": [np.s_[5 + 7 * at, 3 + 5 * at % 17 : 5 + 5 * at % 17] for at in range(12)],
    "the first frame": [np.s_[0, 10:12]],
    "the last frames": [np.s_[-2:, 8:12, 10:18]],
    "half rows": [np.s_[40:42, 10:13, :24]],
    "a row all along": [np.s_[:, 10]],
    "two rows all along": [np.s_[:, 10:12]],
    "part of a row all along": [np.s_[:, 10, 5:30]],
    "part of a column all along": [np.s_[:, 4:20, 33]],
}


@pytest.mark.parametrize("case", SEVERAL)
@pytest.mark.parametrize("noisy", [False, True])
def test_dark_lines_are_found_wherever_and_whenever_they_are(tmp_path, case, noisy):
    made, marks = scan_with(), np.zeros(TRUTH.shape, bool)
    for part in SEVERAL[case]:
        marks[part] = True
    made.frames[marks] = scan_with(0.0).frames[marks] if noisy else DARK
    path = write_exchange(tmp_path / "s.h5", made)
    may_be_a_foil = noisy and case.endswith("all along")
    corrections = corrections_of(path, checks=not may_be_a_foil)
    if may_be_a_foil:
        assert tuple(blocks_in_doubt(path)) == corrections.dead
    if not corrections.gap_values:
        assert_only_these_are_given_up(marks, corrections)
    else:
        assert corrections.gap_values == (DARK,) and marks.all(axis=(0, 2)).any()


def test_an_outage_beside_a_gap_is_found(tmp_path):
    made = scan_with()
    made.frames[:, :, 28:30] = made.flats[:, :, 28:30] = 0
    marks = spoil(made.frames, WHEN["blinks"], np.s_[8:16, 30:36], "dark")
    assert_only_these_are_given_up(marks, corrections_of(write_exchange(tmp_path / "s.h5", made)))


def test_an_obstruction_is_found_beside_an_outage(tmp_path):
    beam = np.ones(TRUTH.shape)
    beam[30:37] = np.exp(-3 * np.exp(-((np.hypot(*np.ogrid[-7:17, -36:12]) / 4) ** 4)))
    made = scan_with(beam)
    made.frames[60:, :, 5] = DARK
    corrections = corrections_of(write_exchange(tmp_path / "s.h5", made))
    assert (corrections.dropped("projection"), corrections.dead) == (
        list(range(30, 37)),
        ((0, 24, 5, 6),),
    )


@pytest.mark.parametrize("shadow", [np.s_[:, 10:12], np.s_[:, 4:20, 24]], ids=["foil", "wire"])
def test_a_thin_dense_part_that_keeps_its_place_is_no_gap(tmp_path, shadow):
    beam = np.ones(TRUTH.shape)
    beam[shadow] = 0.012 if len(shadow) == 2 else 0
    path = write_exchange(tmp_path / "s.h5", scan_with(beam))
    assert corrections_of(path, dead_blocks=None if len(shadow) == 2 else "none") == Corrections()


FREEZES = {
    "overlapping": [(np.s_[20:26], np.s_[4:16, 8:28]), (np.s_[60:66], np.s_[4:16, 16:36])],
    "all along": [(np.s_[1:], np.s_[8:16, 8:16])],
    "torn": [(np.s_[at : at + 1], np.s_[5 + at % 13 :, :]) for at in range(5, 90, 7)],
}


@pytest.mark.parametrize("case", FREEZES)
def test_freezes_that_overlap_or_never_end_are_found(tmp_path, case):
    made = scan_with()
    marks = np.any([spoil(made.frames, *part, "frozen") for part in FREEZES[case]], axis=0)
    assert_only_these_are_given_up(marks, corrections_of(write_exchange(tmp_path / "s.h5", made)))


def test_frames_that_are_stored_twice_with_their_angles_are_not_frozen(tmp_path):
    made = scan_with()
    made.frames, made.degrees = np.repeat(made.frames, 2, axis=0), np.repeat(made.degrees, 2)
    assert corrections_of(write_exchange(tmp_path / "s.h5", made)) == Corrections()


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="a plate that lines up with the beam is as brief and sharp",
)
def test_a_change_of_gain_in_one_view_is_found(tmp_path):
    made = scan_with()
    marks = spoil(made.frames, np.s_[31:32], WHERE["block"], "dim")
    assert_only_these_are_given_up(marks, corrections_of(write_exchange(tmp_path / "s.h5", made)))
