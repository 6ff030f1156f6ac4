"""Whether a draining node may go. The guards of the jobs' copies move them; this only looks."""

from pathlib import Path

from msgspec.structs import replace

from nearhit.cluster.handle import Cluster, Member
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.store import PackStore, runs_in
from nearhit.state.errors import StateLost
from nearhit.state.ledger import Ledger, job_of
from nearhit.state.records import Saved
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.placement import Placement, live_disks


def jobs_that_need(cluster: Cluster, member: Member) -> list[str]:
    """The jobs whose last save has copies on this node that other nodes can take, and have not.

    Call it on that node. Raises `RegistryUnavailable`, or `OSError` if a disk doesn't answer.
    """
    others = [node for node in cluster.members() if node.name != member.name]
    members = [*others, replace(member, up=True, draining=True)]

    def is_needed(run: str, saved: Saved) -> bool:
        store = PackStore(Path(member.data_dir), run)
        placement = Placement(live_disks(members), saved.copies)
        copies = Copies(Peers(cluster.secret, run, None), placement, cluster.folder, store)
        try:
            packs = {tile.pack for tile in [*copies.manifest(saved).tiles, saved.manifest]}
        except StateLost:  # for good, or because a later save has just replaced it
            return _last_save(cluster, run) != saved
        here = packs.intersection(store.packs())
        return not all(placement.outlasts_draining(copies.holders(pack)) for pack in here)

    saves = {run: _last_save(cluster, run) for run in runs_in(Path(member.data_dir))}
    return [job_of(run) for run, saved in saves.items() if saved and is_needed(run, saved)]


def _last_save(cluster: Cluster, run: str) -> Saved | None:
    record = Ledger(cluster.registry, job_of(run)).read()
    return record.saved if record and record.run == run and record.needs_state else None
