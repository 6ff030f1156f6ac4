"""`reconstruct` leaves no thread of its own for the interpreter's exit to stop."""

import threading
import time

from nearhit.recon.command import background_call


def test_a_finished_background_call_is_waited_for(monkeypatch):
    def lingering(*arguments, work=background_call._Call._work):
        work(*arguments)
        time.sleep(0.3)

    monkeypatch.setattr(background_call._Call, "_work", lingering)
    monkeypatch.setattr(background_call, "GRACE", 100.0)
    assert not background_call.run(lambda _: threading.current_thread(), print).is_alive()
