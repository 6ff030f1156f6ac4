"""These tests run on `stand_in/cupy.py`, or with `NEARHIT_TEST_GPU=1` on a real card."""

import os
import sys
from pathlib import Path

import pytest

from nearhit.backends.cuda.card import Card
from tests.cuda.rig import ON_GPU
from tests.cuda.stand_in import cupy


@pytest.fixture(scope="module", autouse=True)
def some_cupy(tmp_path_factory, one_blas_thread):
    with pytest.MonkeyPatch.context() as patch:
        if not ON_GPU:
            own = tmp_path_factory.getbasetemp()
            (kernels := own.parent / "kernels").mkdir(exist_ok=True)  # for all test processes
            patch.setitem(sys.modules, "cupy", cupy)
            patch.setenv("PYTHONPATH", str(Path(cupy.__file__).parent), prepend=os.pathsep)
            patch.setenv("CUPY_CACHE_DIR", str(kernels))
        yield


@pytest.fixture
def stand_in():
    if ON_GPU:
        pytest.skip("it needs the stand-in for CuPy")
    cupy.counts.clear()
    return cupy


@pytest.fixture
def card():
    return Card(0)
