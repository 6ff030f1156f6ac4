"""Running an example, and reading its figures."""

import os
import re
import subprocess
import sys
from pathlib import Path

EXAMPLES = Path(__file__).parents[2] / "examples"
# Runs a script with no cost rule and no deadline, so that its hits don't depend on the machine.
WITHOUT_THE_CLOCK = """
import functools, os, runpy, sys
import nearhit, nearhit.cache.operator_entries, nearhit.cache.remote.cluster_side
nearhit.connect = functools.partial(nearhit.connect, cost_rule=False)
nearhit.cache.operator_entries.DEADLINE = nearhit.cache.remote.cluster_side.DEADLINE = 60.0
nearhit.cache.remote.notes.PATIENCE = 60.0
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


def check_gain(said):
    assert number("hits #%", said) > 7 and number("# times as fast", said) > 0
    assert number("drift #%", said) < 1 and number("#% of the detail", said) < 10
