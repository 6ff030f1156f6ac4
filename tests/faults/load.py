"""A cache client that records every put and lookup. Start one on each machine:

    python -m tests.faults.load --cluster URL --rank I --ranks N --out HISTORY --seconds 60

Clients keep in lockstep by the wall clock, so the loss of one holds up no other. They use only the
public interface. Every input is a point (a, b) of one plane through the origin, which lets the
checker work out true distances. Every result starts with the story of its put and a checksum.

Those lookups are unchecked, so that most of them hit. Others run as a user's do, behind the gates
and the cost rule, for a linear function whose true results the client works out beside them.
"""

import argparse
import math
import os
import random
import resource
import signal
import struct
import threading
import time
import traceback
import zlib
from contextlib import ExitStack, suppress
from itertools import count

import numpy as np

import nearhit
from nearhit.cluster.handle import Cluster
from tests.faults.check_cache import AROUND_DEADLINE, DEADLINE
from tests.faults.history import Writer

TOLERANCE = 0.01
TENANTS = [("first", 20.0), ("second", 20.0), ("first", 30.0)]
"""Jobs and tilts. All ask for the same inputs."""
_SOLVERS = ("fixed-step", None)
_COARSE = 1e9  # a detail that refuses no hit
_STORY = struct.Struct("<IIIidd")  # producer, number, tenant, location (-1 if any), a, b
_SUM = struct.Struct("<I")
_INPUT_SIZE = 1024
_TURN = 0.1 * TOLERANCE  # by which the inputs move in each iteration
_SCATTER = 0.7 * TOLERANCE
_COMPUTING = 0.01  # seconds for a gated miss, so that reuse pays
_WORTH_ASKING = 0.0002  # seconds; reading the waits would itself delay a lookup


class Waiting:
    """Seconds that this process's threads have spent ready to run but without a core.

    The kernel does not count those for which a virtual machine's host has taken the core. They are
    known only if the calling thread has never blocked: then all time that it did not run is such.
    """

    def __init__(self):
        self._files = {}

    def follow_threads(self):
        for thread in os.listdir("/proc/self/task"):
            if thread not in self._files:
                with suppress(OSError):
                    self._files[thread] = os.open(f"/proc/self/task/{thread}/schedstat", 0)

    def mark(self):
        return self._waits(), *_blocks_and_idleness()

    def since(self, mark):
        (waits, blocks, idle), (blocks_now, idle_now) = mark, _blocks_and_idleness()
        waited = sum(now - waits[thread] for thread, now in self._waits().items()) / 1e9
        return max(waited, idle_now - idle) if blocks_now == blocks else waited

    def _waits(self):
        marks = {}
        for thread, file in list(self._files.items()):
            try:
                marks[thread] = int(os.pread(file, 100, 0).split()[1])
            except (OSError, IndexError):
                os.close(self._files.pop(thread))
        return marks


def _blocks_and_idleness():
    blocks = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    return blocks, time.perf_counter() - time.thread_time()


class Looks:
    """Notes a call's first and last look at the clock that deadlines are kept by."""

    def __init__(self, waiting):
        self._thread, self.clock, self._waiting = threading.get_ident(), time.monotonic, waiting
        self._start, self.first = None, 0.0
        # Made once: a new object could start a garbage collection, as the real clock never does.
        self._readings = zip(iter(self.clock, None), iter(time.thread_time, None), strict=True)
        time.monotonic = self._look
        self._look()

    def start(self, mark):
        """The time at which a call begins. `mark` is a fresh one of `Waiting`."""
        self.without_core_before = 0.0
        used, began = time.thread_time(), self.clock()
        self._start = mark, used, began
        return began

    @property
    def last(self):
        return self._now

    def stop(self, ended):
        """The seconds without running from the last look until `ended`, the call's own end."""
        self._start = None
        return max(ended - self._now - (time.thread_time() - self._used), 0.0)

    def _look(self):
        if threading.get_ident() != self._thread:
            return self.clock()
        # In this order: asking for the CPU time invites the kernel to switch to another thread.
        # Without a call, after which Python could switch threads where the cache's look does not.
        for both in self._readings:
            self._now, self._used = both
            break
        if self._start:
            (mark, used, began), self._start = self._start, None
            self.first = self._now
            # Work is never excused, and idleness only by a wait for a core up to this look.
            if (idle := self._now - began - (self._used - used)) > _WORTH_ASKING:
                self.without_core_before = min(idle, self._waiting.since(mark))
        return self._now


class Client:
    def __init__(self, options, note, caches):
        self._options, self._note, self._caches = options, note, caches
        self._operators = [
            (
                cache.operator("here", solver="unchecked"),
                cache.operator("anywhere", per_location=False, solver="unchecked"),
            )
            for cache in caches
        ]
        self._gated = [
            {
                solver: cache.operator(f"by {solver}", True, solver=solver, detail=_COARSE)
                for solver in _SOLVERS
            }
            for cache in caches
        ]
        shared = np.random.default_rng(options.seed)
        self._plane = np.linalg.qr(shared.standard_normal((_INPUT_SIZE, 2)))[0]
        self._noise = shared.integers(256, size=max(options.sizes), dtype=np.uint8)
        self._chance = random.Random(f"{options.seed} {options.rank}")
        self._producer = options.rank << 12 | os.getpid() & 0xFFF
        self._numbers = count()
        self._waiting = Waiting()
        self._looks = Looks(self._waiting)

    def iterate(self, iteration):
        """Look up, record, then put what was missed."""
        options, chance, calls, puts = self._options, self._chance, [], []
        self._waiting.follow_threads()
        left = options.lookups
        while left:
            tenant, anywhere = chance.randrange(len(self._caches)), chance.random() < 0.25
            batch = min(left, chance.choice((1, 1, 1, 4)))
            left -= batch
            sites = [self._site() for _ in range(batch)]
            asked = [self._point(iteration, site, anywhere) for site in sites]
            xs, locations = [self._input(a, b) for _, a, b in asked], [each[0] for each in asked]
            *times, results = self._lookup(self._operators[tenant][anywhere], xs, locations)
            answers = [[*point, _describe(y)] for point, y in zip(asked, results, strict=True)]
            calls.append([tenant, *times, answers])
            for site, (location, a, b, answer) in zip(sites, answers, strict=True):
                if answer is None and (options.keep == 1 or chance.random() < options.keep):
                    story = [self._producer, next(self._numbers), tenant, location, a, b]
                    puts.append((story, self._result(story, site)))
        self._note("lookups", rank=options.rank, calls=calls)
        self._note("puts", puts=[[*story, zlib.crc32(y[_SUM.size :])] for story, y in puts])
        for (_, _, tenant, location, a, b), y in puts:
            self._operators[tenant][location < 0].put(self._input(a, b), y, location)
        self._note("gated lookups", rank=options.rank, calls=list(self._solve(iteration)))
        for cache in self._caches:
            cache.next_iteration()

    def _solve(self, iteration):
        """All clients follow one path. Without a declaration it rests, so that inputs repeat."""
        tenant = self._options.rank % len(self._caches)
        for solver, operator in self._gated[tenant].items():
            turn = _TURN * (iteration if solver else iteration // 4)
            x = self._input(math.cos(turn), math.sin(turn))
            exact = np.roll(x, 1 + tenant)
            *times, (y,) = self._lookup(operator, [x], [0])
            if y is None:
                time.sleep(_COMPUTING)
                operator.put(x, exact, 0)
            yield solver, *times, None if y is None else float(np.linalg.norm(y - exact))

    def _site(self):
        options = self._options
        if options.visits is None:
            return self._chance.randrange(options.locations)
        first = options.rank * options.locations // options.ranks
        return (first + self._chance.randrange(options.visits)) % options.locations

    def _point(self, iteration, site, anywhere):
        """Inputs are alike at all locations, so an answer from the wrong one would be served."""
        turn = _TURN * iteration + (2.4 * site if anywhere else 0)
        a, b = (f(turn) + self._chance.uniform(-_SCATTER, _SCATTER) for f in (math.cos, math.sin))
        return -1 if anywhere else site, round(a, 4), round(b, 4)

    def _input(self, a, b):
        return (self._plane @ (a, b)).astype(np.float32)

    def _result(self, story, site):
        y = self._noise[: self._options.sizes[site % len(self._options.sizes)]].copy()
        y ^= story[1] % 251
        _STORY.pack_into(y, _SUM.size, *story)
        _SUM.pack_into(y, 0, zlib.crc32(y[_SUM.size :]))
        return y

    def _lookup(self, operator, xs, locations):
        """The call's times in microseconds, then the results.

        They are the whole, the part without a core, the part of that before the cache's first look
        at the clock, and the idle time after its last.
        """
        look, counters = operator.lookup_many, _counters()
        began = self._looks.start(mark := self._waiting.mark())
        results = look(xs, locations)
        ended = self._looks.clock()  # at once: a function could begin by yielding to a thread
        idle = self._looks.stop(ended)
        seconds, before = ended - began, self._looks.without_core_before
        waited = self._waiting.since(mark) if seconds > 0.002 else 0
        if seconds * 1e6 > DEADLINE + AROUND_DEADLINE and any(y is not None for y in results):
            story = {name: round(now - counters[name]) for name, now in _counters().items()}
            story["µs until the first look"] = round((self._looks.first - began) * 1e6)
            story["µs after the last"] = round((ended - self._looks.last) * 1e6)
            story["µs waiting for a core"] = round(waited * 1e6)
            self._note("late hit", rank=self._options.rank, whole=round(seconds * 1e6), story=story)
        return *(round(each * 1e6) for each in (seconds, waited, before, idle)), results


def _counters():
    """For a late hit's story. Time that none of it explains was taken by the machine's host."""
    own = time.thread_time()
    blocked = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    others = time.process_time() - own
    return {"µs working": own * 1e6, "µs of other threads": others * 1e6, "times blocked": blocked}


def _describe(y):
    """The story that a result tells, the checksum that it claims, and the one that it has."""
    if y is None:
        return None
    data = y.tobytes().ljust(_SUM.size + _STORY.size, b"?")
    return [*_STORY.unpack_from(data, _SUM.size), *_SUM.unpack_from(data), zlib.crc32(data[4:])]


def run(options, note, stopping):
    cluster = Cluster.open(options.cluster)  # one, so that the roster is read once
    with ExitStack() as stack:
        caches = [
            stack.enter_context(
                nearhit.connect(
                    cluster,
                    job=f"load-{options.seed}-{job}",
                    geometry={"tilt": tilt},
                    tolerance=TOLERANCE,
                    node=options.node,
                    memory=options.memory,
                )
            )
            for job, tilt in TENANTS[: options.tenants]
        ]
        client = Client(options, note, caches)
        note("load started", rank=options.rank, tolerance=TOLERANCE)
        stopping.wait(options.begin - time.time())
        end = time.monotonic() + options.seconds
        while not stopping.wait(-time.time() % options.period) and time.monotonic() < end:
            client.iterate(round(time.time() / options.period))
    note("load ended", rank=options.rank)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--cluster", required=True, help="a folder or an etcd URL")
    add("--rank", type=int, required=True)
    add("--ranks", type=int, required=True)
    add("--out", required=True, help="the history's folder")
    add("--seconds", type=float, default=60.0, help="SIGTERM ends it sooner")
    add("--begin", type=float, default=0.0, help="by the wall clock; by default at once")
    add("--period", type=float, default=1.0, help="seconds from one iteration to the next")
    add("--lookups", type=int, default=30, help="for each client and iteration")
    add("--locations", type=int, help="by default four for each rank")
    add("--visits", type=int, help="locations that one client uses; by default all")
    add("--keep", type=float, default=1, help="share of misses whose result is put")
    add("--sizes", type=int, nargs="+", default=[1000, 16 << 10, 64 << 10, 256 << 10])
    add("--tenants", type=int, choices=(1, 2, 3), default=3, help="3 tests isolation fully")
    add("--memory", type=int, default=32 << 20, help="bytes for each tenant")
    add("--node", help="by default one on this machine")
    add("--seed", type=int, default=0)
    options = parser.parse_args()
    options.locations = options.locations or 4 * options.ranks
    note, stopping = Writer(options.out), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    try:
        run(options, note, stopping)
    except Exception:
        note("load failed", rank=options.rank, error=traceback.format_exc())
        raise


if __name__ == "__main__":
    main()
