"""Mutual challenge and response with the cluster's secret, without any I/O.

    client -> server    magic, version, client's nonce
    server -> client    magic, version, server's nonce, HMAC("server", both nonces)
    client -> server    HMAC("client", both nonces), and frames may follow at once

It costs one round trip. Every message has a fixed size, so a stranger can make a node read 56
bytes and no more. It authenticates the connection; it does not encrypt what follows.
"""

import hmac
import os

from nearhit.wire.frames import Unauthenticated

VERSION = 1
TIMEOUT = 5.0  # seconds that a server waits for a peer to prove itself

_MAGIC = b"nearhit"
_NONCE_SIZE = 16
_PROOF_SIZE = 32
_HELLO_SIZE = len(_MAGIC) + 1 + _NONCE_SIZE


class Handshake:
    """One end's progress. Send `opening`, then `feed` it `wanted` bytes until that is 0."""

    def __init__(self, secret: bytes, *, client: bool) -> None:
        self._secret = secret
        self._client = client
        self._hello = _MAGIC + bytes([VERSION]) + os.urandom(_NONCE_SIZE)
        self._transcript = b""
        self.opening = self._hello if client else b""
        self.wanted = _HELLO_SIZE + _PROOF_SIZE if client else _HELLO_SIZE

    def feed(self, message: bytes) -> bytes:
        """Take the peer's next message and return what to send back, which may be nothing."""
        if self._client:
            self._transcript = self._hello + _checked(message[:_HELLO_SIZE])
            self._verify(b"server", message[_HELLO_SIZE:])
            return self._proof(b"client")
        if not self._transcript:
            self._transcript = _checked(message) + self._hello
            self.wanted = _PROOF_SIZE
            return self._hello + self._proof(b"server")
        self._verify(b"client", message)
        return b""

    def _proof(self, role: bytes) -> bytes:
        return hmac.digest(self._secret, role + self._transcript, "sha256")

    def _verify(self, role: bytes, proof: bytes) -> None:
        if not hmac.compare_digest(proof, self._proof(role)):
            raise Unauthenticated("the peer has a different cluster secret")
        self.wanted = 0


def _checked(hello: bytes) -> bytes:
    if not hello.startswith(_MAGIC):
        raise Unauthenticated("the peer is not a nearhit node")
    if (version := hello[len(_MAGIC)]) != VERSION:
        raise Unauthenticated(f"the peer speaks protocol version {version}, not {VERSION}")
    return hello
