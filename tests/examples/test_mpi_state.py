"""The examples that save their state, killed as a crash would."""

import os
import shutil
import signal
import sys

import pytest

from nearhit.cluster.launch import local
from tests.examples.running import WITHOUT_THE_CLOCK, check_gain, number, run


def on(ranks):
    return ["mpirun", "-n", str(ranks), sys.executable, "-m", "mpi4py"]


def test_it_resumes_with_the_same_bits_on_other_ranks_without_a_node(tmp_path):
    pytest.importorskip("mpi4py")
    if not shutil.which("mpirun"):
        pytest.skip("mpirun is not installed")
    with local.private(tmp_path, 3) as cluster:
        whole = run("mpi_state.py", tmp_path, 24, launcher=on(1))
        with pytest.raises(AssertionError, match="signal 9"):
            run("mpi_state.py", tmp_path, 24, 45, launcher=on(2))
        lost = cluster.members()[0]
        os.kill(lost.pids.agent, signal.SIGKILL)
        shutil.rmtree(lost.data_dir)
        resumed = run("mpi_state.py", tmp_path, 24, launcher=on(3))
    assert number("iteration #;", whole) == 0 and number("iteration #;", resumed) in (30, 40)
    assert number("checksum is #", resumed) == number("checksum is #", whole)


def test_the_whole_solver_resumes_without_a_node_and_gains_again(tmp_path):
    pytest.importorskip("mpi4py")
    if not shutil.which("mpirun"):
        pytest.skip("mpirun is not installed")
    unclocked = ["-c", WITHOUT_THE_CLOCK]
    with local.private(tmp_path, 3) as cluster:
        with pytest.raises(AssertionError, match="signal 9"):
            run("mpi_solver.py", tmp_path, 64, 50, launcher=on(2) + unclocked)
        lost = cluster.members()[0]
        os.kill(lost.pids.agent, signal.SIGKILL)
        shutil.rmtree(lost.data_dir)
        resumed = run("mpi_solver.py", tmp_path, 64, launcher=on(3) + unclocked)
    assert number("iteration # on", resumed) in (20, 40)
    check_gain(resumed)
