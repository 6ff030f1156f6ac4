"""Frames, authentication and connections."""

from nearhit.wire.frames import Address, Buffer, Unauthenticated, WireError, WireTimeout

__all__ = ["Address", "Buffer", "Unauthenticated", "WireError", "WireTimeout"]
