"""An earlier release's job may be wrong though its corrections are today's."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.changing_beam import SLICES, Plate
from nearhit.errors import NearhitError
from nearhit.recon.command.earlier_work import reviewed
from nearhit.recon.command.new_job import Laps, NewJob
from nearhit.recon.job.options import Options
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.recon.jobs import TILT, simulate
from tests.scans.making import Made, write_exchange
from tests.scans.screened import DEGREES, TRUTH


def resume(path, binning=0, fitted=False, change=lambda stored: stored, **options):
    options = Options(**{"lamino_angle": TILT, "out": f"{path}.v.h5", "slices": "all"} | options)
    with open_scan(ScanSource(str(path), binning=binning)) as scan:
        new = NewJob(scan, ScanStamp(scan), options, Laps(0))
        new.begin()
        stored = replace(new.outcome(), release="0.4.0", read_by="")
        if fitted:
            stored = replace(stored, survey=replace(stored.survey, grid=None, cut_at=()))
        unset = Mock(get=lambda: None)
        findings = Mock(settled=unset, beam=unset, misread=unset)
        return reviewed(change(stored), new, findings, checks=True).read_by


def test_binning_filled_the_empty_pixels_of_a_low_dose(tmp_path):
    def write(photons):
        lights = np.exp(-TRUTH), 1 + 0 * TRUTH, 0 * TRUTH[:4]
        parts = map(np.random.default_rng(0).poisson, (photons * light for light in lights))
        made = Made(*(part.astype("u2") for part in parts), DEGREES, TRUTH)
        return write_exchange(tmp_path / f"{photons}.h5", made)

    assert resume(write(5000), binning=1)
    with pytest.raises(NearhitError, match=r"corrected frames differ.*--restart"):
        resume(write(4), binning=1)


def test_a_tilted_backprojection_weighed_all_views_alike(tmp_path):
    for arc in 170, 360, 270:
        simulate(tmp_path / f"{arc}.h5", size=48, slices=8, angles=60, arc=arc)
    for arc in 170, 360:
        assert resume(tmp_path / f"{arc}.h5", reconstruction_type="fbp")
    with pytest.raises(NearhitError, match=r"some directions twice.*--restart"):
        resume(tmp_path / "270.h5", reconstruction_type="fbp")


def test_the_survey_missed_a_part_that_leaves_the_view(tmp_path):
    simulate(path := tmp_path / "s.h5", size=48, slices=8, angles=60, sample_width=1.6)
    assert resume(path)
    with pytest.raises(NearhitError, match=r"leaves the view.*--restart"):
        resume(path, fitted=True)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the nodes fit a beam")
def test_a_sagging_beam_stayed_in_a_wide_sample(tmp_path):
    """`test_changing_beam.py` shows that this sag, unfitted, costs over 20% of the contrast."""

    def unfitted(stored):
        source = replace(stored.source, corrections=None)
        return replace(stored, release="0.3.0", source=source)

    scan, _ = Plate(0, "stepped", False, "steady").scan()
    beam = 1 - 0.1 * np.sin(np.radians(scan.degrees) / 2) ** 4
    scan.data[:] = np.rint((scan.data - 100.0) * beam[:, None, None] + 100)
    scan.write(path := tmp_path / "s.h5")
    with pytest.raises(NearhitError, match="--restart"):
        resume(path, change=unfitted, lamino_angle=scan.tilt, slices=SLICES)
