"""Fixtures for the tests of the iteration."""

import pytest

from tests.recon.hooks import hit_early


@pytest.fixture
def early_hits(monkeypatch):
    hit_early(monkeypatch.setattr)
