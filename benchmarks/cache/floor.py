"""The least that a hit can take on this machine: its bytes moved, with no key and no checksum.

    python -m benchmarks.cache.floor [--clients 1 8]

Each process reads one input again and again, as a client of the replay does, and after each reading
reads or copies a payload out of 256 MB. The last figure is for memory that nothing has yet touched.
"""

import argparse
import multiprocessing
import time
from threading import Barrier

import numpy as np

from nearhit.cache.local.arena import Arena
from nearhit.cache.local.entry import EXTENT, PIECE

_PAYLOADS = 64
_SECONDS = 1.0


def client(barrier: Barrier) -> list[float]:
    """The median seconds of a hit in place, of one with a copy, and of a first touch."""
    arena, touches, medians = Arena("", _PAYLOADS * PIECE), [], []
    barrier.wait()
    for start in range(0, len(arena.memory), PIECE):
        began = time.perf_counter()
        arena.make_resident(EXTENT.pack(start, PIECE))
        touches.append(time.perf_counter() - began)
    payloads = np.frombuffer(arena.memory, np.int32).reshape(_PAYLOADS, -1)
    x, *outs = np.ones_like(payloads[:3])  # the caller still holds the last result
    for copying in (False, True):
        barrier.wait()
        marks = [time.perf_counter()]
        while marks[-1] < marks[0] + _SECONDS:
            x.max()
            payload = payloads[len(marks) % _PAYLOADS]
            np.copyto(outs[len(marks) % 2], payload) if copying else payload.max()
            marks.append(time.perf_counter())
        medians.append(float(np.median(np.diff(marks))))
    return [*medians, float(np.median(touches))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 8])
    for count in parser.parse_args().clients:
        with multiprocessing.Manager() as manager, multiprocessing.Pool(count) as pool:
            each = pool.map(client, [manager.Barrier(count)] * count, 1)
        for name, figures in ("median", np.median(each, 0)), ("slowest", np.max(each, 0)):
            print(
                "{} clients, the {}: in place {:.2f} ms, with a copy {:.2f} ms,"
                " first touch {:.2f} ms".format(count, name, *figures * 1e3)
            )


if __name__ == "__main__":
    main()
