import os
import signal
from contextlib import suppress
from pathlib import Path
from unittest import mock

import pytest
from hypothesis import settings
from threadpoolctl import threadpool_limits

# Otherwise BLAS spins on every core in each test process. A limit held here would block `solve`'s.
with mock.patch.dict(os.environ, OPENBLAS_NUM_THREADS="2"):
    import scipy.linalg  # noqa: F401

from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from nearhit.lamino.native import builds
from tests import tiers

# A background job has Ctrl-C ignored, and under `nohup` SIGHUP. Tested commands would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGHUP, signal.SIG_DFL)

# SigPy imports MPI, which would put a launcher's variables into every later test's commands.
with suppress(ImportError):
    import mpi4py

    mpi4py.rc.initialize = False

settings.register_profile("seeded", derandomize=True, deadline=None, max_examples=50)
settings.load_profile("seeded")


@pytest.fixture(scope="session")
def outside_data():
    """The folder of public test files that the project does not ship."""
    folder = os.environ.get("NEARHIT_TEST_DATA")
    if not folder:
        pytest.skip("NEARHIT_TEST_DATA does not name the folder of outside test data")
    return Path(folder)


@pytest.fixture(params=builds.widths())
def each_width(request, monkeypatch):
    """Runs a test with every build of the native operators that this processor can run."""
    monkeypatch.setattr(builds, "operators", lambda: builds.build(request.param))


@pytest.fixture(scope="module")
def one_blas_thread():
    """As in a worker. On a busy machine BLAS's own threads make small products ten times slower."""
    with threadpool_limits(1):
        yield


def pytest_xdist_auto_num_workers():
    """Many tests start a cluster, so each test process gets several cores."""
    return max(len(os.sched_getaffinity(0)) // 4, 1)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """Before any fixture, since those of a module run jobs too."""
    os.environ[ALWAYS_CACHE_VARIABLE] = "1" * bool(item.get_closest_marker("cached"))


def pytest_itemcollected(item):
    for marker in tiers.markers_of(item.path):
        item.add_marker(marker)
