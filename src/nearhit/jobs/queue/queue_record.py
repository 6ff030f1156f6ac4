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


def admitted(record: RollingRecord) -> dict[str, bool]:
    """For each job in the queue that wants room, whether it has it."""
    tickets = decode(record.read(), list[dict[str, Any]])
    wanting = (ticket for ticket in tickets if not ticket.get("is_parked"))
    return {ticket["job"]: ticket["reservation"] is not None for ticket in wanting}
