"""The small store that a cluster agrees through, and the format of what it holds."""

import hmac
import os
from collections.abc import Collection, Mapping
from typing import NamedTuple, Protocol, runtime_checkable

from nearhit import waits
from nearhit.clock import awake
from nearhit.errors import NearhitError
from nearhit.wire.handshake import stretched

FORMAT = 1
RACE_SECONDS = 60.0

_MAGIC = b"nhr"
_NONCE_SIZE = 12
_DIGEST_SIZE = 32
TAG_SIZE = 3


class RegistryUnavailable(NearhitError):
    """The registry did not answer. A write may or may not have happened."""


@waits.on(waits.REGISTRY)
class Race:
    """Bounds a loop that swaps again whenever another writer seems to have got in first."""

    def __init__(self, what: str) -> None:
        self._what, self._began = what, awake()

    def lost(self) -> None:
        if awake() - self._began > RACE_SECONDS:
            raise RegistryUnavailable(
                f"the registry has refused every change of {self._what} for {RACE_SECONDS:.0f} s; "
                "on NFS, this machine may be reading an old copy of it"
            )


class Record(NamedTuple):
    """A swapped value, with the number of times that its key has been written."""

    version: int
    value: bytes


class Registry(Protocol):
    """Thread-safe. Any call may raise `RegistryUnavailable`."""

    operations: int  # how many calls have been made

    def get(self, key: str) -> Record | None:
        """The latest durable value."""

    def get_all(self, prefix: str) -> dict[str, Record]:
        """Those of all swapped keys that start with `prefix`, in order. Each is read atomically."""

    def swap(self, key: str, version: int, value: bytes) -> bool:
        """Durably write `version + 1` if the key is at `version`; an absent key is at 0."""

    def post(self, key: str, value: bytes) -> None:
        """Write something that may be lost, such as progress. The last writer wins."""

    def peek(self, key: str) -> bytes | None:
        """What was last posted."""

    def keys(self, prefix: str) -> list[str]:
        """The swapped and posted keys that start with `prefix`, sorted."""

    def delete(self, prefix: str) -> None:
        """Remove the swapped and posted keys that start with `prefix`."""

    def publish(self, rows: Mapping[str, bytes]) -> None:
        """Durably set rows of the roster, the one table that every node follows."""

    def withdraw(self, row: str) -> None:
        """Free a row that was set to empty. A node that lags far behind may never hear of that."""

    def changes(self, cursor: int) -> tuple[int, dict[str, bytes]]:
        """The next cursor, and the roster's rows that were set since `cursor` (at first 0).

        Later cursors are higher. The next is 0, with no rows, if the registry has never been at
        `cursor`: it has been restored from a backup, and may have moved on since.
        """


@runtime_checkable
class RosterSummary(Protocol):
    """A registry that can tell of its roster without sending it."""

    def latest(self, cursor: int, counted: str) -> tuple[int, int]:
        """The cursor that `changes` would give, and if that is later, how many rows start so."""

    def first_rows(self, prefix: str, count: int) -> dict[str, bytes]:
        """In the order of their names."""


class Cursor(NamedTuple):
    """A place in the roster's history, with a random tag of the write that led there, or 0."""

    position: int
    tag: int = 0

    @classmethod
    def of(cls, number: int) -> "Cursor":
        return cls(*divmod(number, 1 << 8 * TAG_SIZE))

    @property
    def number(self) -> int:
        return (self.position << 8 * TAG_SIZE) + self.tag


class Unsealed(NearhitError):
    """A value is damaged, or was written with another secret."""


class ForeignRows(NearhitError):
    """Most of the roster was written with another secret."""

    def __init__(self, rows: Collection[str]) -> None:
        super().__init__(
            f"the registry's record {max(rows, key=lambda row: row.startswith('node/'))!r} is "
            "damaged or was written with another cluster secret. Use the secret of the other "
            "nodes; if a lone node had a wrong one, stop it and run `nearhit cluster down`"
        )
        self.rows = sorted(rows)


def seal(secret: bytes, key: str, value: bytes) -> bytes:
    """Add the format, a nonce that tells this write from any other, and a keyed checksum."""
    body = _MAGIC + bytes([FORMAT]) + os.urandom(_NONCE_SIZE) + value
    return body + _digest(stretched(secret), key, body)


def unseal(secret: bytes, key: str, sealed: bytes) -> bytes:
    body, digest = sealed[:-_DIGEST_SIZE], sealed[-_DIGEST_SIZE:]
    if body.startswith(_MAGIC) and len(body) > len(_MAGIC):
        check_format(body[len(_MAGIC)], FORMAT, f"the registry's record {key!r}")
    keys = stretched(secret), secret  # the second is that of what 0.4.0 and earlier stored
    if not any(hmac.compare_digest(digest, _digest(each, key, body)) for each in keys):
        raise Unsealed(
            f"the registry's record {key!r} is damaged or was written with another cluster secret"
        )
    return body[len(_MAGIC) + 1 + _NONCE_SIZE :]


def is_stretched(secret: bytes, key: str, sealed: bytes) -> bool:
    return sealed.endswith(_digest(stretched(secret), key, sealed[:-_DIGEST_SIZE]))


def check_format(found: int, expected: int, what: str) -> None:
    if found != expected:
        raise NearhitError(
            f"{what} has format {found}, and this nearhit reads format {expected}; "
            "use the version of nearhit that wrote it"
        )


def _digest(secret: bytes, key: str, body: bytes) -> bytes:
    return hmac.digest(secret, b"registry\0" + key.encode() + b"\0" + body, "sha256")
