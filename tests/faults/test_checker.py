"""What the checker makes of late hits, clocks, disks and saves, on hand-made histories."""

import json
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from tests.faults import check_cache, check_saves, clocks
from tests.faults.disks import Disks
from tests.faults.history import Reader, Writer
from tests.faults.load import Looks, Waiting


def write(folder, *events):
    folder.mkdir(exist_ok=True)
    lines = (json.dumps({"t": 0, "host": "same", **event}) + "\n" for event in events)
    (folder / "events.jsonl").write_text("".join(lines))


@pytest.mark.parametrize(
    ("whole", "without_core", "before", "afterwards", "broken"),
    [
        (4_000, 0, 0, 0, False),
        (7_000, 0, 0, 0, True),
        (20_000, 19_000, 0, 0, True),  # descheduled, but the clock would have shown it
        (20_000, 19_000, 0, 19_000, False),
        (20_000, 19_000, 19_000, 0, False),
        (20_000, 19_000, 9_000, 0, True),
        (20_000, 0, 0, 19_000, True),  # asleep by its own choice
        (20_000, 9_000, 9_000, 9_000, True),  # one wait excuses only once
    ],
)
def test_one_late_hit_fails_unless_descheduled_where_the_cache_cannot_see(
    tmp_path, whole, without_core, before, afterwards, broken
):
    hit = [[0, 1.0, 0.0, [1, 0, 0, 0, 1.0, 0.0, 5, 5]]]
    calls = [[0, 100, 0, 0, 0, hit]] * 999 + [[0, whole, without_core, before, afterwards, hit]]
    started = {"kind": "load started", "rank": 0, "tolerance": 0.01}
    write(tmp_path, started, {"kind": "lookups", "rank": 0, "calls": calls})
    found = check_cache.check(Reader(tmp_path).refresh(), Counter())
    assert [violation.rule for violation in found] == ["deadline"] * broken


@pytest.mark.parametrize(
    ("solver", "whole", "error", "rules"),
    [
        ("fixed-step", 100, 0.005, []),
        ("fixed-step", 100, 0.02, ["near hit"]),
        (None, 100, 1e-6, ["near hit"]),
        (None, 7_000, 0.0, ["deadline"]),
    ],
)
def test_a_gated_hit_must_be_right_and_on_time(tmp_path, solver, whole, error, rules):
    started = {"kind": "load started", "rank": 0, "tolerance": 0.01}
    calls = [[solver, whole, 0, 0, 0, error]]
    write(tmp_path, started, {"kind": "gated lookups", "rank": 0, "calls": calls})
    found = check_cache.check(Reader(tmp_path).refresh(), Counter())
    assert [violation.rule for violation in found] == rules


@pytest.mark.parametrize(("late", "rules"), [(1, []), (2, ["deadline"])])
def test_prompt_gated_lookups_do_not_excuse_other_late_ones(tmp_path, late, rules):
    times = [100] * (100 - late) + [7_000] * late
    write(
        tmp_path,
        {"kind": "load started", "rank": 0, "tolerance": 0.01},
        {"kind": "lookups", "rank": 0, "calls": [[0, whole, 0, 0, 0, []] for whole in times]},
        {"kind": "gated lookups", "rank": 0, "calls": [[None, 100, 0, 0, 0, None]] * 1000},
    )
    found = check_cache.check(Reader(tmp_path).refresh(), Counter())
    assert [violation.rule for violation in found] == rules


@pytest.mark.parametrize(
    ("worked", "waited", "excused"),
    [(0, 20, 20), (20, 20, 0), (15, 20, 5), (0, 0, 0), (0, 5, 5)],
)
def test_before_the_first_look_neither_work_nor_sleep_is_excused(
    monkeypatch, worked, waited, excused
):
    so_far = SimpleNamespace(passed=0, worked=0, waited=0)
    monkeypatch.setattr(time, "monotonic", lambda: so_far.passed)
    monkeypatch.setattr(time, "thread_time", lambda: so_far.worked)
    looks = Looks(SimpleNamespace(since=lambda mark: so_far.waited - mark))
    looks.start(0)
    so_far.passed, so_far.worked, so_far.waited = 20, worked, waited
    time.monotonic()
    so_far.passed, so_far.waited = 70, waited + 50  # which the next look shows
    time.monotonic()
    assert (looks.without_core_before, looks.stop(70)) == (excused, 0)


@pytest.mark.parametrize(("blocks", "excused"), [(0, 15), (1, 0)])
def test_time_that_the_host_took_is_excused_but_not_sleep(monkeypatch, blocks, excused):
    so_far = SimpleNamespace(passed=0, worked=0, ru_nvcsw=0)
    monkeypatch.setattr(time, "perf_counter", lambda: so_far.passed)
    monkeypatch.setattr(time, "thread_time", lambda: so_far.worked)
    monkeypatch.setattr("resource.getrusage", lambda _: so_far)
    mark = (waiting := Waiting()).mark()
    so_far.passed, so_far.worked, so_far.ru_nvcsw = 20, 5, blocks
    assert waiting.since(mark) == excused


def test_a_wait_after_a_call_has_ended_excuses_nothing(monkeypatch):
    so_far = SimpleNamespace(passed=0, worked=0)
    monkeypatch.setattr(time, "monotonic", lambda: so_far.passed)
    monkeypatch.setattr(time, "thread_time", lambda: so_far.worked)
    looks = Looks(None)
    looks.start(0)
    time.monotonic()
    so_far.passed, so_far.worked = 70, 5
    assert looks.stop(20) == 15


def test_a_measured_offset_is_taken_off_that_machines_times(tmp_path):
    with clocks.reference(("127.0.0.1", 0)) as address:
        for name, ahead in [("a", 100), ("b", -50)]:
            note = Writer(tmp_path / name)
            clocks.measure(address, note, lambda ahead=ahead: time.time() + ahead)
            note("fsync", t=1000 + ahead, began=999 + ahead)
    history = Reader(tmp_path).refresh()
    assert 0 < history.skew < 0.5
    for event in history.of("fsync"):
        assert (event.began, event.t) == pytest.approx((999, 1000), abs=history.skew)


@pytest.mark.parametrize(("identities", "count"), [("ab", 2), ("aa", 1)])
def test_disks_are_told_apart_by_identity_and_not_by_name(tmp_path, identities, count):
    run = "/data/state/run"
    for machine, disk in enumerate(identities):
        syncs = [f"{run}/draft", run, "/data/state", "/data"]
        write(
            tmp_path / f"machine{machine}",
            {"kind": "rename", "source": syncs[0], "path": f"{run}/a.pack", "disk": disk},
            *({"kind": "fsync", "path": path, "began": 1, "t": 2} for path in syncs),
        )
    assert len(Disks(Reader(tmp_path).refresh()).holders("a.pack", 3)) == count


def version(number, epoch, saved, t):
    event = {"kind": "read", "run": "job.1", "node": "n", "status": "running", "discarded": False}
    return event | dict(version=number, sum=number, epoch=epoch, saved=saved, t=t, began=t)


def rollbacks(folder, *events):
    write(folder, version(1, 1, [2, 1, "manifest"], 1), *events)
    found = check_saves.check(Reader(folder).refresh(), Counter())
    return [violation.rule for violation in found if "rollback" in violation.rule]


@pytest.mark.parametrize("waited", [29, 31, 1000])
def test_no_save_may_be_given_up(tmp_path, waited):
    assert rollbacks(tmp_path, version(2, 2, None, 10 + waited)) == ["no rollback"]


@pytest.mark.parametrize("empty_epochs", [0, 1])
@pytest.mark.parametrize("unsaved", [0, 1])
def test_a_drain_must_save_its_last_iteration(tmp_path, unsaved, empty_epochs):
    """A drain of all nodes is followed by an epoch that nobody joins."""
    step = {"kind": "iteration", "job": "job", "epoch": 1}
    done = [step | {"iteration": n, "t": n} for n in range(1, 3 + unsaved)]
    drain = {"kind": "recovery", "job": "job", "epoch": 2 + empty_epochs, "planned": True}
    assert rollbacks(tmp_path, *done, drain) == ["no needless rollback"] * unsaved


SHED = {"kind": "shedding", "packs": ["a.pack"], "t": 5}
DAMAGE = {"kind": "disk damaged", "path": "/b", "packs": ["a.pack"]}
WIPE = {"kind": "disk replaced", "path": "/b", "packs": [], "wiped": False}


@pytest.mark.parametrize(
    ("disks", "copies", "more", "is_safe"),
    [
        ("abc", 2, [SHED], True),
        ("abc", 2, [], False),
        ("ab", 2, [SHED], False),
        ("abc", 3, [SHED], False),
        ("abcd", 3, [SHED], True),
        *(
            ("abc", 2, [SHED, f | {"began": t, "t": t}], False)
            for f in (DAMAGE, WIPE)
            for t in (4, 6)
        ),
        ("abc", 2, [SHED, {"kind": "racks", "racks": {"a": "x", "b": "y", "c": "y"}}], False),
        ("abc", 2, [SHED, {"kind": "racks", "racks": {"a": "x", "b": "x", "c": "y"}}], True),
    ],
)
def test_a_needed_pack_may_lose_only_a_surplus_copy_that_was_shed(
    tmp_path, disks, copies, more, is_safe
):
    events = [version(1, 1, [2, 1, "a.pack"], 3) | {"copies": copies}, *more]
    for disk in disks:
        syncs = [f"/{disk}/state/run/draft", f"/{disk}/state/run", f"/{disk}/state", f"/{disk}"]
        path = f"{syncs[1]}/a.pack"
        events += [{"kind": "rename", "source": syncs[0], "path": path, "disk": disk}]
        events += [{"kind": "fsync", "path": p, "began": 1, "t": 2, "pid": 1} for p in syncs]
    write(tmp_path, *events, {"kind": "delete", "path": "/a/state/run/a.pack", "t": 7})
    found = check_saves.check(Reader(tmp_path).refresh(), Counter())
    assert [violation.rule for violation in found] == ["safe collection"] * (not is_safe)
