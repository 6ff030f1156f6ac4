"""A copy that rots is mended while the other is sound, so that one crash then loses nothing."""

import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from nearhit.state import packs, scrubbing
from nearhit.state.errors import StateLost
from nearhit.state.packs import PAGE, end_of_tiles
from nearhit.state.parity import MOST_BAD_PAGES
from nearhit.state.saves.guard import CopyGuard
from nearhit.state.saves.idle_guard import IdleGuard
from tests.state.rig import flip, no_space, spoil


@pytest.fixture
def saved(make_rig):
    rig = make_rig("abc")
    savers = rig.new_epoch()
    data = rig.secure(savers, 0, "data")
    return rig, savers, data, rig.save(savers, 1, data)


def rot(rig, pack, holder=0):
    """Returns the other holder."""
    holders = rig.holders(pack)
    spoil(rig.store(holders.pop(holder)).folder / pack, PAGE + 9)
    return holders[0]


@pytest.mark.parametrize("holder", [0, 1])
def test_a_new_save_verifies_the_data_term_that_it_carries(saved, holder):
    rig, savers, data, _ = saved
    other = rot(rig, data[0].pack, holder)
    rig.save(savers, 2, data)
    rig.wipe(other)
    assert rig.resume(repair=False)[1].iteration == 2


def test_it_is_not_called_saved_if_both_copies_have_rotted(saved):
    rig, savers, data, _ = saved
    rot(rig, data[0].pack, 0), rot(rig, data[0].pack, 1)
    with pytest.raises(StateLost):
        rig.save(savers, 2, data)


def idle_scrubbers(rig, *_):
    rig.roster = type(
        "Roster", (), {"view": type("View", (), {"jobs": (), "in_order": rig.members()})}
    )
    for node in rig.members():
        guard = IdleGuard(rig, node.name, Path(node.data_dir), scrubs=True)
        guard.look(0), guard.look(60)


def leader(rig, savers, manifest):
    (guard := CopyGuard(savers[0])).follow(manifest)
    guard.scrub()


@pytest.mark.parametrize("scrub", [leader, idle_scrubbers])
@pytest.mark.parametrize("part", ["state", "data term", "manifest"])
@pytest.mark.parametrize("holder", [0, 1])
def test_between_saves_every_copy_is_read_and_mended(saved, scrub, part, holder):
    rig, savers, data, manifest = saved
    stored = rig.ledger.read().saved.manifest
    tile = {"state": manifest.tiles[0], "data term": data[0], "manifest": stored}[part]
    other = rot(rig, tile.pack, holder)
    scrub(rig, savers, manifest)
    rig.wipe(other)
    rig.resume(repair=False)


@pytest.mark.parametrize("scrub", [leader, idle_scrubbers])
@pytest.mark.parametrize("holder", [0, 1, 2])
def test_a_damaged_third_copy_is_mended_too(saved, scrub, holder):
    """A holder that was away for a while makes three. If one is lost, the other two must do."""
    rig, savers, data, manifest = saved
    pack = data[0].pack
    [third] = set(rig.nodes) - set(holders := rig.holders(pack))
    shutil.copy(rig.store(holders[0]).folder / pack, rig.store(third).folder / pack)
    copies = [rig.store(node).folder / pack for node in sorted(rig.nodes)]
    spoil(copies[holder], PAGE + 9)
    scrub(rig, savers, manifest)
    for other in {*copies} - {copies[holder]}:
        other.unlink()
    rig.resume(repair=False)


@pytest.mark.parametrize("part", ["state", "data term", "manifest"])
@pytest.mark.parametrize("holder", [0, 1])
def test_rot_and_a_crash_before_the_next_scrub_lose_nothing(saved, part, holder):
    rig, _, data, manifest = saved
    stored = rig.ledger.read().saved.manifest
    tile = {"state": manifest.tiles[0], "data term": data[0], "manifest": stored}[part]
    holders = rig.holders(tile.pack)
    flip(rig.store(holders[holder]).folder / tile.pack, tile.offset + tile.size - 1)
    rig.wipe(holders[1 - holder])
    rig.resume()
    rig.wipe(holders[holder])
    rig.resume(repair=False)


def test_any_sector_of_a_large_pack_is_mended_though_both_copies_lose_it(rig):
    chance = np.random.default_rng(0)
    tile, (saver, *_) = chance.integers(256, size=9_000_001, dtype=np.uint8), rig.new_epoch()
    manifest = saver.commit(1, saver.secure(saver.stage(1, {"x": tile}, None)), b"")
    for sector in 0, *chance.integers(tile.size // PAGE, size=3), tile.size // PAGE:
        for node in rig.holders(pack := manifest.tiles[0].pack):
            with open(rig.store(node).folder / pack, "r+b") as file:
                file.seek(PAGE + PAGE * sector)
                file.write(chance.bytes(PAGE))
        saver.load(manifest, {"x": (loaded := np.zeros_like(tile))})
        assert np.array_equal(loaded, tile)
        saver.repair(manifest)


@pytest.mark.parametrize("offset", [2, 12, 17])
def test_rot_in_a_packs_first_page_loses_nothing(saved, offset):
    rig, _, data, _ = saved
    rotten, lost = rig.holders(data[0].pack)
    flip(rig.store(rotten).folder / data[0].pack, offset)
    rig.wipe(lost)
    rig.resume(repair=False)


def test_garbage_in_a_packs_format_number_loses_nothing(saved):
    rig, _, data, _ = saved
    rotten, lost = rig.holders(data[0].pack)
    with open(rig.store(rotten).folder / data[0].pack, "r+b") as file:
        file.seek(12)
        file.write(b"junk")
    rig.wipe(lost)
    rig.resume(repair=False)


def test_worse_rot_in_different_tiles_of_both_copies_loses_nothing(saved):
    rig, _, data, _ = saved
    for node, tile in zip(holders := rig.holders(data[0].pack), data[:2], strict=True):
        spoil(rig.store(node).folder / data[0].pack, tile.offset)
    rig.resume()
    rig.wipe(holders[0])
    rig.resume(repair=False)


def test_rot_in_an_early_pack_that_ends_with_its_tiles_is_refused(saved):
    rig, _, data, _ = saved
    rotten, lost = rig.holders(data[0].pack)
    with open(path := rig.store(rotten).folder / data[0].pack, "r+b") as file:
        file.truncate(end_of_tiles(path.read_bytes()))
        file.seek(16)
        file.write(bytes(PAGE - 16))
    rig.wipe(lost)
    rig.resume(repair=False)
    flip(path, PAGE)
    with pytest.raises(StateLost):
        rig.resume(repair=False)


def only_copy(rig, sizes):
    """Saves tiles of these sizes. Returns their last copy, and what loads and checks them."""
    chance, (saver, *_, reader) = np.random.default_rng(1), rig.new_epoch()
    tiles = {
        str(n): chance.integers(256, size=size, dtype=np.uint8) for n, size in enumerate(sizes)
    }
    manifest = saver.commit(1, saver.secure(saver.stage(1, tiles, None)), b"")
    kept, lost = (
        rig.store(node).folder / manifest.tiles[0].pack for node in manifest.tiles[0].holders
    )
    lost.unlink()

    def load():
        for each in saver, reader:  # from its own disk, and from another node's
            each.load(manifest, loaded := {name: np.zeros_like(t) for name, t in tiles.items()})
            assert all(np.array_equal(loaded[name], tile) for name, tile in tiles.items())

    return kept, load


def rotten(content, pages):
    damaged = bytearray(content)
    for page in pages:
        damaged[page * PAGE : (page + 1) * PAGE] = np.random.default_rng([2, page]).bytes(PAGE)
    return damaged


@pytest.mark.parametrize("sizes", [[1], [PAGE + 1], [12_000] * 6, [700_001, 5], [2_200_000] * 3])
def test_any_four_bad_pages_of_the_only_copy_are_mended(make_rig, sizes):
    path, load = only_copy(make_rig("abc"), sizes)
    content, chance = path.read_bytes(), np.random.default_rng(2)
    tiles, pages = end_of_tiles(content) // PAGE, len(content) // PAGE
    for in_parity in range(MOST_BAD_PAGES):
        bad = [*chance.integers(1, tiles, MOST_BAD_PAGES - in_parity)]
        path.write_bytes(rotten(content, [0, *bad, *chance.integers(tiles, pages, in_parity)]))
        load()


def test_each_block_mends_a_run_of_bad_pages_but_no_fifth_place(make_rig):
    path, load = only_copy(make_rig("abc"), [2 * packs.BLOCK_SIZE])
    content = path.read_bytes()
    path.write_bytes(rotten(content, [*range(100, 124), *range(1500, 1524)]))
    load()
    path.write_bytes(rotten(content, range(100, 600, 100)))
    with pytest.raises(StateLost, match="checksum"):
        load()


def as_0_5_0_wrote_it(content):
    """With the XOR of its tiles' pages in place of their parity."""
    kept = content[: end_of_tiles(content)]
    pages = np.frombuffer(kept, np.uint8).reshape(-1, PAGE)
    return kept + np.bitwise_xor.reduce(pages[1:]).tobytes()


@pytest.mark.parametrize("sizes", [[1], [12_000] * 6, [2_200_000] * 3])
def test_one_bad_page_in_the_only_copy_of_a_pack_of_0_5_0_is_mended(make_rig, sizes):
    path, load = only_copy(make_rig("abc"), sizes)
    content = as_0_5_0_wrote_it(path.read_bytes())
    last = len(content) // PAGE - 1
    for page in {0, 1, last // 2, last - 1, last}:
        path.write_bytes(rotten(content, [page]))
        load()
        assert path.read_bytes() == rotten(content, [page])


@pytest.mark.parametrize("pages", [(1, 2), (1, 5), (0, 1), (1, 19)], ids=str)
def test_two_bad_pages_in_the_only_copy_of_a_pack_of_0_5_0_are_refused(make_rig, pages):
    path, load = only_copy(make_rig("abc"), [12_000] * 6)
    path.write_bytes(rotten(as_0_5_0_wrote_it(path.read_bytes()), pages))
    with pytest.raises(StateLost):
        load()


@pytest.mark.parametrize("byte", range(17, 24))
def test_rot_in_a_tile_and_in_where_a_pack_of_0_5_0_ends_is_a_plain_loss(make_rig, byte):
    path, load = only_copy(make_rig("abc"), [12_000] * 6)
    content = rotten(as_0_5_0_wrote_it(path.read_bytes()), [1])
    content[byte] ^= 0x80
    path.write_bytes(content)
    with pytest.raises(StateLost):
        load()


def test_sectors_that_cannot_be_read_are_mended(make_rig, monkeypatch):
    path, load = only_copy(make_rig("abc"), [700_001])
    bad = [0, 3 * PAGE, 90 * PAGE, end_of_tiles(path.read_bytes())]

    def read_at(file, into, offset, read_at=packs.read_at):
        if any(offset <= sector < offset + len(into) for sector in bad):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_at(file, into, offset)

    monkeypatch.setattr(packs, "read_at", read_at)
    load()


@pytest.mark.parametrize("sizes", [[1], [2_097_153] * 5, [300_000] * 40])
def test_a_packs_parity_is_within_the_room_that_is_planned_for_it(make_rig, sizes):
    content = only_copy(make_rig("abc"), sizes)[0].read_bytes()
    assert len(content) - end_of_tiles(content) <= packs.most_parity_bytes(sum(sizes))


@pytest.mark.parametrize("scrub", [leader, idle_scrubbers])
def test_a_scrub_mends_rotten_parity_before_a_tile_needs_it(saved, scrub):
    rig, savers, _, manifest = saved
    pack = manifest.tiles[0].pack
    kept, lost = rig.holders(pack)
    content = (path := rig.store(kept).folder / pack).read_bytes()
    path.write_bytes(rotten(content, range(end_of_tiles(content) // PAGE, len(content) // PAGE)))
    scrub(rig, savers, manifest)
    flip(path, PAGE + 9)
    rig.wipe(lost)
    rig.resume(repair=False)


def saved_on_disk(rig):
    """By several threads, so its blocks' parities lie in any order. Gives its path and a scrub."""
    saver, *_ = rig.new_epoch(memory=0)
    tiles = {str(n): np.random.default_rng(n).bytes(1_500_000) for n in range(5)}
    with ThreadPoolExecutor(3) as pool:
        manifest = saver.commit(1, saver.secure(saver.stage(1, tiles, pool)), b"")
    return rig.store("n0").folder / manifest.tiles[0].pack, partial(saver.scrub, manifest)


def test_a_scrub_renews_any_one_page_of_the_parity(rig):
    path, scrub = saved_on_disk(rig)
    content = path.read_bytes()
    first, end = end_of_tiles(content) // PAGE, len(content) // PAGE

    def pages(content):
        return sorted(content[page * PAGE : (page + 1) * PAGE] for page in range(first, end))

    for page in first, first + 1, first + 7, (first + end) // 2, end - 1:
        path.write_bytes(rotten(content, [0, page]))
        scrub()
        assert pages(path.read_bytes()) == pages(content)


@pytest.mark.parametrize("layout", [bytes, as_0_5_0_wrote_it])
def test_a_scrub_writes_nothing_to_a_sound_copy(rig, layout):
    path, scrub = saved_on_disk(rig)
    path.write_bytes(layout(path.read_bytes()))
    os.utime(path, (1, 1))
    scrub()
    assert path.stat().st_mtime == 1


def test_a_copy_counts_though_its_parity_cannot_be_renewed(rig, monkeypatch):
    path, scrub = saved_on_disk(rig)
    content = path.read_bytes()
    path.write_bytes(damaged := rotten(content, [len(content) // PAGE - 1]))
    monkeypatch.setattr(scrubbing, "write_at", lambda *_: no_space())
    scrub()
    assert path.read_bytes() == damaged
