"""When a slow or lossy link is named, and when its node is left behind."""

import json
from pathlib import Path
from unittest.mock import MagicMock

import numpy as np
import pytest

from nearhit.jobs.worker import slow_links
from nearhit.jobs.worker.slow_links import SlowLinks, slow_at_the_start
from nearhit.team.links import Outbox
from nearhit.team.transit import time_links
from tests.team.ranks import on_each_rank

LINKS = json.loads(Path(__file__).with_name("links.json").read_text())
"""Real jobs on shaped links, named for the bad one's rank. Each iteration has its seconds, the
last node's work, and each node's seconds in transit and share of lost bytes."""


def verdicts(iterations, left=2000):
    judge = SlowLinks().judge
    found = (judge(s, work, np.array(t), np.array(lost), left) for s, work, t, lost in iterations)
    return [each for each in found if each]


@pytest.mark.parametrize("links", LINKS)
def test_only_the_bad_link_is_named(links):
    found = verdicts(LINKS[links])
    assert {rank for each in found for rank in each.ranks} == (
        set() if "equal" in links else {int(links[0])}
    )
    if "equal" not in links and "loses" not in links:
        assert any(each.should_go for each in found)


def with_delays(delays, nodes=8):
    """Of the third node's link, in iterations that take a second otherwise."""
    return [(1 + d, 0.8, 0.2 + d * (np.arange(nodes) == 2), np.zeros(nodes)) for d in delays]


def test_a_link_that_doubles_an_iteration_goes_after_four():
    (found,) = verdicts(with_delays([1] * 4), left=60)
    assert (found.ranks, found.should_go) == ([2], True) and found.usual == pytest.approx(1)


def test_the_nodes_behind_one_slow_link_go_together():
    transit = 0.2 + 3 * np.isin(np.arange(32), [8, 9, 10, 11])
    (found,) = verdicts([(4, 0.8, transit, np.zeros(32))] * 4)
    assert (sorted(found.ranks), found.should_go) == ([8, 9, 10, 11], True)


def test_losses_on_many_links_that_delay_nothing_name_none():
    lost = 0.03 * (np.arange(1024) % 7 == 0)
    assert not verdicts([(1.5, 0.8, np.full(1024, 0.2), lost)] * 9)


def test_near_the_end_it_is_named_but_stays():
    assert [each.should_go for each in verdicts(with_delays([1] * 4), left=8)] == [False]


@pytest.mark.parametrize(
    "iterations",
    [with_delays([0] * 9 + [60] + [0] * 9), with_delays([0.25] * 20), with_delays([9] * 9, 3)[:3]],
    ids=["one pause", "slight", "too soon"],
)
def test_little_evidence_names_no_link(iterations):
    assert not verdicts(iterations)


def test_a_pause_whose_transit_is_counted_an_iteration_late_names_no_link():
    usual, none = (0.2, 0.06, np.full(3, 0.01), np.zeros(3)), np.zeros(3)
    pause, after = (15, 0.06, usual[2], none), (0.2, 0.06, np.array([0.01, 0.01, 15]), none)
    assert not verdicts([*[usual] * 2, pause, after, *[usual] * 20])


@pytest.mark.parametrize(
    ("first", "second", "others", "traffic", "is_found"),
    [
        (0.17, 0.67, 0.02, 1e9, True),
        (0.096, 0.636, 0.044, 1e9, True),
        (0.17, 0.03, 0.02, 1e9, False),
        (0.17, 0.67, 0.5, 1e9, False),
        (0.02, 0.08, 0.001, 1e9, False),
        (0.17, 0.67, 0.02, 1e7, False),
    ],
    ids=["slow", "new connections", "a hiccup", "all are slow", "fast enough", "a small job"],
)
def test_before_the_set_up_a_link_must_be_slow_twice(
    first, second, others, traffic, is_found, monkeypatch
):
    times = iter([np.array([others, others, each, others]) for each in (first, second)])
    monkeypatch.setattr(slow_links, "time_links", lambda *_: next(times))
    found = slow_at_the_start(MagicMock(size=4), traffic)
    assert (found and found[0]) == (2 if is_found else None)


@pytest.mark.parametrize("end", [0, 1], ids=["sending", "receiving"])
def test_the_test_of_links_blames_no_neighbour(end, monkeypatch):
    monkeypatch.setattr(Outbox, "seconds_in_transit", lambda box: box.sent * box.slowness)

    def task(mesh):
        for peer in mesh.peers:
            mesh.bulk.open_outbox(peer).slowness = 9 if (mesh.rank, peer)[end] == 3 else 1
        return time_links(mesh, 100).tolist()

    assert on_each_rank(5, task) == [[100, 100, 100, 900, 100]] * 5
