import subprocess
import sys

import pytest

LEAVER = """
import threading, time
from nearhit.recon.worker import main as worker
worker.LEAVING = 0.5
ended = threading.Event()
with worker.replaced_if_stuck(ended):
    time.sleep(1)
    ended.set()
    if {stuck}:
        threading.Event().wait()
time.sleep(1)
"""


@pytest.mark.parametrize("stuck", [False, True])
def test_only_a_worker_that_cannot_leave_its_ended_epoch_exits(stuck):
    program = [sys.executable, "-c", LEAVER.format(stuck=stuck)]
    result = subprocess.run(program, capture_output=True, text=True, timeout=100)
    assert result.returncode == stuck
    assert ("still in an epoch" in result.stderr) == stuck
