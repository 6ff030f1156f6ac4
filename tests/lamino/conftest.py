import pytest
from threadpoolctl import threadpool_limits


@pytest.fixture(autouse=True)
def one_blas_thread():
    """As in a worker. On a busy machine BLAS's own threads make small products ten times slower."""
    with threadpool_limits(1):
        yield
