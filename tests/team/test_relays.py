"""The exchange in two levels."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.parallel import split
from nearhit.spans import batches, length
from nearhit.team import socket_exchange, trip
from nearhit.team.groups import GROUPS_VARIABLE, Groups, group_count
from nearhit.team.mesh import MeshBroken
from nearhit.team.packing import Packing
from nearhit.team.socket_exchange import SocketExchange
from nearhit.team.trip import Layout
from tests.team.ranks import on_each_rank


def exchanging(size, task):
    def node(mesh):
        with ThreadPoolExecutor(2) as pool:
            return task(mesh, SocketExchange(mesh, pool, None))

    return on_each_rank(size, node)


@pytest.mark.parametrize("size", [65, 257, 1000])
def test_partners_are_few_and_mutual_and_relays_share_the_work(size):
    views = [Groups(rank, size, group_count(size)) for rank in range(size)]
    for rank, view in enumerate(views):
        assert len(view.partners) <= 2 * size**0.5 + 2
        assert all(rank in views[peer].partners for peer in view.partners)
        assert all(views[relay].relay_for[rank] == relay for relay in view.relays)
        assert max(Counter(view.relay_for).values()) <= size**0.5 + 2


def test_nodes_that_share_machines_are_grouped_by_them_while_their_partners_stay_few():
    counts = [group_count(*team) for team in ((1000, 125), (1000, 500), (1000, 2), (64, 8))]
    assert counts == [125, 31, 31, 1]


@pytest.mark.parametrize("lost", ["a node", "a node that a spare replaces", "a machine"])
def test_groups_go_on_following_the_machines_after_a_loss(lost):
    hosts = [f"machine {rank // 8}" for rank in range(512)]
    hosts[104 : 112 if lost == "a machine" else 105] = ["another"] * ("spare" in lost)
    size, count = len(hosts), group_count(len(hosts), len(set(hosts)))
    views = [Groups(rank, size, count, hosts) for rank in range(size)]
    assert all(len({hosts[rank] for rank in each} - {"another"}) == 1 for each in views[0].all)
    for rank, view in enumerate(views):
        assert len(view.partners) < 90
        assert all(rank in views[peer].partners for peer in view.partners)


def test_only_large_teams_or_small_messages_are_relayed():
    def relays(size, piece):
        return Groups(0, size, group_count(size)).should_relay(piece)

    assert not relays(64, 100) and not relays(256, 1 << 20)
    assert Groups(0, 256, 32, [str(rank // 8) for rank in range(256)]).should_relay(1 << 20)
    assert relays(256, 100) and relays(1000, 1 << 20)


@pytest.mark.parametrize("asked", ["0", "two", "-1"])
def test_a_bad_number_of_groups_is_refused(asked, monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, asked)
    with pytest.raises(NearhitError, match=GROUPS_VARIABLE):
        group_count(4)


@pytest.mark.parametrize(
    ("size", "groups", "layers", "rows", "width"),
    [(7, 3, 23, 40, 5), (7, 2, 2, 3, 5), (5, 5, 6, 11, 3), (4, 2, 9, 24, 20_000), (3, 1, 7, 2, 4)],
)
def test_rows_sent_in_batches_come_back_transformed(size, groups, layers, rows, width, monkeypatch):
    """Some nodes, and some whole groups, have no rows to send or own no layer."""
    monkeypatch.setenv(GROUPS_VARIABLE, str(groups))
    rng = np.random.default_rng(size)
    whole, owners = rng.random((layers, rows, width)), rng.integers(size, size=layers)
    source = Layout(split(rows, size), (width,), np.float64)
    target = Layout(split(width, size), (rows,), np.float32)

    def work(layer, given, result):
        result[...] = given.T + layer

    def task(mesh, exchange):
        mine = np.ascontiguousarray(whole[:, source.spans[mesh.rank]])
        answers = np.zeros((layers, length(target.spans[mesh.rank]), rows), np.float32)
        begun = exchange.start(owners, source, work, target, list(answers), paced=True)
        for batch in batches(mine.shape[1], 2):
            begun.send([(batch, mine[:, batch])])
        exchange.finish(begun)
        mesh.barrier()
        return answers

    expected = (whole.swapaxes(1, 2) + np.arange(layers)[:, None, None]).astype(np.float32)
    assert np.array_equal(np.concatenate(exchanging(size, task), 1), expected)


def flip(layer, source, _):
    source[...] = source[::-1].copy()


def only_column(column):
    """For rows of 64 bytes, of which the others are zero."""

    def spread(compact, parts):
        for part in parts:
            rows = part.reshape(-1, 64)
            rows[...] = 0
            rows[:, column], compact = compact[: len(rows)], compact[len(rows) :]

    def squeeze(parts, ends=None):
        kept = [part.ravel()[column::64] for part in parts]
        if ends is not None:
            np.cumsum([*map(len, kept)], out=ends)
        return np.concatenate(kept)

    return Packing(squeeze, spread)


@pytest.mark.parametrize(("size", "groups", "rows"), [(3, 1, 200), (7, 3, 400), (7, 2, 3)])
def test_packed_layers_travel_without_their_slack(size, groups, rows, monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, str(groups))
    whole = np.zeros((23, rows, 64), np.uint8)
    whole[..., 3] = np.random.default_rng(size).integers(256, size=whole.shape[:2])

    def work(layer, source, _):
        source[...] = source[::-1, ::-1].copy()

    def task(mesh, exchange):
        sent = []
        for packings in (only_column(3), only_column(60)), (None, None):
            spread = exchange.spread(23, split(rows, size), (64,), np.uint8)
            spread.local[...] = whole[:, spread.spans[mesh.rank]]
            with exchange.packed(*packings):
                exchange.run(np.arange(23) % size, spread, work, spread)
            assert np.array_equal(spread.local, whole[:, ::-1, ::-1][:, spread.spans[mesh.rank]])
            mesh.barrier()
            sent.append(sum(outbox.posted for outbox in mesh.bulk.outboxes.values()))
            mesh.barrier()
        return sent

    packed, both = np.sum(exchanging(size, task), 0)
    assert packed < (both - packed) / 4


def test_relays_pass_pieces_on_as_they_were_packed(monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, "2")
    plain, squeezed, spread_out = only_column(0), [], []
    counting = Packing(
        lambda parts, **ends: (
            squeezed.extend(p.size for p in parts) or plain.squeeze(parts, **ends)
        ),
        lambda compact, out: spread_out.extend(p.size for p in out) or plain.spread(compact, out),
    )

    def task(mesh, exchange):
        spread = exchange.spread(9, split(12, 6), (64,), np.uint8)
        with exchange.packed(counting, counting):
            exchange.run(np.arange(9) % 6, spread, flip, spread)
        mesh.barrier()

    exchanging(6, task)
    assert sum(squeezed) == sum(spread_out) == 2 * 9 * 12 * 64


def test_a_node_has_one_connection_for_each_partner(monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, "4")

    def task(mesh, exchange):
        spread = exchange.spread(40, split(16, 16), (3,), np.int32)
        spread.local[...] = mesh.rank
        exchange.run(np.arange(40) % 16, spread, flip, spread)
        assert (spread.local == 15 - mesh.rank).all()
        boxes = [*mesh.bulk.inboxes.values(), *mesh.bulk.outboxes.values()]
        mesh.barrier()
        return len({box._socket for box in boxes})

    assert exchanging(16, task) == [6] * 16


def test_a_lost_relay_ends_every_wait(monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, "2")

    def task(mesh, exchange):
        spread = exchange.spread(1, split(6, 6), (3,), np.int32)
        with pytest.raises(MeshBroken):
            mesh.barrier()
            if mesh.rank == 3:
                mesh.end("lost")
            exchange.run(np.zeros(1, int), spread, flip, spread)

    exchanging(6, task)


@pytest.mark.parametrize("groups", [1, 2])
def test_waves_that_the_pool_packs_come_back_whole(groups, monkeypatch):
    monkeypatch.setenv(GROUPS_VARIABLE, str(groups))
    monkeypatch.setattr(socket_exchange, "_WAVE_MESSAGE_BYTES", 1)
    monkeypatch.setattr(trip, "_LONG", 1)
    rng = np.random.default_rng(0)
    whole, owners = np.zeros((23, 90, 64), np.uint8), rng.choice(4, 23, p=[0.6, 0.3, 0.1, 0])
    whole[..., 3] = rng.integers(200, size=whole.shape[:2])
    layout = Layout([slice(0, 2), slice(2, 50), slice(50, 61), slice(61, 90)], (64,), np.uint8)

    def work(layer, source, _):
        source[..., 3] = source[::-1, 3] + layer

    def task(mesh, exchange):
        exchange.is_roomy = True
        mine = np.ascontiguousarray(whole[:, layout.spans[mesh.rank]])
        answers = np.ones_like(mine)
        with exchange.packed(only_column(3), only_column(3)):
            waves = exchange.start_waves(owners, layout, work, None, list(answers), False, np.empty)
        assert len(waves.trips) > 3
        waves.send([(slice(0, mine.shape[1]), mine)])
        exchange.finish(waves)
        mesh.barrier()
        return answers

    expected = whole[:, ::-1].copy()
    expected[..., 3] += np.arange(23, dtype=np.uint8)[:, None]
    assert np.array_equal(np.concatenate(exchanging(4, task), 1), expected)
