"""Marks for the cases that the geometry's checks still fail."""

import pytest


def still(reason: str, *values) -> list:
    """These values of one parameter, each expected to fail."""
    mark = pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)
    return [pytest.param(value, marks=mark) for value in values]


def asked_for(*values) -> list:
    return still("the axis is asked for, not found", *values)
