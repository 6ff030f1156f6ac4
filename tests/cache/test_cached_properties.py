"""Records with a `cached_property`, as arguments, locations and geometries."""

import dataclasses
from functools import cached_property

import numpy as np
import pytest
import scipy.sparse

import nearhit

X = np.arange(1.0, 7.0)


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


class Plan:
    gain = 1.0


@dataclasses.dataclass(unsafe_hash=True)
class Scan:
    size: int = X.size
    gain = cached_property(lambda self: 1.0)
    matrix = cached_property(lambda self: scipy.sparse.identity(self.size, format="csr"))
    plan = cached_property(lambda self: Plan())


def scan_with(*used, **assigned):
    scan = Scan()
    vars(scan).update({name: getattr(scan, name) for name in used} | assigned)
    return scan


def connect(geometry=()):
    return nearhit.connect(None, job="j", geometry=geometry, tolerance=0.1, cost_rule=False)


def test_a_sparse_matrix_counts_by_its_content():
    with connect() as cache:
        wrapped, scan = cache.operator("f").wrap(lambda x, scan: scan.matrix @ x), Scan()
        for gain in 2, 4, 8:
            scan.matrix *= 2
            assert wrapped(X, scan)[0] == wrapped(X, scan)[0] == gain
        assert cache.stats()["hits_local"] == 3


WAYS = {
    "argument": (lambda x, scan: scan.plan.gain * x, lambda scan: scan),
    "location": (lambda x, location: location.plan.gain * x, lambda scan: scan),
    "in a set": (lambda x, scans: min(scans).plan.gain * x, lambda scan: {scan}),
    "not sampled": (lambda x, many: many[1].plan.gain * x, lambda scan: [(), scan, *[()] * 99]),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_plan_that_is_changed_in_place_gives_no_stale_result(way, caplog):
    function, argument = WAYS[way]
    with connect() as cache:
        wrapped, scan = cache.operator("f").wrap(function), Scan()
        for scan.plan.gain in 2, 4, 8:
            assert wrapped(X, argument(scan))[0] == scan.plan.gain
    assert way != "argument" or "Scan.plan" in caplog.text


def named(geometry):
    """What clients need in common to share results, and what ranks need to add up their keys."""
    with connect({"scans": [geometry]}) as cache:
        context = cache.operator("f").context
        return context.identity, context.sketch.of(np.arange(4096.0))[0].tobytes()


def test_a_geometrys_unused_properties_are_not_worked_out():
    named(scan := Scan())
    assert vars(scan).keys() == {"size"}


def test_a_geometry_is_the_same_once_its_properties_were_used():
    assert named(Scan()) == named(scan_with("gain", "matrix")) == named(scan_with(gain=1.0))


def test_geometries_that_may_differ_share_no_results_but_their_keys_add_up(caplog):
    scans = [Scan(), scan_with(gain=2.0), scan_with(matrix=2 * Scan().matrix)]
    identities, keys = zip(*map(named, scans + [scan_with("plan")] * 2), strict=True)
    assert (len(set(identities)), len(set(keys))) == (5, 1)
    assert "Scan.plan" in caplog.text
