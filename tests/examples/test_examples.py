"""The examples, run as a user would run them."""

import shutil
import sys

import pytest

from nearhit.cluster.launch import local
from tests.examples.running import WITHOUT_THE_CLOCK, number, run

MPIRUN = ["mpirun", "-n", "2", sys.executable, "-m", "mpi4py"]


def test_pyproximal_skips_transforms_within_one_percent_drift():
    pytest.importorskip("pyproximal")
    said = run("pyproximal_fista.py", 128, launcher=[sys.executable, "-c", WITHOUT_THE_CLOCK])
    assert number("hits #", said) >= 4
    assert number("drift #%", said) < 1


def test_a_laminography_solver_skips_products_and_ends_as_near_the_truth():
    said = run("laminography_fista.py", 96, launcher=[sys.executable, "-c", WITHOUT_THE_CLOCK])
    assert number("hits #", said) >= 6
    assert number("drift #%", said) < 1
    assert number("#% cached", said) <= 1.01 * number("#% exact", said) < 30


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
        # Large enough that a fetch is cheaper than recomputing, on a busy machine too.
        said = run("mpi_ranks.py", tmp_path, 192, launcher=[*MPIRUN, "-c", WITHOUT_THE_CLOCK])
    assert number("# remote hits", said) > 0
    assert number("drift #%", said) < 1
