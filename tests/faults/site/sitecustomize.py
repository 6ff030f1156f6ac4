"""Starts the recorder in every Python process that has this folder on its PYTHONPATH."""

import os
import traceback

try:
    from tests.faults import recorder

    recorder.install()
except Exception:  # Python would print one line and go on, with nothing recorded
    traceback.print_exc()
    os._exit(70)
