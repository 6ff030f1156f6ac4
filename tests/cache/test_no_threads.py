"""At a limit on threads, and while Python 3.12 exits, none can be started. That costs only hits."""

import _thread
import threading
import time

import numpy as np
import pytest

import nearhit
from nearhit.cluster.launch import local


def slowly_double(x):
    time.sleep(0.02)
    return 2 * x


@pytest.mark.parametrize("since", ["connecting", "the first call", "closing"])
def test_a_client_that_can_start_no_thread_raises_nothing(since, tmp_path, monkeypatch):
    x = np.arange(1 << 18, dtype=np.float32)

    def refuse(*_, **__):
        raise RuntimeError("can't start new thread")

    with local.private(tmp_path, 2) as cluster, monkeypatch.context() as patch:

        def reach(step):
            if step == since:
                patch.setattr(_thread, "start_new_thread", refuse)
                patch.setattr(threading.Thread, "start", refuse)

        reach("connecting")
        with nearhit.connect(cluster.spec, job="j", geometry={}, tolerance=0.1) as cache:
            reach("the first call")
            double = cache.operator("double").wrap(slowly_double, copy=False)
            kept = [double(x + place, location=place) for _ in range(3) for place in range(8)]
            assert cache.flush() == (since == "closing")
            reach("closing")
    assert all(np.array_equal(y, 2 * (x + place % 8)) for place, y in enumerate(kept))
