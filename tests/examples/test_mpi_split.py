"""The split operator under real MPI."""

import shutil
import sys
from importlib.util import find_spec

import pytest

from tests.examples.running import WITHOUT_THE_CLOCK, check_gain, number, run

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
    split = cache.split_operator("mix", world, DECLARED, detail=1.0)
    apply = split.wrap(lambda x, p: np.tensordot(matrices[p], x, 1))
    for _ in range(40):
        x = x + 1e-4 * step
        exact = np.einsum("pij,pjkl->pikl", matrices, x)
        np.testing.assert_allclose(apply(x[:, mine]), exact[:, mine], atol=5e-3)
    if world.rank == 0:
        print(cache.stats()["hits_local"], "hits")
"""


def test_the_example_skips_many_transforms_and_keeps_its_detail():
    check_gain(run("mpi_split.py", 66, launcher=[*THREE_RANKS, "-c", WITHOUT_THE_CLOCK]))


def test_it_keeps_its_course_with_the_real_deadline_and_cost_rule():
    assert number("drift #%", run("mpi_split.py", 96, launcher=THREE_RANKS)) < 1


@pytest.mark.parametrize(
    "declared", ["solver='fixed-step', blend=True", "step=0.01, momentum=False, spread=1"]
)
def test_hits_are_right_with_uneven_and_empty_pieces(tmp_path, declared):
    (script := tmp_path / "uneven.py").write_text(UNEVEN.replace("DECLARED", declared))
    assert number("# hits", run(script, launcher=[*THREE_RANKS, "-c", WITHOUT_THE_CLOCK])) > 20
