"""Receiving large buffers beside a busy Python thread: Python's timeout against the kernel's.

python experiments/cluster/socket_timeouts.py
"""

import os
import socket
import statistics
import threading
import time

from nearhit.wire.connection import Connection

SIZE, FRAMES = 32 << 20, 8


def with_python_timeout(sock, buffer):
    sock.settimeout(30)
    for _ in range(FRAMES):
        view = memoryview(buffer)
        while view:
            view = view[sock.recv_into(view) :]


def with_kernel_timeout(sock, buffer):
    Connection(sock, ("", 0)).settimeout(30)
    for _ in range(FRAMES):
        assert sock.recv_into(buffer, 0, socket.MSG_WAITALL) == SIZE


def spin(done):
    while not done.is_set():
        pass


def measure(receive, busy):
    payload, buffer = os.urandom(SIZE), bytearray(b"x") * SIZE
    with socket.create_server(("127.0.0.1", 0)) as listener:
        if not (sender := os.fork()):
            with socket.create_connection(listener.getsockname()) as sock:
                for _ in range(FRAMES):
                    sock.sendall(payload)
            os._exit(0)
        sock, _ = listener.accept()
    done = threading.Event()
    spinner = threading.Thread(target=spin if busy else threading.Event.wait, args=(done,))
    spinner.start()
    started = time.monotonic()
    with sock:
        receive(sock, buffer)
    seconds = time.monotonic() - started
    done.set()
    spinner.join()
    os.waitpid(sender, 0)
    assert buffer == payload
    return SIZE * FRAMES / seconds / 1e9


if __name__ == "__main__":
    for receive in (with_python_timeout, with_kernel_timeout):
        quiet, busy = (statistics.median(measure(receive, b) for _ in range(5)) for b in (0, 1))
        print(f"{receive.__name__}: {quiet:.2f} GB/s alone, {busy:.2f} GB/s beside a busy thread")
