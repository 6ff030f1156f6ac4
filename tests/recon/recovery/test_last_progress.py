"""What a job announces while it ends."""

import threading
from unittest.mock import Mock

from nearhit.jobs.records import Progress
from nearhit.recon.worker.epoch import Epoch


def test_no_save_is_announced_that_the_report_may_lack():
    progress = Progress("job", 80, state="writing")
    epoch = Mock(_progress=progress, _posting=threading.Lock())
    epoch._saving.confirmed = [0, 69]
    Epoch._post(epoch, "finishing")
    epoch._saving.confirmed.append(80)
    for state in (None, "done", None):
        Epoch._post(epoch, state)
        assert progress.saved_iteration == 69
