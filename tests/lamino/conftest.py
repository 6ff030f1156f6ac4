import pytest
from threadpoolctl import threadpool_limits

from nearhit.lamino.native import builds


@pytest.fixture(params=builds.widths())
def each_width(request, monkeypatch):
    """Runs a test with every build of the native operators that this processor can run."""
    monkeypatch.setattr(builds, "operators", lambda: builds.build(request.param))


@pytest.fixture(autouse=True)
def one_blas_thread():
    """As in a worker. On a busy machine BLAS's own threads make small products ten times slower."""
    with threadpool_limits(1):
        yield
