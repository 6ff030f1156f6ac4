"""Round trips and bandwidth between two machines, and the cost of fsync on this one.

    python benchmarks/machines.py serve LISTEN_HOST PORT      on one machine; ends after one client
    python benchmarks/machines.py measure HOST PORT FOLDER    on the other

Both need the same NEARHIT_SECRET. Every answer is compared with what was sent.
"""

import os
import sys
import tempfile
import threading
import time

import numpy as np

from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

TRIALS = {64: 1000, 64 << 10: 300, 512 << 10: 100, 4 << 20: 40}


def payload(size):
    return np.random.default_rng(size).bytes(size)


def serve(host, port, secret):
    payloads = {size: payload(size) for size in TRIALS}
    done = threading.Event()

    def answer(link):
        try:
            while True:
                link.send(0, payloads[link.receive(int)[0]])
        finally:
            done.set()

    with Server(host, secret, answer, port):
        done.wait(120)


def report(name, size, seconds):
    median, tail = 1e3 * np.quantile(seconds, [0.5, 0.99])
    print(
        f"{name} {size:>9} B: p50 {median:.2f}, p99 {tail:.2f} ms, {size / median / 1e3:.0f} MB/s"
    )


def measure(host, port, secret, folder):
    with Connection.open((host, port), secret) as link:
        for size, trials in TRIALS.items():
            expected, into, seconds = payload(size), bytearray(size), []
            for _ in range(trials):
                began = time.perf_counter()
                link.send(size)
                link.receive(int)
                link.receive_into(into)
                seconds.append(time.perf_counter() - began)
                assert into == expected
            report("fetch", size, seconds)
    for size, trials in ((4096, 200), (64 << 20, 10)):
        content, seconds = payload(size), []
        for _ in range(trials):
            with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
                began = time.perf_counter()
                file.write(content)
                os.fsync(file.fileno())
                seconds.append(time.perf_counter() - began)
        report("fsync", size, seconds)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["serve", host, port]:
            serve(host, int(port), os.environb[b"NEARHIT_SECRET"])
        case ["measure", host, port, folder]:
            measure(host, int(port), os.environb[b"NEARHIT_SECRET"], folder)
        case _:
            sys.exit(__doc__)
