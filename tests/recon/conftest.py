import os

import pytest

from tests.recon.gate import Gate
from tests.recon.jobs import simulate


@pytest.fixture(scope="session")
def scan(tmp_path_factory):
    path = tmp_path_factory.mktemp("scan") / "chip.h5"
    simulate(path)
    return path


@pytest.fixture(scope="module")
def gate(tmp_path_factory):
    """For the nodes that start from now on, unless they get another `sitecustomize`."""
    gate = Gate(folder := tmp_path_factory.mktemp("gate"))
    (folder / "sitecustomize.py").write_text(gate.code)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        yield gate


# Every process of the job runs this first. Opening a file then waits while `stall` exists.
STALLER = """
import os, sys, time
from nearhit.jobs import file_waits
from nearhit.cli import stuck
from nearhit.jobs.client import background_call
stuck.GRACE = background_call.GRACE = 2
file_waits.NOTICE_SECONDS, file_waits.LONGEST, file_waits.LOOK = 1, {longest}, 0.1

def hook(event, arguments):
    if event == "open" and {name!r} in str(arguments[0]):
        if {where!r} in os.readlink("/proc/self/fd/2") and os.path.exists({stall!r}):
            open({stall!r}).close()

sys.addaudithook(hook)
"""


@pytest.fixture
def stalling(tmp_path, monkeypatch):
    def stalling(name, where, longest):
        os.mkfifo(stall := tmp_path / "stall")
        text = STALLER.format(name=name, where=where, longest=longest, stall=str(stall))
        (tmp_path / "sitecustomize.py").write_text(text)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        return stall

    return stalling
