"""A user of the cache, who prints every call and its own measure of the time as lines of JSON.

It takes turns at puts, lookups and solves through the gates, and ends on SIGTERM.
"""

import json
import resource
import signal
import sys
import time
import zlib
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import NamedTuple

import numpy as np

import nearhit

TOLERANCE = 0.1
SCOPES = [("a", 20, "f"), ("a", 20, "g"), ("a", 21, "f"), ("b", 20, "f")]
"""Job, geometry and operator. All are given the same inputs."""
TURNS = [0, 0.02, 0.06, 0.101, 0.125, 0.165, 0.4]
"""Inputs are points on a unit circle, so the checker knows the distance between any two."""
WORDS = [1 << 9, 1 << 13, 1 << 15, 1 << 17, 1 << 19]
"""The results' lengths, by location: from 4 KB to 4 MB."""
LENGTH = 4096


class Workload(NamedTuple):
    name: str
    seconds: float
    """Of one computation."""
    kinds: list
    """Taken in turn: the declaration, whether the solver has momentum, and whether it wraps."""


FORCED = Workload("forced", 0.001, [("fixed-step", True, True), ("plain-fista", True, True)])
"""Without the cost rule, which may step aside on a busy machine and leave hits untested."""
SOLVERS = ["plain-fista", "fixed-step", None]
USUAL = Workload(
    "usual", 0.003, [(s, s != "fixed-step", i % 2 == 0) for i, s in enumerate(2 * SOLVERS)]
)


def say(kind, **fields):
    print(json.dumps({"kind": kind, "time": time.monotonic(), **fields}), flush=True)


def waits_for_a_core():
    waits = {}
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            waits[thread.name] = int((thread / "schedstat").read_text().split()[1]) / 1e9
    return waits


def times_blocked():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


def timed(call, *arguments, **options):
    """A thread that never blocked has lacked a core whenever it did not run, also by the host."""
    before, blocks = waits_for_a_core(), times_blocked()
    used, began = time.thread_time(), time.monotonic()
    result = call(*arguments, **options)
    seconds = time.monotonic() - began
    idle = (seconds - (time.thread_time() - used)) * (times_blocked() == blocks)
    waited = sum(wait - before.get(thread, 0) for thread, wait in waits_for_a_core().items())
    return result, {"seconds": seconds, "waited": max(waited, idle)}


def point(turn):
    """It differs from the others mostly by two spikes, which keys find hardest to see."""
    spread, spikes = np.random.default_rng(0).random(LENGTH), np.zeros(LENGTH)
    spread[[5, 900]], spikes[[5, 900]] = 0, 0.5**0.5
    return (np.cos(turn) * spread / np.linalg.norm(spread) + np.sin(turn) * spikes).astype("f4")


def declared(cache, name, solver, linear=False):
    """The detail is so coarse that it refuses no hit, and the promises must hold all the same."""
    detail = None if solver == "unchecked" else 1e9
    return cache.operator(name, linear=linear, solver=solver, detail=detail)


def puts_and_lookups(caches, me, clients, chance):
    """Each client puts only at its own locations, so hits at the others come from other nodes."""
    points = {turn: point(turn) for turn in TURNS}
    for serial in count():
        scope, turn = int(chance.integers(len(SCOPES))), float(chance.choice(TURNS))
        job, geometry, name = SCOPES[scope]
        operator = declared(caches[job, geometry], name, "unchecked")
        size, putting = int(chance.integers(len(WORDS))), chance.random() < 0.3
        location = size * clients + (me if putting else int(chance.integers(clients)))
        asked = {"scope": scope, "location": location, "turn": turn}
        if putting:
            y = chance.integers(1 << 52, size=WORDS[size]).astype("f8")
            y[0] = label = serial * clients + me
            say("put", **asked, label=label, checksum=zlib.crc32(y))
            say("call", **timed(operator.put, points[turn], y, location=location)[1])
        else:
            y, times = timed(operator.lookup, points[turn], location=location)
            found = {} if y is None else {"label": y.flat[0].item(), "checksum": zlib.crc32(y)}
            say("lookup", **asked, **times, **found, own=location % clients == me)
        if y is not None:
            y[...] = -1  # both arrays are the caller's to change
        if serial % 200 == 199:
            for cache in caches.values():
                cache.next_iteration()
        yield


def descend(data, apply, momentum):
    x = v = np.zeros_like(data)
    for i in range(80):
        new = np.maximum(v - [apply(row, place) for place, row in enumerate(v)] + data, 0)
        x, v = new, new + momentum * i / (i + 3) * (new - x)
        yield x


def solves(marked, for_fista, me, chance, workload):
    """A FISTA's client has no marks, so that each of its operators counts its own iterations."""
    gains = 1 / (1 + np.arange(LENGTH) / 4)

    def costly(x):
        time.sleep(workload.seconds)
        return gains * x

    def by_wrap(x, place):
        y, times = timed(wrapped, x, location=place)
        say("call", **times)
        return y

    def by_lookup(x, place):
        y, times = timed(operator.lookup, x, location=place)
        say("gated lookup", **times, hit=y is not None)
        if y is None:
            say("call", **timed(operator.put, x, y := costly(x), location=place)[1])
        return y

    for number in count():
        name, data = f"normal {me} {number}", gains**1.75 * chance.random((2, LENGTH))
        solver, momentum, wraps = workload.kinds[(number + me) % len(workload.kinds)]
        cache = for_fista if solver == "plain-fista" else marked
        operator = declared(cache, name, solver, linear=True)
        wrapped = operator.wrap(costly)
        for x in descend(data, by_wrap if wraps else by_lookup, momentum):
            marked.next_iteration()
            yield x
        *_, exact = descend(data, lambda x, _: gains * x, momentum)
        drift = np.linalg.norm(x - exact) / np.linalg.norm(exact)
        hits = cache.stats()["operators"][name]["hits_local"]
        say("solve", drift=drift, hits=hits, workload=workload.name, solver=solver)


def main():
    cluster, node, *numbers = sys.argv[1:]
    me, clients, seed = map(int, numbers)
    chance, ending = np.random.default_rng([seed, me]), []
    signal.signal(signal.SIGTERM, lambda *_: ending.append(True))
    options = {"tolerance": TOLERANCE, "node": node, "memory": 24 << 20}
    caches = {
        (job, tilt): nearhit.connect(cluster, job=job, geometry={"tilt": tilt}, **options)
        for job, tilt in dict.fromkeys(scope[:2] for scope in SCOPES)
    }

    def both(job, cost_rule):
        return [
            nearhit.connect(cluster, job=job, geometry={}, cost_rule=cost_rule, **options, **told)
            for told in ({}, {"iterations": 80})
        ]

    # One client does without the cost rule in both, so that gated lookups have hits.
    for_forced, for_usual = both("solves", False), both("usual", me > 0)
    forced, plain = (
        solves(*for_forced, me, chance, FORCED),
        puts_and_lookups(caches, me, clients, chance),
    )
    usual = solves(*for_usual, me, np.random.default_rng([seed, me, 1]), USUAL)
    say("connected")
    while not ending:
        for work in (plain, plain, forced):
            next(work)
            began = time.monotonic()
            if work is forced:  # within the pause, so that the others keep their pace
                next(usual)
            time.sleep(max(0, began + 0.01 - time.monotonic()))
    for cache in (*caches.values(), for_forced[0], for_usual[0]):
        cache.close()
    for cache in for_forced[1], for_usual[1]:
        try:
            cache.close()
        except nearhit.NearhitError as error:  # the signal has cut its last solve short
            assert "stopped after" in str(error)


if __name__ == "__main__":
    main()
