"""No volume's list of shifts is replaced by that of another volume."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.survey import Survey
from nearhit.recon.command import found_shifts
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.read.shift_text import read_shifts, shifts_text
from nearhit.scans.source import ScanSource
from nearhit.trials.folder import folder_beside
from nearhit.trials.options import TrialOptions


@pytest.fixture(autouse=True)
def in_tmp_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def finish(shift, out, doubtful=None, given=None, **more):
    options = Options(lamino_angle=20, out=out, align=True, **more)
    volumes = [doubtful] if doubtful else [*map(str, options.outputs)]
    for volume in volumes:
        Path(volume).touch()
    spec = SimpleNamespace(
        source=ScanSource("scan.h5", shifts_file=given),
        flips=(False, False),
        survey=Survey(None, 0.0, 0.0),
        problem=SimpleNamespace(geometry=make_geometry([0], 0, 1, 2)),
    )
    found_shifts.deliver(RunReport(volumes=volumes, shifts=[(shift, 0.5)] * 3), spec, options)


def lists():
    found = Path().glob("*.shifts.txt")
    return {path.name.removesuffix(".shifts.txt"): read_shifts(path)[0, 0] for path in found}


@pytest.mark.parametrize("given", ["v.shifts.txt", "link.txt"])
def test_the_list_that_a_run_was_given_stays(given):
    finish(1, "v.h5")
    Path("link.txt").symlink_to("v.shifts.txt")
    finish(2, "v.h5", given=given)
    assert lists() == {"v": 1, "v.h5": 2}


def test_only_a_formats_suffix_is_dropped_from_a_name():
    finish(1, "cell_3.2V")
    finish(2, "cell_3.7V")
    assert lists() == {"cell_3.2V": 1, "cell_3.7V": 2}
    trial = TrialOptions(lamino_angle=20, reconstruction_type="try")
    assert folder_beside("cell_3.2V", trial) != folder_beside("cell_3.7V", trial)


@pytest.mark.parametrize(
    "second, name",
    [
        ({"out": "v.zarr"}, "v.zarr"),
        ({"out": "v.h5", "tv_weight": (1.0, 2.0)}, "v_tv1.0.h5"),
        ({"out": "v.h5", "doubtful": "v.doubtful.h5"}, "v.doubtful.h5"),
    ],
)
@pytest.mark.parametrize("is_old", [False, True])
def test_a_volume_that_stays_keeps_its_list(second, name, is_old):
    finish(1, "v.h5")
    if is_old:
        Path("v.shifts.txt").write_text(shifts_text(np.ones((3, 2))))
    finish(2, **second)
    assert lists() == {"v": 1, name: 2}
    finish(3, **second)
    assert lists() == {"v": 1, name: 3}


def test_a_volume_that_is_replaced_gets_its_list_replaced():
    for shift, out in enumerate(["v.h5", "v.zarr", "v.h5"]):
        finish(shift, out)
    assert lists() == {"v": 2, "v.zarr": 1}


def test_a_sound_volume_takes_the_plain_name_from_a_doubtful_one():
    finish(1, "v.h5", doubtful="v.doubtful.h5")
    finish(2, "v.h5")
    assert lists() == {"v": 2, "v.doubtful.h5": 1}


def test_the_list_of_a_deleted_volume_is_replaced():
    finish(1, out := 'x, "y"\n1 2.h5')
    Path(out).unlink()
    finish(2, out.replace("h5", "zarr"))
    assert lists() == {out.removesuffix(".h5"): 2}


def test_sweeps_that_share_a_weight_each_keep_a_list():
    for weight in (2.0, 3.0, 4.0):
        finish(weight, "v.h5", tv_weight=(1.0, weight))
    assert sorted(lists().values()) == [2, 3, 4]
