"""Saves vanish at once, and another process waits for the disk to free them."""

import os
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from nearhit.state.disks import freeing
from nearhit.state.disks.store import PackStore


@pytest.fixture
def saved(tmp_path, monkeypatch):
    """A store with one large pack, and the processes that are started, each with what it holds."""
    monkeypatch.setattr(freeing, "LEAST_BYTES", 10)
    (store := PackStore(tmp_path, "job.0")).folder.mkdir(parents=True)
    (store.folder / "1-1-a.pack").write_bytes(bytes(100))
    (store.folder / "1-1-b.pack").write_bytes(bytes(1))
    started = []

    def start(*words, start=subprocess.Popen, **options):
        process = start(*words, **options)
        held = [os.readlink(f"/proc/{process.pid}/fd/{file}") for file in options["pass_fds"]]
        started.append((process, held))
        return process

    monkeypatch.setattr(subprocess, "Popen", start)
    return store, started


def test_a_process_that_soon_ends_is_the_last_to_close_large_packs(saved):
    store, started = saved
    store.discard()
    [(process, held)] = started
    assert held == [f"{store.folder}/1-1-a.pack (deleted)"]
    assert not store.folder.exists() and process.wait(60)


def test_a_nearly_full_disk_gets_its_room_back_at_once(saved, monkeypatch):
    store, started = saved
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=300))
    store.discard()
    assert not store.folder.exists() and not started


def test_a_folder_goes_too_where_open_files_keep_a_hidden_name(saved):
    store, started = saved
    with freeing.freed_later([store.folder]):
        (store.folder / "1-1-a.pack").rename(store.folder / ".nfs0001")
    assert not store.folder.exists() and not started
