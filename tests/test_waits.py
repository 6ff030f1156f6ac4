"""Marks of what code waits for, and that the commands touch users' files only under such marks."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from nearhit import waits


def now():
    return waits.by_thread()[threading.get_ident()]


@waits.on(waits.SCAN)
class Reader:
    @property
    def shape(self):
        return now()

    @staticmethod
    def open():
        return now()

    def read_on(self, pool):
        return pool.submit(lambda: now()).result()

    @contextmanager
    def opened(self):
        yield now()


@contextmanager
def unmarked():
    yield now()


def test_a_class_is_marked_with_its_methods_and_the_work_that_they_hand_out():
    with ThreadPoolExecutor(1) as pool:
        assert Reader().shape == Reader.open() == Reader().read_on(pool) == waits.SCAN


def test_a_mark_reaches_neither_the_callers_block_nor_others_with_the_same_decorator():
    with Reader().opened() as inside, unmarked() as other:
        assert (inside, other, now()) == (waits.SCAN, waits.NOTHING, waits.NOTHING)


def test_marks_add_up():
    assert waits.on(waits.PEER)(lambda: Reader.open())() == waits.PEER | waits.SCAN


# Every process of the job runs this first.
AUDITOR = """
import os, sys, threading, traceback
from nearhit import waits

def hook(event, arguments):
    if (event == "open" or event.startswith("os.")) and arguments:
        for name, wait in ("audited.h5", waits.SCAN), (".volume.", waits.VOLUME | waits.FILE):
            if name in str(arguments[0]):
                is_marked = wait & waits.by_thread()[threading.get_ident()]
                with open({log!r}, "a") as log:
                    log.write(f"{{name if is_marked else traceback.format_stack(limit=6)}}\\n")

sys.addaudithook(hook)
"""


@pytest.mark.parametrize("out", ["volume.h5", "volume.zarr"])
def test_a_job_touches_its_scan_and_its_draft_only_in_marked_code(tmp_path, monkeypatch, out):
    def run(words):
        subprocess.run([sys.executable, "-m", "nearhit", *words.split()], cwd=tmp_path, check=True)

    run("simulate audited.h5 --size 64")
    (tmp_path / "sitecustomize.py").write_text(AUDITOR.format(log=str(tmp_path / "log")))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    run(f"recon audited.h5 --lamino-angle 20 --slices 16 --iterations 20 --nodes 2 --out {out}")
    assert set((tmp_path / "log").read_text().splitlines()) == {"audited.h5", ".volume."}
