"""A lookup that waits for another node lets no core fall idle, since waking one can be slow."""

import os
import select
import time
from types import SimpleNamespace

import pytest

from nearhit.cache.local.entry import DEADLINE
from nearhit.cache.remote.transport import link

POLL = 1e-5  # seconds


def wait_in_vain(monkeypatch, seconds, is_urgent, cores):
    """When it slept, and when it gave way, on a clock that only the wait moves."""
    now, slept, gave_way = [0.0], [], []

    def sleep(seconds):
        slept.extend(now * bool(seconds))
        now[0] += seconds + POLL

    poll = SimpleNamespace(poll=lambda milliseconds: sleep(milliseconds / 1000))
    system = SimpleNamespace(
        sched_getaffinity=lambda _: range(cores), sched_yield=lambda: gave_way.extend(now)
    )
    for module, stand_in in {
        os: system,
        select: SimpleNamespace(poll=lambda: poll),
        time: SimpleNamespace(monotonic=lambda: now[0], sleep=sleep),
    }.items():
        monkeypatch.setattr(link, module.__name__, stand_in)
    assert not link.wait([], seconds, is_urgent)
    assert seconds <= now[0] < seconds + 10 * POLL
    return slept, gave_way


def test_a_lookup_gives_way_but_never_sleeps(monkeypatch):
    slept, gave_way = wait_in_vain(monkeypatch, DEADLINE, True, 2)
    assert not slept and DEADLINE / 20 < gave_way[0] < DEADLINE / 5


@pytest.mark.parametrize(
    ("is_urgent", "cores", "latest"), [(False, 2, 0), (True, 1, DEADLINE / 5), (True, 2, 0.006)]
)
def test_chores_lone_cores_and_long_waits_sleep(monkeypatch, is_urgent, cores, latest):
    slept, _ = wait_in_vain(monkeypatch, 1.0, is_urgent, cores)
    assert slept[0] <= latest
