"""The examples, run as a user would run them."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from nearhit.cluster.launch import local

EXAMPLES = Path(__file__).parents[2] / "examples"
MPIRUN = ["mpirun", "-n", "2", sys.executable, "-m", "mpi4py"]
# Runs a script with no cost rule and no deadline, so that its hits don't depend on the machine.
WITHOUT_THE_CLOCK = """
import functools, os, runpy, sys
import nearhit, nearhit.cache.operator_entries, nearhit.cache.reader
nearhit.connect = functools.partial(nearhit.connect, cost_rule=False)
nearhit.cache.operator_entries.DEADLINE = nearhit.cache.reader.DEADLINE = 60.0
del sys.argv[0]
sys.path.insert(0, os.path.dirname(sys.argv[0]))
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def run(script, *arguments, launcher=()):
    command = [*(launcher or [sys.executable]), EXAMPLES / script, *map(str, arguments)]
    open_mpi = {
        "OMPI_ALLOW_RUN_AS_ROOT": "1",
        "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
        "OMPI_MCA_rmaps_base_oversubscribe": "1",
        "OMPI_MCA_hwloc_base_binding_policy": "none",
        "OMPI_MCA_mpi_yield_when_idle": "1",
    }
    env = os.environ | open_mpi | {"OPENBLAS_NUM_THREADS": "1"}
    done = subprocess.run(command, capture_output=True, text=True, timeout=240, env=env)
    assert done.returncode == 0, done.stderr
    return done.stdout


def number(pattern, text):
    return float(re.search(pattern.replace("#", r"([\d.]+)"), text)[1])


def test_pyproximal_skips_transforms_within_one_percent_drift():
    pytest.importorskip("pyproximal")
    said = run("pyproximal_fista.py", 128, launcher=[sys.executable, "-c", WITHOUT_THE_CLOCK])
    assert number("hits #", said) >= 40
    assert number("drift #%", said) < 1


def test_a_laminography_solver_skips_products_and_ends_as_near_the_truth():
    said = run("laminography_fista.py", 96, launcher=[sys.executable, "-c", WITHOUT_THE_CLOCK])
    assert number("hits #", said) >= 30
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
        said = run("mpi_ranks.py", tmp_path, 192, launcher=MPIRUN)
    assert number("# remote hits", said) > 0
    assert number("drift #%", said) < 1
