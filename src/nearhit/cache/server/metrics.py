"""A cache process's figures in Prometheus's text format."""

from collections.abc import Iterator, Mapping

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

_COUNTERS = {
    "requests": "Requests received",
    "lookups": "Keys searched for in this shard",
    "lookups_matched": "Keys for which this shard proposed an entry",
    "shed": "Requests dropped because their deadline had passed",
    "keys_published": "Keys added to this shard",
    "keys_evicted": "Keys dropped because this shard was full",
    "fetches": "Payloads sent to other nodes",
    "fetched_bytes": "Bytes of payloads sent to other nodes",
    "connections_accepted": "Connections that proved that they have the secret",
    "connections_refused": "Connections ended for a bad handshake or frame",
    "client_hits_local": "Hits of this node's clients on this node's entries",
    "client_hits_remote": "Hits of this node's clients on other nodes' entries",
    "client_late": "Searches and reads of this node's clients that missed the deadline",
    "client_corrupt": "Payloads that did not match their checksum",
    "client_evicted": "Entries evicted by this node's clients",
    "client_refused": "Results that this node's clients did not admit",
}
_GAUGES = {
    "connections": "Open connections",
    "subscriptions": "Scopes being mirrored to clients",
    "index_bytes": "Memory of this shard",
    "limit_bytes": "The node's cache memory",
}
_JOB_GAUGES = {"keys": "Keys in this shard", "arena_bytes": "Memory of the entries on this node"}


class Snapshot(Collector):
    """A cache process's counters at one moment, for its metrics page."""

    def __init__(self, totals: Mapping[str, int], by_job: Mapping[str, Mapping[str, int]]) -> None:
        self._totals = totals
        self._by_job = by_job

    def collect(self) -> Iterator[Metric]:
        for family, names in ((CounterMetricFamily, _COUNTERS), (GaugeMetricFamily, _GAUGES)):
            for name, meaning in names.items():
                yield family(f"nearhit_cache_{name}", meaning, self._totals.get(name, 0))
        for name, meaning in _JOB_GAUGES.items():
            gauge = GaugeMetricFamily(f"nearhit_cache_{name}", meaning, labels=["job"])
            for job, value in self._by_job[name].items():
                gauge.add_metric([job], value)
            yield gauge

    def text(self) -> bytes:
        registry = CollectorRegistry()
        registry.register(self)
        return generate_latest(registry)
