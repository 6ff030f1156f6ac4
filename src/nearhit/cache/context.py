"""What the operators of one client share."""

from dataclasses import dataclass

from nearhit.cache.keys.key import Sketch
from nearhit.cache.policy.gates import Gates
from nearhit.cache.store import EntryStore


@dataclass(frozen=True)
class Context:
    """One client's store, and the settings given to `connect`."""

    store: EntryStore
    identity: bytes  # of the job and the geometry
    tolerance: float
    sketch: Sketch  # of inputs
    gauge: Sketch  # of results; smaller, since it only measures errors
    gates: Gates | None  # of the operators that are declared to be FISTA's
    iterations: range | None
    cost_rule: bool
