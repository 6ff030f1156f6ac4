"""Only what is shown to be air levels phase, and no spoilt view is solved."""

import numpy as np
import pytest
from scipy import ndimage

from benchmarks.phase_scans import TILT, waves, with_planes
from nearhit import NearhitError
from nearhit.lamino.simulation.projector import Kind, project, shapes
from nearhit.questions import OpenQuestions
from tests.lamino.samples import balls
from tests.scans.phases import DEGREES, FITS, WIDE, lags, prepared, wrapped

BEAD = shapes(Kind.ELLIPSOID, [3, -2, 0], [9, 9, 6], 0.3)
MEDIUM = shapes(Kind.BOX, [0, 0, 0], [400, 400, 6], 0.04)


def views_of(*tables, noise=0.003, tilt=TILT):
    lines = project(np.concatenate(tables), np.radians(DEGREES), np.radians(tilt), 64, 96, 48.0)
    return lines + np.random.default_rng(0).normal(0, noise, lines.shape).astype("f4")


def with_rim(frames, value, width=6):
    rim = ~np.pad(np.ones(np.subtract(frames.shape[1:], 2 * width), bool), width)
    return np.where(rim, value, frames).astype(frames.dtype), rim


def one_a_view(values):
    return np.exp(1j * values)[:, None, None]


@pytest.mark.parametrize("width", [FITS, WIDE])
@pytest.mark.parametrize(
    "value", [1, 0.5j, one_a_view(np.arange(120.0))], ids=["first guess", "other", "by view"]
)
def test_a_rim_without_noise_is_masked(tmp_path, width, value):
    expected, rim = with_rim(waves(lags(width)), 0, 3)
    views, corrections = prepared(tmp_path, with_rim(expected, value, 3)[0])
    assert corrections.is_relative == (width == WIDE)
    assert np.array_equal(views[:, ~rim], prepared(tmp_path, expected)[0][:, ~rim])


def test_a_rim_that_moves_is_asked_about(tmp_path):
    frames = with_rim(waves(lags(WIDE)), 1)[0]
    frames[::2] = np.roll(frames[::2], 3, axis=2)
    with pytest.raises(OpenQuestions, match="no noise in parts that change"):
        prepared(tmp_path, frames)


def test_a_noisy_rim_that_lacks_the_views_offsets_is_asked_about(tmp_path):
    rng, lines = np.random.default_rng(0), lags(WIDE) - lags(WIDE).mean()
    frames = np.exp(-0.3j * lines) * one_a_view(rng.normal(0, 0.15, 120))
    with pytest.raises(OpenQuestions, match="--mask FILE that marks the unlit rim"):
        prepared(tmp_path, with_rim(frames, np.exp(1j * rng.normal(0, 0.002, lines.shape)))[0])


def test_a_simulation_without_noise_is_solved_once_its_air_is_confirmed(tmp_path):
    lines = views_of(balls(28, -6, 6, 80, 0.1), noise=0)
    with pytest.raises(OpenQuestions, match="--mask none"):
        prepared(tmp_path, waves(lines))
    assert np.abs(prepared(tmp_path, waves(lines), mask="none")[0] - lines).max() < 1e-3


@pytest.mark.parametrize("grains", [300, 1500])
def test_a_light_wide_plate_beside_a_bead_is_not_air(tmp_path, grains):
    lines = views_of(MEDIUM * [*[1] * 9, 0.1], balls(130, -6, 6, grains, 0.005), BEAD)
    assert prepared(tmp_path, waves(lines))[1].is_relative


def test_a_light_plate_in_air_keeps_its_density_beside_a_bead(tmp_path):
    lines = views_of(shapes(Kind.BOX, [0, 0, 0], [28, 28, 6], 0.002), BEAD)
    assert abs((prepared(tmp_path, waves(lines))[0] - lines).mean()) < 5e-4


@pytest.mark.parametrize("shape", [(120, 64, 96), (1, 64, 96)], ids=["new in each view", "fixed"])
def test_air_may_have_smooth_noise(tmp_path, shape):
    noise = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=shape), (0, 4, 4))
    lines = views_of(balls(28, -6, 6, 200, 0.1), noise=0.02) + 0.005 * noise / noise.std()
    assert not prepared(tmp_path, waves(lines))[1].is_relative


@pytest.mark.parametrize("seed", range(3))
def test_air_may_be_noisier_in_some_views(tmp_path, seed):
    rng, lines = np.random.default_rng(seed), views_of(balls(28, -6, 6, 200, 0.1), noise=0)
    noise = rng.normal(0, 0.02, lines.shape) * rng.lognormal(0, 1, (120, 1, 1)).clip(0.3, 10)
    assert not prepared(tmp_path, waves(lines + noise))[1].is_relative


@pytest.mark.xfail(strict=True, raises=OpenQuestions, reason="it looks like an unlit rim")
def test_phase_whose_scale_varies_by_view_is_not_asked_about(tmp_path):
    lines = views_of(shapes(Kind.BOX, [0, 0, 0], [28, 28, 6], 0.08))
    prepared(tmp_path, waves(lines * np.random.default_rng(0).normal(1, 0.03, (120, 1, 1))))


def test_air_with_a_drifting_pattern_can_be_named(tmp_path):
    noise = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=(120, 64, 96)), 4)
    lines = views_of(balls(28, -6, 6, 200, 0.1), noise=0.02) + 0.005 * noise / noise.std()
    assert not prepared(tmp_path, waves(lines), air="0:8")[1].is_relative


def test_pores_in_an_even_medium_are_never_grains(tmp_path):
    lines = views_of(MEDIUM, balls(25, -6, 6, 60, -0.04))
    views, corrections = prepared(tmp_path, waves(lines))
    assert corrections.is_relative and np.corrcoef(views.ravel(), lines.ravel())[0, 1] > 0.95
    with pytest.raises(OpenQuestions, match="pores in a medium"):
        prepared(tmp_path, wrapped(lines))


def test_absorption_alone_never_turns_a_usual_sample_in_air_into_pores(tmp_path):
    with pytest.raises(OpenQuestions, match="although it absorbs less"):
        prepared(tmp_path, 1 / waves(lags(FITS)).conj())


def test_faint_pores_beside_a_bead_show_that_the_medium_is_no_air(tmp_path):
    assert prepared(tmp_path, waves(views_of(balls(28, -6, 6, 40, -0.008), BEAD)))[1].is_relative


def test_grains_and_pores_in_an_even_medium_are_relative(tmp_path):
    lines = views_of(MEDIUM, balls(25, -6, 6, 40, -0.04), balls(25, -6, 6, 40, 0.06, seed=1))
    assert prepared(tmp_path, wrapped(lines), phase_sign="negative")[1].is_relative


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="they look like usual grains")
def test_pores_in_an_even_medium_are_asked_about_if_matter_raises_the_phase(tmp_path):
    with pytest.raises(OpenQuestions):
        prepared(tmp_path, with_planes(views_of(MEDIUM, balls(25, -6, 6, 60, -0.04))))


def _patch(frames):
    frames[[9, 58], 30:38, 40:48] += 2 * np.pi


def _marker(frames):
    frames[[9, 58], 30, 40] = -9999


def _lone_jumps(frames):
    frames[[9, 58], 20:44:6, 30:66:6] += 2 * np.pi


def _streak(frames):
    frames[[9, 58], 30, 40:] += 2 * np.pi


def _small_marker(frames):
    frames[[9, 58], 30, 40] = -10


def _nonsense(frames):
    rows, columns = np.indices(frames.shape[1:])
    frames[[9, 58]] = np.sin(rows / 5) * np.sin(columns / 7)


@pytest.mark.parametrize("width", [FITS, WIDE])
@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (_patch, "jumps by 2π"),
        (_marker, "ten turns"),
        (_nonsense, "is unlike"),
        (_lone_jumps, "lone pixels"),
        (_streak, "jumps by 2π"),
        (_small_marker, "lone pixels"),
    ],
)
def test_every_spoilt_view_is_named_in_one_stop(tmp_path, width, spoil, cause):
    spoil(frames := with_planes(-lags(width)))
    with pytest.raises(OpenQuestions, match=f"projections 9, 58 .*{cause}") as stop:
        prepared(tmp_path, frames, phase_sign="negative", skip_proj="3")
    (question,) = stop.value.questions
    assert question.answers[0].options == {"skip_proj": "3,9,58"}
    assert len(prepared(tmp_path, frames, phase_sign="negative", skip_proj="3,9,58")[0]) == 117


@pytest.mark.parametrize(("first", "last"), [(50, 58), (50, 79), (0, 13)])
@pytest.mark.parametrize("strength", [0, 8])
def test_a_long_run_of_failed_views_is_named(tmp_path, first, last, strength):
    frames, rng = -lags(FITS), np.random.default_rng(0)
    noise = rng.normal(size=(2, last + 1 - first, *frames.shape[1:]))
    frames[first : last + 1] = (
        strength * ndimage.gaussian_filter(noise[0], (0, 4, 4)) + noise[1] / 50
    )
    with pytest.raises(OpenQuestions, match=f"--skip-proj {first}-{last} "):
        prepared(tmp_path, with_planes(frames))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="they resemble one another")
def test_a_long_run_of_views_that_failed_alike_is_named(tmp_path):
    _nonsense(frames := -lags(FITS))
    frames[50:70], frames[9] = frames[9] + frames[50:70] / 100, frames[8]
    with pytest.raises(OpenQuestions):
        prepared(tmp_path, with_planes(frames), phase_sign="negative")


@pytest.mark.parametrize("pitch", [7, 8, 9, 10, 12])
def test_the_views_of_a_wide_regular_mesh_are_sound(tmp_path, pitch):
    places = np.arange(-130, 130, pitch)[:, None]
    along_y = shapes(Kind.BOX, places * [1, 0, 0] + [0, 0, -3], [1.5, 300, 2], 0.03)
    along_x = shapes(Kind.BOX, places * [0, 1, 0] + [0, 0, 2], [300, 1.5, 2], 0.03)
    lines = views_of(MEDIUM, along_x, along_y, noise=0.02)
    assert prepared(tmp_path, wrapped(lines), phase_sign="negative")[1].is_relative


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the other half is alike")
def test_a_view_that_is_half_empty_is_named(tmp_path):
    frames = -lags(FITS)
    frames[[9, 58], 36:] = np.random.default_rng(0).normal(0, 0.02, frames[0, 36:].shape)
    with pytest.raises(OpenQuestions):
        prepared(tmp_path, with_planes(frames))


def test_a_jump_is_named_by_its_view_wherever_that_lies(tmp_path):
    frames = with_planes(-lags(FITS))
    frames[:8, 30:38, 40:48] += 2 * np.pi * (np.arange(8) % 2)[:, None, None]
    with pytest.raises(OpenQuestions, match="--skip-proj 1,3,5,7 "):
        prepared(tmp_path, frames)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no two views are alike")
def test_a_view_of_nonsense_is_named_among_far_apart_views_of_fine_texture(tmp_path):
    _nonsense(frames := views_of(balls(400, -6, 6, 20_000), tilt=8))
    with pytest.raises(OpenQuestions):
        prepared(tmp_path, frames, phase_sign="positive")


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (lambda p: np.array([ndimage.shift(f, 0.5, mode="mirror") for f in p]), "jumps by 2π"),
        (lambda p: np.rint(p * 40 + 128).astype("u1"), "whole numbers"),
    ],
    ids=["shifted", "codes"],
)
def test_wrapped_phase_that_was_changed_is_refused(tmp_path, spoil, cause):
    with pytest.raises(NearhitError, match=cause):
        prepared(tmp_path, spoil(wrapped(lags(WIDE))), phase_sign="negative")


def test_sharp_grains_in_steep_structure_are_no_spikes(tmp_path):
    lines = views_of(BEAD * [*[1] * 9, 5])
    lines[9, 12, 48] += 4
    assert np.abs(prepared(tmp_path, with_planes(-lines))[0] - lines).max() < 0.05


def test_a_face_that_casts_a_step_of_one_turn_is_no_jump(tmp_path):
    wire = shapes(Kind.BOX, [4.5, 0, 0], [3, 10, 20], 2 * np.pi / 20)
    lines = views_of(wire, BEAD * [*[1] * 9, 0.3], tilt=0)
    assert np.abs(np.abs(np.diff(lines[0, 15])).max() - 2 * np.pi) < 0.05
    assert np.abs(prepared(tmp_path, with_planes(-lines), 0)[0] - lines).max() < 0.01
