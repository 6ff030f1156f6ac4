import numpy as np
import pytest


@pytest.fixture
def no_horizon(monkeypatch):
    """Lets a FISTA hit from its start."""
    monkeypatch.setattr("nearhit.cache.policy.result_errors.HORIZON", 10**6)


@pytest.fixture
def convex_prior(monkeypatch):
    """Lifts the cap on errors that guards hard thresholds."""
    monkeypatch.setattr("nearhit.cache.policy.result_errors._TIPPING", 1.0)


@pytest.fixture
def no_faint_part(monkeypatch, no_horizon, convex_prior):
    """Lifts the cap on errors, for tests of what happens after many hits, or after harmful ones."""
    monkeypatch.setattr("nearhit.cache.policy.result_errors.level", lambda _, fit, __: fit.norm)
    monkeypatch.setattr("nearhit.cache.policy.result_errors._FADING_CAP", np.inf)
    monkeypatch.setattr("nearhit.cache.policy.result_errors._ROUNDED", 0.0)
    monkeypatch.setattr("nearhit.cache.policy.descent._OF_CHANGE", np.inf)
    monkeypatch.setattr("nearhit.cache.policy.descent.most_rounding", lambda *_: np.inf)
