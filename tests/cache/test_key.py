import numpy as np
import pytest

from nearhit.cache.keys.key import MARGIN, ROUNDING, Sketch

SHAPE = (48, 160)


def _differences():
    y, x = np.indices(SHAPE)
    spike, moved_spike, moved_row = np.zeros((3, *SHAPE))
    spike[7, 9] = moved_spike[7, 9] = 1
    moved_spike[11, 9] = -1
    moved_row[4], moved_row[8] = 1, -1
    return {
        "spike": spike,
        "moved spike": moved_spike,
        "moved row": moved_row,
        "constant": np.ones(SHAPE),
        "checkerboard": (-1.0) ** (x + y),
        "one frequency": np.cos(2 * np.pi * x / 32),
        "noise": np.random.default_rng(0).standard_normal(SHAPE),
    }


@pytest.mark.parametrize("name", _differences())
def test_no_seed_reads_a_difference_below_the_margin(name):
    difference = _differences()[name].astype(np.float32)
    readings = [np.linalg.norm(Sketch(seed).of(difference)[0]) for seed in range(2000)]
    ratios = np.array(readings) / np.linalg.norm(difference)
    assert ratios.min() > MARGIN
    assert np.mean(ratios**2) == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize("size", [1, 127, 128, 129, 5000, 3_000_001])
def test_the_key_is_linear_to_rounding_and_gives_the_norm(size):
    a, b = np.random.default_rng(size).random((2, size), np.float32)
    sketch = Sketch(3)
    key, norm = sketch.of(a + b)
    assert np.linalg.norm(key - sketch.of(a)[0] - sketch.of(b)[0]) <= ROUNDING * norm
    assert norm == pytest.approx(np.linalg.norm((a + b).astype(float)), rel=1e-5)


def test_layout_and_precision_do_not_change_the_key():
    x = np.random.default_rng(1).integers(-99, 99, (30, 70))
    sketch = Sketch(4)
    wanted = sketch.of(x.astype(np.float32))[0]
    unaligned = np.frombuffer(b"\0" + x.astype("f4").tobytes(), "f4", offset=1).reshape(x.shape)
    strided = np.repeat(x.astype("f8"), 2, axis=1)[:, ::2]
    for same in (x, x.astype(">f4"), x.astype("f2"), np.asfortranarray(x), unaligned, strided):
        np.testing.assert_array_equal(sketch.of(same)[0], wanted)


def test_keys_of_row_blocks_add_up_and_commute_with_a_transform_across_images():
    rng = np.random.default_rng(2)
    volume = rng.standard_normal((21, 6, 150), np.float32)
    matrix = rng.standard_normal((4, 6), np.float32)
    sketch = Sketch(5)
    summed = sum(sketch.of_rows(volume[a:b], a) for a, b in [(0, 5), (5, 5), (5, 21)])
    np.testing.assert_allclose(matrix @ summed, sketch.of_rows(matrix @ volume, 0), atol=1e-4)
    assert np.linalg.norm(summed) == pytest.approx(np.linalg.norm(volume), rel=0.05)


def test_seeds_give_unrelated_keys():
    x = np.ones(4096, np.float32)
    a, b = Sketch(1).of(x)[0], Sketch(2).of(x)[0]
    assert abs(a @ b) < 0.2 * (a @ a)


@pytest.mark.parametrize("dtype", ["f4", "f8", "c8", "c16", ">f8", "i8"])
@pytest.mark.parametrize("size", [1, 130, 2048, 5000])
def test_the_digest_notices_the_last_bit_of_any_value(dtype, size):
    sketch = Sketch(3)
    x = (np.random.default_rng(size).random(size) * 2**56 / 1e3 ** (dtype != "i8")).astype(dtype)
    digests = {sketch.digest(x)}
    assert sketch.digest(np.repeat(x, 2)[::2]) in digests
    places = {0, size // 2, max(size - 129, 0), size - 1}
    for place in places:
        changed = x.copy()
        changed[place] = x[place] + 1 if dtype == "i8" else np.nextafter(x[place].real, 0)
        digests.add(sketch.digest(changed))
    assert len(digests) == 1 + len(places)


@pytest.mark.parametrize("dtype", "fFdD")
@pytest.mark.parametrize("size", [1, 127, 2048, 2049, 100_003])
def test_the_key_of_a_whole_input_is_that_of_its_one_row(dtype, size):
    sketch, x = Sketch(3), (1 + np.random.default_rng(size).random(size)).astype(dtype)
    key = sketch.encode(x, 0.1, None).key
    assert np.array_equal(key, sketch.of_rows(x.view(x.real.dtype)[None, None], 0)[0])
