"""`--iterations auto` and `--tv-weight auto`, through every way in."""

import re
import shutil
import subprocess

import numpy as np
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster.handle import Cluster
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.recon.job.options import parse_iterations, parse_weights
from nearhit.recon.start import held_out
from nearhit.scans.volumes.reading import open_volume
from tests.recon.jobs import TILT, command, distance, reached, read, start_recon, wait_for

OPTIONS = {"lamino_angle": TILT, "slices": 16, "no_cache": True}
AUTO = {"iterations": "auto", "tv_weight": "auto"}


def said_weight(text):
    return float(re.search(r"chose --tv-weight ([\d.]+),", text)[1])


def test_a_job_resumes_with_its_weight_and_says_what_it_chose(scan, tmp_path, gate, monkeypatch):
    out = tmp_path / "v.h5"
    with gate.shut(24):
        words = "--no-cache", "--nodes", 2, "--iterations", "auto", "--tv-weight", "auto"
        process = start_recon(scan, out, *words, "--write-config", tmp_path / "v.toml")
        wait_for((tmp_path / "v.h5.work/secret").exists, "the work folder")
        reached(Cluster.open(tmp_path / "v.h5.work"), 23)
        process.terminate()
        weight = said_weight(process.communicate()[0])
    monkeypatch.setattr("nearhit.recon.command.chosen_weight.choose_weight", None)
    report = nearhit.reconstruct(config=tmp_path / "v.toml", nodes=1)
    assert report.resumed_from and 32 < report.iterations == len(report.change) < 80
    with open_volume(out) as volume:
        told = {name: volume.parameters[name] for name in AUTO}
    assert told == {"iterations": report.iterations, "tv_weight": weight}
    nearhit.reconstruct(scan, out=tmp_path / "told.h5", nodes=1, **OPTIONS | told)
    assert distance(read(out), read(tmp_path / "told.h5")) < 1e-5


def test_a_batch_chooses_for_each_scan_and_knows_that_it_is_done(scan, tmp_path):
    words = "--lamino-angle", TILT, "--slices", 16, "--iterations", "auto", "--tv-weight", "auto"
    line = command(
        "batch", shutil.copy(scan, tmp_path / "a.h5"), "--out-dir", tmp_path / "o", *words
    )
    subprocess.check_output(line)
    [out] = (tmp_path / "o").glob("*.h5")
    with open_volume(out) as volume:
        assert volume.parameters["tv_weight"] != 1 and volume.parameters["iterations"] < 80
    written = out.stat().st_mtime_ns
    subprocess.check_output(line)
    assert out.stat().st_mtime_ns == written


@pytest.mark.parametrize("phantom", ["chip", "solder"])
def test_a_noisy_scan_comes_out_better_than_by_default(phantom):
    simulator = Simulator(Simulation(phantom=phantom, size=128, slices=16, dose=500, seed=11))
    frames, truth = simulator.attenuation(), simulator.truth()
    geometry = nearhit.Geometry(simulator.degrees, 20, frames.shape[1:], 16)
    default, auto = (nearhit.solve(frames, geometry, **given) - truth for given in ({}, AUTO))
    default, auto = (np.linalg.norm(each.std(axis=(1, 2))) for each in (default, auto))
    assert auto < 0.92 * default, "without each slice's mean, which no view measures"


def test_an_empty_scan_gives_an_empty_volume():
    geometry = nearhit.Geometry(np.arange(0, 360, 15), 20, (20, 32), 8)
    assert not nearhit.solve(np.zeros(geometry.frames_shape), geometry, **AUTO).any()


def test_mistakes_are_named(scan, tmp_path):
    with pytest.raises(NearhitError, match="a whole number or `auto`, not 'soon'"):
        parse_iterations("soon")
    with pytest.raises(NearhitError, match="or `auto`, not '1,auto'"):
        parse_weights("1,auto")
    with pytest.raises(NearhitError, match="`auto` alone"):
        nearhit.reconstruct(scan, out=tmp_path / "v.h5", tv_weight=[1, "auto"], **OPTIONS)
    geometry = nearhit.Geometry(np.arange(0, 360, 45), 20, (20, 32), 8)
    with pytest.raises(NearhitError, match="at least 12 views"):
        nearhit.solve(np.zeros(geometry.frames_shape), geometry, **AUTO)


def test_a_sweep_shows_each_misfit_beside_the_same_detail(scan, tmp_path):
    options = OPTIONS | {"iterations": "auto", "report": tmp_path / "r.json", "no_checks": True}
    report = nearhit.reconstruct(scan, out=tmp_path / "v.h5", tv_weight=[0.5, 8], **options)
    (weak, closer), (strong, further) = report.misfits
    assert (weak, strong) == (0.5, 8) and closer == report.misfit < further
    subprocess.check_output(command("report", tmp_path / "r.json"))
    part = (tmp_path / "r.html").read_text().split("<h2>TV weights")[1].split("</section>")[0]
    assert re.findall(r"<figcaption>misfit (.*?)<", part) == [f"{closer:.4g}", f"{further:.4g}"]
    assert len(set(re.findall(r'src="(.*?)"', part))) == 2


def test_an_offset_scan_is_not_ended_before_it_is_as_good_as_by_default():
    simulator = Simulator(Simulation(size=96, slices=12, axis=29, sample_width=1.2, seed=5))
    frames, truth = simulator.attenuation(), simulator.truth()
    geometry = nearhit.Geometry(simulator.degrees, 20, frames.shape[1:], 12, 29)
    errors = []
    for iterations in 80, "auto":
        volume = nearhit.solve(frames, geometry, iterations)
        inner = slice((len(volume[0]) - 96) // 2, (len(volume[0]) + 96) // 2)
        errors.append(np.linalg.norm((volume[:, inner, inner] - truth).std(axis=(1, 2))))
    assert errors[1] < 1.05 * errors[0]


def test_of_weights_that_predict_alike_a_weak_one_is_chosen(monkeypatch):
    """These are the misfits of a plain plate with few inclusions. 2 is best, and 6 far worse."""
    misfits = [1.1292, 1.064, 1.0157, 1.0025, 1.0]
    monkeypatch.setattr(held_out, "_held_out_misfits", lambda *_: misfits)
    geometry = make_geometry(np.arange(160) * np.pi / 80, 25, 80, 128, slices=16)
    assert 2 < held_out.choose_weight(lambda _: np.zeros((80, 128)), geometry, True) < 3
