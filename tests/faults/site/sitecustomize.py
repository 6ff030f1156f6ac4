"""Starts the recorder in every Python process that has this folder on its PYTHONPATH."""

from tests.faults import recorder

recorder.install()
