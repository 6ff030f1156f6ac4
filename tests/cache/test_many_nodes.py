"""Sharing in a cluster that has more nodes than a job has shards, or a client links."""

from collections import Counter

import numpy as np
import psutil

from nearhit.cache.local import cells
from nearhit.cache.local.entry import Entry, Holder
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import pool
from nearhit.cache.server.shard import Shard
from nearhit.cluster.membership.member import Member
from tests.cache.joining import joining
from tests.cache.remote_rig import MB, fill, hits, paused
from tests.cache.storage_rig import eventually, scope, scrape


def ring_of(nodes, job="job"):
    members = [Member(name=f"n{i}", cache=("127.0.0.1", 1), cache_memory=MB) for i in range(nodes)]
    return ShardRing(members, b"", "n0", job).ring


def buckets_of(locations):
    scopes = [scope(each) for each in locations]
    return cells.homes(scopes, np.zeros((1, 1), np.float32), None)


def test_each_job_has_its_own_tenth_of_the_nodes_for_shards():
    rings = [ring_of(1000, f"job{i}") for i in range(8)]
    assert {len(ring.peers) for ring in rings} == {100}
    assert len({peer.name for ring in rings for peer in ring.peers}) > 500
    assert max(Counter(rings[0].owners(buckets_of(range(30_000)))).values()) < 1.6 * 300


def test_a_shard_hands_over_just_the_keys_that_are_no_longer_its_own():
    ring, buckets = ring_of(5), buckets_of(map(str, range(700)))
    for peer in [*ring.peers, ring_of(1).peers[0]]:
        shard, strays = Shard(64 * MB, lambda *_: None), []
        holder = Holder("n", 1, 1, 1)
        shard.add("job", [Entry(i, b"", b"", b"", 0, holder, b) for i, b in enumerate(buckets)])
        while (more := shard.strays("job", ring.arcs(peer))) is not None:
            strays += [entry.id for entry in more]
        assert strays == [i for i, owner in enumerate(ring.owners(buckets)) if owner is not peer]
        assert shard.keys_by_job()["job"] == 700
        for moved in strays:
            shard.drop_moved("job", ring.arcs(peer), b"", moved)
        assert shard.keys_by_job()["job"] == 700 - len(strays)


def test_every_holder_is_reached_over_few_links_and_a_silent_shard_is_left(tmp_path, monkeypatch):
    with joining(tmp_path, monkeypatch, 18) as (cluster, join):
        for node in range(1, 18):
            fill(maker := join(node), range(3 * node, 3 * node + 3))
            maker.close()
        assert sum(scrape(member)["keys"] > 0 for member in cluster.members()) <= 8
        monkeypatch.setattr(pool, "MOST_IDLE", 5)
        user = join(0, memory=0)
        assert hits(user, range(3, 54)) == hits(user, range(3, 54)) == 51
        ports = {member.cache[1] for member in cluster.members()}
        sockets = psutil.Process().net_connections
        eventually(lambda: sum(each.raddr.port in ports for each in sockets() if each.raddr) <= 5)
        fill(join(1), range(100, 160), 10)
        shard = user._remote.placement.ring.peers[0].name
        with paused(next(each.pids.cache for each in cluster.members() if each.name == shard)):
            eventually(lambda: hits(user, range(100, 160), 10, seconds=0.2) == 60)


def test_a_call_too_cheap_to_wait_for_a_link_opens_one_for_the_next(tmp_path, monkeypatch):
    with joining(tmp_path, monkeypatch, 2) as (_, join):
        peer = join(0)._remote.placement.peers["node1"]
        assert not peer.answers_within(1.0, may_connect=False)
        eventually(lambda: peer.answers_within(1.0, may_connect=False))
