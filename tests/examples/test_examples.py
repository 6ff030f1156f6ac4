"""The examples, run as a user would run them."""

import shutil
import sys

import pytest

from nearhit.cluster.launch import local
from tests.examples.running import WITHOUT_THE_CLOCK, check_gain, number, run

MPIRUN = ["mpirun", "-n", "2", sys.executable, "-m", "mpi4py"]


@pytest.mark.parametrize("example", ["laminography_fista.py", "pyproximal_fista.py"])
def test_a_fista_skips_many_transforms_and_keeps_its_detail(example):
    pytest.importorskip("pyproximal")
    check_gain(run(example, 64, launcher=[sys.executable, "-c", WITHOUT_THE_CLOCK]))


def test_lsqr_gets_its_exact_answer_and_a_reason():
    said = run("scipy_lsqr.py", 32)
    assert number("drift #%", said) == 0
    assert number("bypassed #", said) > 0
    assert "fresh direction" in said


def test_mpi_ranks_reuse_each_others_results(tmp_path):
    pytest.importorskip("mpi4py")
    if not shutil.which("mpirun"):
        pytest.skip("mpirun is not installed")
    with local.private(tmp_path, 2):
        said = run("mpi_ranks.py", tmp_path, 96, launcher=[*MPIRUN, "-c", WITHOUT_THE_CLOCK])
    assert number("# remote hits", said) > 0
    check_gain(said)
