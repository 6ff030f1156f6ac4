"""One operator's part of the store, which both plain lookups and wrapped functions use."""

import math
import threading
from collections.abc import Hashable
from typing import NamedTuple

import msgspec
import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.local.entry import Entry, StoreUsage
from nearhit.cache.local.metadata import Metadata, describes_payload
from nearhit.cache.policy.costs import CostModel
from nearhit.cache.policy.counts import Counts
from nearhit.cache.policy.gates import Gates
from nearhit.cache.policy.key import MARGIN
from nearhit.cache.policy.scope import digest

_GRACE = 0.02
_SCOPES_KEPT = 512  # clearing more than this would be a noticeable pause


class Declaration(NamedTuple):
    """What the user has said of an operator."""

    name: str
    linear: bool
    per_location: bool
    gates: Gates


class OperatorEntries:
    """Names the scopes of one operator, stores its results and counts its calls."""

    def __init__(self, context: Context, declared: Declaration) -> None:
        self.context, self.declared = context, declared
        self.costs = CostModel(_GRACE if context.cost_rule else math.inf, context.iterations)
        self.usage = StoreUsage(
            costs=self.costs,
            spread=None if declared.per_location else MARGIN * context.tolerance,
            accepts=lambda entry: describes_payload(entry, 4 * context.gauge.size),
        )
        self.counts = Counts()
        self.lock = threading.Lock()  # of the tally
        self._scopes: dict[tuple[object, ...], bytes] = {}

    def scope(self, x: np.ndarray, location: Hashable, exact: bool, *more: bytes) -> bytes:
        """The scope of an input. `more` is whatever else must be equal."""
        where = location if self.declared.per_location else None
        # Flat and of plain values, so that the garbage collector need not track it.
        parts = (x.dtype.str, exact, where, *x.shape, *more)
        if (scope := self._scopes.get(parts)) is None:
            if len(self._scopes) >= _SCOPES_KEPT:
                self._scopes.clear()
            scope = self._scopes[parts] = digest(self.context.identity, self.declared.name, *parts)
        return scope

    def put(self, scope: bytes, key: np.ndarray, y: np.ndarray, metadata: Metadata) -> Entry | None:
        packed = msgspec.msgpack.encode(metadata)
        return self.context.store.put(scope, key, np.ascontiguousarray(y), packed, self.usage)
