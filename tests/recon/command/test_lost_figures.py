"""The report of a job whose record a restored registry has lost."""

from msgspec.structs import replace

from nearhit.recon import driver
from nearhit.recon.job.run_report import RunReport, report_in


def test_a_report_that_has_lost_its_figures_does_not_replace_the_full_one(tmp_path):
    full = RunReport(job="j", volumes=["v.h5"], nodes=2, misfit=0.03, parameters={"iterations": 9})
    driver._write_report(path := tmp_path / "run.json", full)
    driver._write_report(path, lost := replace(full, nodes=0, misfit=None))
    assert report_in(path) == full
    driver._write_report(path, other := replace(lost, parameters={"iterations": 8}))
    assert report_in(path) == other
