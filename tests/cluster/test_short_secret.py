"""Nothing in etcd lets its readers test a guess at a short secret without stretching it."""

import hmac
import subprocess
from base64 import b64decode

import pytest

from nearhit.cluster.handle import SECRET_VARIABLE, Cluster
from nearhit.cluster.registry import base
from nearhit.cluster.registry.etcd import _found, _span
from tests.cluster.etcd import running_etcd
from tests.recon.jobs import command, wait_for

SECRET = b"sixteen letters!"


@pytest.fixture
def etcd_url(tmp_path):
    with running_etcd(tmp_path) as etcd:
        yield etcd.url


def giving_it_away(cluster):
    answer, _ = cluster.registry._transact(success=[{"request_range": _span("/nearhit/")}])
    for found in _found(answer):
        key, value = b64decode(found["key"]).split(b"/", 4)[-1], b64decode(found["value"])
        quick = hmac.digest(SECRET, b"registry\0" + key + b"\0" + value[:-32], "sha256")
        if value.endswith(quick) or cluster.identity.encode() in value:
            yield key


def test_a_node_seals_old_records_again_and_keeps_its_data(etcd_url, tmp_path, monkeypatch):
    monkeypatch.setenv(SECRET_VARIABLE, SECRET.decode())
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    cluster = Cluster.open(etcd_url)
    (old := tmp_path / "nearhit" / cluster.identity / "a").mkdir(parents=True)
    (old / "part.h5").write_text("kept")
    with monkeypatch.context() as patch:  # as 0.4.0 wrote
        patch.setattr(base, "stretched", lambda secret: secret, raising=False)
        cluster.registry.swap("record", 0, b"value")
        cluster.registry.post("part", bytes(old / "part.h5"))
    assert sorted(giving_it_away(cluster)) == [b"part", b"record"]
    with subprocess.Popen(command("node", "--cluster", etcd_url, "--name", "a")) as node:
        try:
            wait_for(cluster.members, "the node")
            assert not list(giving_it_away(cluster))
        finally:
            node.kill()
    assert cluster.registry.get("record").value == b"value"
    assert (old / "part.h5").samefile(cluster.registry.peek("part").decode())
    assert old.samefile(cluster.members()[0].data_dir)
