"""Faulty scans through the whole command."""

import json

import numpy as np
import pytest

import nearhit
from nearhit import NearhitError
from tests.recon.jobs import TILT, distance, read, simulate, start_recon
from tests.recon.relayed import parts_of
from tests.scans.making import write_exchange

OPTIONS = {"lamino_angle": TILT, "rotation_axis": 32, "slices": 16, "iterations": 30}


@pytest.fixture
def clean(tmp_path):
    simulate(tmp_path / "clean.h5", angles=96)
    return tmp_path / "clean.h5"


def test_mends_are_listed_and_do_not_depend_on_the_nodes(tmp_path, clean):
    made = parts_of(clean)
    dark, beam = made.darks.mean(axis=0), np.linspace(1, 0.8, 96)[:, None, None]
    beam[40:43] = 0
    made.frames = np.rint(dark + (made.frames - dark) * beam).astype("u2")
    made.flats[10:] = np.rint(dark + (made.flats[10:] - dark) * 0.8)
    made.darks[0] = made.flats[0]
    scan = write_exchange(tmp_path / "faulty.h5", made)

    words = ("--rotation-axis", 32, "--iterations", 30, "--no-cache", "--nodes", 3)
    run = start_recon(scan, tmp_path / "three.h5", *words, "--report", tmp_path / "run.json")
    output = run.communicate(timeout=300)[0]
    assert run.returncode == 0, output
    for line in ("left out projections 40 to 42: no beam", "left out dark 0", "between flats"):
        assert output.count(line) == 1
    assert json.loads((tmp_path / "run.json").read_text())["left_out"] == [
        *({"kind": "projection", "index": index, "reason": "no beam"} for index in (40, 41, 42)),
        {"kind": "dark", "index": 0, "reason": "saw light"},
    ]

    for path, out in ((scan, "one.h5"), (clean, "right.h5")):
        nearhit.reconstruct(path, out=tmp_path / out, nodes=1, no_cache=True, **OPTIONS)
    assert distance(read(tmp_path / "three.h5"), read(tmp_path / "one.h5")) < 1e-4
    assert distance(read(tmp_path / "one.h5"), read(tmp_path / "right.h5")) < 0.03


def test_saturation_stops_unless_checks_are_off(tmp_path, clean):
    made = parts_of(clean)
    made.frames, made.flats = np.minimum(made.frames, 32767), np.minimum(made.flats, 32767)
    scan, out = write_exchange(tmp_path / "clipped.h5", made), tmp_path / "volume.h5"
    with pytest.raises(NearhitError, match="saturated"):
        nearhit.reconstruct(scan, out=out, nodes=1, **OPTIONS)
    nearhit.reconstruct(scan, out=out, nodes=1, no_checks=True, **OPTIONS)
    assert read(out).shape == (16, 64, 64)
