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
