"""`split_operator(...).wrap`, with threads as the nodes. The examples' tests run it under MPI."""

import threading

import numpy as np
import pytest

import nearhit
from benchmarks.reuse.families import SPLIT_FAMILIES, Setting, measure
from benchmarks.reuse.solvers import FAMILIES
from nearhit.cache.turns import doubts
from tests.cache.solvers import COARSE
from tests.cache.split_nodes import NX, NY, OPERATORS, PLANES, distance, fista, on_nodes

TRUTH = np.random.default_rng(2).random((PLANES, NY, NX // 2, 2), np.float32).view("F")[..., 0]
STEADY = {"solver": "fixed-step", "detail": COARSE}
FISTA = {"solver": "plain-fista", "detail": COARSE}


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    monkeypatch.setattr("nearhit.cache.split.stream.DEADLINE", 10.0)


def operate(whole, location):
    return OPERATORS[location] @ whole


def ista(normal, data, _):
    x = np.zeros_like(data)
    for _ in range(80):
        x = x - normal(x) + data
    return x


def connect(**options):
    options = {"tolerance": 0.1, "iterations": 80, "cost_rule": False} | options
    return nearhit.connect(None, job="j", geometry={}, memory=1 << 24, **options)


@pytest.mark.parametrize("truth", [TRUTH, TRUTH.real.copy()], ids=["complex", "real"])
@pytest.mark.parametrize(
    "options",
    [STEADY | {"blend": True}, FISTA, {"step": 1, "momentum": False, "detail": COARSE}],
    ids=str,
)
def test_a_wrapped_function_is_reused_over_nodes(truth, options):
    data = np.array(OPERATORS) @ truth

    def solve(normal, data):
        def on_floats(v):
            return normal(v.view(truth.dtype)).view("f")

        return (ista if "step" in options else fista)(on_floats, data.copy().view("f"), None)

    def node(group, rows):
        with connect() as cache:
            normal = cache.split_operator("planes", group, **options).wrap(operate)
            return solve(normal, data[:, rows]), cache.stats()

    pieces, stats = zip(*on_nodes(node), strict=True)
    exact = solve(lambda v: np.array(OPERATORS) @ v, data)
    assert distance(np.concatenate(pieces, 1), exact) < 0.01
    assert stats[0]["hits_local"] > 0.03 * stats[0]["lookups"]


def test_nodes_that_declare_unlike_steps_and_details_go_by_the_strictest():
    def hits(declared):
        def node(group, rows):
            with connect(tolerance=0.1 + group.rank) as cache:
                split = cache.split_operator("planes", group, **declared(group.rank))
                ista(split.wrap(operate), (np.array(OPERATORS) @ TRUTH.real)[:, rows], None)
                return cache.stats()["hits_local"]

        return set(on_nodes(node))

    unlike = hits(lambda rank: {"step": 1 - rank / 9, "momentum": False, "detail": 3 + rank})
    assert unlike == hits(lambda rank: {"step": 1, "momentum": False, "detail": 3}) != {0}
    cautious = hits(lambda rank: {"step": 1, "momentum": rank == 2, "detail": 3})
    assert cautious == hits(lambda rank: {"step": 1, "momentum": True, "detail": 3}) != unlike


def test_a_spread_that_some_nodes_omit_is_at_least_the_number_of_locations():
    def solved(spreads):
        def node(group, rows):
            with connect() as cache:
                declared = {"step": 1, "momentum": False, "spread": spreads[group.rank]}
                split = cache.split_operator("planes", group, detail=0.1, **declared)
                return ista(split.wrap(operate), (np.array(OPERATORS) @ TRUTH.real)[:, rows], None)

        return np.concatenate(on_nodes(node), 1)

    np.testing.assert_array_equal(solved([None, None, None, 1]), solved([None] * 4))


@pytest.mark.parametrize("options", [{"cost_rule": False}, {"tolerance": 0}], ids=str)
@pytest.mark.parametrize("declared", [{"step": 1, "momentum": False, "detail": 0.1}, STEADY])
def test_nodes_decide_alike_although_one_gives_an_option_that_others_omit(declared, options):
    data = np.array(OPERATORS) @ TRUTH.real

    def node(group, rows):
        is_odd, usual = group.rank == 3, {"cost_rule": "cost_rule" in options}
        with connect(**options if is_odd else usual) as cache:
            split = cache.split_operator("planes", group, **declared)
            return ista(split.wrap(operate), data[:, rows], None), cache.stats()["lookups"]

    pieces, lookups = zip(*on_nodes(node), strict=True)
    assert len(set(lookups)) == 1
    assert distance(np.concatenate(pieces, 1), ista(lambda x: OPERATORS @ x, data, None)) < 0.01


def test_a_doubt_that_one_node_has_resumed_with_counts_for_all(monkeypatch):
    thread = threading.local()
    monkeypatch.setattr(doubts, "inherited", lambda: None if thread.rank else doubts.Doubt(2.0))

    def node(group, rows):
        thread.rank = group.rank
        cache = connect(iterations=range(40, 120), tolerance=0)
        split = cache.split_operator("planes", group, step=1, momentum=True, detail=1)
        ista(split.wrap(operate), TRUTH[:, rows], None)
        with pytest.raises(nearhit.NearhitError, match="The save that it resumed from"):
            cache.close()

    on_nodes(node)


def test_nodes_that_announce_other_lengths_are_all_refused():
    def node(group, rows):
        with connect(iterations=80 + (group.rank == 2)) as cache:
            split = cache.split_operator("planes", group, step=1, momentum=True, detail=1)
            with pytest.raises(nearhit.NearhitError, match=r"other `iterations=`.* on rank 2"):
                split.wrap(operate)(TRUTH[:, rows])

    on_nodes(node)


def test_repeats_are_told_apart_although_a_node_has_the_same_rows_in_each():
    def node(group, rows):
        with connect() as cache:
            normal = cache.split_operator("planes", group, solver="unchecked").wrap(operate)
            cache.next_iteration()

            def call(*scales):
                return normal(np.float32(scales[min(group.rank, 2)]) * TRUTH[:, rows])

            inputs = [(1, 1, 1), (1, 1, 1.01), (1, 2, 1), (1, 2, 1.02), (1, 3, 1), (1, 3, 1.01)]
            first = [call(*each) for each in inputs]
            assert cache.stats()["hits_local"] >= 2 * PLANES
            return first, [call(*each) for each in inputs], call(1, 1, 1.02)

    first, again, mixed = zip(*on_nodes(node), strict=True)
    np.testing.assert_equal(again, first)
    assert distance(np.concatenate(mixed, 1), np.array(OPERATORS) @ TRUTH) < 0.03


def test_a_result_belongs_to_the_caller():
    with connect() as cache:
        normal = cache.split_operator("planes", None).wrap(operate)
        first = normal(TRUTH)
        normal(2 * TRUTH)[...] = 0
        np.testing.assert_allclose(first, np.array(OPERATORS) @ TRUTH, atol=1e-4)
        np.testing.assert_allclose(normal(2 * TRUTH), 2 * first, atol=1e-4)


@pytest.mark.parametrize("spoil", [lambda x: x.astype("D"), lambda x: x[1:], lambda x: x[..., 1:]])
def test_every_node_refuses_if_one_piece_does_not_fit(spoil):
    def node(group, rows):
        with connect() as cache, pytest.raises(nearhit.NearhitError, match="alike on every rank"):
            normal = cache.split_operator("planes", group).wrap(operate)
            normal(spoil(TRUTH[:, rows]) if group.rank == 2 else TRUTH[:, rows])

    on_nodes(node)


def test_a_changed_layout_and_a_wrong_result_are_refused():
    with connect() as cache:
        normal = cache.split_operator("planes", None).wrap(operate)
        normal(TRUTH)
        with pytest.raises(nearhit.NearhitError, match="first called with"):
            normal(TRUTH[1:])
        with pytest.raises(nearhit.NearhitError, match="must keep the shape"):
            cache.split_operator("short", None).wrap(lambda x, _: x[1:])(TRUTH)


@pytest.mark.parametrize("family", SPLIT_FAMILIES)
@pytest.mark.parametrize("kind", ["ramp-weighted", "background"])
def test_each_solver_ends_where_it_would_without_the_cache(family, kind):
    outcome = measure(
        Setting(family, kind, 3), FAMILIES[family].declared or "fixed-step", split=True
    )
    assert outcome.on_course and not outcome.refused, outcome


@pytest.mark.parametrize("told", [True, False])
@pytest.mark.parametrize("kind", ["blur", "ramp-weighted"])
@pytest.mark.parametrize(
    "family", [name for name in SPLIT_FAMILIES if "restarts" in name or "never needed" in name]
)
@pytest.mark.parametrize("blend", [None, False])
def test_a_false_declaration_ends_on_course_or_in_an_error(family, kind, told, blend):
    outcome = measure(
        Setting(family, kind, 1, 0.1, True, told), misdeclare="plain-fista", split=True, blend=blend
    )
    assert outcome.on_course or outcome.refused, outcome


def test_a_restart_after_hits_does_no_harm():
    setting = Setting("FISTA with restarts, never stopping", "tomography", 3)
    assert measure(setting, misdeclare="plain-fista", split=True).on_course


@pytest.mark.parametrize(
    "family", ["ADMM, inner gradient steps", "FISTA with restarts, never stopping"]
)
def test_a_false_declaration_that_may_not_show_on_blur_does_no_harm(family):
    outcome = measure(Setting(family, "blur", 3), misdeclare="plain-fista", split=True)
    assert outcome.on_course and not outcome.refused, outcome


@pytest.mark.usefixtures("no_horizon")
def test_a_solver_that_stops_as_it_restarts_is_noticed_on_closing():
    ways = [("ramp-weighted", seed) for seed in range(302, 307)] + [
        ("tomography", 5, 0.1, True, False)
    ]
    outcomes = [
        measure(Setting("FISTA with restarts", *way), "plain-fista", split=True) for way in ways
    ]
    assert all(each.refused or each.drift + each.iterations < 1e-3 for each in outcomes), outcomes
    assert any(each.refused and each.hits for each in outcomes), outcomes


@pytest.mark.parametrize(
    ("family", "told"),
    [("FISTA with restarts", False), ("FISTA with restarts, never stopping", True)],
)
def test_a_restart_is_noticed_or_does_no_harm(family, told):
    """Which problems restart after a hit depends on the gates."""
    problems = [(kind, seed) for kind in ("tomography", "ramp-weighted") for seed in range(2, 8)]
    outcomes = [
        measure(Setting(family, *each, 0.1, True, told), "plain-fista", split=True)
        for each in problems
    ]
    assert all(each.refused or each.on_course for each in outcomes)


@pytest.mark.parametrize("told", [True, False])
@pytest.mark.usefixtures("no_horizon")
def test_the_low_cap_of_a_long_solve_causes_no_restart(told):
    setting = Setting("FISTA with restarts", "tomography", 3, 0.1, True, told)
    assert measure(setting, misdeclare="plain-fista", split=True).on_course


@pytest.mark.parametrize("seed", range(2, 10))
def test_restarts_on_blur_end_on_course_or_in_an_error_whatever_the_rounding(seed):
    outcome = measure(Setting("FISTA with restarts", "blur", seed), "plain-fista", split=True)
    assert outcome.on_course or outcome.refused, outcome
