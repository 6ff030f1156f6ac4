"""A node's Prometheus endpoint. Loaded at the first scrape, so that idle nodes stay small."""

import socket
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

_MEANINGS = {
    "members": "Nodes that this one knows of",
    "members_up": "Nodes that this one takes to be up",
    "workers": "Jobs that this node keeps a worker for",
    "cache_up": "Whether the cache process answers",
    "connections": "Open connections to the agent",
    "connections_accepted_total": "Connections that proved the secret",
    "connections_refused_total": "Connections that did not prove the secret",
    "requests_total": "Control messages answered",
    "pings_total": "Pings sent to neighbours",
    "verdicts_total": "Nodes that this one declared dead",
    "registry_operations_total": "Calls to the registry",
    "cache_restarts_total": "Deaths of the cache process",
    "worker_restarts_total": "Deaths of workers whose job was active",
}


class _Counters(Collector):
    def __init__(self, counters: Mapping[str, int]) -> None:
        self._counters = counters

    def collect(self) -> Iterator[Metric]:
        for name, value in self._counters.items():
            family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            yield family(f"nearhit_agent_{name}", _MEANINGS[name], value=value)


def answer_scrape(
    peer: socket.socket, counters: Mapping[str, int], cache_metrics: Callable[[], bytes]
) -> None:
    class Handler(BaseHTTPRequestHandler):
        timeout = 2.0

        def do_GET(self) -> None:
            if self.path.partition("?")[0] != "/metrics":
                self.send_error(HTTPStatus.NOT_FOUND)
                return
            registry = CollectorRegistry()
            registry.register(_Counters(counters))
            body = generate_latest(registry) + cache_metrics()
            self.send_response(HTTPStatus.OK)
            self.send_header("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            """Scrapes are routine."""

    with suppress(OSError), peer:
        Handler(peer, ("", 0), None)  # type: ignore[arg-type]
