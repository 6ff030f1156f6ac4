"""Fixtures for the tests of the iteration."""

import math

import pytest


@pytest.fixture
def narrow_despite_peaks(monkeypatch):
    """For tests of a narrow state's routes, on particles that are just dense enough to widen it."""
    monkeypatch.setattr("nearhit.engine.error_limits._NARROW_RANGE", math.inf)
