"""The split operator under real MPI."""

import shutil
import sys
from importlib.util import find_spec

import pytest

from tests.examples.running import WITHOUT_THE_CLOCK, number, run

pytestmark = pytest.mark.skipif(
    not (find_spec("mpi4py") and shutil.which("mpirun")), reason="needs mpi4py and mpirun"
)
THREE_RANKS = ["mpirun", "-n", "3", sys.executable, "-m", "mpi4py"]
UNEVEN = """
import numpy as np
from mpi4py import MPI
import nearhit

world, rng = MPI.COMM_WORLD, np.random.default_rng(0)
mine = slice(*(0, 9, 9, 20)[world.rank : world.rank + 2])
matrices = rng.standard_normal((7, 20, 20)).astype("f")
x, step = rng.standard_normal((2, 7, 20, 5, 6), "f").view("F")
with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
    split = cache.split_operator("mix", world, solver="fixed-step", detail=1.0)
    apply = split.wrap(lambda x, p: np.tensordot(matrices[p], x, 1))
    for _ in range(20):
        x = x + 0.01 * step
        exact = np.einsum("pij,pjkl->pikl", matrices, x)
        np.testing.assert_allclose(apply(x[:, mine]), exact[:, mine], atol=1e-3)
    if world.rank == 0:
        print(cache.stats()["near_misses"], "near misses")
"""


def test_the_example_skips_transforms_within_one_percent_drift():
    said = run("mpi_split.py", 128, launcher=[*THREE_RANKS, "-c", WITHOUT_THE_CLOCK])
    assert number("# hits", said) > 220
    assert number("drift #%", said) < 1


def test_it_keeps_that_limit_with_the_real_deadline_and_cost_rule():
    assert number("drift #%", run("mpi_split.py", 128, launcher=THREE_RANKS)) < 1


def test_near_misses_are_right_with_uneven_and_empty_pieces(tmp_path):
    (script := tmp_path / "uneven.py").write_text(UNEVEN)
    assert number("# near misses", run(script, launcher=THREE_RANKS)) > 70
