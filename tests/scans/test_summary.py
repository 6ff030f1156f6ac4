"""`info` shows what `recon` would mend."""

import pytest

from nearhit.checks.screening import screen as screening
from nearhit.checks.summary import summarise
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import write_exchange
from tests.scans.screened import corrections_of, scan_with


@pytest.mark.parametrize("storage", [{}, {"chunks": (1, 24, 48), "compression": "gzip"}])
def test_the_summary_of_a_large_scan_has_the_corrections_of_its_job(tmp_path, monkeypatch, storage):
    monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    made = scan_with()
    made.frames[31:36, 4:10, 2:12] = made.darks[0, 4:10, 2:12]
    path = write_exchange(tmp_path / "s.h5", made, **storage)
    assert (corrections := corrections_of(path)).dropped("projection") == list(range(31, 36))
    with open_scan(ScanSource(str(path))) as scan:
        assert summarise(scan)["mended"] == corrections.describe()
