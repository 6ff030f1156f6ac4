"""A call's input as the cache sees it: its scope, its key, and on demand its digest."""

import math
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass, replace

import numpy as np

from nearhit.cache.identity import modes_identity, name_of
from nearhit.cache.keys.key import Encoded, Sketch, as_floats, fingerprint, is_in_range
from nearhit.cache.keys.scope import digest
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.values import as_array, in_memory_order, take_apart

_LARGE = 8 << 20  # bytes
_SLOWING = 0.8  # of the rate, at most, so that one slow key does not end all lookups


@dataclass(slots=True)
class RawInput:
    """What a caller asks for, before it has been keyed."""

    arrays: list[np.ndarray]
    location: Hashable
    scale: float | None = None
    identity: tuple[bytes, ...] = ()
    """All else that must be equal for calls to have comparable results."""
    whole_identity: Callable[[], tuple[bytes, ...]] | None = None
    """If set, `identity` has seen only samples of large arguments. A lookup must replace it."""

    @classmethod
    def of(cls, x: object, location: Hashable, scale: float | None) -> "RawInput":
        """For `lookup` and `put`."""
        if type(x) is not tuple:
            return cls([as_array(x, "the input")], location, scale, modes_identity())
        arrays, form = take_apart(x, "the input")
        return cls(arrays, location, scale, (digest(form), *modes_identity()))

    @property
    def site(self) -> tuple[Hashable, ...]:
        """What a solve's calls at one place have in common."""
        return name_of(self.location), *self.identity

    @property
    def size(self) -> int:
        return sum([x.nbytes for x in self.arrays])


@dataclass(slots=True)
class Input:
    """A request that has been keyed."""

    request: RawInput
    scope: bytes
    encoded: Encoded
    keyed: np.ndarray  # its arrays as one, until it has been looked up
    sketch: Sketch
    unit: float  # the most that one unit of `keyed` stands for in any of its arrays
    _digest: bytes = b""

    @classmethod
    def in_time(cls, request: RawInput, entries: OperatorEntries) -> "Input | None":
        """For a lookup. Also None if making the key would by itself take all of its time."""
        if (size := request.size) < _LARGE:
            return cls.of(request, entries)
        if size / entries.keying_rate > deadline_for(0.0):
            return None
        began, keyed = time.thread_time(), cls.of(request, entries)
        rate = size / max(time.thread_time() - began, 1e-9)
        entries.keying_rate = max(rate, _SLOWING * entries.keying_rate)
        return keyed

    @classmethod
    def of(cls, request: RawInput, entries: OperatorEntries) -> "Input | None":
        """None if the input is not finite."""
        sketch, tolerance = entries.context.sketch, entries.context.tolerance
        if len(request.arrays) == 1:
            (x,), identity, unit = request.arrays, request.identity, 1.0
            keyed = x if x.flags.c_contiguous else in_memory_order(x)
            encoded = sketch.encode(keyed, tolerance, request.scale)
        else:
            x, encoded, scaling, unit = _encode_together(request, sketch, tolerance)
            keyed, identity = x, (*request.identity, scaling)
        if encoded is None:
            return None
        scope = entries.scope(x, name_of(request.location), encoded.exact, *identity)
        return cls(request, scope, encoded, keyed, sketch, unit)

    def let_go(self) -> None:
        """Keep no array alive. Its `request` must be replaced before those are needed again."""
        self.request, self.keyed = replace(self.request, arrays=[]), np.empty(0)

    def digest(self) -> bytes:
        """Of its bytes when this was first called."""
        if not self._digest:
            self._digest = self.digest_of(self.request.arrays)
        return self._digest

    @property
    def has_digest(self) -> bool:
        return bool(self._digest)

    def has_changed(self) -> bool:
        """Whether its arrays have been written to since their digest was taken."""
        return self.has_digest and self.digest_of(self.request.arrays) != self._digest

    def is_still(self, request: RawInput, entries: OperatorEntries) -> bool:
        """Whether a request is this one again. That takes no second key."""
        own = self.request
        if (request.scale, request.identity) != (own.scale, own.identity):
            return False
        # The identity of a tuple has its layout.
        alike = len(request.arrays) > 1 or self.scope == entries.scope(
            request.arrays[0], name_of(request.location), self.encoded.exact, *request.identity
        )
        return alike and self.digest_of(request.arrays) == self._digest

    def digest_of(self, arrays: list[np.ndarray]) -> bytes:
        return self.sketch.digest(*map(in_memory_order, arrays))


def _encode_together(
    request: RawInput, sketch: Sketch, tolerance: float
) -> tuple[np.ndarray, Encoded | None, bytes, float]:
    """Several arrays as one, its key, a digest of how each was scaled, and the largest divisor.

    They are scaled to like sizes, or a bright one would hide the changes of a dim one. Powers of
    four seldom change, and lose no bits.
    """
    floats = [as_floats(in_memory_order(x)) for x in request.arrays]
    norms = [sketch.of(x)[1] for x in floats]
    powers = [2 * (math.frexp(norm)[1] // 2) for norm in norms]
    x = np.concatenate([np.ldexp(x, -power) for x, power in zip(floats, powers, strict=True)])
    sizes = [math.ldexp(norm, -power) for norm, power in zip(norms, powers, strict=True)]
    scale = min((size for size in sizes if 0 < size < math.inf), default=0.0)
    if request.scale is not None:
        scale = min(math.ldexp(request.scale, -max(powers)), scale)
    encoded = sketch.encode(x, tolerance, scale)
    unseen = any(not is_in_range(norm) and x.any() for x, norm in zip(floats, norms, strict=True))
    if encoded and (encoded.exact or unseen):
        encoded = sketch.exact(fingerprint(*request.arrays))
    unit = max([2.0**power for power, norm in zip(powers, norms, strict=True) if norm], default=1.0)
    return x, encoded, digest(powers, [norm == 0 for norm in norms]), unit
