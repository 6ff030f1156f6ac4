"""How often chores on a solver's only core make a lookup late, at each of three priorities.

    taskset -c 0 python experiments/cache_designs/chore_priorities.py

A lookup works for 0.4 ms or more, and half of them also wait 2 ms for the network. Then the solver
computes for 2 ms. Two other processes each have 4 ms of chores about every 100 ms.
"""

import ctypes
import multiprocessing
import os
import random
import struct
import time

import numpy as np

WAYS = "nice", "short turns", "idle"
_SCHED_SETATTR = 314  # on x86-64


def give_way(thread, way):
    """Linux heeds the length of a turn from version 6.12."""
    policy = os.SCHED_IDLE if way == "idle" else os.SCHED_BATCH
    settings = struct.pack("IIQiIQQQ", 48, policy, 0, 10, 0, 100_000 * (way == "short turns"), 0, 0)
    ctypes.CDLL(None).syscall(_SCHED_SETATTR, thread, settings, 0)


def work(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        sum(range(20_000))


def spin(seconds):
    until = time.perf_counter() + seconds
    while time.perf_counter() < until:
        pass


def chores(way, lag):
    give_way(0, way)
    while True:
        due = time.perf_counter() + (pause := random.uniform(0.05, 0.15))
        time.sleep(pause)
        work(0.004)
        lag.value = max(lag.value, time.perf_counter() - due)


def lookup(wait):
    began = time.perf_counter()
    work(0.0002)
    if random.random() < 0.5:
        wait(0.002)
    work(0.0002)
    seconds = time.perf_counter() - began
    work(0.002)
    return seconds


if __name__ == "__main__":
    for name, wait in {"asleep": time.sleep, "spinning": spin, "no wait": float}.items():
        for way in WAYS:
            lag = multiprocessing.Value("d", lock=False)
            others = [multiprocessing.Process(target=chores, args=(way, lag)) for _ in range(2)]
            for other in others:
                other.start()
            ms = 1e3 * np.array([lookup(wait) for _ in range(2000)])
            for other in others:
                other.kill()
            print(
                f"{name}, {way}: {np.mean(ms > 5):.2%} late,"
                f" p99 {np.percentile(ms, 99):.1f} ms; the slowest chore {lag.value * 1e3:.0f} ms"
            )
