"""Whether a draining node may go. The guards move its packs, and this sends their receipts.

A disk is also bound by the packs of a save that has yet to be committed, since the commit counts
them. See journal/decisions/saving/what-binds-a-disk.md.
"""

from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from nearhit.cluster.agent.departure import Departure
from nearhit.cluster.handle import Cluster, Member
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.store import PackStore, runs_in
from nearhit.state.ledger import Ledger, job_of
from nearhit.state.records import Saved
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.held import HeldRun
from nearhit.state.saves.placement import Placement, live_disks

_REGISTRY_SECONDS = 1.0
"""Other nodes wait for the disk meanwhile."""


def jobs_that_need(
    cluster: Cluster,
    member: Member,
    departure: Departure | None = None,
    is_saving: Callable[[str], bool] = lambda _: True,
) -> list[str]:
    """The jobs that rely on this node for copies which other nodes can take. If none, it has left.

    A job that no longer `is_saving` has to do without this node's uncommitted packs.
    Call it on that node. Raises `RegistryUnavailable`, or `OSError` if a disk doesn't answer.
    """
    others = [node for node in cluster.members() if node.name != member.name]
    disks = live_disks([*others, replace(member, up=True, draining=True)])
    data_dir = Path(member.data_dir)
    judged = _packs_in(data_dir)
    forsaken: dict[str, Saved | None] = {}
    """The last save of each run whose next one this node walks out on."""

    def is_needed(run: str) -> bool:
        held, peers = HeldRun(cluster, data_dir, run), Peers(cluster.secret, run, None)
        uncommitted = held.packs_of_later_commits()
        for saved in held.saves:
            placement = Placement(disks, held.copies_wanted(saved))
            copies = Copies(peers, placement, cluster.folder, held.store)
            here = held.packs_of(saved, copies).keys() & held.store.packs()
            if not all(placement.outlasts_draining(copies.holders(pack)) for pack in here):
                return True
            heirs = {disk for pack in here for disk in copies.holders(pack) if not disk.draining}
            if not held.pass_on_receipt(saved, [*heirs]):
                return True
            uncommitted -= here
        if not (uncommitted and held.record):
            return False
        forsaken[run] = held.record.saved
        return held.record.status == "running" and is_saving(job_of(run))

    def is_as_judged() -> bool:
        return _packs_in(data_dir) == judged and all(
            Ledger(cluster.registry, job_of(run), _REGISTRY_SECONDS).give_up().saved == saved
            for run, saved in forsaken.items()
        )

    needing = [run for run in judged if is_needed(run)]
    if not needing and not (departure or Departure()).leave_if(is_as_judged):
        needing = [*judged] or runs_in(data_dir)
        if not needing:  # a run has come and gone
            return jobs_that_need(cluster, member, departure, is_saving)
    return [*map(job_of, needing)]


def _packs_in(data_dir: Path) -> dict[str, list[str]]:
    return {run: PackStore(data_dir, run).packs() for run in runs_in(data_dir)}
