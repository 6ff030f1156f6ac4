"""What the tests of the store, index and cache process share."""

import hashlib
import time
import urllib.request

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from nearhit.cache.local.entry import StoreUsage

WIDTH = 512


def scope(*words):
    return hashlib.md5(repr(words).encode()).digest()


def floats(seed, count=WIDTH):
    return np.random.default_rng(seed).standard_normal(count, np.float32)


def soon(seconds=5.0):
    """A deadline that a busy test machine can meet."""
    return time.monotonic() + seconds


def eventually(check, seconds=20.0):
    deadline = soon(seconds)
    while not (result := check()):
        assert time.monotonic() < deadline, f"still not true after {seconds} s"
        time.sleep(0.01)
    return result


def get(store, where, key, count, radius=0.0, seconds=5.0, **options):
    """The float32 payload of the nearest entry, or None."""
    deadline, out = soon(seconds), np.empty(count, np.float32)
    found = store.find(where, key, radius, 1, deadline, **options)
    return out if found and store.read(found[0], out, deadline, options.get("usage")) else None


def scrape(member):
    """The cache process's metrics, summed over jobs."""
    host, port = member.metrics
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{host}:{port}/metrics", timeout=10) as page:
        families = text_string_to_metric_families(page.read().decode())
    return {
        family.name.removeprefix("nearhit_cache_"): sum(each.value for each in family.samples)
        for family in families
    }


def costing(seconds):
    """How an operator uses the store if its results take this long to recompute."""
    return StoreUsage(recompute=seconds)
