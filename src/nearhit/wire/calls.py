"""The same handshake and frames as `Connection`, as coroutines on a bare non-blocking socket.

Any number of connections can then be made at once without a thread for each. Nothing is read
beyond a frame's end, so the socket can be handed on afterwards.
"""

import asyncio
import socket
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple, TypeVar

from nearhit.clock import awake
from nearhit.wire import frames
from nearhit.wire.frames import Address, NotListening, Unauthenticated, WireError, WireTimeout
from nearhit.wire.handshake import Handshake
from nearhit.wire.seal import UNCHECKED, leaves_machine

_LOOK_SECONDS = 0.1
Result = TypeVar("Result")


class Line(NamedTuple):
    """An authenticated socket, and the handshake that holds its seals."""

    sock: socket.socket
    seals: Handshake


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
) -> Line:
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
            return await authenticate(sock, secret, client=True)
        except BaseException as error:
            sock.close()
            if not isinstance(error, OSError):
                raise
            failure = NotListening if isinstance(error, ConnectionRefusedError) else WireError
            cause = str(error)
    raise failure(f"cannot connect to {host}:{port}: {cause}")


async def authenticate(sock: socket.socket, secret: bytes, *, client: bool) -> Line:
    handshake = Handshake(secret, client=client, encrypts=leaves_machine(sock))
    loop = asyncio.get_running_loop()
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    await loop.sock_sendall(sock, handshake.opening)
    while handshake.wanted:
        try:
            answer = handshake.feed(await _exactly(sock, handshake.wanted))
        except Unauthenticated as error:
            await loop.sock_sendall(sock, error.answer)
            raise
        await loop.sock_sendall(sock, answer)
    return Line(sock, handshake)


async def send(line: Line, header: Any) -> None:
    head = frames.encode_head(header, 0)
    mark = line.seals.sending.mark(head, UNCHECKED)
    for batch in line.seals.sending.pack([memoryview(head + mark)]):
        await asyncio.get_running_loop().sock_sendall(line.sock, b"".join(batch))


async def receive(line: Line, kind: Any) -> Any:
    """The header of a frame that has no payload."""
    seal, data = line.seals.receiving, bytearray()

    async def read_up_to(size: int) -> None:
        while len(data) < size:
            data.extend(seal.unpack(await _exactly(line.sock, seal.next_read(size - len(data)))))

    await read_up_to(frames.PREFIX.size)
    end = frames.PREFIX.size + frames.decode_prefix(data, max_payload=0)[0]
    await read_up_to(end + seal.mark_size)
    seal.check(data[:end], data[end:])
    return frames.decode_header(data[frames.PREFIX.size : end], kind)


async def ask(address: Address, secret: bytes, request: Any, kind: Any) -> Any:
    """One request and its answer, on a connection of their own."""
    line = await connect(address, secret)
    with line.sock:
        await send(line, request)
        return await receive(line, kind)


async def _exactly(sock: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(sock, size - len(data))):
            raise WireError("the connection was closed")
        data += more
    return data
