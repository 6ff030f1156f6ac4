"""The leader's examining thread ends with its epoch."""

import threading
import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy as np

from nearhit.lamino.geometry import make_geometry
from nearhit.recon.worker import settling
from nearhit.recon.worker.examination import Examination


def test_closing_stops_the_examination_and_does_not_fail_the_job(monkeypatch):
    working, failures = threading.Event(), []

    def for_ever(_spec, _sampling, _copy, pool, _on_axis):
        try:
            while True:
                pool.submit(working.set).result()
        finally:
            time.sleep(0.2)  # a step that needs no pool

    monkeypatch.setattr(settling, "settle", for_ever)
    monkeypatch.setattr(Examination, "_shrink", lambda *_: 0)
    monkeypatch.setattr(Examination, "check", lambda *_: None)
    spec, mesh = MagicMock(), MagicMock(rank=0, size=1, **{"share.return_value": None})
    spec.problem.geometry = make_geometry(np.linspace(0, 6, 16), 20, 16, 16, slices=8)
    team = [SimpleNamespace(cores=2, memory=1 << 30)]
    examination = Examination(MagicMock(), "job", spec, MagicMock(), team, mesh)
    before = set(threading.enumerate())
    examination.begin(MagicMock(), failures.append)
    assert working.wait(60)
    examination.close()
    assert not [each for each in set(threading.enumerate()) - before if "examine" in each.name]
    assert not failures
