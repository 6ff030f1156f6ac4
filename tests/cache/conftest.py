import numpy as np
import pytest


@pytest.fixture
def no_faint_part(monkeypatch):
    """Lifts the cap on errors, for tests of what happens after many hits, or after harmful ones."""
    monkeypatch.setattr("nearhit.cache.keys.parts._levels", lambda x: np.full((3, len(x)), np.inf))
    monkeypatch.setattr("nearhit.cache.policy.result_errors.FADING_CAP", np.inf)
