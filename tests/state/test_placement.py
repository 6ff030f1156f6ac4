"""Where copies go, and which losses a save then survives."""

from collections import Counter
from itertools import combinations
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from nearhit.cluster.resources import slurm_rack
from nearhit.state.disks.protocol import Disk
from nearhit.state.errors import SaveDelayed
from nearhit.state.saves.held import HeldRun
from nearhit.state.saves.idle_guard import IdleGuard
from nearhit.state.saves.leaving import jobs_that_need
from nearhit.state.saves.placement import Placement
from nearhit.state.saves.saver import MOST_PACKS
from tests.recon.jobs import wait_for
from tests.state.rig import JOB, no_space, on_disk


def holder_sets(racks, copies=2, per_host=1):
    """Of a large save, by number of node. `racks` has an item for each node."""
    disks = [
        Disk(f"n{n}", str(n), f"m{n // per_host}", ("", 0), rack) for n, rack in enumerate(racks)
    ]
    placement = Placement(reversed(disks), copies)
    return [
        [int(disk.id) for disk in (own, *placement.choose(own, [own], number=number))]
        for own in disks
        for number in range(MOST_PACKS)
    ]


@pytest.mark.parametrize("nodes", [*range(4, 24), 64])
def test_no_row_of_under_half_the_nodes_holds_both_copies_and_few_pairs_do(nodes):
    pairs = holder_sets([""] * nodes)
    assert min(min((a - b) % nodes, (b - a) % nodes) for a, b in pairs) >= nodes // 2 - 1
    assert len(set(map(frozenset, pairs))) <= nodes
    assert set(Counter(second for _, second in pairs).values()) == {MOST_PACKS}


@pytest.mark.parametrize("copies", [3, 4])
@pytest.mark.parametrize(
    ("nodes", "per_host"), [(4, 1), (16, 1), (17, 1), (18, 1), (16, 4), (9, 2)]
)
def test_more_copies_are_on_as_many_hosts(nodes, per_host, copies):
    for holders in holder_sets([""] * nodes, copies, per_host):
        assert len({node // per_host for node in holders}) == len(holders) == copies


@pytest.mark.parametrize("copies", [2, 3])
@pytest.mark.parametrize("racks", ["ab" * 8, "abcd" * 4, "a" * 12 + "b" * 4, "aaabbbbbcccccccd"])
def test_copies_are_in_as_many_racks_as_can_be_whatever_the_names(racks, copies):
    sets = holder_sets(racks, copies)
    for holders in sets:
        assert len(holders) == copies
        assert len({racks[node] for node in holders}) == min(copies, len(set(racks)))
    load = Counter(node for holders in sets for node in holders[1:])
    assert max(load.values()) <= 3 * (copies - 1) * MOST_PACKS


def test_a_slow_node_takes_no_copy_and_sends_only_one():
    disks = [Disk(name, name, name, ("", 0)) for name in "abcd"]
    placement = Placement(disks, avoided=["a"])
    for own in disks:
        [partner] = placement.choose(own, [own])
        assert partner.node != "a"


def test_but_it_does_if_it_is_all_that_its_rack_has():
    disks = [Disk(name, name, name, ("", 0), name[0]) for name in ("a0", "a1", "a2", "b0")]
    placement = Placement(disks, avoided=["b0"])
    assert [placement.choose(own, [own]) for own in disks[:3]] == [disks[3:]] * 3


def test_one_stray_node_does_not_get_a_whole_racks_copies():
    load = Counter(second for _, second in holder_sets("a" * 63 + "b"))
    assert set(load.values()) == {MOST_PACKS}


@pytest.mark.parametrize(
    ("address", "pattern", "rack"),
    [
        ("top.leaf3.n7", "switch.switch.node", "top.leaf3"),
        ("b1.n7.example.org", "block.node", "b1"),
        ("n7", "node", ""),
        ("leaf3.n7", "", "leaf3"),
        ("", "", ""),
    ],
)
def test_slurms_topology_names_the_rack(monkeypatch, address, pattern, rack):
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR", address)
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR_PATTERN", pattern)
    assert slurm_rack() == rack


def look_while_idle(rig):
    rig.roster = SimpleNamespace(view=SimpleNamespace(jobs=(), in_order=rig.members()))
    for node in rig.members():
        if node.up:
            IdleGuard(rig, node.name, Path(node.data_dir)).look(0)


def in_racks(rig, racks):
    rig.nodes = {n: replace(rig.nodes[n], rack=r) for n, r in zip(rig.nodes, racks, strict=True)}
    return rig


def test_a_save_outlives_a_quarter_of_the_nodes_in_a_row_and_then_the_next_quarter(make_rig):
    rig = make_rig("abcdefghijklmnop")
    rig.save(rig.new_epoch(), 1)
    for row in (range(4), range(4, 7)):
        for number in row:
            rig.wipe(f"n{number}")
        assert rig.resume()[1].iteration == 1


def test_copies_that_have_become_neighbours_get_another_far_away(make_rig):
    rig = make_rig("abcdefgh")
    for name in (late := [*rig.nodes][2:]):
        rig.stop(name)
    manifest = rig.save(savers := rig.new_epoch(), 1)
    for name in late:
        rig.start(name)
    savers[0].restore(manifest)
    rig.wipe("n0"), rig.wipe("n1")
    assert rig.resume()[1].iteration == 1


@pytest.mark.parametrize("lost", [*combinations(range(4), 2)])
def test_three_copies_outlive_any_two_nodes(make_rig, lost):
    rig = make_rig("abcd")
    rig.save(rig.new_epoch(copies=3), 1)
    for number in lost:
        rig.wipe(f"n{number}")
    savers, _ = rig.resume()
    assert "2 copies, not 3" in savers[0].shortage
    assert len(rig.save(savers, 2).tiles[0].holders) == 2


def test_the_number_of_copies_is_stored_with_the_save(make_rig):
    rig = make_rig("abcde")
    manifest = rig.save(rig.new_epoch(copies=3), 1)
    rig.wipe("n1")
    look_while_idle(rig)
    assert {len(rig.holders(tile.pack)) for tile in manifest.tiles} == {3}
    assert {len(tile.holders) for tile in rig.save(rig.resume()[0], 2).tiles} == {3}


def test_saves_go_on_while_two_disks_have_room_and_say_what_they_lack(make_rig, hooks):
    rig = make_rig("abc")
    hooks.append(on_disk(rig, "n2", "pack.opened", no_space))
    manifest = rig.save(savers := rig.new_epoch(copies=3), 1)
    assert "fewer copies" in savers[0].shortage and "n2: No space left" in savers[0].shortage
    hooks.append(on_disk(rig, "n1", "pack.opened", no_space))
    with pytest.raises(SaveDelayed, match="n1: No space left"):
        rig.save(savers, 2)
    hooks.clear()
    savers[0].restore(manifest)
    assert {len(rig.holders(tile.pack)) for tile in manifest.tiles} == {3}
    assert not savers[0].shortage


@pytest.mark.parametrize("hosts", ["abc", "aaa"])
def test_a_draining_node_stands_in_for_a_full_disk_and_is_then_needed(make_rig, hooks, hosts):
    rig = make_rig(hosts)
    hooks.append(on_disk(rig, "n2", "pack.opened", no_space))
    rig.nodes["n0"] = replace(rig.nodes["n0"], draining=True)
    manifest = rig.save(savers := rig.new_epoch(), 1)
    assert {(*rig.holders(tile.pack),) for tile in manifest.tiles} == {("n0", "n1")}
    assert jobs_that_need(rig, rig.nodes["n0"]) == [JOB]
    hooks.clear()
    savers[0].restore(manifest)
    assert not jobs_that_need(rig, rig.nodes["n0"])


def test_it_is_needed_also_if_a_save_is_replaced_while_it_looks(make_rig, hooks, monkeypatch):
    rig, packs_of = make_rig("abc"), HeldRun.packs_of
    hooks.append(on_disk(rig, "n2", "pack.opened", no_space))
    rig.nodes["n0"] = replace(rig.nodes["n0"], draining=True)
    rig.save(savers := rig.new_epoch(), 1)
    monkeypatch.setattr(
        HeldRun, "packs_of", lambda *given: rig.save(savers, 2) and packs_of(*given)
    )
    assert jobs_that_need(rig, rig.nodes["n0"]) == [JOB]


@pytest.mark.parametrize("has_room", ["n2", "n3", "n4"])
def test_one_disk_with_room_gets_its_racks_copies(make_rig, hooks, has_room):
    rig = in_racks(make_rig("abcde"), "xxyyy")
    full = {name: on_disk(rig, name, "pack.opened", no_space) for name in ("n2", "n3", "n4")}
    hooks += full.values()
    manifest = rig.save(savers := rig.new_epoch(), 1)
    hooks.remove(full[has_room])
    savers[0].restore(manifest)
    rig.wipe("n0"), rig.wipe("n1")
    assert rig.resume(repair=False)[1].iteration == 1


@pytest.mark.parametrize(("before", "after"), [(4, 8), (5, 10), (6, 12)])
def test_after_nodes_have_joined_no_row_of_under_half_holds_a_pack(make_rig, before, after):
    rig = make_rig("abcdefghijkl"[:after])
    for name in (names := [*rig.nodes])[before:]:
        rig.stop(name)
    data = rig.secure(savers := rig.new_epoch(), 0, "data")
    rig.save(savers, 1, data)
    for name in names[before:]:
        rig.start(name)
    rows = [{*(names * 2)[first:][: after // 2 - 1]} for first in range(after)]
    for tile in rig.save(savers, 2, data).tiles:
        assert not any(row.issuperset(rig.holders(tile.pack)) for row in rows)


def test_a_full_rack_does_not_stop_saves_and_gets_its_copies_once_it_has_room(make_rig, hooks):
    rig = in_racks(make_rig("abcd"), "xyxy")
    hooks += [on_disk(rig, name, "pack.opened", no_space) for name in ("n1", "n3")]
    manifest = rig.save(savers := rig.new_epoch(), 1)
    hooks.clear()
    savers[0].restore(manifest)
    rig.wipe("n0"), rig.wipe("n2")
    assert rig.resume()[1].iteration == 1


@pytest.mark.parametrize(("hosts", "leaving"), [("abcd", ["n0"]), ("abc", ["n0", "n1"])])
@pytest.mark.parametrize("by", ["a new save", "the leader", "the agents"])
def test_a_draining_node_is_needed_until_the_others_have_its_copies(make_rig, hosts, leaving, by):
    rig = make_rig(hosts)
    manifest = rig.save(savers := rig.new_epoch(), 1)
    for name in leaving:
        rig.nodes[name] = replace(rig.nodes[name], draining=True)
    assert jobs_that_need(rig, rig.nodes["n0"]) == [JOB]
    if by == "a new save":
        manifest = rig.save(savers, 2)
    elif by == "the leader":
        savers[0].restore(manifest)
    else:
        look_while_idle(rig)
    assert not any(jobs_that_need(rig, rig.nodes[name]) for name in leaving)
    for name in leaving:
        rig.wipe(name)
    assert all(
        len(rig.holders(t.pack)) >= min(2, len(hosts) - len(leaving)) for t in manifest.tiles
    )
    assert rig.resume(repair=False)[1] == manifest


def test_a_departed_nodes_old_copies_go_with_the_next_save_and_no_sooner(make_rig):
    rig = make_rig("abcd")
    rig.save(rig.new_epoch(), 1)
    rig.stop("n3")
    (rig.folder / "nodes").mkdir(exist_ok=True)
    left = Path(rig.nodes["n3"].data_dir).rename(rig.folder / "nodes/n3")
    packs = set(left.rglob("*.pack"))
    savers, _ = rig.resume()
    assert set(left.rglob("*.pack")) == packs != set()
    rig.save(savers, 2)
    wait_for(lambda: not any(left.rglob("*.pack")), "the old copies to go")


def test_a_nodes_new_disk_is_no_partner_of_its_own_worker(make_rig):
    rig = make_rig("aaaa")
    savers = rig.new_epoch()
    for name, saver in zip(rig.nodes, savers, strict=True):
        rig.wipe(name), rig.start(name)
        saver.avoid(["any life"])  # makes it read the roster again
        assert len(set(rig.secure([saver], 1)[0].holders)) == 2
