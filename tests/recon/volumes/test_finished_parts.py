"""What becomes of the parts that an `--out-on-nodes` job has finished."""

from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.cluster.handle import Cluster
from nearhit.jobs.records import JobRecords
from nearhit.recon.command import finding, found_shifts
from nearhit.recon.job import parts
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.source import ScanSource
from nearhit.state.disks.holdings import holdings

JOB = "0" * 16


def name_parts(data_dir, run, names, iterations=0):
    (here := parts.Parts(data_dir)).declare(run, 1)
    here.folder(JOB).mkdir(parents=True, exist_ok=True)
    with here.naming(run, 1, names, (4, 4), None, iterations):
        for name in names:
            (here.folder(JOB) / name).write_text(run)
    return here


def test_a_doubted_volumes_parts_replace_no_sound_ones(tmp_path):
    registry = Cluster.open(tmp_path / "cluster", create=True).registry
    name_parts(tmp_path, earlier := f"{JOB}.a", ["v_tv1.0_y00008.h5", "v_tv2.0_y00008.h5"])
    jobs = JobRecords(registry, JOB)
    jobs.ledger.create(b"{}", overwrites=[earlier])
    jobs.ledger.set_status(None, "done")
    names = ["v_tv1.0.doubtful_y00000.h5", "v_tv2.0_y00000.h5"]
    report = RunReport(doubts={f"another node:/volumes/{names[0]}": "why"})
    jobs.report(jobs.ledger.read(), RunReport).post(report)
    for _ in range(2):
        (here := parts.Parts(tmp_path)).sweep(registry, again=True)
        assert [part.name for part in here.folder(JOB).iterdir()] == ["v_tv1.0_y00008.h5"]


def test_the_nodes_know_how_many_iterations_their_parts_have(tmp_path):
    name_parts(tmp_path, run := f"{JOB}.a", ["v_y00000.h5"], iterations=342)
    assert parts.iterations_of({"a": holdings(Path(tmp_path), JOB)}, run, 1) == 342


@pytest.mark.parametrize("overwrite", [False, True])
def test_a_part_whose_node_has_gone_is_not_reported_as_written(overwrite):
    report = RunReport(volumes=["a:/v_y00000.h5", "retired:/v_y00032.h5"])
    disks = Mock(by_node={"a": Mock()}, locate=lambda part: part, missing_parts=lambda _: [])
    spec = Mock(gathered=(), volumes=[Mock(overwrite=overwrite, parameters={})])
    found = SimpleNamespace(record=Mock(), job=JOB, spec=spec, disks=disks, superseded=[])
    jobs = Mock(**{"report.return_value.peek.return_value": report})
    if overwrite:
        assert finding._report_of(found, jobs) is None
    else:
        with pytest.raises(NearhitError, match=r"retired:/v_y00032\.h5 doesn't answer"):
            finding._report_of(found, jobs)


@pytest.mark.parametrize("status", ["cancelled", "done"])
def test_an_earlier_part_stays_until_the_run_that_took_its_name_is_done(tmp_path, status):
    registry = Cluster.open(tmp_path / "cluster", create=True).registry
    name_parts(tmp_path, earlier := f"{JOB}.a", names := ["v_y00000.h5"])
    later = (ledger := JobRecords(registry, JOB).ledger).create(b"{}", overwrites=[earlier]).run
    (here := name_parts(tmp_path, later, names)).sweep(registry, again=True)
    ledger.set_status(None, status) if status == "done" else ledger.mark_discarded()
    here.sweep(registry, again=True)
    found = {part.name: part.read_text() for part in here.folder(JOB).iterdir()}
    assert found == {names[0]: later if status == "done" else earlier}


def test_two_jobs_with_one_name_keep_their_own_lists_of_shifts(tmp_path):
    options = Options(lamino_angle=20, out=str(tmp_path / "v.h5"), cluster="c", out_on_nodes=True)

    def write(job):
        file = found_shifts._file_of([f"a:/volumes/{job}/v_y00000.h5"], ScanSource("s"), options)
        return found_shifts._write(file, np.ones((2, 2))).name

    other = "1" * 16
    assert [*map(write, (JOB, other, JOB))] == [
        "v.shifts.txt", f"v.h5@{other}.shifts.txt", "v.shifts.txt"
    ]  # fmt: skip
