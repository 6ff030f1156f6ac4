"""Names a job and its geometry, whichever of the geometry's cached properties have been used."""

import logging
import os
from contextlib import suppress
from typing import Any

from nearhit.cache.keys.scope import cached_values, digest, unless_reading, unpacked
from nearhit.errors import NearhitError

log = logging.getLogger("nearhit.cache")


def identity_of(*parts: object) -> bytes:
    """Equal for clients that may share results."""
    return digest(*parts, cached=_not_derived)


def lasting_identity_of(*parts: object) -> bytes:
    """The same for saves, which outlive a process. It skips cached values that aren't plain."""
    return digest(*parts, cached=lambda record: _not_derived(record, False))


def seed_of(*parts: object) -> int:
    """For keys. Ranks add theirs up, so it must not depend on what each has cached."""
    return int.from_bytes(digest(*parts, cached=lambda _: {})[:8], "little")


@unless_reading
def _not_derived(record: Any, is_wary: bool = True) -> dict[str, bytes]:
    """Digests of the cached values that may have been assigned, or changed in place."""
    found, identity = {}, identity_of if is_wary else lasting_identity_of
    for name, value in cached_values(record).items():
        try:
            found[name] = identity(value)
        except NearhitError:
            if not is_wary:
                continue
            found[name] = os.urandom(16)
            log.warning(
                "this client shares no results, since the geometry's %s.%s is not plain data. "
                "Connect before that is first used",
                type(record).__name__,
                name,
            )
            continue
        with suppress(Exception):  # the user's function may expect the value to be assigned
            if identity(unpacked(getattr(type(record), name).func(record))) == found[name]:
                del found[name]
    return found
