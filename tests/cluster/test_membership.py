from collections import Counter

import pytest

from nearhit.cluster import resources
from nearhit.cluster.agent import watch
from nearhit.cluster.agent.watch import Vote
from nearhit.cluster.membership import roster
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.folder import FolderRegistry
from nearhit.errors import NearhitError


def test_the_roster_is_read_again_only_when_it_changes(tmp_path):
    registry = FolderRegistry(tmp_path)
    follower = roster.Roster(registry)
    registry.publish(roster.joined(Member(name=f"node{n}", life=str(n)) for n in (10, 2, 1)))
    view = follower.refresh()
    assert [member.name for member in view.in_order] == ["node1", "node2", "node10"]
    assert follower.refresh() is view
    registry.publish(roster.found_dead([view.members["node2"]]))
    assert follower.refresh(max_age=3600) is view
    assert [member.up for member in follower.refresh().members.values()] == [True, False, True]


@pytest.mark.parametrize("count", [1, 2, 3, 200])
def test_every_live_node_watches_and_is_watched_by_at_most_two(count):
    members = {f"n{n}": Member(name=f"n{n}", up=n < count) for n in range(count + 20)}
    view, live = roster.View(members), [f"n{n}" for n in range(count)]
    watching = {(name, m.name) for name in live for m in watch.neighbours(view, name, 1)}
    assert watching == {(m.name, name) for name in live for m in watch.neighbours(view, name, -1)}
    watchers = Counter(watched for _, watched in watching)
    assert [watchers[name] for name in live] == [min(2, count - 1)] * count


@pytest.mark.parametrize(
    ("votes", "gone", "rounds", "accuser_up", "dead"),
    [
        ([Vote.MISSED, Vote.MISSED, Vote.SILENT], False, 1, True, True),
        ([Vote.MISSED, Vote.MISSED, Vote.REACHED], True, 9, True, False),
        ([Vote.MISSED, Vote.SILENT, Vote.SILENT], False, 1, True, False),
        ([], False, 1, True, False),
        ([], False, 3, True, True),
        ([Vote.SILENT] * 3, False, 9, False, False),
        ([Vote.GONE] * 3, True, 1, False, True),
    ],
)
def test_verdicts(votes, gone, rounds, accuser_up, dead):
    assert watch.is_dead(votes, gone=gone, rounds=rounds, accuser_up=accuser_up) == dead


@pytest.mark.parametrize("gone", [0, 1, 2])
@pytest.mark.parametrize("against", [Vote.SILENT, Vote.MISSED])
@pytest.mark.parametrize(
    ("its_side", "others", "returns"),
    [
        (1, 0, True),
        (1, 1, False),
        (1, 3, False),
        (2, 0, True),
        (2, 1, True),
        (2, 2, False),
        (3, 2, True),
        (3, 3, False),
    ],
)
def test_returns(its_side, others, returns, against, gone):
    """Its side includes the node itself, and a tie keeps it out."""
    votes = [Vote.REACHED] * (its_side - 1) + [against] * others + [Vote.GONE] * gone
    assert watch.may_return(votes) == returns


def test_after_crossed_verdicts_the_last_nodes_own_half_returns_first():
    """Two against two, with one node still up. The other half then no longer outnumbers it."""
    own_half, other_half = [Vote.REACHED], [Vote.SILENT, Vote.REACHED]
    assert watch.may_return(own_half, dead_for=0) and not watch.may_return(other_half, dead_for=3)
    assert not watch.may_return([Vote.SILENT, *other_half], dead_for=60)
    assert watch.may_return(other_half, dead_for=60)  # if that node was cut off alone


def test_sizes():
    texts = ["0", "512", "4k", "1.5G", "2 GiB", "3MB", "1T"]
    assert list(map(resources.parse_size, texts)) == [
        0,
        512,
        4096,
        3 << 29,
        2 << 30,
        3 << 20,
        1 << 40,
    ]
    for text in ["", "G", "-1G", "1e9", "1,5G", "nan", "9" * 400]:
        with pytest.raises(NearhitError, match="not a size"):
            resources.parse_size(text)


def test_cores_are_shared_evenly_and_nobody_gets_none():
    assert resources.share_cores(32, 5) == [7, 7, 6, 6, 6]
    assert resources.share_cores(2, 3) == [1, 1, 1]


def test_limits_of_enclosing_control_groups_count(tmp_path, monkeypatch):
    (tmp_path / "job" / "step").mkdir(parents=True)
    files = {
        "own": "0::/job/step\n",
        "job/memory.max": "1000000\n",
        "job/cpu.max": "50000 100000\n",
        "job/step/memory.max": "max\n",
        "job/step/cpu.max": "max 100000\n",
    }
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(resources, "_GROUPS", tmp_path)
    monkeypatch.setattr(resources, "_OWN_GROUPS", tmp_path / "own")
    assert (resources.machine_cores(), resources.machine_memory()) == (1, 1000000)
    assert resources.choose_cache_memory(None, None, nodes_here=2) == 125000
