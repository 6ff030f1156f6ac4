"""What protecting a connection costs: `python -m benchmarks.wire`.

A caller of 127.0.0.2 has another address than its peer, so it acts as between machines.
"""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack

from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.store import EntryStore
from nearhit.cluster.handle import Cluster
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server
from tests.cache.storage_rig import eventually, floats, get, scope

HOSTS = {"on one machine": "127.0.0.1", "between machines": "127.0.0.2"}
SIZES = 64, 16 << 10, 512 << 10, 4 << 20


def seconds_a_message(host, size):
    """CPU time of both ends together, the kernel's included."""
    secret, count = os.urandom(32), min(5000, (1 << 30) // size)

    def take(link):
        room = bytearray(size)
        for _ in range(count):
            link.receive(bool)
            link.receive_into(room)
        link.send(True)

    with Server(host, secret, take) as server, Connection.open(server.address, secret) as link:
        payload, began = os.urandom(size), time.process_time()
        for _ in range(count):
            link.send(True, payload)
        link.receive(bool)
        return (time.process_time() - began) / count


def seconds_a_hit(host, sizes):
    """The median time to find a result on another node and fetch it."""
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        cluster = Cluster.open(f"{folder}/cluster", create=True)
        for name in "ab":
            words = "node", "--cluster", cluster.spec, "--name", name, "--listen", host
            line = [sys.executable, "-m", "nearhit", *words, "--cache-only", "--cache-memory", "1G"]
            stack.callback(stack.enter_context(subprocess.Popen(line)).terminate)
        eventually(lambda: sum(bool(node.cache) for node in cluster.members()) == 2)
        maker, user = (EntryStore(cluster, "job", name, None) for name in "ab")
        stack.callback(maker.close), stack.callback(user.close)
        for size in sizes:
            places, seconds = range(size, size + 40), []
            for at in places:
                maker.put(scope(at), floats(at), floats(at, size // 4))
            maker.flush(20)
            for at in places:
                key, began = floats(at), time.perf_counter()
                assert get(user, scope(at), key, size // 4) is not None
                seconds.append(time.perf_counter() - began)
            yield size, statistics.median(seconds)


def main():
    os.environ[SOCKETS_ONLY_VARIABLE] = "1"
    for where, host in HOSTS.items():
        for size in SIZES:
            print(f"{where}, a message of {size} B: {seconds_a_message(host, size) * 1e6:.0f} µs")
        for size, seconds in seconds_a_hit(host, SIZES[1:]):
            print(f"{where}, a remote hit of {size} B: {seconds * 1e3:.2f} ms")


if __name__ == "__main__":
    main()
