import sys

import pytest

from tests.cluster.nfs import run_in_guest


@pytest.mark.parametrize("version", ["3", "4.1"])
def test_two_clients_of_a_real_nfs_server(tmp_path, version):
    checks = ["-m", "pytest", "--color=no", "-p", "no:cacheprovider", "tests/cluster/on_nfs.py"]
    said = run_in_guest(tmp_path, version, sys.executable, *checks)
    assert " passed" in said
    assert "skipped" not in said
