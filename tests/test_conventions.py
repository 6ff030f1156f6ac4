"""Rules for the tests themselves."""

from tests import tiers


def test_every_pattern_of_a_tier_names_a_file():
    patterns = " ".join(tiers.PATTERNS.values()).split()
    assert not [pattern for pattern in patterns if not tiers.files(pattern)]
