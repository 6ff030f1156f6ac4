"""Logins and certificates over the life of a node: used together, renewed, and outlived."""

import json
import os
import shutil
import signal
import threading
from unittest import mock

import pytest

from nearhit.cluster.registry import etcd as etcd_module
from nearhit.cluster.registry import etcd_tls
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.registry.etcd import EtcdRegistry
from nearhit.cluster.registry.etcd_login import Login
from tests.cluster.certificates import certify
from tests.cluster.etcd import running_etcd
from tests.recon.killed_commands import restart


def administer(registry, *calls):
    for path, body in calls:
        _, connection = registry._connection()
        sent = json.dumps(body).encode()
        assert etcd_module._post(connection, f"auth/{path}", sent, registry._login.token)[0] == 200
        connection.close()


@pytest.fixture
def guarded(tmp_path):
    """An etcd that demands both a certificate and a login, and its URL with that login."""
    if not shutil.which("openssl"):
        pytest.skip("openssl is not installed")
    for name, authority in [("ca", None), ("stranger", None), ("client", "ca")]:
        certify(tmp_path, name, authority)
    certify(tmp_path, "server", "ca", field="CN")
    server = {"cert-file": tmp_path / "server.crt", "key-file": tmp_path / "server.key"}
    server |= {"trusted-ca-file": tmp_path / "ca.crt", "client-cert-auth": "true"}
    files = {"CACERT": "ca.crt", "CERT": "client.crt", "KEY": "client.key"}
    client = {f"NEARHIT_ETCD_{name}": str(tmp_path / file) for name, file in files.items()}
    with mock.patch.dict(os.environ, client), running_etcd(tmp_path, 1, server) as etcd:
        administer(
            EtcdRegistry(etcd.url, b""),
            ("user/add", {"name": "root", "password": "first"}),
            ("role/add", {"name": "root"}),
            ("user/grant", {"user": "root", "role": "root"}),
            ("enable", {}),
        )
        yield etcd, etcd.url.replace("//", "//root:first@")


def test_a_certificate_and_a_login_work_together_and_outlast_a_restore(guarded, tmp_path):
    etcd, url = guarded
    data, backup = tmp_path / "m0", tmp_path / "backup"
    restart(etcd, lambda: shutil.copytree(data, backup))
    writer, node = (EtcdRegistry(url, b"", 60) for _ in range(2))
    for _ in range(50):  # a token names how many writes came before it
        writer.post("k", b"lost")
    assert node.peek("k") == b"lost"
    restart(etcd, lambda: (shutil.rmtree(data), backup.rename(data)))
    EtcdRegistry(url, b"", 60).get("ready")
    assert node.peek("k") is None


def test_a_refusal_is_only_a_delay_once_etcd_has_served(guarded, tmp_path):
    _, url = guarded
    node = EtcdRegistry(url, b"", 60)
    node.post("k", b"v")

    def install(name):
        for kind in ("crt", "key"):
            shutil.copy(tmp_path / f"{name}.{kind}", tmp_path / f"client.{kind}")

    install("stranger")  # as good as one that has expired
    node._tls, node._timeout = etcd_tls.context(), 1
    node._idle.pop()[1].close()
    with pytest.raises(RegistryUnavailable):
        node.peek("k")
    certify(tmp_path, "renewed", "ca")
    install("renewed")
    node._timeout = 60
    assert node.peek("k") == b"v"
    administer(node, ("user/changepw", {"name": "root", "password": "second"}))
    node._timeout = 1
    with pytest.raises(RegistryUnavailable):
        node.peek("k")


def test_a_node_goes_on_once_etcd_wants_no_more_logins(guarded):
    node = EtcdRegistry(guarded[1], b"", 10)
    node.post("k", b"v")
    administer(node, ("disable", {}))
    assert node.peek("k") == b"v"


def test_a_stall_costs_no_login(guarded):
    etcd, url = guarded
    node = EtcdRegistry(url, b"", 60)
    node.post("k", b"v")
    token, node._timeout = node._login.token, 0.3
    etcd.processes[0].send_signal(signal.SIGSTOP)
    os.waitpid(etcd.processes[0].pid, os.WUNTRACED)
    for _ in range(2):
        with pytest.raises(RegistryUnavailable):
            node.peek("k")
    etcd.processes[0].send_signal(signal.SIGCONT)
    node._timeout = 60
    assert node.peek("k") == b"v" and node._login.token == token


def test_a_slow_login_is_waited_for_and_not_made_again():
    asked, answered = [], threading.Event()

    def log_in(member, _):
        asked.append(member)
        answered.wait(60)
        return "token"

    login = Login(log_in)
    for _ in range(3):
        with pytest.raises(TimeoutError):
            login.renew("", 0, 0.01)
    answered.set()
    login.renew("", 0, 60)
    assert login.token == "token" and asked == [0]
