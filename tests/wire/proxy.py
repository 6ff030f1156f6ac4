"""A link that damages what crosses it."""

import socket
import threading
from contextlib import contextmanager, suppress


@contextmanager
def flipping(target, at, towards_server=True, host="127.0.0.1", overheard=None):
    """The address of a way to `target` that flips a bit in byte `at` of each connection.

    All that crosses it is added to `overheard`.
    """

    def pump(source, sink, left):
        with suppress(OSError):
            while data := bytearray(source.recv(1 << 16)):
                if 0 <= left < len(data):
                    data[left] ^= 4
                left -= len(data)
                if overheard is not None:
                    overheard.extend(data)
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept():
        with suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(target)
                up, down = (at, -1) if towards_server else (-1, at)
                for way in ((near, far, up), (far, near, down)):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    with socket.create_server((host, 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield listener.getsockname()
        listener.shutdown(socket.SHUT_RDWR)
