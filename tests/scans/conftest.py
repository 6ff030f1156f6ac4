import pytest

from tests.scans.making import make, write_exchange


@pytest.fixture
def made():
    return make()


@pytest.fixture
def exchange(tmp_path, made):
    return write_exchange(tmp_path / "scan.h5", made)
