"""Holds a process's reads and writes in the folder SLOW_DISK to 10 MB/s, all threads together."""

import os
import threading
import time

RATE = 10e6
_turn = threading.Lock()


def slowed(transfer):
    def call(file, *arguments):
        count = transfer(file, *arguments)
        if os.readlink(f"/proc/self/fd/{file}").startswith(os.environ["SLOW_DISK"]):
            with _turn:
                time.sleep(count / RATE)
        return count

    return call


os.pwrite, os.preadv = slowed(os.pwrite), slowed(os.preadv)
