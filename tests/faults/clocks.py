"""Measures how far a machine's clock is from one reference, and writes that into its history.

    python -m tests.faults.clocks --serve HOST:PORT          on one machine
    python -m tests.faults.clocks HOST:PORT --out HISTORY    on each, before and after a run

The reference's time was read between a question and its answer, so the error is at most half of
the quickest round trip.
"""

import argparse
import socket
import socketserver
import struct
import threading
import time
from contextlib import contextmanager, suppress

from tests.faults.history import Writer

_TIME = struct.Struct("<d")
_QUESTIONS = 20


class _Teller(socketserver.BaseRequestHandler):
    def handle(self):
        with suppress(OSError):
            while self.request.recv(1):
                self.request.sendall(_TIME.pack(time.time()))


class _Reference(socketserver.ThreadingTCPServer):
    daemon_threads = allow_reuse_address = True
    request_queue_size = 4096


@contextmanager
def reference(address):
    """Tells the time at this address, and gives the address with its port filled in."""
    with _Reference(address, _Teller) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_address
        finally:
            server.shutdown()


def measure(address, note, clock=time.time):
    trips = []
    with socket.create_connection(address, 60) as link:
        for _ in range(_QUESTIONS):
            asked = clock()
            link.sendall(b"?")
            (told,) = _TIME.unpack(link.recv(_TIME.size, socket.MSG_WAITALL))
            error = (clock() - asked) / 2
            trips.append((error, asked + error - told))
    error, ahead = min(trips)
    note("clock", ahead=ahead, error=error)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("address", help="HOST:PORT of the reference")
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--serve", action="store_true", help="be the reference, until interrupted")
    role.add_argument("--out", help="the history's folder")
    options = parser.parse_args()
    host, _, port = options.address.rpartition(":")
    if options.serve:
        with reference((host, int(port))):
            threading.Event().wait()
    measure((host, int(port)), Writer(options.out))


if __name__ == "__main__":
    main()
