"""Near hits need `detail=`, which bounds their errors. See `benchmarks/reuse/details.py`."""

from decimal import Decimal

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit
from benchmarks.reuse.details import CUTS, Setting, Solve
from nearhit.cache.adapters import cached_linear_operator

pytestmark = pytest.mark.usefixtures("one_blas_thread")
each_way = pytest.mark.parametrize("way", ["wrap", "lookup", "split", "scipy"])
# The air in a flat vector's planes passes for weak pixels, and ISTA hits only through blends.
NO_HITS = ("FISTA", "flat"), ("ISTA", "unblended"), ("FISTA", "unblended")
each_solver = pytest.mark.parametrize("solver", ["plain-fista", "fixed-step"])


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


@pytest.fixture
def cache():
    options = {"tolerance": 0.1, "iterations": 42, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as made:
        yield made


@pytest.mark.parametrize("cut", CUTS)
@pytest.mark.parametrize("solver", ["FISTA", "ISTA"])
def test_a_light_slice_keeps_its_contrast_however_the_volume_is_cut(cut, solver):
    for ratio in 10, 1000, 10_000:
        outcome = Solve(Setting("light slice", cut, ratio, 1.0, "tomography", solver)).outcome()
        assert outcome.on_course, (ratio, outcome)
        assert outcome.hits > 0.02 or ratio > 10 or (solver, cut) in NO_HITS, outcome


def test_a_coarse_detail_spoils_that_slice_but_keeps_the_drift():
    solve = Solve(Setting(operator="halo"))
    coarse = solve.outcome(detail=1e6 * solve.detail)
    assert 1e6 * coarse.contrast > 0.1 and coarse.drift < 0.01


def test_errors_of_many_planes_that_meet_at_a_bead_keep_the_contrast_there():
    setting = Setting("beads", "two split operators", 1e4, 0.1, "tomography", "ISTA")
    solve = Solve(setting._replace(shape=(32, 48), iterations=60, seed=13))
    assert (outcome := solve.outcome()).contrast < 0.05, outcome
    coarser = solve.outcome(detail=3 * solve.detail)
    assert 3 * coarser.contrast < 0.05 and coarser.hits > 0.02, coarser


def test_air_around_a_grain_does_not_let_it_have_larger_errors():
    assert (outcome := Solve(Setting.drawn(114)).outcome()).on_course, outcome


def descend(apply, start):
    """Towards `start` times two. Returns the largest error of a result."""
    x, worst = start, 0.0
    gains = np.geomspace(0.01, 0.2, start.shape[-1])
    for _ in range(120):
        y = apply(x, gains)
        worst = max(worst, abs(y - gains * x).max())
        x = x - y + 2 * gains * start
    return worst


@pytest.mark.parametrize("kind", ["tuple", "tensor"])
@pytest.mark.parametrize("unit", [1e-6, 1, 1e6])
def test_the_detail_is_in_the_inputs_own_units(cache, kind, unit):
    start = unit * np.random.default_rng(0).random((2, 500)) * [[1], [1e-3]]
    given = tuple if kind == "tuple" else pytest.importorskip("torch").from_numpy

    def hits_and_error(detail):
        operator = cache.operator(str(detail), True, solver="fixed-step", detail=detail * unit)
        wrapped = operator.wrap(lambda x, gains: given(gains * np.asarray(x)))
        error = descend(lambda x, gains: np.asarray(wrapped(given(x), gains)), start)
        return operator.stats()["hits_local"], error / unit

    assert hits_and_error(1e-6) == (0, 0)
    hits, error = hits_and_error(3e-3)
    assert hits > 5 and error < 1e-4


def doubling(cache, way, **declared):
    """Of a flat vector of 60 values."""
    if way == "scipy":
        return cached_linear_operator(cache, "n", 2 * np.eye(60), **declared).matvec
    if way == "split":
        wrapped = cache.split_operator("n", None, **declared).wrap(lambda x, _: 2 * x)
        return lambda x: wrapped(x[None])[0]
    operator = cache.operator("n", linear=True, **declared)

    def by_lookup(x):
        if (y := operator.lookup(x)) is None:
            operator.put(x, y := 2 * x)
        return y

    return by_lookup if way == "lookup" else operator.wrap(lambda x: 2 * x)


@each_way
@each_solver
@pytest.mark.parametrize("channels", [{}, {"channels": None}, {"channels": 2}], ids=str)
def test_without_a_detail_only_identical_inputs_hit_and_one_warning_says_why(
    cache, way, solver, channels, caplog
):
    start, heading = np.random.default_rng(0).random((2, 60), np.float32)
    double = doubling(cache, way, solver=solver, **channels)
    for i in [*range(40), 39, 39]:
        x = start + 1e-4 * i * heading
        np.testing.assert_array_equal(double(x), 2 * x)
        cache.next_iteration()
    assert cache.stats()["hits_local"] == 2
    (warning,) = caplog.messages
    assert "need `detail=`" in warning


@each_way
@pytest.mark.parametrize(
    "detail",
    [0, -1e-3, np.nan, np.inf, 10**400, "1e-3", True, np.True_, 1j, (1, 2), np.ones(2), Decimal(1)],
    ids=lambda detail: repr(detail)[:12],
)
def test_a_bad_detail_is_refused_at_once(cache, way, detail):
    with pytest.raises(nearhit.NearhitError, match="detail must be one finite number above 0"):
        doubling(cache, way, solver="fixed-step", detail=detail)


@pytest.mark.parametrize("detail", [2, np.float32(2), np.int64(2), np.array(2.0)], ids=repr)
def test_a_detail_may_be_any_kind_of_number(cache, detail):
    first = cache.operator("n", True, solver="fixed-step", detail=2.0)
    assert cache.operator("n", True, solver="fixed-step", detail=detail) is first
    with pytest.raises(nearhit.NearhitError, match="declared differently"):
        cache.operator("n", True, solver="fixed-step", detail=2 * detail)


@each_way
def test_an_unchecked_solver_is_refused_a_detail_that_it_would_not_keep(cache, way):
    with pytest.raises(nearhit.NearhitError, match="keeps no `detail=`"):
        doubling(cache, way, solver="unchecked", detail=1e-3)


@pytest.mark.parametrize("cut", ["planes", "two clients"])
def test_a_detail_under_the_solvers_own_rounding_keeps_its_contrast(cut, monkeypatch):
    def alike_slices(setting, rng):
        grains = gaussian_filter(rng.normal(size=(13, 32, 32)), (0, 2, 2)) > 0
        return 1 + grains[0] + 3 / setting.ratio * (grains[1:] + 0.3 * rng.random((12, 32, 32)))

    monkeypatch.setattr("benchmarks.reuse.details._sample", alike_slices)
    for seed in range(4):
        assert (outcome := Solve(Setting(cut=cut, ratio=1e4, seed=seed)).outcome()).on_course, (
            outcome
        )
