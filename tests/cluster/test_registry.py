import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from nearhit.cluster.registry import folder
from nearhit.cluster.registry.base import Record, RegistryUnavailable
from nearhit.cluster.registry.etcd import EtcdRegistry
from nearhit.cluster.registry.etcd_large_values import LargeValueRegistry
from nearhit.cluster.registry.folder import FolderRegistry
from nearhit.cluster.registry.rolling import RollingRecord
from nearhit.errors import NearhitError
from tests.cluster.etcd import running_etcd

SECRET = b"s" * 32


@pytest.fixture(params=["folder", "etcd"])
def connect(request, tmp_path):
    """Opens the same registry anew, as another process would."""
    if request.param == "folder":
        return lambda secret=SECRET: FolderRegistry(tmp_path, secret)
    url = f"{request.getfixturevalue('etcd').url}/{tmp_path.name}"
    return lambda secret=SECRET: EtcdRegistry(url, secret)


def test_a_swap_needs_the_current_version(connect):
    registry = connect()
    assert registry.get("k") is None
    assert not registry.swap("k", 1, b"absent")
    assert registry.swap("k", 0, b"")
    assert registry.get("k") == Record(1, b"")
    for version in range(1, 20):
        assert registry.swap("k", version, b"%d" % version)
        assert connect().get("k") == Record(version + 1, b"%d" % version)
    assert not any(registry.swap("k", stale, b"late") for stale in (0, 1, 19, 21))
    assert registry.get("k") == Record(20, b"19")


def test_racing_writers_lose_no_update(connect):
    def add(writer):
        registry = connect()
        for _ in range(10):
            while True:
                version, value = registry.get("k") or (0, b"")
                if registry.swap("k", version, value + bytes([writer])):
                    break

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add, range(4)))
    assert sorted(connect().get("k").value) == sorted(list(range(4)) * 10)


def test_keys_are_text_and_are_listed_and_deleted_by_prefix(connect):
    registry = connect()
    keys = ["..", "a", "a/../b", "a/b", "a/é %2F", "ab"]
    for key in keys:
        assert registry.swap(key, 0, key.encode())
    registry.post("a/posted", b"1")
    assert [registry.get(key).value.decode() for key in keys] == keys
    assert registry.keys("a/") == ["a/../b", "a/b", "a/posted", "a/é %2F"]
    assert [*registry.get_all("a/").items()] == [(k, Record(1, k.encode())) for k in keys[2:5]]
    registry.delete("a/")
    assert registry.keys("") == ["..", "a", "ab"]
    assert registry.get("a/b") is None
    assert registry.peek("a/posted") is None
    assert not registry.swap("a/b", 1, b"from before the deletion")
    assert registry.swap("a/b", 0, b"anew")


def test_the_last_post_wins(connect):
    assert connect().peek("p") is None
    connect().post("p", b"1")
    connect().post("p", b"2")
    assert connect().peek("p") == b"2"


def test_changes_give_each_row_once(connect):
    registry = connect()
    assert registry.changes(0) == (0, {})
    many = {f"row/{number}": b"%d" % number for number in range(300)}
    registry.publish(many)
    cursor, rows = connect().changes(0)
    assert rows == many
    assert registry.changes(cursor) == (cursor, {})
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda number: connect().publish({f"row/{number}": b""}), range(16)))
    assert registry.changes(cursor)[1] == {f"row/{number}": b"" for number in range(16)}


def test_another_secret_is_an_error(connect):
    connect().swap("k", 0, b"v")
    with pytest.raises(NearhitError, match="another cluster secret"):
        connect(b"other").get("k")


@pytest.mark.parametrize(("position", "message"), [(3, "has format 3"), (17, "damaged")])
def test_a_changed_record_is_refused_rather_than_an_older_one_returned(tmp_path, position, message):
    registry = FolderRegistry(tmp_path)
    registry.swap("k", 0, b"old")
    registry.swap("k", 1, b"new")
    (path,) = tmp_path.glob("records/*/2")
    content = bytearray(path.read_bytes())
    content[position] ^= 2
    path.write_bytes(content)
    with pytest.raises(NearhitError, match=message):
        registry.get("k")


def test_a_swap_syncs_the_file_before_naming_it_and_the_folder_after(tmp_path, monkeypatch):
    registry = FolderRegistry(tmp_path)
    registry.swap("k", 0, b"")
    steps = []
    link = os.link
    monkeypatch.setattr(os, "fsync", lambda fd: steps.append(os.path.isdir(fd)))
    monkeypatch.setattr(os, "link", lambda *paths: (steps.append("link"), link(*paths)))
    registry.swap("k", 1, b"")
    assert steps == [False, "link", True]


def test_a_vanished_folder_is_not_an_absent_key(tmp_path):
    registry = FolderRegistry(tmp_path / "registry")
    shutil.rmtree(tmp_path / "registry")
    with pytest.raises(RegistryUnavailable):
        registry.get("k")


def test_a_swap_whose_answer_is_lost_is_recognised(etcd, monkeypatch):
    registry = EtcdRegistry(f"{etcd.url}/lost-answer", SECRET)
    request = registry._request

    def lose_the_answer(*arguments):
        monkeypatch.undo()
        request(*arguments)
        raise ConnectionResetError

    for succeeds in (True, False):
        monkeypatch.setattr(registry, "_request", lose_the_answer)
        assert registry.swap("k", 0, b"same") is succeeds


def test_etcd_survives_the_loss_of_any_member_but_not_of_two(tmp_path):
    with running_etcd(tmp_path) as etcd:
        registry = EtcdRegistry(etcd.url, SECRET, timeout=60)

        def in_use():
            return etcd.processes[etcd.ports.index(registry._members[registry._current][1])]

        assert registry.swap("k", 0, b"before")
        (paused := in_use()).send_signal(signal.SIGSTOP)
        os.waitpid(paused.pid, os.WUNTRACED)
        assert registry.swap("k", 1, b"one paused")
        paused.send_signal(signal.SIGCONT)
        in_use().kill()
        assert registry.swap("k", 2, b"one killed")
        assert registry.get("k") == Record(3, b"one killed")
        in_use().kill()
        with pytest.raises(RegistryUnavailable, match="no answer"):
            EtcdRegistry(etcd.url, SECRET, timeout=0.5).swap("k", 3, b"no quorum")


def test_an_etcd_that_is_away_gets_one_request_at_a_time_until_it_returns(tmp_path):
    with running_etcd(tmp_path, count=1) as etcd:
        registry = EtcdRegistry(etcd.url, SECRET, timeout=2)
        registry.post("k", b"before")
        etcd.processes[0].send_signal(signal.SIGSTOP)
        os.waitpid(etcd.processes[0].pid, os.WUNTRACED)  # its other threads run on until then
        with pytest.raises(RegistryUnavailable, match="no answer"):
            registry.peek("k")
        registry._timeout, sent = 600, registry.operations
        for _ in range(3):
            with pytest.raises(RegistryUnavailable, match="no answer"):
                registry.post("k", b"never sent")
        assert registry.operations == sent + 1
        etcd.processes[0].send_signal(signal.SIGCONT)
        registry._probe.join()
        assert registry.peek("k") == b"before"


@pytest.mark.parametrize(
    "url", ["etcd://", "etcd://host", "etcd://host:x", "etcd://h:1,", "etcd://h:1/a/b"]
)
def test_a_malformed_url_says_what_is_expected(url):
    with pytest.raises(NearhitError, match="HOST:PORT"):
        EtcdRegistry(url, SECRET)


def test_the_roster_stays_small_and_nobody_misses_a_row(tmp_path):
    registry = FolderRegistry(tmp_path)
    registry.publish({"first": b"1"})
    behind, _ = registry.changes(0)

    def write(writer):
        mine, cursor, seen = FolderRegistry(tmp_path), 0, {}
        for number in range(60):
            mine.publish({f"row/{writer}/{number}": b"set", f"empty/{writer}/{number}": b""})
            cursor, rows = mine.changes(cursor)
            seen |= rows
            assert f"row/{writer}/{number}" in seen

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(write, range(6)))
    assert len(list((tmp_path / "roster").iterdir())) < 110
    for cursor in (0, behind):
        rows = registry.changes(cursor)[1]
        assert sum(row.startswith("row/") for row in rows) == 360
        assert sum(row.startswith("empty/") for row in rows) <= 32
    assert registry.changes(0)[1]["first"] == b"1"


def test_a_summary_would_survive_a_power_loss_before_its_batches_go(tmp_path, monkeypatch):
    registry, roster = FolderRegistry(tmp_path), tmp_path / "roster"
    synced_files, lasting, removed, unlink = set(), set(), [], os.unlink

    def sync(descriptor):
        if not os.path.isdir(descriptor):
            synced_files.add(os.fstat(descriptor).st_ino)
        elif os.path.samefile(descriptor, roster):
            summaries = [s for s in roster.glob("summary-*") if s.stat().st_ino in synced_files]
            lasting.update(int(summary.name.partition("-")[2]) for summary in summaries)
            synced_files.clear()  # a later file may get the same inode

    def remove(path):
        if (name := os.path.basename(path)).isdigit():
            assert int(name) <= max(lasting, default=0)
            removed.append(name)
        unlink(path)

    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(os, "unlink", remove)
    for number in range(200):
        registry.publish({"row": b"%d" % number})
    monkeypatch.undo()
    assert removed


def test_a_row_is_not_lost_to_a_number_that_was_freed_meanwhile(tmp_path, monkeypatch):
    registry, claim = FolderRegistry(tmp_path), folder.claim

    def sleep_first(source, name):
        monkeypatch.undo()
        for _ in range(130):
            registry.publish({"busy": b"1"})
        return claim(source, name)

    monkeypatch.setattr(folder, "claim", sleep_first)
    registry.publish({"late": b"1"})
    assert registry.changes(0)[1] == {"busy": b"1", "late": b"1"}


def test_a_rolling_record_loses_no_change_and_keeps_no_history(connect):
    def add(name):
        def update(old):
            return old if name in old.split() else old + b" " + name

        RollingRecord(connect(), "names").change(update)

    names = [b"%d" % number for number in range(70)]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(add, names))
    registry = connect()
    assert sorted(RollingRecord(registry, "names").read().split()) == sorted(names)
    [key] = registry.keys("names/")
    assert registry.get(key).version <= 16


@pytest.mark.parametrize("compressible", [True, False])
def test_etcd_holds_values_past_its_request_limit(etcd, tmp_path, compressible):
    url = f"{etcd.url}/{tmp_path.name}"
    registry, plain = LargeValueRegistry(url, SECRET), EtcdRegistry(url, SECRET)
    for version in range(3):
        value = b"%d" % version * (5 << 20) if compressible else os.urandom(3 << 20)
        registry.post("job/report", value)
        assert registry.swap("job/spec", version, value)
        assert not registry.swap("job/spec", version, value[::-1])
        assert (registry.peek("job/report"), registry.get("job/spec")) == (
            value,
            (version + 1, value),
        )
    assert registry.keys("") == ["job/report", "job/spec"]
    assert len(plain.keys("")) == (2 if compressible else 2 + 2 * 4)
    registry.delete("job/")
    assert plain.keys("") == []


def test_a_swap_loses_to_a_deletion_that_overtakes_it(tmp_path, monkeypatch):
    from nearhit.cluster.registry import folder

    registry, claim = folder.FolderRegistry(tmp_path), folder.claim
    assert registry.swap("key", 0, b"first")
    monkeypatch.setattr(folder, "claim", lambda *paths: registry.delete("key") or claim(*paths))
    assert not registry.swap("key", 1, b"second")
    assert registry.get("key") is None


def test_a_long_report_is_stored_compressed_well_below_etcds_default_limit(etcd, tmp_path):
    url, report = f"{etcd.url}/{tmp_path.name}", b"0110" * 50_000
    LargeValueRegistry(url, SECRET).post("report", report)
    assert LargeValueRegistry(url, SECRET).peek("report") == report
    assert len(EtcdRegistry(url, SECRET).peek("report")) < 10_000
