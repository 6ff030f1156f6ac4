import pytest

from nearhit.cache.local import clock


@pytest.fixture(autouse=True)
def no_waits_for_a_core(monkeypatch):
    """Real ones would be taken off the clocks that tests fake."""
    monkeypatch.setattr(clock, "waited_for_a_core", lambda: 0.0)
    monkeypatch.setattr(clock, "_thread", clock._Thread())


@pytest.fixture
def no_horizon(monkeypatch):
    """Lets a FISTA hit from its start."""
    monkeypatch.setattr("nearhit.cache.policy.gates.HORIZON", 10**6)


@pytest.fixture
def convex_prior(monkeypatch):
    """Lifts the cap on errors that guards hard thresholds."""
    monkeypatch.setattr("nearhit.cache.policy.gates._SHARE_OF_INPUT", 1e-3)


@pytest.fixture
def no_faint_part(no_horizon, convex_prior):
    """Lifts the cap on errors, for tests of what happens after many hits, or after harmful ones."""
