"""Entries in 16 bits on one machine: when they are used, and damage to them in a real job."""

import os

import pytest

from nearhit.cache.policy.rounding import bears_16_bits
from nearhit.lamino.native import builds
from tests.recon.jobs import distance, read, simulate
from tests.recon.test_memory import SLICES, one_core_a_node, solve  # noqa: F401

WATCH = """
import os
from nearhit.cache.split import operator
from nearhit.lamino.operators import rounded
from nearhit.recon.solve.normal import Normal

operator._GRACE = float("inf")  # or the cost rule steps aside, in so small a job
rounded._LEAST_WIDTH, apply, kinds = 16, Normal.apply, []


def damaging(self, *arguments, **options):
    if len(kinds) == 25 and self._workspace.mesh.rank == 1:
        kinds[-1].spread.local[:, -1, 0, -1] += 1
    kinds.append(apply(self, *arguments, **options))
    if self._workspace.mesh.rank == 0:
        with open(os.environ["KINDS"], "w") as file:
            file.write("".join(each.spread.local.dtype.char for each in kinds))
    return kinds[-1]


Normal.apply = damaging
"""


@pytest.fixture
def watched(tmp_path, one_core_a_node, monkeypatch):  # noqa: F811
    """Runs a job, and gives its report and the type of each iteration's planes."""
    if builds.operators().lanes() < 8:
        pytest.skip("this processor doesn't round planes")
    simulate(tmp_path / "scan.h5", size=72, slices=SLICES)
    (tmp_path / "sitecustomize.py").write_text(WATCH)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("KINDS", str(tmp_path / "kinds"))
    return lambda name, **job: (solve(tmp_path, name, **job), (tmp_path / "kinds").read_text())


def test_a_rounded_entry_with_one_bit_changed_is_a_miss(tmp_path, watched):
    assert watched("exact.h5", no_cache=True, iterations=40)[1] == "f" * 40
    report, kinds = watched("cached.h5", iterations=40)
    assert kinds == "ff" + "i" * 38
    assert "1" in report.hits[24] and "1" not in report.hits[25] and "1" in report.hits[26]
    assert distance(read(tmp_path / "cached.h5"), read(tmp_path / "exact.h5")) < 0.005


def test_nothing_is_rounded_without_tv(watched):
    assert watched("plain.h5", tv_weight=0, iterations=6)[1] == "f" * 6


def test_faint_inputs_and_fine_tolerances_are_not_rounded():
    assert bears_16_bits(1.0, 0.1, already=False)
    assert not bears_16_bits(0.05, 0.1, already=True)
    assert not bears_16_bits(1.0, 0.001, already=True)
    assert bears_16_bits(0.12, 0.1, already=True) and not bears_16_bits(0.12, 0.1, already=False)
