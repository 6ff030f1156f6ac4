"""What one machine of a cluster can do at most. Start it on all of them at once.

    python benchmarks/time_line/limits.py FOLDER PORT RANK HOST...

It prints the rates of arithmetic, of memory, of the disk under FOLDER, and of plain TCP while every
machine sends to eight others.
"""

import json
import os
import socket
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np

PEERS = 8
LINK_SECONDS = 8
CORES = len(os.sched_getaffinity(0))


def best_rate(amount, work):
    seconds = []
    for _ in range(3):
        began = time.perf_counter()
        work()
        seconds.append(time.perf_counter() - began)
    return amount / min(seconds)


def arithmetic():
    matrix = np.ones((3072, 3072), np.float32)
    return best_rate(2 * len(matrix) ** 3, lambda: matrix @ matrix)


def memory():
    """Reads and writes both count."""
    parts = np.ones((CORES, 1 << 26), np.float32)
    with ThreadPoolExecutor(CORES) as pool:
        return best_rate(2 * parts.nbytes, lambda: [*pool.map(lambda p: np.add(p, 1, p), parts)])


def disk(folder):
    data = np.random.default_rng(0).bytes(1 << 28)

    def write():
        with tempfile.TemporaryFile(dir=folder) as file:
            file.write(data)
            os.fsync(file.fileno())

    return best_rate(len(data), write)


def links(port, rank, hosts):
    server, block = socket.create_server(("", port)), bytes(1 << 20)

    def discard():
        with server.accept()[0] as link, suppress(OSError):
            room = bytearray(len(block))
            while link.recv_into(room):
                pass

    def connect(step):
        for _ in range(600):
            with suppress(ConnectionRefusedError):
                return socket.create_connection((hosts[(rank + step) % len(hosts)], port))
            time.sleep(0.1)
        raise TimeoutError("another machine did not start")

    def send(link):
        sent, end = 0, time.monotonic() + LINK_SECONDS
        with link:
            while time.monotonic() < end:
                sent += link.send(block)
        return sent

    steps = range(1, min(PEERS + 1, len(hosts)))
    for _ in steps:
        threading.Thread(target=discard).start()
    with ThreadPoolExecutor(PEERS) as pool:
        return sum(pool.map(send, [*map(connect, steps)])) / LINK_SECONDS


if __name__ == "__main__":
    folder, port, rank, *hosts = sys.argv[1:]
    rates = {"link": links(int(port), int(rank), hosts), "flops": arithmetic()}
    print(json.dumps(rates | {"memory": memory(), "disk": disk(folder)}))
