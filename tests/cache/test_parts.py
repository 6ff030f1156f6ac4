"""The level of an input's faintest part, wherever that lies."""

from itertools import pairwise, permutations

import numpy as np
import pytest
from scipy import fft

from nearhit.cache.keys.parts import (
    faintest_levels,
    faintest_shares,
    levels_of_whole,
    summable,
    weakest_share,
)

TEXTURE = np.random.default_rng(0).random((6, 48, 64))
SPECKS = np.random.default_rng(1).random(TEXTURE.shape[1:])
PARTS = {
    "a slice": np.s_[2],
    "a strip": np.s_[:, :, 29:32],
    "a corner": np.s_[:3, :24, 40:],
    "all but a slice": np.s_[1:],
}


def shown(x, channels=None):
    return faintest_shares([x], channels)[0]


@pytest.mark.parametrize("part", PARTS)
@pytest.mark.parametrize("order", list(permutations(range(3))), ids=str)
@pytest.mark.parametrize("background", [0, 1])
@pytest.mark.parametrize("layout", [np.asarray, np.ravel])
def test_a_light_or_plain_part_shows_in_any_layout(part, order, background, layout):
    x = TEXTURE.copy()
    assert shown(layout(x.transpose(order))) > 0.05
    x[PARTS[part]] = background + x[PARTS[part]] / 1000
    assert shown(layout(x.transpose(order))) < 1e-3


@pytest.mark.parametrize("scale", [1, -1e-9, 1e12, 1j, np.float32(1)])
def test_a_pocket_shows_at_any_scale(scale):
    x = TEXTURE.astype("f")
    x[3, 13:24, 24:35] /= 1000
    assert shown(scale * x) < 1e-3


@pytest.mark.parametrize("width", [3, 5, 7])
def test_a_narrow_light_seam_shows(width):
    x, (row, column) = 1 + TEXTURE[0], np.indices(SPECKS.shape)
    assert shown(np.where(abs(row - column) <= width // 2, x / 1000, x)) < 2e-3


@pytest.mark.parametrize("phase", [1, 1j, 1 + 1j, 1 - 1j, np.exp(0.5j), np.exp(2.0708j)])
@pytest.mark.parametrize("of_the_part", [1, 1j])
def test_the_level_of_one_complex_quantity_does_not_depend_on_its_phase(phase, of_the_part):
    x = TEXTURE + 0j
    assert shown(phase * x) > 0.05
    x[2] *= of_the_part / 1000
    assert shown(phase * x) == pytest.approx(shown(x)) and shown(x) < 1e-3


@pytest.mark.parametrize("transform", [fft.fft, fft.rfft, fft.dct])
@pytest.mark.parametrize("axis", [0, 1, 2])
def test_a_light_slice_shows_after_a_transform_across_the_slices(transform, axis):
    def planes(x):
        return np.moveaxis(transform(x, axis=0), 0, axis)

    x = TEXTURE.astype("f")
    assert shown(planes(x)) > 0.01
    x[1] = 0
    assert shown(planes(x)) > 0.01
    x[2] /= 1000
    assert shown(planes(x)) < 1e-3


@pytest.mark.parametrize("case", ["plain", "graded", "constant", "lighter than single precision"])
@pytest.mark.parametrize("shape", [(16, 48, 64), (32, 24, 32)])
def test_so_does_any_faint_slice(case, shape):
    x = np.random.default_rng(2).random(shape)
    x[-1] = {
        "plain": 1 + x[-1] / 1000,
        "graded": x[-1],
        "constant": 1e-3,
        "lighter than single precision": x[-1] / 1e9,
    }[case]
    if case == "graded":
        x *= np.geomspace(1, 1e-3, len(x))[:, None, None]
    assert shown(fft.dct(x, axis=0)) < 2e-3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its axes are guesses")
def test_so_does_one_whose_planes_are_one_flat_vector():
    x = np.random.default_rng(2).random((15, 48, 48))
    x[3] /= 1000
    assert shown(fft.dct(x, axis=0).ravel()) < 2e-3


def test_so_it_does_where_each_location_holds_a_chunk_of_the_planes():
    x = TEXTURE.copy()
    for ratio in 1, 1000:
        x[2] /= ratio
        chunks = fft.dct(x, axis=0, norm="ortho").reshape(3, 2, 48, 64).swapaxes(1, 2)
        assert 0.02 < faintest_levels(chunks, None)[0].max() * ratio < 0.5


@pytest.mark.parametrize("x", [1e-22 * TEXTURE, np.exp(-90 * TEXTURE)], ids=["small", "tails"])
def test_measuring_raises_nothing_where_the_caller_has_numpy_raise(x):
    arrays = [x.astype("f")]
    with np.errstate(all="raise"):
        assert max(faintest_shares(arrays, None)[0], weakest_share(arrays)) <= 1


@pytest.mark.parametrize("dtype", [bool, np.uint16, np.int64])
def test_a_flat_vector_of_whole_numbers_is_measured_like_one_of_floats(dtype):
    x = (3 * TEXTURE - 1).clip(0).astype(dtype).ravel()
    assert shown(x) == pytest.approx(shown(x.astype(float)), rel=1e-3)


def test_one_bright_value_leaves_the_rest_faint():
    x = TEXTURE.copy()
    x[1, 2, 3] = 1e5
    assert shown(x) < 1e-3


@pytest.mark.parametrize(("share", "channels"), [(0.01, None), (0.001, 0)])
def test_a_sparse_light_slice_shows(share, channels):
    x = TEXTURE.copy()
    x[1] *= (share > SPECKS) / 1000
    assert shown(x, channels) < 1e-3


@pytest.mark.parametrize("ratio", [1e3, 1e6, 1e12])
@pytest.mark.parametrize("channels", ["complex", 0])
def test_a_declared_imaginary_part_counts_however_faint(ratio, channels):
    x = TEXTURE + 1j * TEXTURE[::-1] / ratio
    assert max(shown(x, channels), shown(1j * x, channels)) < 1 / ratio
    assert shown(x) > 0.05


def test_a_constant_channel_has_its_own_level():
    assert shown(np.array([1, 1e-5]), 2) < 1e-4


def test_a_bound_may_hide_a_part_but_rounding_to_single_precision_does_not():
    _, hidden, _ = faintest_shares([np.maximum(TEXTURE, 0.3)], None)
    assert hidden < 0.005
    assert faintest_shares([(100 + TEXTURE).astype("f")], None)[1] == np.inf


def test_only_values_of_both_signs_swing():
    for offset, swings in (0, False), (0.5, True):
        x = TEXTURE.copy()
        x[2] = (x[2] - offset) / 1000
        assert (faintest_shares([x], None)[2] < 0.01) == swings


@pytest.mark.parametrize("x", [np.zeros(99), np.ones(2), np.array(1.0), np.ones((0, 99))])
def test_an_input_without_structure_has_no_faint_part(x):
    assert faintest_shares([x], None) == (1, np.inf, np.inf)


@pytest.mark.parametrize("channels", [None, 0, 1, -1])
def test_nodes_find_about_the_same_levels_wherever_their_rows_begin(channels):
    x = np.maximum(TEXTURE, 0.2)
    x[2, 30:] /= 1000
    pieces = [x[:, a:b] for a, b in pairwise((0, 0, 1, 18, 48, 48))]
    total = sum(summable(faintest_levels(each, channels), each.shape[1] / 48) for each in pieces)
    ratios = levels_of_whole(total)[0] / faintest_levels(x, channels)[0]
    assert 0.2 < ratios.min() <= ratios.max() < 1.5


@pytest.mark.parametrize("width", [3, 5, 7])
@pytest.mark.parametrize("layout", [np.asarray, np.ravel, np.fliplr, np.float32])
def test_a_narrow_plain_seam_shows(width, layout):
    x, (row, column) = 1 + TEXTURE[0], np.indices(SPECKS.shape)
    assert shown(layout(np.where(abs(row - column) <= width // 2, 1 + x / 1000, x))) < 2e-3
