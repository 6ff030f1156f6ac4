"""No output replaces a file of another kind, with or without --overwrite."""

import os
from typing import get_args

import h5py
import msgspec
import numpy as np
import pytest
import tifffile
import zarr
from matplotlib.figure import Figure
from PIL import Image
from typer.testing import CliRunner

from nearhit import NearhitError, outputs
from nearhit.cli.html.page import render
from nearhit.cli.main import app
from nearhit.lamino.simulation.scan_file import write_truth
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.volumes import formats, staging, writing
from nearhit.trials.folder import Trials
from tests.recon.jobs import simulate


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    """One of each kind under that kind's name, and the user's own."""
    at = tmp_path_factory.mktemp("kinds")
    write_truth(simulate(at / "simulated scan", size=32), at / "true volume")
    (at / "report").write_bytes(msgspec.json.encode(RunReport(job="j")))
    (at / "report page").write_text(render(RunReport(job="j"), at))
    Figure().savefig(at / "picture", format="png", metadata=outputs.PICTURE_MARK)
    Figure().savefig(at / "plot", format="png")
    (at / "trial record").write_bytes(msgspec.json.encode(Trials("a", 1, None, "", 0, [], {})))
    for name in ("trial slice", "slice from Fiji"):
        labels = {"Labels": ["trial slice"]}
        tifffile.imwrite(at / name, np.zeros((4, 4), "f4"), imagej=True, metadata=labels)
    with h5py.File(at / "another program's volume", "w") as file:
        file["implements"], file["exchange/data"] = "exchange", np.zeros((2, 4, 4), "f4")
    formats.create_empty(writing.VolumeSpec("v", "h5", (2, 4, 4)), at / "h5 volume")
    formats.create_empty(writing.VolumeSpec("v", "tiff", (2, 4, 4)), at / "folder")
    (at / "folder/parameters.json").rename(at / "volume description")
    with h5py.File(at / "raw scan", "w") as file, h5py.File(at / "simulated scan") as made:
        made.copy("exchange", file)
    Image.new("L", (4, 4)).save(at / "photograph", "png")
    tifffile.imwrite(at / "frame", np.zeros((4, 4), "u2"))
    (at / "parameter file").write_text(outputs.CONFIG_MARK)
    (at / "own parameters").write_text("slices = 8")
    (at / "recipe").write_text('{"size": 64}')
    (at / "page").write_text("<!doctype html>\n<title>Beamtime</title>")
    (at / "link").symlink_to("raw scan")
    return at


@pytest.mark.parametrize("kind", get_args(outputs.Kind))
def test_only_an_earlier_output_of_the_same_kind_is_replaced(files, kind):
    for path in files.iterdir():
        if path.name == kind:
            outputs.check(path, kind, "--out")
        else:
            with pytest.raises(NearhitError, match="choose another --out"):
                outputs.write(path, b"lost", kind, "--out")


def test_an_empty_file_and_a_pipe_lose_nothing(tmp_path):
    (tmp_path / "empty").touch()
    outputs.write(tmp_path / "empty", b"{}", "report", "--report")
    assert (tmp_path / "empty").read_bytes() == b"{}"
    reading, writing = os.pipe()
    outputs.write(tmp_path / f"/dev/fd/{writing}", b"{}", "report", "--report")
    assert os.read(reading, 9) == b"{}"


def test_another_programs_folder_is_no_volume(tmp_path):
    zarr.open_group(tmp_path / "zarr", zarr_format=2).create_array("0", shape=(2,), dtype="u2")
    (tmp_path / "tiff").mkdir()
    (tmp_path / "tiff/parameters.json").write_text('{"program": "another"}')
    (tmp_path / "tiff/recon_00000.tiff").write_text("precious")
    for name in ("zarr", "tiff"):
        spec = writing.VolumeSpec(str(tmp_path / name), name, (2, 4, 4), overwrite=True)
        with pytest.raises(NearhitError, match="something other"):
            staging.check(spec)


RECON = "recon scan.h5 --lamino-angle 20 --slices 8 --nodes 1 --overwrite"


@pytest.mark.parametrize(
    "line, name",
    [
        (f"{RECON} --out v.h5 --report other.h5", "other.h5"),
        (f"{RECON} --out other.h5", "other.h5"),
        (f"{RECON} --out other --save-format tiff", "other"),
        (f"{RECON} --out v.h5 --tv-weight 1,2", "v_tv2.0.h5"),
        ("jobs preview cluster job --out other.png", "other.png"),
        ("simulate other.h5 --overwrite", "other.h5"),
        ("simulate s.h5 --truth other.h5 --overwrite", "other.h5"),
        ("demo --folder .", "demo-scan.h5"),
        ("demo --folder .", "demo-cached.json"),
    ],
)
def test_no_command_replaces_a_raw_scan(files, tmp_path, monkeypatch, line, name):
    monkeypatch.chdir(tmp_path)
    os.link(files / "simulated scan", "scan.h5")
    (tmp_path / name).write_bytes(raw := (files / "raw scan").read_bytes())
    error = CliRunner().invoke(app, line.split()).exception
    assert isinstance(error, NearhitError) and "never replaced" in str(error)
    assert (tmp_path / name).read_bytes() == raw
