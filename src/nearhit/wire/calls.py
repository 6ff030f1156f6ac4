"""The same handshake and frames as `Connection`, as coroutines on a bare non-blocking socket.

Any number of connections can then be made at once without a thread for each. Nothing is read
beyond a frame's end, so the socket can be handed on afterwards.
"""

import asyncio
import socket
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from nearhit.clock import awake
from nearhit.wire import frames
from nearhit.wire.frames import Address, NotListening, WireError, WireTimeout
from nearhit.wire.handshake import Handshake

_LOOK_SECONDS = 0.1
Result = TypeVar("Result")


async def within(seconds: float, call: Coroutine[Any, Any, Result]) -> Result:
    """Time in which this process was paused or had no core doesn't count."""
    task, deadline = asyncio.ensure_future(call), awake() + seconds
    try:
        while not (await asyncio.wait([task], timeout=_LOOK_SECONDS))[0]:
            if awake() > deadline:
                raise WireTimeout(f"no answer in {seconds:.3g} s")
        return task.result()
    finally:
        task.cancel()


async def connect(
    address: Address, secret: bytes, trying: Callable[[socket.socket], None] = lambda _: None
) -> socket.socket:
    """An authenticated connection to the first of the host's addresses that takes one."""
    loop, (host, port) = asyncio.get_running_loop(), address
    failure: type[WireError] = WireError
    try:  # an address in figures needs no thread to look it up
        places = socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM, 0, socket.AI_NUMERICHOST)
    except socket.gaierror:
        places = await asyncio.to_thread(socket.getaddrinfo, host, port, 0, socket.SOCK_STREAM)
    for family, kind, _, _, place in places:
        sock = socket.socket(family, kind | socket.SOCK_NONBLOCK)
        trying(sock)
        try:
            await loop.sock_connect(sock, place)
            await authenticate(sock, Handshake(secret, client=True))
            return sock
        except BaseException as error:
            sock.close()
            if not isinstance(error, OSError):
                raise
            failure = NotListening if isinstance(error, ConnectionRefusedError) else WireError
            cause = str(error)
    raise failure(f"cannot connect to {host}:{port}: {cause}")


async def authenticate(sock: socket.socket, handshake: Handshake) -> None:
    loop = asyncio.get_running_loop()
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    await loop.sock_sendall(sock, handshake.opening)
    while handshake.wanted:
        await loop.sock_sendall(sock, handshake.feed(await _exactly(sock, handshake.wanted)))


async def send(sock: socket.socket, header: Any) -> None:
    await asyncio.get_running_loop().sock_sendall(sock, frames.encode_head(header, 0))


async def receive(sock: socket.socket, kind: Any) -> Any:
    """The header of a frame that has no payload."""
    size, _ = frames.decode_prefix(await _exactly(sock, frames.PREFIX.size), max_payload=0)
    return frames.decode_header(await _exactly(sock, size), kind)


async def ask(address: Address, secret: bytes, request: Any, kind: Any) -> Any:
    """One request and its answer, on a connection of their own."""
    with await connect(address, secret) as sock:
        await send(sock, request)
        return await receive(sock, kind)


async def _exactly(sock: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(sock, size - len(data))):
            raise WireError("the connection was closed")
        data += more
    return data
