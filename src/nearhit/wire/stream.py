"""The same handshake and frames as `Connection`, for an asyncio or uvloop event loop."""

import asyncio
from typing import Any, cast

from nearhit.wire import frames, handshake
from nearhit.wire.frames import Buffer, Unauthenticated, WireError, WireTimeout
from nearhit.wire.seal import leaves_machine


class FrameProtocol(asyncio.Protocol):
    """Subclass it and define `frame_received`; `authenticated` and `closed` are optional.

    Headers are decoded as `kind`. A payload is buffered whole, so one over `max_payload` ends the
    connection. While the peer does not read its answers, no more of its requests are handled.
    """

    transport: asyncio.Transport
    _handshake: handshake.Handshake
    unchecked: tuple[type, ...] = ()
    """The headers whose payloads carry checksums of their own, and may change as they are sent."""

    def __init__(
        self, secret: bytes, kind: Any, *, client: bool = False, max_payload: int = 64 << 20
    ) -> None:
        self._secret = secret
        self._kind = kind
        self._client = client
        self._max_payload = max_payload
        self._pending = bytearray()
        self._needed = 0  # bytes that `_pending` must reach before it is worth parsing
        self._stalled = False
        self._error: WireError | None = None

    def authenticated(self) -> None:
        """The peer has proved itself; frames may be sent from now on."""

    def frame_received(self, header: Any, payload: memoryview) -> None:
        """Handle one frame. The payload is read-only and may be kept. `WireError` hangs up."""
        raise NotImplementedError

    def closed(self, error: Exception | None) -> None:
        """The connection has ended; `error` is a `WireError` if the peer was refused."""

    def send(self, header: Any, *buffers: Buffer) -> None:
        """Queue one frame. The loop may hold on to the buffers until they have been sent."""
        views = frames.byte_views(buffers)
        head = frames.encode_head(header, sum(map(len, views)))
        self.send_encoded(head, *views, checked=not isinstance(header, self.unchecked))

    def send_encoded(self, head: bytes, *views: memoryview, checked: bool = True) -> None:
        if not self.transport.is_closing():
            seal = self._handshake.sending
            mark = seal.mark(head, seal.digest(views if checked else ()))
            for batch in seal.pack([memoryview(head + mark), *views]):
                self.transport.writelines(batch)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        encrypts = leaves_machine(transport.get_extra_info("socket"))
        self._handshake = handshake.Handshake(self._secret, client=self._client, encrypts=encrypts)
        self._timer = asyncio.get_running_loop().call_later(
            handshake.TIMEOUT, self._refuse, WireTimeout("the peer did not authenticate in time")
        )
        if self._handshake.opening:
            self.transport.write(self._handshake.opening)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self._pending = bytearray()
        self.closed(self._error or exc)

    def pause_writing(self) -> None:
        if not self._client:  # if both ends stopped reading, neither would ever start again
            self._stalled = True
            self.transport.pause_reading()

    def resume_writing(self) -> None:
        if self._stalled and not self.transport.is_closing():
            self._stalled = False
            self.transport.resume_reading()
            asyncio.get_running_loop().call_soon(self.data_received, b"")

    def data_received(self, data: bytes) -> None:
        try:
            if self._handshake.wanted:
                data = self._authenticate(data)
            if not self._handshake.wanted:
                self._take_frames(self._handshake.receiving.unpack(data))
        except WireError as error:
            self._refuse(error)

    def _authenticate(self, data: bytes) -> bytes:
        """Returns whatever came after the handshake."""
        self._pending += data
        while len(self._pending) >= (wanted := self._handshake.wanted):
            message, self._pending = bytes(self._pending[:wanted]), self._pending[wanted:]
            if answer := self._handshake.feed(message):
                self.transport.write(answer)
            if not self._handshake.wanted:
                rest, self._pending = bytes(self._pending), bytearray()
                self._timer.cancel()
                self.authenticated()
                return rest
        return b""

    def _take_frames(self, data: bytes) -> None:
        if self._pending:
            self._pending += data
            if len(self._pending) < self._needed:
                return
            view = memoryview(self._pending).toreadonly()
        else:
            view = memoryview(data)
        while not self._stalled and not self.transport.is_closing():
            self._needed = 0
            if not (used := self._consume(view)):
                break
            view = view[used:]
        self._pending = bytearray(view)

    def _consume(self, view: memoryview) -> int:
        """Handle the first frame in `view` and return its size, or 0 if it is incomplete."""
        if len(view) < frames.PREFIX.size:
            return 0
        header_size, payload_size = frames.decode_prefix(view, self._max_payload)
        middle = frames.PREFIX.size + header_size
        start = middle + self._handshake.receiving.mark_size
        end = start + payload_size
        if len(view) < end:
            self._needed = end
            return 0
        self._handshake.receiving.check(view[:middle], view[middle:start]).finish(view[start:end])
        header = frames.decode_header(view[frames.PREFIX.size : middle], self._kind)
        self.frame_received(header, view[start:end])
        return end

    def _refuse(self, error: WireError) -> None:
        self._error = error
        if isinstance(error, Unauthenticated) and error.answer:
            self.transport.write(error.answer)
            self.transport.close()
        else:
            self.transport.abort()
