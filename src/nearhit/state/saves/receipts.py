"""A receipt as it lies on a disk: sealed with the cluster's secret, for one run."""

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import seal, unseal
from nearhit.state.records import Receipt, decode


def sealed(cluster: Cluster, run: str, receipt: Receipt) -> bytes:
    return seal(cluster.secret, f"receipt/{run}", msgspec.json.encode(receipt))


def unsealed(cluster: Cluster, run: str, stored: bytes) -> Receipt:
    """Raises `NearhitError` if it is damaged."""
    return decode(unseal(cluster.secret, f"receipt/{run}", stored), Receipt, "A receipt")
