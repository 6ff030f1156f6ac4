"""Any command may delete an old job from the registry just after another has listed it."""

from types import SimpleNamespace

import msgspec
import pytest
from typer.testing import CliRunner

import nearhit
from nearhit.cli.main import app
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.jobs.queue import endings
from nearhit.recon.command.make_job import make_job
from nearhit.recon.command.same_request import Asked
from nearhit.recon.job.options import Options
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon.jobs import TILT, read

OTHER = "0123456789abcdef"


@pytest.fixture
def asked(scan, tmp_path):
    options = Options(lamino_angle=TILT, out=str(tmp_path / "v.h5"), slices=16)
    with open_scan(source := ScanSource(str(scan))) as opened:
        yield SimpleNamespace(
            scan=opened, options=options, spec=make_job(source, opened, options)[1]
        )


def half_forgotten(cluster, status):
    """As it looks to a command that read its record before the deletion."""
    (ledger := Ledger(cluster.registry, OTHER)).create(b"")
    ledger.set_status(None, status)
    cluster.registry.delete(f"spec/{OTHER}")


@pytest.mark.parametrize("status", ["failed", "done"])
def test_the_search_for_a_commands_job_passes_it_by(asked, tmp_path, status):
    half_forgotten(cluster := Cluster.open(tmp_path / "cluster", create=True), status)
    command = Asked(cluster, asked.scan, asked.options, asked.spec.identity)
    assert command.find(list_jobs(cluster.registry)) == command.job


def test_so_do_the_search_for_conflicts_and_the_list(scan, tmp_path):
    with local.private(tmp_path / "cluster", 1) as cluster:
        half_forgotten(cluster, "failed")
        options = {"slices": 16, "iterations": 2, "cluster": cluster.spec}
        run = nearhit.reconstruct(scan, lamino_angle=TILT, out=tmp_path / "v.h5", **options)
        listed = CliRunner().invoke(app, ["jobs", "list", cluster.spec], catch_exceptions=False)
    assert read(tmp_path / "v.h5").any()
    assert run.job in listed.stdout and OTHER not in listed.stdout


def test_two_commands_may_forget_the_same_job(asked, tmp_path, monkeypatch):
    cluster, discard = Cluster.open(tmp_path / "cluster", create=True), endings.discard
    for job in ("a" * 16, "b" * 16):
        (ledger := Ledger(cluster.registry, job)).create(msgspec.json.encode(asked.spec))
        ledger.mark_discarded()

    def after_the_other_command(cluster, job, run):
        Ledger(cluster.registry, job).delete()
        discard(cluster, job, run)

    monkeypatch.setattr(endings, "KEPT", 0)
    monkeypatch.setattr(endings, "discard", after_the_other_command)
    endings.forget_old_jobs(cluster)
    assert not list_jobs(cluster.registry)
