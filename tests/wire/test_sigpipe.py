"""A peer that has gone must not end a program in which SIGPIPE has its default action."""

import subprocess
import sys

import pytest

START = """
import signal, socket
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
listener = socket.create_server(("127.0.0.1", 0))
address, secret = listener.getsockname(), bytes(32)
"""
# After `shutdown`, every write fails as one to a peer that has reset the connection does.
WRITES = {
    "a cache link": """
from nearhit.cache.remote.transport.link import Link
link = Link(address, secret)
accepted = listener.accept()
link.socket.shutdown(socket.SHUT_WR)
write = link._write
""",
    "a connection": """
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server
server = Server("127.0.0.1", secret, lambda connection: None).__enter__()
connection = Connection.open(server.address, secret, timeout=60)
connection.socket.shutdown(socket.SHUT_WR)
write = lambda: connection.send(True)
""",
    "etcd": """
import http.client
from nearhit.cluster.registry.etcd import EtcdRegistry
connect = http.client.HTTPConnection.connect
http.client.HTTPConnection.connect = lambda c: (connect(c), c.sock.shutdown(socket.SHUT_WR))
write = lambda: EtcdRegistry("etcd://%s:%d" % address, secret, timeout=0).get("key")
""",
}
END = """
from nearhit.cluster.registry.base import RegistryUnavailable
try:
    write()
except (OSError, RegistryUnavailable):
    print("raised", len(signal.pthread_sigmask(signal.SIG_BLOCK, ()) & {signal.SIGPIPE}))
"""


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_a_write_to_a_closed_connection_raises(write):
    command = [sys.executable, "-c", START + write + END]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert (done.returncode, done.stdout) == (0, "raised 0\n"), done.stderr
