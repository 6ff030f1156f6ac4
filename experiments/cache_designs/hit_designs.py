"""Other ways to key 4 MB and hand over a verified 4 MB result, with the cache's own loops.

    python -m experiments.cache_designs.hit_designs [CLIENTS ...]

Prints the median milliseconds of a hit: alone, with the caller then reading the result, and with
the caller then changing it. See journal/decisions/own-solver/one-pass-for-a-hit.md.
"""

import mmap
import multiprocessing
import sys
import threading
import time
from queue import SimpleQueue

import numpy as np

from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.arena import Arena
from nearhit.cache.local.entry import EXTENT, PIECE
from nearhit.cache.native import _copy

PAYLOADS, SECONDS, TURNS, HALF = 64, 0.04, 7, PIECE // 8
USES = (lambda y: None, lambda y: y.max(), lambda y: np.negative(y, out=y))


def move(payload, out, bypass=False):
    _copy.run(out, None, [(None, payload, None)], [0], None, 0, PIECE, bypass)
    return out


class Designs:
    def __init__(self):
        self.arena, self.key = Arena("", PAYLOADS * PIECE), Sketch(1).of
        self.arena.make_resident(EXTENT.pack(0, PAYLOADS * PIECE))
        self.payloads = np.frombuffer(self.arena.memory, np.float32).reshape(PAYLOADS, -1)
        self.x = np.ones_like(self.payloads[0])
        self.tasks, self.done = SimpleQueue(), SimpleQueue()
        threading.Thread(target=self.help, daemon=True).start()

    def help(self):
        while task := self.tasks.get():
            self.done.put(task())

    def together(self, mine, other):
        self.tasks.put(other)
        mine()
        self.done.get()

    def usual(self, i, out):
        self.key(self.x)
        return move(self.payloads[i], out)

    def stores_past_caches(self, i, out):
        self.key(self.x)
        return move(self.payloads[i], out, True)

    def second_core_for_half(self, i, out):
        x, y = self.x, self.payloads[i]
        self.together(lambda: self.key(x[:HALF]), lambda: self.key(x[HALF:]))
        self.together(lambda: move(y[:HALF], out[:HALF]), lambda: move(y[HALF:], out[HALF:]))
        return out

    def second_core_guesses(self, i, out):
        """The best case: the entry is guessed from the location, and the guess is always right."""
        self.together(lambda: self.key(self.x), lambda: move(self.payloads[i], out))
        return out

    def copy_on_write(self, i, out):
        self.key(self.x)
        pages = mmap.mmap(self.arena.holder.file, PIECE, mmap.MAP_PRIVATE, offset=i * PIECE)
        return move(y := np.frombuffer(pages, np.float32), y)


NAMES = [
    "usual",
    "stores_past_caches",
    "second_core_for_half",
    "second_core_guesses",
    "copy_on_write",
]


def client(barrier):
    designs, medians = Designs(), []
    outs = np.ones_like(designs.payloads[:2])
    for name in NAMES * TURNS:
        for use in USES:
            barrier.wait()
            marks = [time.perf_counter()]
            while marks[-1] < marks[0] + SECONDS:
                use(getattr(designs, name)(len(marks) % PAYLOADS, outs[len(marks) % 2]))
                marks.append(time.perf_counter())
            medians.append(np.median(np.diff(marks)))
    return np.median(np.reshape(medians, (TURNS, -1)), 0)


if __name__ == "__main__":
    for count in map(int, sys.argv[1:] or (1, 8)):
        with multiprocessing.Manager() as manager, multiprocessing.Pool(count) as pool:
            each = pool.map(client, [manager.Barrier(count)] * count, 1)
        for name, row in zip(NAMES, np.median(each, 0).reshape(len(NAMES), -1) * 1e3, strict=True):
            print(count, f"{name:22}", *(f"{ms:.2f}" for ms in row))
