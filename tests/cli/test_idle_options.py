"""An option is honoured, refused or, if it asks for no other volume, noted. It is never ignored."""

import subprocess

import pytest

import nearhit
from nearhit.recon.job.modes import check_modes
from tests.recon.jobs import command, simulate

REFUSED = [
    ("recipe.json", {}, {"flip": "up-down"}),
    ("recipe.json", {}, {"bright_ratio": 0.5}),
    ("recipe.json", {}, {"angles_path": "/theta"}),
    ("scan.h5", {"normalised": "transmission"}, {"flat_file_name": "flats.h5"}),
    ("scan.h5", {"normalised": "attenuation"}, {"dark_path": "/dark"}),
    ("scan.h5", {"normalised": "transmission"}, {"bright_ratio": 0.5}),
    ("scan.tif", {}, {"data_path": "/data"}),
    (".", {}, {"image_key_path": "/key"}),
    (".", {"dark_file_name": "darks.h5"}, {"flat_path": "/flats"}),
    ("scan.h5", {"dark_file_name": "darks.tif"}, {"dark_path": "/darks"}),
    ("scan.h5", {}, {"angles_column": 2}),
    (".", {"angle_step": 1.0}, {"angles_column": 2}),
]


@pytest.mark.parametrize("scan, mode, option", REFUSED)
def test_programs_are_refused(tmp_path, scan, mode, option):
    flag = "leave out --" + next(iter(option)).replace("_", "-")
    options = {"lamino_angle": 20, "out": tmp_path / "v.h5"} | mode | option
    with pytest.raises(nearhit.NearhitError, match=flag):
        nearhit.reconstruct(scan, **options)
    with pytest.raises(nearhit.NearhitError, match=flag):
        nearhit.find_geometry(scan, "try", **options)


@pytest.mark.parametrize(
    "given",
    [
        {"path": ".", "flat_file_name": "flats.h5", "flat_path": "/flats", "angles_column": 2},
        {"path": "scan.h5", "angles_file": "a.txt", "angles_column": 2, "dark_path": "/darks"},
        {"path": "recipe.json", "flip": "none", "binning": 1, "iterations": 3},
        {"path": "scan.h5", "reconstruction_type": "fbp", "tv_weight": (1.0,), "no_cache": True},
        {"path": "scan.h5", "reconstruction_type": "fbp", "tv_weight": "0.00"},
    ],
)
def test_options_that_apply_pass(given):
    assert check_modes(given) == []


def test_the_command_line(tmp_path):
    simulate(tmp_path / "scan.h5", size=32)

    def recon(*words):
        line = command("recon", "scan.h5", "--lamino-angle", 20, "--out", "v.h5", *words)
        return subprocess.run(line, capture_output=True, text=True, timeout=240, cwd=tmp_path)

    refused = recon("--reconstruction-type", "fbp", "--tv-weight", 3)
    assert refused.returncode and "leave out --tv-weight" in refused.stderr
    trial = recon("--reconstruction-type", "try", "--center-search-width", 1, "--iterations", 5)
    assert trial.returncode == 0 and "note: --iterations has no effect" in trial.stderr
    assert "--center-search-width has no effect" not in trial.stderr
