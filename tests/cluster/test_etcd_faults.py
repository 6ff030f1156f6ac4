"""An etcd that answers, but can't be used until someone sees to it."""

import json
import threading
import urllib.request
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.registry.etcd import EtcdRegistry
from nearhit.errors import NearhitError
from tests.cluster.etcd import running_etcd


def test_a_port_without_the_gateway_is_refused_at_once(tmp_path):
    with running_etcd(tmp_path, 1) as etcd:
        [option] = [word for word in etcd.processes[0].args if "listen-peer" in word]
        peer = option.partition("http://")[2]  # it gives 404, as a client port without one does
        with pytest.raises(NearhitError, match="enable-grpc-gateway") as error:
            EtcdRegistry(f"etcd://{peer}", b"", timeout=600).get("key")
        assert not isinstance(error.value, RegistryUnavailable)
        for _ in range(4):
            assert EtcdRegistry(f"{etcd.url},{peer}", b"").get("key") is None


def test_a_full_etcd_says_so_and_is_used_again_once_it_has_room(tmp_path):
    with running_etcd(tmp_path, 1) as etcd:

        def alarm(action):
            body = json.dumps({"action": action, "alarm": "NOSPACE"}).encode()
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            direct.open(f"http://127.0.0.1:{etcd.ports[0]}/v3/maintenance/alarm", body).close()

        registry = EtcdRegistry(etcd.url, b"", timeout=1)
        alarm("ACTIVATE")
        with pytest.raises(RegistryUnavailable, match=r"is full.*alarm disarm"):
            registry.swap("key", 0, b"value")
        alarm("DEACTIVATE")
        assert EtcdRegistry(etcd.url, b"").swap("key", 0, b"value")


@contextmanager
def member_that_refuses(code, message):
    """Its address. It answers with status 400 and that gRPC code."""

    class Refusing(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(400)
            self.end_headers()
            self.wfile.write(json.dumps({"code": code, "message": message}).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Refusing) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_a_learner_of_etcd_3_6_is_passed_by(tmp_path):
    refusal = 9, "etcdserver: rpc not supported for learner"
    with running_etcd(tmp_path, 1) as etcd, member_that_refuses(*refusal) as learner:
        registry = EtcdRegistry(f"etcd://{learner},127.0.0.1:{etcd.ports[0]}", b"")
        assert registry.swap("key", 0, b"value")
        with pytest.raises(RegistryUnavailable, match="not supported for learner"):
            EtcdRegistry(f"etcd://{learner}", b"", timeout=0.2).get("key")


def test_a_request_that_etcd_calls_invalid_is_not_made_again():
    with member_that_refuses(3, "etcdserver: request is too large") as member:
        with pytest.raises(NearhitError, match="too large") as error:
            EtcdRegistry(f"etcd://{member}", b"", timeout=600).get("key")
        assert not isinstance(error.value, RegistryUnavailable)
