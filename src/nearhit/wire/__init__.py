"""Frames, authentication and connections."""

from nearhit.wire.frames import Address, Buffer, Refused, Unauthenticated, WireError, WireTimeout

__all__ = ["Address", "Buffer", "Refused", "Unauthenticated", "WireError", "WireTimeout"]
