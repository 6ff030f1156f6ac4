import pytest

from tests.state import rig as rig_module


@pytest.fixture
def make_rig(tmp_path):
    """`make_rig("aab")` has three nodes, two of them on one host."""
    rigs = []

    def make(hosts="aaa"):
        rigs.append(rig_module.Rig(tmp_path / str(len(rigs)), hosts))
        return rigs[-1]

    yield make
    for rig in rigs:
        rig.close()


@pytest.fixture
def rig(make_rig):
    return make_rig()


@pytest.fixture
def hooks():
    """Functions that are called with `(step, details)` at every step of the state layer."""
    yield rig_module.hooks
    rig_module.hooks.clear()
