"""Promises 1 and 2 through `put` and `lookup`, in one process."""

from collections import namedtuple
from dataclasses import make_dataclass
from enum import IntEnum

import numpy as np
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cache.keys.key import Sketch
from nearhit.cache.keys.scope import digest
from tests.cache.solvers import declared_as

TOLERANCE = 0.01
RESULT = np.arange(6.0).reshape(2, 3)


@pytest.fixture
def cache(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    with nearhit.connect(None, job="j", geometry={}, tolerance=TOLERANCE, memory=1 << 26) as made:
        yield made


@pytest.fixture
def op(cache):
    return cache.operator("f", solver="unchecked")


@pytest.fixture
def x():
    parts = np.random.default_rng(0).standard_normal((2, 64, 96))
    return (parts[0] + 1j * parts[1]).astype(np.complex64)


def _shifted(x, direction, share):
    return x + (direction * (share * np.linalg.norm(x) / np.linalg.norm(direction))).astype(x.dtype)


def _directions(x):
    voxel = np.zeros_like(x)
    voxel[3, 4] = 1
    wave = np.exp(2j * np.pi * np.arange(96) / 8) * np.ones((64, 1))
    return [x, 1j * x, voxel, wave, np.roll(x, 1, axis=0) - x]


def test_inputs_well_inside_the_tolerance_hit_and_just_outside_miss(op, x):
    op.put(x, RESULT, location=1)
    for direction in _directions(x):
        inside = op.lookup(_shifted(x, direction, 0.5 * TOLERANCE), location=1)
        np.testing.assert_array_equal(inside, RESULT)
        assert op.lookup(_shifted(x, direction, 1.02 * TOLERANCE), location=1) is None


def test_scale_sign_phase_and_moved_rows_miss(op, x):
    op.put(x, RESULT)
    swapped = x.copy()
    swapped[[2, 6]] = x[[6, 2]]
    others = [2 * x, -x, 1j * x, x.conj(), swapped, 0 * x, x.reshape(96, 64), x.astype(complex)]
    assert op.lookup_many(others) == [None] * len(others)


def test_the_callers_scale_replaces_the_inputs_norm(op, x):
    op.put(x, RESULT)
    norm = float(np.linalg.norm(x))
    assert op.lookup(1.05 * x, scale=10 * norm) is not None
    assert op.lookup(1.002 * x, scale=0.1 * norm) is None


@pytest.mark.parametrize("bad", [np.nan, np.inf])
def test_non_finite_inputs_are_not_stored_and_never_hit(op, x, bad):
    op.put(x, RESULT)
    x[0, 0] = bad
    assert not op.put(x, RESULT)
    assert op.lookup(x) is None


@pytest.mark.parametrize(
    ("dtype", "size"),
    [("f4", 0), ("f4", 1e-42), ("f4", 1e-25), ("f4", 1e37), ("f8", 1e-200), ("f8", 1e300)],
)
def test_inputs_beyond_the_keys_range_hit_only_themselves(op, dtype, size):
    x = (size * np.random.default_rng(1).uniform(1, 2, 1000)).astype(dtype)
    op.put(x, RESULT)
    assert op.lookup(x.copy()) is not None
    for other in (x[::-1], -x, x / 2) if size else (x + 1e-44, x + 1):
        assert op.lookup(other) is None
    assert op.lookup(np.ones_like(x), scale=1e3) is None


@pytest.mark.parametrize("tolerance", [0, 1e-12, 1e-6])
def test_a_tolerance_finer_than_the_key_needs_an_exact_match(cache, tolerance):
    x = np.random.default_rng(2).random(5000)
    with nearhit.connect(None, job="j", geometry={}, tolerance=tolerance, memory=1 << 22) as fine:
        op = fine.operator("f", solver="unchecked")
        op.put(x, RESULT)
        assert op.lookup(x) is not None
        x[17] += 1e-9
        assert op.lookup(x) is None


def test_locations_and_operators_are_kept_apart_unless_declared_alike(cache, op, x):
    everywhere = cache.operator("g", per_location=False)
    op.put(x, RESULT, location=7)
    assert op.lookup(x, location=np.int64(7)) is not None
    assert op.lookup_many([x] * 3, [8, "7", None]) == [None] * 3
    assert everywhere.lookup(x, location=7) is None
    everywhere.put(x, RESULT, location=1)
    assert everywhere.lookup(x, location=2) is not None


def test_a_result_is_a_private_copy_both_ways(op, x):
    y = np.asfortranarray(RESULT.copy())
    op.put(x, y)
    y[:] = -1
    op.lookup(x)[:] = -2
    kept = op.lookup(x)
    for i in range(50):
        op.put(x + i + 1, y)
    np.testing.assert_array_equal(kept, RESULT)


@pytest.mark.parametrize(
    "y", [np.float32(3), np.zeros((0, 2)), np.ones(3, bool), np.ones(3, ">i2")]
)
def test_results_keep_their_shape_and_type(op, x, y):
    op.put(x, y)
    np.testing.assert_array_equal(op.lookup(x), y, strict=True)


@pytest.mark.parametrize("dtype", ["f4", "c16", "i2"])
def test_a_batch_of_small_inputs_finds_what_single_lookups_find(op, dtype):
    xs = np.random.default_rng(3).uniform(-999, 999, (9, 5, 60)).astype(dtype)
    xs[2] = 0
    for i in range(6):
        op.put(xs[i], np.array([i]), location=i % 2)
    found = op.lookup_many(xs, [i % 2 for i in range(9)])
    assert [None if y is None else y[0] for y in found] == [0, 1, 2, 3, 4, 5, None, None, None]


def test_geometries_are_compared_by_content():
    angles = np.linspace(0, 1, 5000)
    moved = angles.copy()
    moved[2500] += 1e-12
    assert digest({"a": angles, "b": 1}) == digest({"b": 1, "a": angles.copy()})
    assert digest({"a": angles}) != digest({"a": moved})


@pytest.mark.parametrize(
    "wrong", [{"tolerance": -1}, {"tolerance": np.nan}, {"job": ""}, {"geometry": object()}]
)
def test_bad_arguments_of_connect_are_named(wrong):
    with pytest.raises(NearhitError, match=next(iter(wrong))):
        nearhit.connect(None, **{"job": "j", "geometry": {}, "tolerance": 0.1} | wrong)


def test_misuse_is_named(cache, op, x):
    with pytest.raises(NearhitError, match="declared differently"):
        cache.operator("f", linear=True)
    with pytest.raises(NearhitError, match="numbers"):
        op.put(np.array(["a"]), RESULT)
    with pytest.raises(NearhitError, match="numbers"):
        op.put(x, None)
    with pytest.raises(NearhitError, match="scale"):
        op.lookup(x, scale=-1.0)
    with pytest.raises(NearhitError, match="2 inputs"):
        op.lookup_many([x, x], [1])


@pytest.mark.parametrize("scale", [None, 30.0])
@pytest.mark.parametrize("odd", [1.0, 0.0, np.nan, 1e6, 1e30])
@pytest.mark.parametrize("form", [np.array, list])
def test_a_batch_of_small_inputs_gets_the_answers_of_single_lookups(monkeypatch, scale, odd, form):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    xs, noise = np.random.default_rng(0).standard_normal((2, 8, 256), np.float32)
    xs[3] = abs(xs[3]) * odd
    asked = xs + noise * np.float32([0.001, 0.1, 0.001, 0, 0.001, 0.1, 0, 0])[:, None]
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.01) as cache:
        operator, locations = cache.operator("f", solver="unchecked"), [0, 1, 0, 1, 2, 2, 0, 1]
        for i, x in enumerate(xs[:7]):
            operator.put(x, np.full(3, i), locations[i], scale)
        answers = operator.lookup_many(form(asked), locations, scale)
    expected = [0, None, 2, None if np.isnan(odd) else 3, 4, None, 6, None]
    assert [None if y is None else y[0] for y in answers] == expected


class Quantity(np.ndarray):
    unit = "deg"


class Degrees(float):
    pass


@pytest.mark.parametrize(
    "geometry",
    [
        {"angles": np.arange(4.0).view(Quantity)},
        [np.ma.masked_greater(np.arange(4.0), 2)],
        {Degrees(20): 1},
        (Degrees(20),),
        np.zeros(3, np.dtype(float, metadata={"unit": "deg"})),
        type("Angles", (list,), {"unit": "deg"})([1, 2]),
    ],
)
def test_a_geometry_that_may_carry_more_than_its_values_is_refused(geometry):
    with pytest.raises(NearhitError, match="plain data"):
        nearhit.connect(None, job="j", geometry=geometry, tolerance=0.1)


def test_geometries_that_differ_only_in_a_name_or_a_unit_are_kept_apart():
    geometries = [20, (20,), {"deg": 20}, {20: "deg"}, {20}]
    for unit in ("deg", "rad"):
        geometries += [
            np.array([(20.0,)], [(unit, float)]),
            namedtuple("Tilt", unit)(20),
            make_dataclass(unit, ["tilt"])(20),
            IntEnum(unit, {"tilt": 20}).tilt,
        ]
    geometries += [np.timedelta64(20, "ns"), np.timedelta64(20, "ps"), np.longdouble(1) / 3, 1 / 3]
    assert len(set(map(digest, geometries))) == len(geometries)


@pytest.mark.parametrize("copy", [True, False])
@pytest.mark.parametrize("iterations", [None, 5])
def test_a_result_comes_back_in_the_order_in_which_it_was_put(x, copy, iterations, cache):
    y = np.arange(24.0).reshape(2, 3, 4).transpose(1, 2, 0)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=iterations) as own:
        op = own.operator("f")
        op.put(x.T, y)
        for found in (op.lookup(x.T, copy=copy), *op.lookup_many([x.T], copy=copy)):
            np.testing.assert_array_equal(found, y)
            assert found.strides == y.strides
        assert op.lookup(x.T.copy()) is None


@pytest.mark.parametrize("said", ["iterations", "next_iteration"])
@pytest.mark.parametrize("solver", [None, "unchecked"])
def test_in_a_solve_the_tolerance_alone_is_not_enough_unless_unchecked(cache, x, said, solver):
    iterations = 80 if said == "iterations" else None
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=iterations) as own:
        early = own.operator("early", **declared_as(solver))
        early.put(x, RESULT)
        if not iterations:
            own.next_iteration()
        late = own.operator("late", **declared_as(solver))
        late.put(x, RESULT)
        for op in (early, late):
            np.testing.assert_array_equal(op.lookup(x), RESULT)
            assert (op.lookup(1.01 * x) is not None) == bool(solver)
            assert (op.lookup_many([1.02 * x])[0] is not None) == bool(solver)
        assert (late.wrap(np.negative)(1.01 * x).shape == RESULT.shape) == bool(solver)


def test_an_input_that_changed_since_its_lookup_is_put_under_its_new_key(cache, x):
    op = cache.operator("f")
    cache.next_iteration()
    before = x.copy()
    assert op.lookup(x) is None
    x[0, 0] += 1000
    assert op.put(x, RESULT)
    assert op.lookup(before) is None
    assert op.lookup(x) is not None


@pytest.mark.parametrize("solver", [None, "unchecked"])
@pytest.mark.parametrize("in_place", [False, True])
def test_a_locations_new_result_replaces_its_old_ones(cache, x, solver, in_place):
    op = cache.operator("f", linear=True, **declared_as(solver))
    for i in range(1, 20):
        for p in range(3):
            assert op.lookup(i * x, location=p) is None
            if in_place:
                with op.putting(i * x, x.shape, x.dtype, location=p) as y:
                    y[...] = 2 * i * x
            else:
                op.put(i * x, 2 * i * x, location=p)
        cache.next_iteration()
        assert cache.stats()["store"]["entries"] <= 3 * 3
    assert op.context.store._own_entries._space.top <= 3 * 4 * x.nbytes


def test_a_miss_and_its_put_share_one_key(cache, x, monkeypatch):
    op = cache.operator("f")
    cache.next_iteration()
    keyed, encode = [], Sketch.encode
    monkeypatch.setattr(Sketch, "encode", lambda *given: keyed.append(1) or encode(*given))
    assert op.lookup(x) is None and op.put(x.copy(), RESULT)
    assert len(keyed) == 1
    np.testing.assert_array_equal(op.lookup(x), RESULT)
