"""Unusual but correct programs."""

import dataclasses
from collections import OrderedDict
from functools import cached_property

import numpy as np
import pytest

import nearhit
from tests.cache.solvers import COARSE


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


def connect(**options):
    return nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False, **options)


def test_a_true_fista_may_coast_in_a_missing_wedge():
    frequencies = np.abs(np.fft.fftfreq(64))
    measured = frequencies[:, None] <= 0.9 * frequencies

    def normal(x):
        return np.fft.ifft2(measured * np.fft.fft2(x)).real.copy()

    for seed in range(8):
        truth = 0.1 + 0.5 * np.random.default_rng(seed).random(measured.shape)
        truth[13:40, 18:48] += 1
        data, x, ahead, t = normal(truth), 0 * truth, 0 * truth, 1.0
        with connect(iterations=80) as cache:
            operator = cache.operator("normal", linear=True, solver="plain-fista", detail=COARSE)
            apply = operator.wrap(normal)
            for _ in range(80):
                new = np.maximum(ahead - (apply(ahead) - data), 0)
                next_t = (1 + (1 + 4 * t * t) ** 0.5) / 2
                x, ahead, t = new, new + (t - 1) / next_t * (new - x), next_t
                cache.next_iteration()


@dataclasses.dataclass(frozen=True)
class Chunk:
    scan: "Scan"
    index: int


@dataclasses.dataclass(frozen=True)
class Scan:
    count: int
    chunks = cached_property(lambda self: [Chunk(self, i) for i in range(self.count)])


def test_a_cached_property_may_refer_back_to_its_record():
    with connect() as cache:
        apply = cache.operator("f").wrap(lambda x, chunk: chunk.index * x)
        assert [apply(np.ones(3), chunk)[0] for chunk in Scan(2).chunks] == [0, 1]
    nearhit.connect(None, job="j", geometry=Scan(2).chunks[0].scan, tolerance=0.1).close()


def test_an_ordered_dict_tells_a_tuple_from_a_list():
    def mask(x, options):
        y = x.copy()
        y[options["masked"]] = 0
        return y

    with connect() as cache:
        apply, x = cache.operator("f").wrap(mask), np.ones((4, 4))
        sums = [apply(x, OrderedDict(masked=index)).sum() for index in ((0, 1), [0, 1])]
    assert sums == [15, 8]
