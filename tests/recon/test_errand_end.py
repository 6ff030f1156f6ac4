"""`reconstruct` leaves no thread of its own for the interpreter's exit to stop."""

import threading
import time

from nearhit.recon.command import errand


def test_a_finished_errand_is_waited_for(monkeypatch):
    def lingering(*arguments, work=errand._Errand._work):
        work(*arguments)
        time.sleep(0.3)

    monkeypatch.setattr(errand._Errand, "_work", lingering)
    monkeypatch.setattr(errand, "GRACE", 100.0)
    assert not errand.run(lambda _: threading.current_thread(), print).is_alive()
