from types import SimpleNamespace

import pytest

from nearhit.recon.worker import saving
from nearhit.recon.worker.saving import Order, Saving


@pytest.mark.parametrize(("cost", "gap"), [(2.0, 40.0), (500.0, 600.0)])
def test_saves_take_a_twentieth_of_the_time_but_start_every_ten_minutes(monkeypatch, cost, gap):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(saving, "awake", lambda: clock.monotonic())
    schedule = Saving(SimpleNamespace(can_save=True), None, [1, 27], 80, None, 0)
    schedule.seconds.append(cost)
    clock.monotonic = lambda: gap - 1
    assert schedule.decide(40, urgent=False) == Order.NONE
    clock.monotonic = lambda: gap + 1
    assert schedule.decide(41, urgent=False) != Order.NONE
