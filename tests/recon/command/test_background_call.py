"""`reconstruct` leaves no thread of its own for the interpreter's exit to stop."""

import subprocess
import sys
import threading
import time

from nearhit.jobs.client import background_call


def test_a_finished_background_call_is_waited_for(monkeypatch):
    def lingering(*arguments, work=background_call._Call._work):
        work(*arguments)
        time.sleep(0.3)

    monkeypatch.setattr(background_call._Call, "_work", lingering)
    monkeypatch.setattr(background_call, "GRACE", 100.0)
    assert not background_call.run(lambda _: threading.current_thread(), print).is_alive()


def test_a_call_is_not_recalled_while_a_thread_that_it_starts_has_its_id():
    starting, steps = threading.Event(), []

    def slow_to_run():
        starting.set()
        time.sleep(0.3)

    def task(_):
        thread = threading.Thread()
        thread._started.wait = slow_to_run
        thread.start()
        steps.append("started")
        while True:
            time.sleep(0.01)

    call = background_call._Call(task)
    call.thread.start()
    starting.wait()
    call.recall(60)
    assert steps == ["started"] and not call.thread.is_alive()


# Freeing a thread-local object takes the lock that a look at the threads' frames holds.
LOOKS = """
import gc, threading
from nearhit.jobs.client import background_call
background_call.awake()
for _ in range(100):  # each adds an object to the look
    threading.Thread(target=threading.Event().wait, daemon=True).start()
gc.collect()
cycle = [threading.local()]
cycle.append(cycle)
del cycle
gc.set_threshold(50)
background_call._let_it_start_threads(threading.get_ident(), 60)
"""


def test_recalling_a_call_survives_garbage_collection():
    subprocess.run([sys.executable, "-c", LOOKS], check=True, timeout=100)
