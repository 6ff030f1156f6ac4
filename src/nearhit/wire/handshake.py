"""Mutual challenge and response with the cluster's secret, without any I/O.

    client -> server    magic, version, whether to encrypt, client's nonce
    server -> client    the same, with the server's nonce
    client -> server    HMAC("client", both messages)
    server -> client    HMAC("server", both messages), or zeros if it refuses

The client proves first, so a stranger who calls gets nothing with which to guess the secret. Every
message has a fixed size, so a stranger can make a node read 56 bytes and no more. Each direction
then has a `Seal`, with a key of its own. docs/wire.md has the whole protocol.
"""

import hashlib
import hmac
import os
import socket
from contextlib import suppress
from functools import cache

from nearhit.wire.frames import Address, Unauthenticated
from nearhit.wire.seal import LocalSeal, Seal

VERSION = 7
"""Of this and of every message between processes. Releases that differ in it can't cooperate."""
TIMEOUT = 5.0  # seconds that a server waits for a peer to prove itself

_MAGIC = b"nearhit"
_NONCE_SIZE = 15
_PROOF_SIZE = 32
_ENCRYPTS = len(_MAGIC) + 1
_HELLO_SIZE = (
    _ENCRYPTS + 1 + _NONCE_SIZE
)  # the same in every version, so that each can name another
_LONG_SECRET = 32


class Handshake:
    """One end's progress. Send `opening`, then `feed` it `wanted` bytes until that is 0.

    The connection `encrypts` if either end asks for that. Afterwards there are the two seals.
    """

    sending: Seal
    receiving: Seal

    def __init__(self, secret: bytes, *, client: bool, encrypts: bool = True) -> None:
        self._key = stretched(secret)
        self._client = client
        self._hello = _hello(VERSION, encrypts)
        self._transcript = b""
        self.opening = self._hello if client else b""
        self.wanted = _HELLO_SIZE

    def feed(self, message: bytes) -> bytes:
        """Take the peer's next message and return what to send back, which may be nothing."""
        own, other = (b"client", b"server") if self._client else (b"server", b"client")
        if not self._transcript:
            self._check_version(message)
            self._transcript = self._hello + message if self._client else message + self._hello
            self.wanted = _PROOF_SIZE
            return self._derive(own) if self._client else self._hello
        if not hmac.compare_digest(message, self._derive(other)):
            raise self._refusal("the peer has a different cluster secret", bytes(_PROOF_SIZE))
        self.wanted, encrypts = 0, any(self._transcript[_ENCRYPTS::_HELLO_SIZE])
        self.sending = _seal(self._derive(b"from " + own), encrypts)
        self.receiving = _seal(self._derive(b"from " + other), encrypts)
        return b"" if self._client else self._derive(own)

    def _derive(self, purpose: bytes) -> bytes:
        return hmac.digest(self._key, purpose + self._transcript, "sha256")

    def _check_version(self, hello: bytes) -> None:
        if not hello.startswith(_MAGIC):
            raise Unauthenticated("the peer is not a nearhit node")
        if (version := hello[len(_MAGIC)]) != VERSION:
            why = (
                f"the peer runs another release of nearhit (protocol version {version}, not "
                f"{VERSION}); install the same release on every machine"
            )
            raise self._refusal(why, self._hello + bytes(_PROOF_SIZE))

    def _refusal(self, why: str, answer: bytes) -> Unauthenticated:
        error = Unauthenticated(why)
        error.answer = b"" if self._client else answer
        return error


def _seal(key: bytes, encrypts: bool) -> Seal:
    if not encrypts:
        return LocalSeal(key)
    from nearhit.wire.encryption import EncryptingSeal  # 8 MB that a cluster on one machine spares

    return EncryptingSeal(key)


@cache
def stretched(secret: bytes) -> bytes:
    """Whoever poses as a server gets a proof, so each guess at a short secret must take long.

    So does the first call, about 50 ms.
    """
    if len(secret) >= _LONG_SECRET:
        return secret
    return hashlib.scrypt(secret, salt=b"nearhit wire", n=1 << 14, r=8, p=1)


def speaks(address: Address, version: int, timeout: float) -> bool:
    """Whether a server of that version of the protocol is listening there."""
    hello = _hello(version, True)
    with suppress(OSError), socket.create_connection(address, timeout) as sock:
        sock.sendall(hello, socket.MSG_NOSIGNAL)
        return sock.recv(_HELLO_SIZE).startswith(hello[:_ENCRYPTS])
    return False


def _hello(version: int, encrypts: bool) -> bytes:
    return _MAGIC + bytes([version, encrypts]) + os.urandom(_NONCE_SIZE)
