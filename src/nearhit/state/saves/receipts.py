"""A receipt as it lies on a disk: sealed with the cluster's secret, for one run."""

from collections.abc import Iterable
from contextlib import suppress

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import seal, unseal
from nearhit.errors import NearhitError
from nearhit.state.disks.store import SealedReceipt
from nearhit.state.records import Receipt, decode


def sealed(cluster: Cluster, run: str, receipt: Receipt) -> SealedReceipt:
    content = seal(cluster.secret, f"receipt/{run}", msgspec.json.encode(receipt))
    return SealedReceipt(receipt.saved.epoch, receipt.saved.iteration, content)


def opened(cluster: Cluster, run: str, stored: Iterable[bytes]) -> list[Receipt]:
    """The newest first. Of two for the same save, the one with more findings was written later."""
    found, key = [], f"receipt/{run}"
    for each in set(stored):
        with suppress(NearhitError):  # a damaged one counts as absent
            found.append(decode(unseal(cluster.secret, key, each), Receipt, "A receipt"))
    return sorted(
        found, key=lambda r: (r.saved.epoch, r.saved.iteration, len(r.findings)), reverse=True
    )
