"""Phase and complex waves are unwrapped, levelled and given their sign."""

import numpy as np
import pytest

from benchmarks import phase_scans
from benchmarks.phase_scans import in_ellipse, waves, with_planes
from nearhit import NearhitError
from nearhit.checks.summary import summarise
from nearhit.lamino.simulation.projector import Kind, project, shapes
from nearhit.questions import OpenQuestions
from nearhit.scans import open_scan
from nearhit.scans.prepare import phase_frames
from nearhit.scans.prepare.phase_frames import unwrapped
from nearhit.scans.source import ScanSource
from tests.scans.phases import DEGREES, FITS, WIDE, lags, prepared, wrapped


def noisy(table, tilt):
    lines = project(table, np.radians(DEGREES), np.radians(tilt), 64, 96, 48.0)
    return lines + np.random.default_rng(0).normal(0, 0.02, lines.shape).astype("f4")


FORMS = {
    "clean": lambda p: p,
    "negated": lambda p: -p,
    "planes": with_planes,
    "wrapped": wrapped,
    "wrapped from 0": lambda p: wrapped(p) % (2 * np.pi),
    "complex": waves,
    "conjugate, in doubles": lambda p: waves(p).conj().astype("c16"),
}


@pytest.mark.parametrize("form", FORMS)
def test_air_gives_the_true_line_integrals_in_any_form(tmp_path, form):
    told = {"phase_sign": "positive"} if form in ("clean", "planes") else {}
    views, corrections = prepared(tmp_path, FORMS[form](lags(FITS)), **told)
    assert np.abs(views - lags(FITS)).max() < 0.01 and not corrections.is_relative


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"flip": "both"}, lambda p: p[:, ::-1, ::-1]),
        ({"start_row": 20, "end_row": 40}, lambda p: p[:, 20:40]),
        ({"binning": 1}, lambda p: p.reshape(120, -1, 2, 48, 2).mean(axis=(2, 4))),
    ],
)
def test_flips_bands_and_binning_keep_the_air_in_its_place(tmp_path, options, expected):
    off_centre = np.roll(lags(FITS), 7, axis=2)
    views, _ = prepared(tmp_path, wrapped(off_centre), **options)
    assert np.abs(views - expected(off_centre)).max() < 0.02


@pytest.mark.parametrize("outside", [0, np.nan])
@pytest.mark.parametrize("form", [wrapped, waves])
def test_padding_is_a_mask(tmp_path, form, outside):
    views, corrections = prepared(tmp_path, in_ellipse(form(lags(FITS)), outside))
    assert np.nanmax(np.abs(views - in_ellipse(lags(FITS), np.nan))) < 0.02
    assert corrections.dead and not corrections.is_relative


def test_a_mask_hides_noise_and_its_gaps_are_bridged(tmp_path):
    frames, mask = wrapped(lags(FITS)), np.zeros(lags(FITS).shape[1:], bool)
    mask[:, 46:49] = mask[:14, :30] = True
    frames[:, mask] = np.random.default_rng(0).uniform(-np.pi, np.pi, (120, mask.sum()))
    with pytest.raises(NearhitError, match="--mask"):
        prepared(tmp_path, frames)
    np.save(tmp_path / "mask.npy", mask)
    views, _ = prepared(tmp_path, frames, mask=str(tmp_path / "mask.npy"))
    assert np.abs(views - lags(FITS))[:, ~mask].max() < 0.02


def test_unwrapping_goes_round_a_noisy_spot():
    true = 20 * np.exp(-(np.hypot(*np.mgrid[-2:2:80j, -2:2:90j]) ** 2))
    true[30:34, 50:54] += np.random.default_rng(0).uniform(-np.pi, np.pi, (4, 4))
    error = unwrapped(np.angle(np.exp(1j * true)), None, "a view") - true
    assert np.count_nonzero(np.abs(error - np.median(error)) > 1e-4) <= 16


def test_a_binned_copy_settles_lone_noisy_pixels(monkeypatch):
    true = 20 * np.exp(-(np.hypot(*np.mgrid[-2:2:203j, -2:2:250j]) ** 2))
    is_noisy = np.random.default_rng(0).random(true.shape) < 0.002
    phase = in_ellipse(np.angle(np.exp(1j * (true + 3.1 * is_noisy))), np.nan)
    monkeypatch.setattr(phase_frames, "_by_reliability", None)  # which the whole frame would take
    error = (unwrapped(phase, None) - true)[~is_noisy & ~np.isnan(phase)]
    assert np.ptp(error) < 1e-4


def test_a_pillar_of_many_turns_is_levelled_on_its_sides(tmp_path):
    lines = noisy(shapes(Kind.ELLIPSOID, [6, 0, 0], [25, 18, 400], 0.2), 0)
    views, _ = prepared(tmp_path, wrapped(lines), tilt=0)
    assert lines.max() > 9 and np.abs(views - lines).max() < 0.02


def test_phase_that_was_unwrapped_keeps_its_steep_edges(tmp_path):
    views, _ = prepared(tmp_path, with_planes(-20 * lags(FITS)))
    assert np.abs(views - 20 * lags(FITS)).max() < 0.2


@pytest.mark.parametrize(
    "table",
    [
        shapes(Kind.CYLINDER, [0, 0, 0], [70, 70, 200], 0.02),
        shapes(Kind.CYLINDER, [0, 0, 0], [900, 900, 200], 0.001),
        shapes(Kind.CYLINDER, [25, 0, 0], [35, 35, 200], 0.02),
    ],
    ids=["smooth", "even", "swinging out"],
)
def test_a_sample_at_the_sides_is_not_taken_for_air(tmp_path, table):
    assert prepared(tmp_path, wrapped(noisy(table, 0)), 0, phase_sign="negative")[1].is_relative


def test_named_air_levels_what_shows_it_at_one_side(tmp_path):
    lines = lags(FITS)[:, :, :70]
    assert prepared(tmp_path, wrapped(lines), phase_sign="negative")[1].is_relative
    assert np.abs(prepared(tmp_path, wrapped(lines), air="0:8")[0] - lines).max() < 0.03
    with pytest.raises(NearhitError, match="must be air"):
        prepared(tmp_path, wrapped(lines), air="40:60")
    assert prepared(tmp_path, wrapped(lines), checks=False, air="40:60")[1].levelling.air


def test_without_air_the_sign_is_asked_for_unless_absorption_shows_it(tmp_path):
    told, corrections = prepared(tmp_path, lags(WIDE), phase_sign="positive")
    assert corrections.is_relative
    for frames in waves(lags(WIDE)), waves(lags(WIDE)).conj():
        assert np.abs(prepared(tmp_path, frames)[0] - told).max() < 1e-3
    for frames in wrapped(lags(WIDE)), np.exp(1j * wrapped(lags(WIDE))):
        with pytest.raises(OpenQuestions, match="--phase-sign negative"):
            prepared(tmp_path, frames)


def _with_a_failed_view(p):
    frames = wrapped(p)
    frames[37] = np.random.default_rng(0).uniform(-np.pi, np.pi, frames.shape[1:])
    return frames


@pytest.mark.parametrize(
    ("spoil", "options", "cause"),
    [
        (_with_a_failed_view, {}, "phase of projection 37 .* can't be unwrapped"),
        (lambda p: wrapped(12 * p), {}, "can't be unwrapped"),
        (lambda p: np.degrees(wrapped(p)), {}, "jumps by 360"),
        (lambda p: wrapped(p) / (2 * np.pi), {}, "in radians"),
        (lambda p: p * np.nan, {}, "no phase"),
        (lambda p: p * (p > np.median(p[p > 0.3])), {}, "exactly 0"),
        (wrapped, {"phase_sign": "positive"}, "lighter than the air"),
        (wrapped, {"normalised": "complex"}, "holds real numbers"),
        (wrapped, {"normalised": "attenuation"}, "--normalised phase"),
        (wrapped, {"normalised": "attenuation", "phase_sign": "negative"}, "--phase-sign needs"),
        (wrapped, {"beam": "changing"}, "doesn't depend on the beam"),
        (waves, {"normalised": "phase"}, "--normalised complex"),
    ],
)
def test_what_cannot_be_levelled_names_its_cause(tmp_path, spoil, options, cause):
    with pytest.raises(NearhitError, match=cause):
        prepared(tmp_path, spoil(lags(FITS)), **options)


def test_a_view_that_ptychography_left_flat_is_refused(tmp_path):
    frames = waves(lags(FITS))
    frames[50] = 1
    with pytest.raises(NearhitError, match=r"projection 50 .* is blank"):
        prepared(tmp_path, frames)


def test_a_view_of_smooth_nonsense_is_named(tmp_path):
    frames = waves(lags(FITS))
    rows, columns = np.indices(frames.shape[1:])
    frames[50] = np.exp(3j * np.sin(rows / 5) * np.sin(columns / 7))
    with pytest.raises(NearhitError, match="projection 50"):
        prepared(tmp_path, frames, phase_sign="negative")


def test_a_failed_view_can_be_skipped(tmp_path):
    views, _ = prepared(tmp_path, _with_a_failed_view(lags(FITS)), skip_proj="37")
    assert np.abs(views - np.delete(lags(FITS), 37, 0)).max() < 0.01


def test_info_says_how_phase_is_levelled(tmp_path):
    path = phase_scans.write(tmp_path / "s.h5", waves(lags(FITS)), DEGREES)
    with open_scan(ScanSource(str(path), normalised="complex")) as scan:
        summary = summarise(scan)
    assert "on the air" in summary["mended"][0] and summary["fault"] is None
