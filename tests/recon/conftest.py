import pytest

from tests.recon.jobs import simulate


@pytest.fixture(scope="session")
def scan(tmp_path_factory):
    path = tmp_path_factory.mktemp("scan") / "chip.h5"
    simulate(path)
    return path
