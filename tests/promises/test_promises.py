from collections import Counter

import numpy as np
import pytest

from tests.promises.checks import check_hits, check_saves, check_times, check_volume
from tests.promises.plan import draw
from tests.promises.play import play


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("promises")


@pytest.mark.parametrize("seed", [120, 181])
def test_the_promises_are_kept(root, seed):
    broken, figures = play(draw(seed), root)
    assert not broken
    assert figures["faults"] == 3
    assert figures["volumes"] and figures["recoveries"]


def test_a_campaign_has_every_fault_and_its_seeds_repeat():
    plans = [draw(seed) for seed in range(60)]
    assert len(Counter(fault.name for plan in plans for fault in plan.faults)) == 19
    assert plans == [draw(plan.seed) for plan in plans]


def names(broken):
    return [each.promise for each in broken]


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ({}, []),
        ({"checksum": 8}, ["right hits"]),
        ({"label": 2}, ["right hits"]),
        ({"turn": 0.101}, ["right hits"]),
        ({"scope": 1}, ["isolation"]),
        ({"location": 1}, ["isolation"]),
    ],
)
def test_a_wrong_hit_is_noticed(change, expected):
    put = dict(kind="put", time=0, label=1, checksum=7, scope=0, location=0, turn=0)
    hit = put | {"kind": "lookup", "time": 1, "turn": 0.06} | change
    assert names(check_hits([put, hit])) == expected


@pytest.mark.parametrize(
    ("slow", "seconds", "waited", "expected"),
    [(5, 0.5, 0.499, []), (2, 0.008, 0, ["deadline"]), (1, 0.3, 0, ["deadline"])],
)
def test_lateness_is_noticed_unless_for_want_of_a_core(slow, seconds, waited, expected):
    calls = [{"kind": "lookup", "seconds": 0.001, "waited": 0}] * 100
    calls += [{"kind": "lookup", "seconds": seconds, "waited": waited}] * slow
    assert names(check_times(calls)) == expected


@pytest.mark.parametrize(("hit", "expected"), [(False, []), (True, ["deadline"])])
def test_the_share_of_late_lookups_is_for_misses(hit, expected):
    calls = [{"kind": "gated lookup", "seconds": 0.001, "waited": 0, "hit": True}] * 1000
    calls += [{"kind": "gated lookup", "seconds": 0.008, "waited": 0, "hit": hit}] * 2
    assert names(check_times(calls)) == expected


def test_prompt_gated_lookups_do_not_excuse_other_late_ones():
    calls = [{"kind": "gated lookup", "seconds": 0.001, "waited": 0}] * 1000
    calls += [{"kind": "lookup", "seconds": s, "waited": 0} for s in [0.001] * 100 + [0.008] * 2]
    assert names(check_times(calls)) == ["deadline"]


@pytest.mark.parametrize(
    ("shown", "reported", "expected"), [(6, 6, []), (3, 6, ["saved"]), (6, 3, ["saved"])]
)
def test_going_back_past_a_save_is_noticed(shown, reported, expected):
    told = [
        {"state": "solving", "epoch": 1, "iteration": 8, "saved_iteration": 6},
        {"state": "solving", "epoch": 2, "iteration": 7, "saved_iteration": shown},
    ]
    assert names(check_saves(told, {"saved": [3, 6], "resumed_from": [reported]})) == expected


def test_a_volume_that_is_off_is_noticed():
    exact = 10 + np.random.default_rng(0).random(100)
    sample, rough = exact > 0, np.resize([0.05, -0.05], 100)
    assert names(check_volume(1.001 * exact, exact, sample, cached=True)) == []
    assert names(check_volume(1.001 * exact, exact, sample, cached=False)) == ["exact"]
    assert names(check_volume(exact + 0.2, exact, sample, cached=True)) == ["on course"]
    assert names(check_volume(exact + rough, exact, sample, cached=True)) == ["on course"]
