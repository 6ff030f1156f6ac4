import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.state.disks import peers
from nearhit.state.disks.peers import FAN_OUT, Peers, Session
from nearhit.state.disks.service import StateService
from nearhit.state.disks.store import runs_in
from nearhit.state.errors import SaveDelayed
from nearhit.state.offload.pager import Pager
from nearhit.state.saves import loading
from nearhit.state.saves import saver as saver_module
from nearhit.state.saves.hand_off import hand_off
from nearhit.state.saves.saver import Saver
from nearhit.state.saves.staging import Snapshots
from nearhit.state.saves.upkeep import available, discard
from nearhit.wire import WireTimeout
from tests.state.rig import JOB, rows_at


def awkward_tiles():
    random = np.random.default_rng(0)
    volume = random.random((7, 300, 701), np.float32)
    return {
        "several extents": volume,
        "strided": volume[:, 1:, ::2],
        "transposed": volume.T,
        "reversed": volume.reshape(-1)[::-1],
        "odd": random.integers(0, 99, 4097, np.int16),
        "empty": np.zeros((0, 5), np.float32),
        "scalar": np.array(3.5),
    }


@pytest.mark.parametrize("limited", [False, True])
def test_tiles_of_any_layout_come_back_on_a_node_without_a_copy(rig, tmp_path, limited):
    tiles = awkward_tiles()
    with Pager(tmp_path / "pages", 0 if limited else None) as pager, ThreadPoolExecutor(3) as pool:
        first, _, third = rig.new_epoch(pager, 0 if limited else 1 << 30)
        staged = first.stage(5, {**tiles, "bytes": b"abc"}, pool)
        tiles["several extents"][:] = -1
        manifest = first.commit(5, first.secure(staged), b"")
        assert manifest.tiles[0].holders == ("n0", "n1")

        into = {name: pager.array("a", (*t.shape, 2), t.dtype)[..., 0] for name, t in tiles.items()}
        text = bytearray(3)
        third.load(third.open_saved(rig.ledger.read()), {**into, "bytes": text}, 3)
        assert text == b"abc"
        for name, expected in awkward_tiles().items():
            np.testing.assert_array_equal(into[name], expected)


def test_loading_a_tile_that_was_not_saved_is_refused(rig):
    savers = rig.new_epoch()
    manifest = rig.save(savers, 1)
    with pytest.raises(NearhitError, match="no tile x/0 of 4 bytes"):
        savers[0].load(manifest, {"x/0": bytearray(4)})


def test_a_commit_deletes_what_it_replaces_and_keeps_the_rest(rig):
    savers = rig.new_epoch()
    data = rig.secure(savers, 0, "data")
    old = rig.save(savers, 10, data)
    running = rig.secure(savers, 30)
    new = rig.save(savers, 20, data)

    kept = {tile.pack for tile in [*new.tiles, *running, rig.ledger.read().saved.manifest]}
    on_disk = Counter(pack for node in rig.nodes for pack in rig.store(node).packs())
    assert on_disk == dict.fromkeys(kept, 2)
    assert old.tiles[0].pack not in on_disk
    assert rig.ledger.read().saves == [10, 20]


@pytest.mark.parametrize("hosts", ["aabb", "aaab", "abc", "aabbcc"])
def test_copies_are_on_different_hosts(make_rig, hosts):
    rig = make_rig(hosts)
    manifest = rig.save(rig.new_epoch(), 1)
    for tile in [*manifest.tiles, rig.ledger.read().saved.manifest]:
        assert len({rig.nodes[node].host for node in rig.holders(tile.pack)}) == 2


def test_second_copies_are_spread_evenly(make_rig):
    rig = make_rig("aaabbb")
    tiles = rig.secure(rig.new_epoch(), 1)
    assert Counter(tile.holders[1] for tile in tiles) == dict.fromkeys(rig.nodes, 1)


def test_one_disk_saves_nothing_until_another_comes_up(make_rig):
    rig = make_rig("aa")
    rig.stop("n1")
    (saver,) = rig.new_epoch()
    assert not saver.can_save
    with pytest.raises(SaveDelayed, match="no second node"):
        rig.save([saver], 1)
    assert rig.ledger.read().saved is None
    rig.start("n1")
    assert saver.can_save
    assert rig.save([saver], 2).tiles[0].holders == ("n0", "n1")


def test_registry_load_and_fan_out_do_not_grow_with_the_cluster(make_rig, monkeypatch):
    calls = Counter()
    call = Peers.call

    def counted(self, *arguments):
        calls[self] += 1
        return call(self, *arguments)

    monkeypatch.setattr(Peers, "call", counted)
    operations = []
    for nodes in (3, 40):
        rig = make_rig("a" * nodes)
        savers = rig.new_epoch()
        rig.save(savers, 1)
        calls.clear()
        before = rig.registry.operations
        rig.save(savers, 2)
        operations.append(rig.registry.operations - before)
        assert not [
            p for node in rig.nodes for p in rig.store(node).packs() if p.startswith("1-1-")
        ]
    assert operations[0] == operations[1]
    assert max(calls.values()) == 2 * FAN_OUT  # one listing and one collection


def test_a_job_resumes_on_other_machines_from_the_hand_off_folder(make_rig):
    rig = make_rig("abcd")
    rig.stop("n2"), rig.stop("n3")
    savers = rig.new_epoch()
    manifest = rig.save(savers, 7, rig.secure(savers, 0, "data"))
    rig.start("n2"), rig.start("n3")
    newcomers = [rig.nodes["n2"], rig.nodes["n3"]]
    assert available(rig, JOB, rig.ledger.read(), newcomers) == [
        "tile manifest (saved on n0 and n1)"
    ]

    hand_off(rig, rig.ledger.read())
    rig.wipe("n0"), rig.wipe("n1")
    assert available(rig, JOB, rig.ledger.read(), newcomers) == []
    _, resumed = rig.resume()
    assert resumed == manifest
    assert all(rig.holders(tile.pack) == ["n2", "n3"] for tile in manifest.tiles)


def test_fewer_nodes_resume_from_folders_inside_the_cluster_folder(make_rig):
    rig = make_rig("aaaaaa")
    rig.save(rig.new_epoch(), 3)
    for name in ("n2", "n3", "n4", "n5"):
        rig.stop(name)
        shutil.move(rig.nodes[name].data_dir, rig.folder / "nodes" / name)
    _, manifest = rig.resume()
    assert all(rig.holders(tile.pack) == ["n0", "n1"] for tile in manifest.tiles)
    discard(rig, JOB)
    assert not list(rig.folder.rglob("*.pack"))


def test_a_finished_job_is_cleaned_up_even_on_a_node_that_was_down(rig):
    rig.save(rig.new_epoch(), 1)
    rig.stop("n2")
    rig.ledger.set_status(1, "done")
    discard(rig, JOB)
    folders = {name: rig.store(name).folder for name in rig.nodes}
    assert [name for name, folder in folders.items() if folder.exists()] == ["n2"]
    assert rig.ledger.read().saves == [1]

    rig.ledger.create(b"the same job again")
    rig.save(rig.new_epoch(), 1)
    rig.start("n2")
    deadline = time.monotonic() + 30
    while folders["n2"].exists():
        assert time.monotonic() < deadline
        time.sleep(0.01)
    rig.resume()


@pytest.mark.parametrize("status", ["running", "failed", "cancelled"])
def test_an_unfinished_job_keeps_its_state_until_it_is_discarded(rig, status):
    rig.save(rig.new_epoch(), 1)
    run = rig.ledger.set_status(None, status).run
    for node in rig.nodes.values():
        service = StateService(rig, node.data_dir, node.disk)
        service.sweep(run)
        service.close()
    rig.ledger.create(b"spec")
    assert rig.resume()[1].iteration == 1

    discard(rig, JOB)
    assert [runs_in(Path(node.data_dir)) for node in rig.nodes.values()] == [[], [], []]
    assert rig.ledger.create(b"spec").saved is None


def test_state_that_the_registry_does_not_know_is_left_alone(rig):
    (saver, *_) = rig.new_epoch()
    saver.secure(saver.stage(1, rows_at(1), None))
    store = rig.store("n0")
    rig.registry.delete("ledger/")
    service = StateService(rig, store.data_dir, "disk0")
    service.sweep(store.folder.name)
    service.close()
    assert len(store.packs()) == 1


@pytest.fixture
def spread(monkeypatch):
    """Even the rig's small saves are dealt out to several partners."""
    monkeypatch.setattr(saver_module, "LEAST_SPREAD_PACK", 1)


def save_spread(savers, iteration):
    rows = list(rows_at(iteration, rows=4 * len(savers)).items())
    shares = [dict(rows[rank :: len(savers)]) for rank in range(len(savers))]
    tiles = [
        tile
        for saver, share in zip(savers, shares, strict=True)
        for tile in saver.secure_all(saver.stage_all(iteration, share, None))
    ]
    return savers[0].commit(iteration, tiles, b""), dict(rows)


@pytest.mark.parametrize(("hosts", "partners"), [("ab", 1), ("abc", 2), ("abcdefghijkl", 2)])
def test_a_large_save_is_spread_evenly_over_few_pairs_of_disks(make_rig, spread, hosts, partners):
    manifest, _ = save_spread(make_rig(hosts).new_epoch(), 1)
    holders = {tile.pack: tile.holders for tile in manifest.tiles}.values()
    assert set(Counter(second for _, second in holders).values()) == {saver_module.MOST_PACKS}
    assert len(set(holders)) == partners * len(hosts)
    assert len(set(map(frozenset, holders))) == partners * len(hosts) // 2


@pytest.mark.parametrize("memory", [0, 1 << 20])
@pytest.mark.parametrize("lost", ["before", "after"])
def test_a_spread_save_survives_the_loss_of_a_disk(make_rig, spread, lost, memory):
    rig = make_rig("abcdefg")
    savers = rig.new_epoch(memory=memory)
    save_spread(savers, 1)
    if lost == "before":
        rig.stop("n3", noticed=False)
        del savers[3]
    manifest, rows = save_spread(savers, 2)
    rig.wipe("n3" if lost == "after" else "n4")
    loaded = {name: np.zeros_like(row) for name, row in rows.items()}
    rig.new_epoch()[0].load(manifest, loaded, 2)
    np.testing.assert_equal(loaded, rows)


@pytest.mark.parametrize(
    ("budget", "own", "readers"), [(0, 0, 2), (1 << 30, 0, 5), (0, 1 << 20, 32)]
)
def test_the_readers_of_offloaded_arrays_follow_the_budget(
    make_rig, tmp_path, monkeypatch, budget, own, readers
):
    rig, counts, run = make_rig("ab"), [], loading.Loading.run
    manifest, row = rig.save(rig.new_epoch(), 1), rows_at(1)["x/0"]
    monkeypatch.setattr(loading.Loading, "run", lambda *a: counts.append(a[-1]) or run(*a))
    with Pager(tmp_path / "scratch", budget) as pager:
        loaded = pager.array("x", row.shape, row.dtype, own)
        rig.new_epoch(pager, memory=0)[0].load(manifest, {"x/0": loaded}, cores=16)
        np.testing.assert_array_equal(loaded, row)
    assert counts == [readers]


def test_the_packs_of_a_save_all_fit_a_snapshot_of_the_size_of_its_tiles():
    snapshots = Snapshots(4 * 1000)
    first = [snapshots.borrow(8192, 8192 - 1000) for _ in range(4)]
    assert snapshots.borrow(8192, 8192 - 1000) is None
    for number, memory in enumerate(first):
        memory[:] = bytes([number + 1]) * 8192
    for _ in first:
        snapshots.give_back()
    assert [snapshots.borrow(8192, 8192 - 1000)[0] for _ in range(4)] == [1, 2, 3, 4]


def test_writes_that_stall_together_are_all_abandoned(make_rig, spread, hooks, monkeypatch):
    monkeypatch.setattr(peers, "STALL_SECONDS", 1.0)
    rig, awake = make_rig("abcde"), threading.Event()
    saver, own = rig.new_epoch()[0], rig.store("n0")
    hooks.append(
        lambda step, details: (
            step == "pack.opened" and details["folder"] == str(own.folder) and awake.wait(30)
        )
    )
    tiles = saver.secure_all(saver.stage_all(1, rows_at(1), None))
    awake.set()
    for thread in threading.enumerate():
        if thread.name == "own disk":
            thread.join()
    assert len({tile.pack for tile in tiles}) == 4
    assert own.packs() == []  # their memory may have held the next save by then


def test_loading_uses_both_holders_but_not_one_that_has_left_the_team(make_rig, monkeypatch):
    rig, asked, session = make_rig("abc"), set(), Peers.session
    first, _, third = rig.new_epoch()
    tiles = {"large": np.arange(3 << 20, dtype=np.int32)}
    manifest = first.commit(1, first.secure(first.stage(1, tiles, None)), b"")
    monkeypatch.setattr(loading, "_BLOCKS_A_TASK", 1)
    monkeypatch.setattr(Peers, "session", lambda self, d: asked.add(d.node) or session(self, d))
    without_n0 = Saver(rig, JOB, 1, rig.nodes["n2"], [rig.nodes["n1"], rig.nodes["n2"]])
    for saver, holders in ((third, {"n0", "n1"}), (without_n0, {"n1"})):
        asked.clear()
        saver.load(manifest, loaded := {"large": np.zeros(3 << 20, np.int32)})
        np.testing.assert_equal(loaded, tiles)
        assert asked == holders


def test_a_load_asks_its_own_machine_first_and_a_late_holder_again_before_all_disks(
    make_rig, monkeypatch
):
    rig, asked, session = make_rig("aabb"), [], Peers.session
    first, second, *_ = rig.new_epoch()
    tiles = {"large": np.arange(3 << 20, dtype=np.int32)}
    manifest = first.commit(1, first.secure(first.stage(1, tiles, None)), b"")
    holders, late = set(manifest.tiles[0].holders), set()

    def open_session(self, disk):
        asked.append(disk.node)
        if disk.node in late:
            late.remove(disk.node)
            raise WireTimeout("nothing moved")
        return session(self, disk)

    monkeypatch.setattr(Peers, "session", open_session)
    for expected in {"n0"}, holders:
        second.load(manifest, loaded := {"large": np.zeros(3 << 20, np.int32)})
        np.testing.assert_equal(loaded, tiles)
        assert set(asked) == expected
        late |= holders


def test_a_load_leaves_a_holder_that_answers_but_crawls(make_rig, monkeypatch):
    rig, now, reads, read = make_rig("abc"), [0.0], [], Session.read
    first, _, third = rig.new_epoch()
    tiles = {"large": np.arange(3 << 20, dtype=np.int32)}
    manifest = first.commit(1, first.secure(first.stage(1, tiles, None)), b"")

    def crawling(session, *arguments, **options):
        reads.append(session._heading[0])
        now[0] += 10 * (reads[-1] == reads[0])
        return read(session, *arguments, **options)

    monkeypatch.setattr(loading, "_BLOCKS_A_TASK", 1000)
    monkeypatch.setattr(loading, "awake", lambda: now[0])
    monkeypatch.setattr(Session, "read", crawling)
    third.load(manifest, loaded := {"large": np.zeros(3 << 20, np.int32)})
    np.testing.assert_equal(loaded, tiles)
    assert len(reads) > 2 and reads.count(reads[0]) == 1


def test_links_between_other_nodes_than_the_leader_do_not_count_as_saved(make_rig):
    savers = (rig := make_rig("aaaa")).new_epoch()
    tiles = rig.secure(savers, 1)
    pack = next(tile.pack for tile in tiles if "n0" not in tile.holders)
    first, second = (rig.store(node).folder / pack for node in rig.holders(pack))
    second.unlink()
    second.hardlink_to(first)
    savers[0].shares_files, savers[0]._link = True, lambda *_: False
    savers[0].commit(1, tiles, b"")
    assert rig.ledger.read().saved_iteration is None
