"""Nothing that another user has made, or could have changed, is taken for one's own."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

import nearhit
from nearhit import NearhitError, ownership
from nearhit.cluster.data_folder import DataFolder, holds_disk
from nearhit.cluster.handle import SECRET_FILE_VARIABLE, SECRET_VARIABLE, Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.registry.folder import FolderRegistry
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.cluster.etcd import running_etcd
from tests.cluster.rig import NEARHIT, eventually
from tests.recon.jobs import TILT, simulate

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
OTHER = 54321


@pytest.fixture
def shared():
    """A folder that all users can reach and write."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        os.chmod(name, 0o1777)
        yield Path(name)


def give_away(*paths):
    for path in paths:
        os.chown(path, OTHER, OTHER, follow_symlinks=False)


def anothers_cluster(folder):
    Cluster.open(folder, create=True)
    give_away(folder, *folder.rglob("*"))


def anothers_secret(folder):
    Cluster.open(folder, create=True)
    give_away(folder / "secret")


def anothers_empty_folder(folder):
    folder.mkdir()
    give_away(folder)


def anothers_link(folder):
    (own := folder.with_name("own")).mkdir()
    folder.symlink_to(own)
    give_away(folder)


def open_folder(folder):
    folder.mkdir()
    folder.chmod(0o777)


def open_secret(folder):
    Cluster.open(folder, create=True)
    (folder / "secret").chmod(0o644)


PLANTS = [anothers_cluster, anothers_secret, anothers_empty_folder, anothers_link]
PLANTS += [open_folder, open_secret]
REFUSAL = "another user|all users"


@pytest.mark.parametrize("plant", PLANTS)
def test_no_node_starts_in_a_planted_folder(shared, plant):
    plant(folder := shared / "v.h5.work")
    simulate(shared / "scan.h5", size=16)
    with pytest.raises(NearhitError, match=REFUSAL):
        nearhit.reconstruct(shared / "scan.h5", lamino_angle=TILT, slices=4, out=shared / "v.h5")
    with pytest.raises(NearhitError, match=REFUSAL), local.private(folder, 1):
        pass
    with pytest.raises(NearhitError, match=REFUSAL):
        local.up(folder, 1)
    assert not [*shared.rglob("nodes")]


@pytest.mark.parametrize("plant", [anothers_empty_folder, anothers_link, open_folder])
def test_a_planted_data_folder_is_refused(shared, plant):
    plant(shared / "data")
    with pytest.raises(NearhitError, match=REFUSAL):
        DataFolder(shared / "data", "cluster")
    line = [*NEARHIT, "node", "--cluster", shared / "cluster", "--data-dir", shared / "data"]
    ended = subprocess.run(line, capture_output=True, text=True, timeout=60)
    assert ended.returncode == 1 and str(shared / "data") in ended.stderr


def test_a_disk_without_permissions_takes_outputs_but_no_secret(shared, monkeypatch):
    open_folder(folder := shared / "stage")
    with pytest.raises(NearhitError, match="chmod"):
        ownership.check_folder(folder, "move", is_for_outputs=True)
    monkeypatch.setattr(ownership, "_new_file_in", os.stat)
    ownership.check_folder(folder, "move", is_for_outputs=True)
    with pytest.raises(NearhitError, match="stage; move"):
        ownership.check_folder(folder, "move")


def test_a_cluster_that_a_group_shares_opens_and_takes_nodes_that_name_its_secret(
    shared, monkeypatch
):
    anothers_cluster(folder := shared / "cluster")
    folder.chmod(0o2770)
    (folder / "secret").chmod(0o640)
    secret = Cluster.open(folder).secret
    with pytest.raises(NearhitError, match="--secret-file"):
        Cluster.open(folder, to_serve=True)
    monkeypatch.setenv(SECRET_FILE_VARIABLE, str(folder / "secret"))
    assert Cluster.open(folder, create=True).secret == secret


def test_own_folders_pass_under_any_umask_and_behind_a_closed_folder(shared, tmp_path):
    before = os.umask(0)
    try:
        secret = Cluster.open(shared / "cluster", create=True).secret
        DataFolder(shared / "data", "cluster").close()
    finally:
        os.umask(before)
    assert Cluster.open(shared / "cluster", to_serve=True).secret == secret
    tmp_path.chmod(0o700)
    open_folder(tmp_path / "cluster")
    Cluster.open(tmp_path / "cluster", create=True)
    (tmp_path / "cluster/secret").chmod(0o644)
    assert Cluster.open(tmp_path / "cluster", to_serve=True).folder


@pytest.mark.parametrize("is_shared", [True, False])
def test_no_umask_shuts_a_group_out_of_its_registry(tmp_path, is_shared):
    (folder := tmp_path / "registry").mkdir()
    folder.chmod(0o2770 if is_shared else 0o750)
    before = os.umask(0o077)
    try:
        registry = FolderRegistry(folder)
        registry.swap("key", 0, b"a"), registry.post("key", b"b"), registry.publish({"row": b"c"})
    finally:
        os.umask(before)
    rights = {(path.is_dir(), path.stat().st_mode & 0o077) for path in folder.rglob("*")}
    assert rights == {(True, 0o070 * is_shared), (False, 0o040 * is_shared)}


def test_a_scan_in_a_closed_folder_is_an_error_that_makes_a_node_ask_the_command(tmp_path):
    simulate(path := tmp_path / "scan.h5", size=16)
    open_scan(source := ScanSource(str(path))).close()
    tmp_path.chmod(0o700)
    if not (child := os.fork()):
        try:
            os.setuid(OTHER)
            open_scan(source)
        except NearhitError as error:
            os._exit("Permission denied" not in str(error))
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0


def test_a_data_folder_gives_no_quick_test_of_a_short_secret(tmp_path, monkeypatch):
    monkeypatch.setenv(SECRET_VARIABLE, "a secret of few words")
    with running_etcd(tmp_path, 1) as etcd:
        cluster, data = Cluster.open(etcd.url), tmp_path / "data"
        (earlier := DataFolder(data, cluster.identity)).close()  # as releases up to 0.6.0 did
        node = subprocess.Popen([*NEARHIT, "node", "--cluster", etcd.url, "--data-dir", data])
        try:
            eventually(cluster.members)
        finally:
            node.kill()
            node.wait()
    assert cluster.identity not in (data / "disk.json").read_text()
    assert holds_disk(data, earlier.disk)
