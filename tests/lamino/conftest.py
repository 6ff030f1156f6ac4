import pytest


@pytest.fixture(autouse=True)
def as_in_a_worker(one_blas_thread):
    """Every test here multiplies small matrices."""
