"""Frames, authentication and connections."""

from nearhit.wire.frames import (
    Address,
    Buffer,
    NotListening,
    Unauthenticated,
    WireError,
    WireTimeout,
)

__all__ = ["Address", "Buffer", "NotListening", "Unauthenticated", "WireError", "WireTimeout"]
