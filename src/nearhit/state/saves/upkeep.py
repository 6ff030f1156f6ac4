"""Asking the disks about a job's saves, and deleting them, from outside its team."""

from collections import Counter
from collections.abc import Container
from contextlib import suppress

from nearhit import waits
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.membership.control import for_each
from nearhit.state.disks import protocol
from nearhit.state.disks.freeing import freed_later
from nearhit.state.disks.peers import CONNECT_SECONDS, Peers
from nearhit.state.disks.store import shared_stores
from nearhit.state.errors import StateLost
from nearhit.state.ledger import Ledger, may_delete
from nearhit.state.records import JobRecord, PackContents, Saved, array_of, by_pack
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.placement import Placement, disk_of, live_disks


@waits.on(waits.PEER)
def available(
    cluster: Cluster, job: str, record: JobRecord, reachable: list[Member], but: Container[str] = ()
) -> list[str]:
    """What the last save needs that neither `reachable` nor a shared folder holds.

    The arrays that are named in `but` are not needed.
    """
    if record.saved is None:
        return []
    peers = Peers(cluster.secret, record.run, None)
    disks = [disk_of(member) for member in reachable if not member.cache_only]
    copies = Copies(peers, Placement(disks), cluster.folder)
    try:
        tiles = copies.manifest(record.saved).tiles
        return copies.missing(by_pack(t for t in tiles if array_of(t) not in but))
    except (StateLost, TimeoutError):
        return [PackContents(record.saved.manifest.pack, [record.saved.manifest]).describe()]


@waits.on(waits.PEER)
def is_on_two_disks(cluster: Cluster, run: str, saved: Saved, members: list[Member]) -> bool:
    """Whether every pack has the copies that a commit needs."""
    placement = Placement(disk_of(member) for member in members)
    copies = Copies(Peers(cluster.secret, run, None), placement, cluster.folder)
    with suppress(StateLost, TimeoutError):
        packs = {tile.pack for tile in (*copies.manifest(saved).tiles, saved.manifest)}
        return all(placement.counts(copies.holders(pack)) for pack in packs)
    return False


def free_space(cluster: Cluster, members: list[Member]) -> list[tuple[Member, protocol.Space]]:
    """The space on the disks of those members that answer."""
    peers = Peers(cluster.secret, "any.0", None)

    def ask(member: Member) -> protocol.Space | None:
        with suppress(OSError):
            return peers.call(disk_of(member), protocol.Measure(), CONNECT_SECONDS).space
        return None

    answers = zip(members, for_each(members, ask), strict=True)
    return [(member, space) for member, space in answers if space]


def all_have_room(cluster: Cluster, size: int) -> bool:
    """Whether every node that answers can take so many bytes, beside those on the same device."""
    nodes = [node for node in cluster.members() if node.up and not node.cache_only]
    spaces = [((node.host, space.device), space.free) for node, space in free_space(cluster, nodes)]
    sharing = Counter(device for device, _ in spaces)
    return all(free >= size * sharing[device] for device, free in spaces)


def discard(cluster: Cluster, job: str, run: str | None = None) -> None:
    """Delete a run's state, ending it if it is unfinished. Nodes that are down do so later."""
    record = Ledger(cluster.registry, job).mark_discarded(run)
    if may_delete(run := run or record.run, record):
        delete_saves(cluster, run)


def delete_saves(cluster: Cluster, run: str, finished: bool = False) -> None:
    """Of a run whose record allows it, or that the caller knows to be `finished` or given up."""
    peers = Peers(cluster.secret, run, None)
    # Here too, since a private cluster ends only once all that its agents began has.
    with freed_later([store.folder for store in shared_stores(cluster.folder, run)]):
        peers.broadcast(protocol.Sweep(finished), live_disks(cluster.members()))
        delete_in_folder(cluster, run)


def delete_in_folder(cluster: Cluster, run: str) -> None:
    """Those of a run's saves that lie in the cluster's own folder, which takes no registry."""
    for store in shared_stores(cluster.folder, run):
        store.discard()
