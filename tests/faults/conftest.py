import pytest

from tests.faults.run import run


@pytest.fixture
def play(tmp_path, tmp_path_factory):
    """Runs a scenario. Its history and logs stay in the test's temporary folder."""
    scans = tmp_path_factory.getbasetemp() / "fault-scans"
    scans.mkdir(exist_ok=True)
    return lambda scenario: run(scenario, tmp_path / "run", scans)
