"""Values of any size in etcd, which refuses a request of more than 1.5 MiB.

A large value is compressed. If it is still large, it is posted in parts under `parts/KEY/TOKEN/`,
and the key holds only the token. The parts are written first and never change, so a reader gets the
whole of one value.
"""

import os
import zlib
from collections.abc import Callable

import msgspec

from nearhit.cluster.registry.base import Record
from nearhit.cluster.registry.etcd import EtcdRegistry
from nearhit.errors import NearhitError

_MOST_PLAIN = 64 << 10
_MOST = 1 << 20
_MARK = b"\0nearhit large value\0"
_PARTS = "parts/"


class _Large(msgspec.Struct):
    """What the key holds, after `_MARK`: the compressed value, or where its parts are."""

    compressed: bytes = b""
    token: str = ""
    parts: int = 0


class LargeValueRegistry(EtcdRegistry):
    """An `EtcdRegistry` whose swapped and posted values have no limit of size."""

    def get(self, key: str) -> Record | None:
        return self._whole(key, self._records)

    def get_all(self, prefix: str) -> dict[str, Record]:
        found = super().get_all(prefix).items()
        return {key: r for key, small in found if (r := self.get(key) if _large(small) else small)}

    def peek(self, key: str) -> bytes | None:
        record = self._whole(key, self._posts)
        return None if record is None else record.value

    def swap(self, key: str, version: int, value: bytes) -> bool:
        swap = super().swap
        return self._write(key, self._records, value, lambda small: swap(key, version, small))

    def post(self, key: str, value: bytes) -> None:
        post = super().post

        def write(small: bytes) -> bool:
            post(key, small)
            return True

        self._write(key, self._posts, value, write)

    def keys(self, prefix: str) -> list[str]:
        return [key for key in super().keys(prefix) if not key.startswith(_PARTS)]

    def delete(self, prefix: str) -> None:
        super().delete(prefix)
        super().delete(_PARTS + prefix)

    def _write(self, key: str, table: str, value: bytes, write: Callable[[bytes], bool]) -> bool:
        if len(value) <= _MOST_PLAIN and not value.startswith(_MARK):
            return write(value)
        replaced = _large(self._read(table, key))
        large = _Large(compressed := zlib.compress(value, 1))
        if len(compressed) > _MOST:
            starts = range(0, len(compressed), _MOST)
            large = _Large(token=os.urandom(8).hex(), parts=len(starts))
            for number, start in enumerate(starts):
                super().post(f"{_folder(key, large)}{number}", compressed[start : start + _MOST])
        written = write(_MARK + msgspec.msgpack.encode(large))
        if (unused := replaced if written else large) and unused.parts:
            super().delete(_folder(key, unused))
        return written

    def _whole(self, key: str, table: str) -> Record | None:
        record = self._read(table, key)
        while record and (large := _large(record)):
            names = [f"{_folder(key, large)}{number}" for number in range(large.parts)]
            parts = [part.value for name in names if (part := self._read(self._posts, name))]
            if len(parts) == large.parts:
                return Record(record.version, zlib.decompress(b"".join(parts) or large.compressed))
            seen, record = record, self._read(table, key)  # it has been replaced meanwhile
            if record == seen:
                raise NearhitError(f"parts of the registry's record {key!r} are missing")
        return record


def _large(record: Record | None) -> _Large | None:
    if record is None or not record.value.startswith(_MARK):
        return None
    return msgspec.msgpack.decode(record.value.removeprefix(_MARK), type=_Large)


def _folder(key: str, large: _Large) -> str:
    return f"{_PARTS}{key}/{large.token}/"
