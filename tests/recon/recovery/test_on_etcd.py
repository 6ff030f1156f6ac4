"""A job whose specification and report are each past etcd's limit of 1.5 MiB for a request."""

import subprocess

import msgspec

import nearhit
from nearhit.cluster.handle import SECRET_VARIABLE, Cluster
from nearhit.jobs.records import JobRecords
from nearhit.recon.job.run_report import RunReport
from nearhit.state.ledger import Ledger
from tests.cluster.etcd import running_etcd
from tests.recon.jobs import command, read, wait_for


def test_records_may_grow_with_angles_iterations_and_planes(tmp_path, monkeypatch):
    monkeypatch.setenv(SECRET_VARIABLE, "s" * 32)
    scan, out = tmp_path / "scan.json", tmp_path / "v.h5"
    scan.write_text('{"size": 16, "angles": 90000, "slices": 2, "height": 2, "tilt": 0}')
    with running_etcd(tmp_path) as etcd:
        cluster = Cluster.open(etcd.url)
        line = command("node", "--cluster", etcd.url, "--data-dir", tmp_path / "data")
        with subprocess.Popen(line) as node:
            try:
                wait_for(cluster.members, "the node")
                options = {
                    "lamino_angle": 0,
                    "rotation_axis": 8,
                    "iterations": 2,
                    "no_checks": True,
                }
                job = nearhit.reconstruct(scan, out=out, cluster=etcd.url, **options).job
            finally:
                node.terminate()
        assert len(Ledger(cluster.registry, job).spec()) > 3 << 19
        assert read(out).max() > 0

        record = Ledger(cluster.registry, job).read()
        long = RunReport(hits=[f"{number:0500b}" for number in range(10_000)])
        assert len(msgspec.json.encode(long)) > 3 << 19
        JobRecords(cluster.registry, job).report(record, RunReport).post(long)
        assert (
            JobRecords(Cluster.open(etcd.url).registry, job).report(record, RunReport).peek()
            == long
        )
