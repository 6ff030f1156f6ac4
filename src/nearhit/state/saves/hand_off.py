"""Leaving a job's last save in the cluster's folder, for machines that can't reach these disks.

It needs no worker, and several processes may do it at once.
"""

import time

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.store import handoff_store
from nearhit.state.errors import StateLost
from nearhit.state.ledger import Ledger, job_of
from nearhit.state.records import JobRecord, Receipt, by_pack
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.placement import Placement, live_disks
from nearhit.state.saves.receipts import sealed

PATIENCE = 120.0
"""Seconds from the first failure in which the disks may recover."""
_PATIENCE_IF_LOST = 10.0
"""The same, if no node that is up holds some part."""
_RETRY_SECONDS = 0.5


def hand_off(cluster: Cluster, record: JobRecord) -> None:
    """One attempt. The copy is the job's last save only for as long as no other is committed."""
    if record.saved:
        peers = Peers(cluster.secret, record.run, record.epoch)
        copies = Copies(peers, Placement(live_disks(cluster.members())), cluster.folder)
        copies.hand_off(by_pack([*copies.manifest(record.saved).tiles, record.saved.manifest]))
        if cluster.folder:
            findings = Ledger(cluster.registry, job_of(record.run)).findings(record.run)
            receipt = sealed(cluster, record.run, Receipt(record.saved, record.saves, findings))
            handoff_store(cluster.folder, record.run).keep_receipt(receipt)


def hand_off_patiently(cluster: Cluster, record: JobRecord) -> None:
    failed_at = None
    while True:
        try:
            return hand_off(cluster, record)
        except (OSError, NearhitError) as error:
            failed_at = failed_at or awake()
            patience = _PATIENCE_IF_LOST if isinstance(error, StateLost) else PATIENCE
            if awake() - failed_at > patience:
                raise
        time.sleep(_RETRY_SECONDS)
