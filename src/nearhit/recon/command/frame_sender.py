"""The process that sends a scan's frames to idle nodes while its command screens it.

Screening is a chain of short steps, which senders in the same interpreter made twice as slow.
See journal/decisions/job/touching-memory-ahead.md.
"""

import os
import subprocess
import sys
import threading
from contextlib import suppress
from functools import partial

import msgspec

from nearhit.cluster.agent import children
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.jobs.client import reaching
from nearhit.libc import keep_freed_arrays
from nearhit.recon.job.early_frames import Offer
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.frames import thread_count
from nearhit.scans.packing import pack
from nearhit.scans.scan import Scan
from nearhit.wire import Address
from nearhit.wire.connection import Connection
from nearhit.wire.sigpipe import without_sigpipe

_ANSWER_SECONDS = 30.0


class _Order(msgspec.Struct):
    offer: Offer
    nodes: list[Member]
    secret: bytes


class FrameSender:
    """The command's side. The process starts when it is first needed. Thread-safe."""

    def __init__(self, offer: Offer, nodes: list[Member], secret: bytes) -> None:
        self._order = msgspec.json.encode(_Order(offer, nodes, secret)) + b"\n"
        self._process: subprocess.Popen[bytes] | None = None
        self._address: Address | None = None
        self._is_due, self._starting, self._reading = True, threading.Lock(), threading.Lock()

    def address(self) -> Address | None:
        """None if it has failed. The job then fetches the frames, and names any fault of theirs."""
        with self._reading, suppress(OSError, ValueError, msgspec.DecodeError):
            if (process := self._start()) and process.stdin and process.stdout:
                with without_sigpipe():
                    process.stdin.write(self._order)
                self._address = msgspec.json.decode(process.stdout.readline(), type=Address)
        return self._address

    def close(self) -> None:
        """It may be stuck in the scan's disk, so nothing waits for its end."""
        with self._starting:
            self._is_due = False
            if process := self._process:
                process.kill()
                threading.Thread(target=self._reap, args=[process], daemon=True).start()

    def _start(self) -> "subprocess.Popen[bytes] | None":
        with self._starting:
            if not self._is_due:
                return None
            self._is_due = False
            self._process = subprocess.Popen(
                children.python(__name__),
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                env=os.environ | children.ONE_BLAS_THREAD,
                start_new_session=True,
            )
            return self._process

    def _reap(self, process: "subprocess.Popen[bytes]") -> None:
        with self._reading, process:
            pass


def _send(scan: Scan, packing: threading.Semaphore, link: Connection) -> None:
    link.settimeout(_ANSWER_SECONDS)
    link.trickle()  # the job's submission and its first messages share this link
    start, stop, room = link.receive(tuple[int, int, int])[0]
    for first, last in scan.projections.only(slice(start, stop)).batches():
        with packing:
            if room <= 0:
                return
            try:
                frames = scan.read_raw(start + first, start + last)
            except NearhitError:  # screening meets the same frame
                return
            packed, room = pack([frames]), room - frames.nbytes
            del frames
        link.send(scan.chosen.start + start + first, packed)


def main() -> None:
    """It ends with its standard input, and so with the command."""
    order = msgspec.json.decode(sys.stdin.buffer.readline(), type=_Order)
    threading.Thread(target=lambda: (os.read(0, 1), os._exit(0))).start()
    keep_freed_arrays()
    os.nice(19)  # the whole job waits for the screening
    packing = threading.Semaphore(max(thread_count() // 2, 1))
    try:
        scan = open_any(order.offer.source)
        if ScanStamp(scan).text == order.offer.stamp:
            server = reaching.serve(order.nodes, order.secret, partial(_send, scan, packing))
            os.write(1, msgspec.json.encode(server.address) + b"\n")
            threading.Event().wait()
    finally:
        os._exit(1)


if __name__ == "__main__":
    main()
