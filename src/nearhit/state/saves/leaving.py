"""Whether a draining node may go. The guards move its packs, and this sends their receipts."""

from pathlib import Path

from msgspec.structs import replace

from nearhit.cluster.handle import Cluster, Member
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.store import PackStore, runs_in
from nearhit.state.ledger import job_of
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.held import HeldRun
from nearhit.state.saves.placement import Placement, live_disks


def jobs_that_need(cluster: Cluster, member: Member) -> list[str]:
    """The jobs with a save that has copies on this node which other nodes can take, and have not.

    Call it on that node. Raises `RegistryUnavailable`, or `OSError` if a disk doesn't answer.
    """
    others = [node for node in cluster.members() if node.name != member.name]
    disks = live_disks([*others, replace(member, up=True, draining=True)])

    def is_needed(run: str) -> bool:
        before = PackStore(Path(member.data_dir), run).packs()
        held, peers = HeldRun(cluster, Path(member.data_dir), run), Peers(cluster.secret, run, None)
        for saved in held.saves:
            placement = Placement(disks, held.copies_wanted(saved))
            copies = Copies(peers, placement, cluster.folder, held.store)
            here = held.packs_of(saved, copies).keys() & held.store.packs()
            if not all(placement.outlasts_draining(copies.holders(pack)) for pack in here):
                return True
            heirs = {disk for pack in here for disk in copies.holders(pack) if not disk.draining}
            if not held.pass_on_receipt(saved, [*heirs]):
                return True
        return held.store.packs() != before  # then a later save may rely on this disk

    return [job_of(run) for run in runs_in(Path(member.data_dir)) if is_needed(run)]
