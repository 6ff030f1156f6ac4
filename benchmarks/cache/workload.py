"""The users' load: who looks up what in each iteration, and whether an answer is right.

An iteration is a fixed list of chunks. Each has a location, drawn once from a Zipf distribution,
and an owner, which changes now and then. A location has a size, a job and a speed at which its
input drifts. The operator doubles its input, takes a fixed time, and marks its result throughout
with the input's name, so that a hit can be traced to the true input that it was computed from.

Inputs differ only in a head that is 1,000 times as bright as the rest. Beside such a part the gates
let only identical inputs hit. With `--plain` the head is repeated throughout.
"""

import argparse
import time
from functools import lru_cache

import numpy as np

from nearhit.cluster.resources import parse_size

TOLERANCE = 0.01
_HEAD = 1024  # the floats in which inputs differ; the rest is the same in all, but is all read
_NAME_UNIT = 2.0**-20  # an input's first two floats hold its location and iteration
_BLEND_ROUNDING = 2e-5  # of values that are about 2, under weights of up to 20
_CHECK_STRIDE = 1021
_FULL_CHECKS = 16


def add_options(options: argparse.ArgumentParser) -> None:
    add = options.add_argument
    add("--lookups", type=int, default=30_000, help="in each iteration, by all clients together")
    add("--iterations", type=int, default=20)
    add("--jobs", type=int, default=1, help="that share the clients and the lookups")
    add("--zipf", type=float, default=0.8, help="skew; with 0 each chunk has its own location")
    add("--moves", type=float, default=0.2, help="share of chunks that move in an iteration")
    add("--useless", type=float, default=0.0, help="share of locations whose inputs never repeat")
    add("--drift", type=float, default=10**0.5, help="the most tolerances in an iteration")
    add("--smallest", type=parse_size, default="64K", help="input and result")
    add("--largest", type=parse_size, default="4M")
    add("--recompute", type=float, default=0.002, help="seconds of CPU time")
    add("--plain", action="store_true", help="inputs without a bright part, which allow near hits")
    add("--follow", action="store_true", help="odd clients repeat even ones, an iteration behind")
    add("--announce", action="store_true", help="tell the cache the number of iterations")
    add("--seed", type=int, default=0)


class Workload:
    def __init__(self, options: argparse.Namespace, rank: int) -> None:
        pair = 1 + options.follow
        (rank, self._lag), clients = divmod(rank, pair), options.clients // pair
        jobs = [each * options.jobs // clients for each in range(clients)]
        self.job, self._place = jobs[rank], rank - jobs.index(jobs[rank])
        self._options = options
        self._clients = jobs.count(self.job)
        self._random = random = np.random.default_rng([options.seed, self.job])
        chunks = options.lookups * self._clients // options.clients
        if options.zipf:
            count = max(chunks // 4, 1)
            weights = np.arange(1, count + 1) ** -options.zipf
            self._locations = random.choice(count, chunks, p=weights / weights.sum())
        else:
            count, self._locations = chunks, np.arange(chunks)
        self._owners = np.arange(chunks) % self._clients
        octaves = (options.largest // options.smallest).bit_length()
        self._floats = (options.smallest << random.integers(0, octaves, count)) // 4
        # From a hundredth of the tolerance in an iteration to `--drift` times the tolerance.
        self._speeds = TOLERANCE * 10 ** random.uniform(-2, np.log10(options.drift), count)
        self._useless = random.random(count) < options.useless
        self._noise = random.standard_normal(1 << 20, np.float32)
        self._starts = random.integers(0, len(self._noise) - _HEAD, (count, 3)).tolist()
        self._x = np.resize(self._noise, options.largest // 4) * np.float32(1e-3)
        self._doubled = 2 * self._x
        self._spin = np.ones(16384, np.float32)
        self._checks = 0
        self._head = lru_cache(4096)(self._make_head)
        self.computed = 0
        self.compute_seconds = 0.0

    def next_locations(self) -> list[int]:
        """This client's chunks for the next iteration. Moves keep the load even."""
        moving = np.flatnonzero(self._random.random(len(self._owners)) < self._options.moves)
        self._owners[moving] = self._random.permutation(self._owners[moving])
        return self._locations[self._owners == self._place].tolist()

    def input(self, location: int, iteration: int) -> np.ndarray:
        """Valid until the next call."""
        iteration += 1 - self._lag
        if self._useless[location]:  # differs from client to client and call to call
            iteration += 1000 * ((self._checks * self._clients + self._place) % 16000)
        self._asked = location, iteration
        x = self._x[: self._floats[location]]
        x.reshape(-1, _HEAD)[: None if self._options.plain else 1] = self._head(location, iteration)
        return x

    def compute(self, x: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
        began, until = time.perf_counter(), time.thread_time() + self._options.recompute
        y = np.multiply(x, np.float32(2), out=out)
        y[_HEAD:] += _mark(y)
        while time.thread_time() < until:
            np.sqrt(self._spin, out=self._spin)
        self.computed += 1
        self.compute_seconds += time.perf_counter() - began
        return y

    def is_right(self, y: np.ndarray) -> bool:
        """Whether `y` is the exact result of a true input within the tolerance of the last one.

        The part in which inputs differ is compared in full. The rest is compared in every page,
        and in full for one result in sixteen.
        """
        location, iteration = self._asked
        source = round(float(y[0]) / 2 / _NAME_UNIT), round(float(y[1]) / 2 / _NAME_UNIT**2)
        if source[0] != location or y.shape != (self._floats[location],):
            return False
        stored, asked = self._head(*source), self._head(location, iteration)
        self._checks += 1
        rest = slice(_HEAD, len(y), _CHECK_STRIDE if self._checks % _FULL_CHECKS else 1)
        change = stored - asked
        return bool(
            change @ change <= TOLERANCE**2 * (asked @ asked)
            and (y[:_HEAD] == 2 * stored).all()
            and (y[rest] == self._rest_of(y, rest)).all()
        )

    def is_right_blend(self, y: np.ndarray) -> bool:
        """Whether `y` is the result of some input within the tolerance of the last one.

        A blend is of no one input, so it has no name, and its rounding errors are its own.
        """
        location, iteration = self._asked
        if y.shape != (self._floats[location],):
            return False
        self._checks += 1
        rest = slice(_HEAD, len(y), _CHECK_STRIDE if self._checks % _FULL_CHECKS else 1)
        asked = self._head(location, iteration)
        change, rounding = y[:_HEAD] / 2 - asked, _BLEND_ROUNDING * self._options.plain
        return bool(change @ change <= TOLERANCE**2 * (asked @ asked)) and np.allclose(
            y[rest],
            self._rest_of(y, rest),
            rtol=TOLERANCE,
            atol=TOLERANCE * abs(_mark(y)) + rounding,
        )

    def _rest_of(self, y: np.ndarray, rest: slice) -> np.ndarray:
        """What should follow the head of this result."""
        if self._options.plain:
            return y[np.arange(rest.start, rest.stop, rest.step) % _HEAD] + _mark(y)
        return self._doubled[rest] + _mark(y)

    def _make_head(self, location: int, iteration: int) -> np.ndarray:
        base, first, second = (self._noise[at : at + _HEAD] for at in self._starts[location])
        if self._useless[location]:
            head = np.random.default_rng([location, iteration]).standard_normal(_HEAD, np.float32)
        else:
            speed, bend = float(self._speeds[location]), iteration / 40
            head = base + speed * 40 * (
                float(np.sin(bend)) * first + float(1 - np.cos(bend)) * second
            )
        head[:2] = location * _NAME_UNIT, iteration * _NAME_UNIT**2
        return head


def _mark(y: np.ndarray) -> np.float32:
    return y[2] * np.float32(1e-4)
