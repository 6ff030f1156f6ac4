import pytest

from tests.wire.echo import looped, threaded


@pytest.fixture(scope="module", params=[threaded, looped])
def address(request):
    crashes = []
    with request.param(crashes) as address:
        yield address
    assert not crashes
