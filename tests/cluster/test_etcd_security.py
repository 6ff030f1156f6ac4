import json
import os
import shutil
import subprocess
import urllib.request
from contextlib import suppress
from unittest import mock

import psutil
import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry import etcd_url
from nearhit.cluster.registry.etcd import EtcdRegistry
from nearhit.errors import NearhitError
from tests.cluster.certificates import certify
from tests.cluster.etcd import running_etcd
from tests.cluster.rig import eventually, up_names
from tests.recon.jobs import command, read, simulate, start_recon

SECRET = "s" * 32
PASSWORD = "hunter2@x/y,z"


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    """An etcd that demands a client certificate: its URL, a client's variables, and the keys."""
    if not shutil.which("openssl"):
        pytest.skip("openssl is not installed")
    keys = tmp_path_factory.mktemp("tls")
    for name, authority in [("ca", None), ("stranger", None), ("server", "ca"), ("client", "ca")]:
        certify(keys, name, authority)
    server = {"cert-file": keys / "server.crt", "key-file": keys / "server.key"}
    server |= {"trusted-ca-file": keys / "ca.crt", "client-cert-auth": "true"}
    files = {"CACERT": "ca.crt", "CERT": "client.crt", "KEY": "client.key"}
    client = {f"NEARHIT_ETCD_{name}": str(keys / file) for name, file in files.items()}
    with pytest.MonkeyPatch.context() as patch:
        for name, value in client.items():
            patch.setenv(name, value)
        with running_etcd(keys, 1, server) as etcd:
            patch.undo()
            yield etcd.url, client, keys


@pytest.fixture(scope="module")
def guarded(tmp_path_factory):
    """The address of an etcd that demands a password."""
    with running_etcd(tmp_path_factory.mktemp("login"), 1) as etcd:
        address = f"127.0.0.1:{etcd.ports[0]}"
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for path, body in [
            ("user/add", {"name": "root", "password": PASSWORD}),
            ("role/add", {"name": "root"}),
            ("user/grant", {"user": "root", "role": "root"}),
            ("enable", {}),
        ]:
            direct.open(f"http://{address}/v3/auth/{path}", json.dumps(body).encode()).close()
        yield address


@pytest.fixture(autouse=True)
def own_environment():
    with mock.patch.dict(os.environ, NEARHIT_SECRET=SECRET):
        yield


def reconstruct_on(url, folder, start):
    """Runs a job on one node, and returns what was printed and every process's command line."""
    line = command("node", "--cluster", url, "--data-dir", folder / "node", "--cores", 1)
    node = start(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    eventually(lambda: up_names(Cluster.open(url)))
    simulate(folder / "scan.h5", size=32)
    words = ("--iterations", 2, f"--cluster={url}", "--report", folder / "run.json")
    recon = start_recon(folder / "scan.h5", folder / "v.h5", *words)
    agent, lines, said = psutil.Process(node.pid), set(), None
    while said is None:  # the job's worker ends with the job
        for process in (agent, *agent.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                lines.add((process.name(), *process.cmdline()))
        with suppress(subprocess.TimeoutExpired):
            said = recon.communicate(timeout=0.02)[0]
    assert recon.returncode == 0, said
    assert read(folder / "v.h5").any()
    assert any(name == "nearhit-worker" and words for name, *words in lines)
    said += str(lines)
    for verb in (["status"], ["status", "--json"], ["down"]):
        said += subprocess.check_output(command("cluster", *verb, url), text=True)
    return said + node.communicate(timeout=60)[0]


def test_a_job_runs_on_an_etcd_that_demands_certificates(secured, tmp_path, start):
    url, client, _ = secured
    os.environ.update(client)
    assert f"1 of 1 node up in {url}" in reconstruct_on(url, tmp_path, start)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"CACERT": ""}, "not trusted.*NEARHIT_ETCD_CACERT"),
        ({"CACERT": "stranger.crt"}, "not trusted.*NEARHIT_ETCD_CACERT"),
        ({"CACERT": "absent"}, "NEARHIT_ETCD_CACERT=.*No such file"),
        ({"CERT": "", "KEY": ""}, "NEARHIT_ETCD_CERT and NEARHIT_ETCD_KEY"),
        ({"CERT": "stranger.crt", "KEY": "stranger.key"}, "NEARHIT_ETCD_CERT and"),
        ({"KEY": "stranger.key"}, "cannot use NEARHIT_ETCD_CERT=.*mismatch"),
        ({"CERT": ""}, "NEARHIT_ETCD_CERT is needed"),
    ],
)
def test_a_wrong_certificate_names_the_variable_to_mend(secured, changes, message):
    url, client, keys = secured
    os.environ.update(client)
    for name, file in changes.items():
        os.environ[f"NEARHIT_ETCD_{name}"] = file and str(keys / file)
    with pytest.raises(NearhitError, match=message):
        EtcdRegistry(url, b"", timeout=1).get("k")


def test_the_host_name_and_the_scheme_are_checked(secured, guarded):
    url, client, _ = secured
    os.environ.update(client)
    for wrong, message in [
        (url.replace("127.0.0.1", "localhost"), "not trusted.*mismatch"),
        (url.replace("etcds", "etcd"), "write etcds://"),
        (f"etcds://{guarded}", "write etcd://"),
    ]:
        with pytest.raises(NearhitError, match=message):
            EtcdRegistry(wrong, b"", timeout=0.5).get("k")


def test_a_password_is_used_and_shows_nowhere(guarded, tmp_path, start):
    said = reconstruct_on(f"etcd://root:{PASSWORD}@{guarded}/job", tmp_path, start)
    assert f"joined etcd://{guarded}/job" in said
    assert "hunter2" not in said
    assert not [p for p in tmp_path.rglob("*") if p.is_file() and b"hunter2" in p.read_bytes()]


def test_a_missing_or_wrong_password_is_refused_and_an_old_token_replaced(guarded):
    with pytest.raises(NearhitError, match="needs a login; set NEARHIT_ETCD_USER"):
        EtcdRegistry(f"etcd://{guarded}", b"").get("k")
    with pytest.raises(NearhitError, match="invalid user ID or password") as refusal:
        EtcdRegistry(f"etcd://root:hunter2@{guarded}", b"").get("k")
    assert "hunter2" not in str(refusal.value)
    os.environ["NEARHIT_ETCD_PASSWORD"] = PASSWORD
    registry = EtcdRegistry(f"etcd://root@{guarded}", b"")
    assert registry.swap("k", 0, b"")
    registry._login.token = "expired.1"
    assert registry.swap("k", 1, b"")


def test_a_login_is_harmless_where_etcd_wants_none(etcd):
    assert EtcdRegistry(etcd.url.replace("//", "//me:hunter2@"), b"").get("absent") is None


@pytest.mark.parametrize(
    ("url", "shown", "password"),
    [
        ("etcd://me:p%40ss@a:1,b:2/n", "etcd://a:1,b:2/n", "p@ss"),
        ("etcds://me:p@ss/,#?:@a:1", "etcds://a:1", "p@ss/,#?:"),
        ("etcd://me:pass@a:1,me:pass@b:2", "etcd://a:1,b:2", "pass"),
        ("etcd://me:12/34@a:1", "etcd://a:1", "12/34"),
        ("etcd://a:1/name@site", "etcd://a:1/name@site", None),
    ],
)
def test_the_login_is_taken_out_of_a_url(url, shown, password):
    parsed = etcd_url.parse(url)
    assert (parsed.text, parsed.login and parsed.login.password) == (shown, password)


@pytest.mark.parametrize("url", ["etcd://me:hunter2@a", "etcd:/me:hunter2@a:1", "x://:hunter2@a:1"])
def test_a_mistake_does_not_show_the_password(url):
    with pytest.raises(NearhitError, match="HOST:PORT") as refusal:
        Cluster.open(url)
    assert "hunter2" not in str(refusal.value)
    extra = subprocess.run(command("cluster", "status", "a", url), capture_output=True, text=True)
    assert "extra argument" in extra.stderr
    assert "hunter2" not in extra.stderr
