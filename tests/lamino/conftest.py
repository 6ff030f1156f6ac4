import pytest

from nearhit.lamino import native


@pytest.fixture(params=native.widths())
def each_width(request, monkeypatch):
    """Runs a test with every build of the native operators that this processor can run."""
    monkeypatch.setattr(native, "operators", lambda: native.build(request.param))
