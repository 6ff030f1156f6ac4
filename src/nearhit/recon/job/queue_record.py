"""The queue as it is stored. An agent reads it without importing the solver."""

import zlib
from typing import Any, TypeVar

import msgspec

from nearhit.cluster.registry.base import Registry
from nearhit.cluster.registry.rolling import RollingRecord

Entry = TypeVar("Entry")


def open_record(registry: Registry) -> RollingRecord:
    return RollingRecord(registry, "queue")


def encode(tickets: list[Entry]) -> bytes:
    return zlib.compress(msgspec.json.encode(tickets))


def decode(stored: bytes, kind: type[list[Entry]]) -> list[Entry]:
    return msgspec.json.decode(zlib.decompress(stored), type=kind) if stored else []


def has_waiting_job(record: RollingRecord) -> bool:
    tickets = decode(record.read(), list[dict[str, Any]])
    return any(ticket["reservation"] is None for ticket in tickets)
