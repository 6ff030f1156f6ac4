"""A cable with a delay, for kernels without netem: two TAP devices, and a process between them.

    python delay_line.py NAME OTHER SECONDS

Prints a line once the devices exist, and ends when its input closes.
"""

import fcntl
import os
import queue
import struct
import sys
import threading
import time
from contextlib import suppress

_SET_INTERFACE, _TAP_WITHOUT_HEADER = 0x400454CA, 0x1002


def tap(name):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _SET_INTERFACE, struct.pack("16sH", name.encode(), _TAP_WITHOUT_HEADER))
    return device


def receive(source, line, delay):
    with suppress(OSError):  # the device ends with its machine
        while frame := os.read(source, 1 << 16):
            line.put((time.monotonic() + delay, frame))


def deliver(line, target):
    while True:
        due, frame = line.get()
        if (early := due - time.monotonic()) > 0:
            time.sleep(early)
        with suppress(OSError):  # that end is down
            os.write(target, frame)


if __name__ == "__main__":
    ends = [tap(name) for name in sys.argv[1:3]]
    for source, target in (ends, ends[::-1]):
        line = queue.SimpleQueue()
        for task, arguments in (
            (receive, (source, line, float(sys.argv[3]))),
            (deliver, (line, target)),
        ):
            threading.Thread(target=task, args=arguments, daemon=True).start()
    print(flush=True)
    sys.stdin.read()
