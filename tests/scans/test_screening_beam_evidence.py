"""A beam is corrected where no sample explains the change, and whichever projections are chosen."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import bar_scans, plain_scans, varied_scans
from nearhit.checks.screening import screen as screening
from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections
from tests.scans.arcs import (
    TIME,
    assert_asks,
    errors,
    for_a_job,
    offset_once_asked,
    wide_scan,
)
from tests.scans.beams import COURSES, IN_AIR, WIDE_AIR, plate
from tests.scans.making import write_exchange
from tests.scans.screened import COUNT, TRUTH, WIDTH, corrections_of, scan_with, write_keyed


def write_lit(path, scan, beam):
    data = np.rint((scan.data - 100.0) * beam[:, None, None] + 100).astype("u2")
    varied_scans.VariedScan(**vars(scan) | {"data": data}).write(path)
    return path


@pytest.mark.parametrize("seed", [*range(60), 3586])
def test_an_edge_that_sweeps_over_the_air_is_no_beam(tmp_path, seed):
    bar_scans.make(seed).write(tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") == Corrections()


@pytest.mark.parametrize(
    "kind, seed",
    [(varied_scans, 1135), (varied_scans, 3016), (plain_scans, 1115), (plain_scans, 5130)],
)
def test_a_bright_fringe_is_no_beam(tmp_path, kind, seed):
    kind.make(seed).write(tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") == Corrections()


@pytest.mark.parametrize("seed", range(7000, 7012))
def test_an_edge_in_an_interlaced_scan_is_no_beam(tmp_path, seed):
    scan = bar_scans.make(seed)
    golden = np.argsort(np.argsort(np.arange(len(scan.data)) * 0.381966 % 1))
    order = np.argsort(scan.degrees)[golden]
    replace(scan, data=scan.data[order], degrees=scan.degrees[order]).write(tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") == Corrections()


@pytest.mark.parametrize("seed", [7009, 7030])
def test_an_edge_between_coarse_views_is_no_beam(tmp_path, seed):
    scan = bar_scans.make(seed)
    few = np.argsort(scan.degrees)[:: len(scan.data) // 30]
    replace(scan, data=scan.data[few], degrees=scan.degrees[few]).write(tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") == Corrections()


@pytest.mark.parametrize("dated", [True, False])
@pytest.mark.parametrize("flats_before", [0, 6])
def test_a_light_plate_under_a_stronger_beam_is_no_air(tmp_path, dated, flats_before):
    beam = 1 + 0.1 * (TIME if flats_before else 1 - TIME)
    made, path = scan_with(beam[:, None, None] * IN_AIR * 0.94), tmp_path / "s.h5"
    path = write_keyed(path, made, flats_before) if dated else write_exchange(path, made)
    assert not corrections_of(path).beam
    assert_asks(path)


@pytest.mark.parametrize("refill", [0.02, 0.03])
def test_a_small_refill_makes_no_plate_air(tmp_path, refill):
    beam = 1 + 0.09 * (1 - TIME) - refill * (TIME < 0.26)
    made = scan_with(beam[:, None, None] * IN_AIR * 0.94)
    assert_asks(write_keyed(tmp_path / "s.nx", made, 0))


@pytest.mark.parametrize("dated", [True, False])
@pytest.mark.parametrize("other", [0.96, 1.04, 1.12, 2])
@pytest.mark.parametrize("first", [True, False])
def test_the_air_shows_which_flats_had_the_scans_beam(tmp_path, dated, other, first):
    flats = np.repeat([other, 1] if first else [1, other], 4)
    made, path = scan_with(IN_AIR, flats), tmp_path / "s.h5"
    path = write_keyed(path, made, 4) if dated else write_exchange(path, made)
    corrections = corrections_of(path)
    assert (corrections.dropped("flat"), corrections.beam) == (
        np.flatnonzero(flats != 1).tolist(),
        (),
    )


def test_a_thin_window_is_no_beam(tmp_path):
    window = plate(360, 0, 0.9, 0.008)[:, None, None]
    assert (
        corrections_of(write_exchange(tmp_path / "s.h5", scan_with(IN_AIR / np.exp(window))))
        == Corrections()
    )


@pytest.mark.parametrize("course", COURSES)
def test_air_gives_a_beam_that_ends_where_it_began(tmp_path, course):
    path = write_exchange(tmp_path / "s.h5", scan_with(COURSES[course][:, None, None] * WIDE_AIR))
    np.testing.assert_allclose(corrections_of(path).beam, COURSES[course], atol=0.003)
    assert corrections_of(path, beam="steady") == Corrections()


def test_a_flicker_beside_a_sweeping_edge_is_asked_about(tmp_path):
    scan = bar_scans.make(1010)
    beam = np.random.default_rng(0).normal(1, 0.02, len(scan.data))
    path = write_lit(tmp_path / "s.h5", scan, beam)
    assert_asks(path)
    assert for_a_job(path, beam="steady") == corrections_of(path) == Corrections()


def test_two_plates_on_a_short_arc_are_no_beam(tmp_path):
    for starts in np.random.default_rng(0).uniform(0, 180, (40, 2)):
        base = plate(100, starts[0], 0.72) + plate(100, starts[1], 0.6)
        assert (
            corrections_of(write_exchange(tmp_path / "s.h5", wide_scan(100, base=base)[0]))
            == Corrections()
        )


@pytest.mark.parametrize("large", [False, True])
@pytest.mark.parametrize("flats", ["before", "both", "both, dated"])
@pytest.mark.parametrize("start, end", [(45, 90), (0, 45), (30, 60), (80, 88)])
def test_a_range_gets_the_whole_scans_beam(tmp_path, monkeypatch, large, flats, start, end):
    if large:
        monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    beam, lit = 1 - 0.1 * TIME, np.repeat([1, 1 if flats == "before" else 0.9], 4)
    (made, truth), path = wide_scan(720, beam, lit), tmp_path / "s.h5"
    path = write_keyed(path, made, 4) if flats == "both, dated" else write_exchange(path, made)
    options = {"start_proj": start, "end_proj": end}
    if flats == "before":  # the sample may have thickened since
        assert_asks(path, **options)
        options["beam"] = "changing"
    assert np.abs(errors(path, truth, **options)).max() < 0.006


@pytest.mark.parametrize("passed", [0, 0.5, 0.8])
@pytest.mark.parametrize("bad, chosen", [(np.s_[:20], (20, 90)), (np.s_[70:], (0, 70))])
def test_bad_frames_that_the_user_cut_off_change_nothing(tmp_path, passed, bad, chosen):
    beam = np.ones(COUNT)
    beam[bad] = passed
    path = write_exchange(tmp_path / "s.h5", wide_scan(360, beam)[0])
    assert corrections_of(path, start_proj=chosen[0], end_proj=chosen[1]) == Corrections()


def test_a_slight_fall_beside_a_little_noisy_air_is_asked_about(tmp_path):
    scan = bar_scans.make(1099)
    assert_asks(write_lit(tmp_path / "s.h5", scan, np.linspace(1, 0.98, len(scan.data))))


@pytest.mark.parametrize("course", ["flicker", "sag", "waves"])
def test_a_beam_that_ends_where_it_began_is_followed_without_air(tmp_path, course):
    made, truth = wide_scan(180, COURSES[course])
    assert offset_once_asked(write_exchange(tmp_path / "s.h5", made), truth) < 0.01


@pytest.mark.parametrize("beam", [1.005, 1.01, 1.02, 1.03, 1.028 - 0.012 * TIME])
def test_a_beam_that_is_slightly_brighter_than_the_flats_is_followed(tmp_path, beam):
    made = scan_with((beam + 0 * TIME)[:, None, None] * np.exp(TRUTH * (np.arange(WIDTH) < 24)))
    found = corrections_of(write_exchange(tmp_path / "s.h5", made)).beam
    np.testing.assert_allclose(found or 1, beam, atol=0.001)


@pytest.mark.parametrize("seed", [20388, 21156])
def test_a_noisy_bar_on_an_arc_is_not_taken_for_the_beam_unasked(tmp_path, seed):
    bar_scans.make(seed).write(tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") == Corrections()


def test_a_cups_broad_fringe_is_no_beam(tmp_path):
    plain_scans.make(20899).write(tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") == Corrections()


@pytest.mark.parametrize(
    "arc, tilt, course",
    [
        *((*geometry, TIME) for geometry in [(180, 0), (360, 0), (360, 2)]),
        (360, 0, np.sin(np.pi * TIME) ** 2),
    ],
)
def test_a_change_behind_a_wide_body_with_little_tilt_is_asked_about(tmp_path, arc, tilt, course):
    across = np.arange(WIDTH) - WIDTH / 2 + 0.5 - 9 * np.sin(np.radians(arc * TIME))[:, None]
    body = 0.01 * np.sqrt(50**2 - across[:, None] ** 2)
    made, steady = (scan_with(np.exp(TRUTH - body - f * course[:, None, None])) for f in (0.04, 0))
    made.degrees = steady.degrees = arc * TIME
    assert for_a_job(write_exchange(tmp_path / "steady.h5", steady), tilt) == Corrections()
    assert_asks(path := write_exchange(tmp_path / "s.h5", made), tilt=tilt)
    assert for_a_job(path, tilt, beam="steady") == Corrections()
    assert for_a_job(path, tilt, beam="changing").level_views
    unchecked = for_a_job(path, tilt, checks=False)
    assert not unchecked.level_views and "--beam changing" in unchecked.notes[0]


@pytest.mark.parametrize("lean", [0.008 * TIME, 0.008 + 0 * TIME], ids=["growing", "constant"])
def test_a_beam_that_leans_is_no_stronger(tmp_path, lean):
    beam = 1 + lean[:, None, None] * np.linspace(-1, 1, TRUTH.shape[1])[:, None]
    made = scan_with(beam * np.exp(TRUTH * (1 - 0.1 * (abs(np.arange(WIDTH) - 24) < 8))))
    assert corrections_of(write_exchange(tmp_path / "s.h5", made)).beam == ()


@pytest.mark.parametrize("share", [0, 0.5])
def test_a_decay_that_the_monitor_misses_is_asked_about(tmp_path, share):
    made, _ = wide_scan(360, 1 - 0.1 * TIME)
    readings = np.r_[np.ones(12), 1 - 0.1 * share * TIME] + 1e-3 * np.sin(np.arange(12 + COUNT))
    assert_asks(write_keyed(tmp_path / "s.nx", made, control__data=readings))


@pytest.mark.parametrize("dated", [True, False])
def test_unlike_groups_of_flats_around_steady_covered_views_are_asked_about(tmp_path, dated):
    made, path = wide_scan(360, flats=np.repeat([1, 1.05], 3))[0], tmp_path / "s.h5"
    path = write_keyed(path, made, 3) if dated else write_exchange(path, made)
    with pytest.raises(NearhitError, match=r"groups of flats .* differ by 4.9%.*--flat-file-name"):
        for_a_job(path)
    assert for_a_job(path, beam="steady") == Corrections()


OFF = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the air's level is off")


@pytest.mark.parametrize("seed", [202, 233, pytest.param(241, marks=OFF)])
def test_a_decay_beside_a_faint_sample_in_noisy_air_gets_its_true_level(tmp_path, seed):
    scan = plain_scans.make(seed)
    beam = np.linspace(1, 0.9, len(scan.data))
    found = for_a_job(write_lit(tmp_path / "s.h5", scan, beam), scan.tilt).beam
    assert abs(np.log(found / beam).mean()) < 0.02 * scan.attenuation().mean()


def test_air_whose_level_the_other_pixels_contradict_is_asked_about(tmp_path):
    """Its patches are 3.4% of the sample's attenuation off."""
    scan = plain_scans.make(236)
    path = write_lit(tmp_path / "s.h5", scan, np.linspace(1, 0.9, len(scan.data)))
    with pytest.raises(NearhitError, match=r"two measures of its air.*--air.*--beam changing"):
        for_a_job(path, scan.tilt)
    assert for_a_job(path, scan.tilt, beam="changing").beam


@pytest.mark.parametrize("beam", [0.92, 0.96, 0.98])
def test_a_steadily_weaker_beam_is_asked_about(tmp_path, beam):
    path = write_exchange(tmp_path / "s.h5", scan_with(beam * WIDE_AIR))
    with pytest.raises(NearhitError, match=r"darker than the flats.*--beam steady.*--air X0:X1"):
        for_a_job(path)
    assert for_a_job(path, beam="steady") == Corrections()
    np.testing.assert_allclose(for_a_job(path, air="0:4", beam="changing").beam, beam, atol=0.002)
