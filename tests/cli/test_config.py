"""Parameter files: `--config` and `--write-config`, from the command line and from Python."""

import os
import re
from pathlib import Path

import msgspec
import numpy as np
import pytest
import typer
from typer.testing import CliRunner

import nearhit
from nearhit import NearhitError
from nearhit.cli.main import app
from nearhit.recon import api
from nearhit.recon.job import config
from nearhit.recon.job.run_report import RunReport
from tests.recon.jobs import read, simulate

BASE = "scan = 'scan.h5'\nlamino-angle = 20\nout = 'v.h5'\n"


def invoke(line):
    return CliRunner().invoke(app, line, catch_exceptions=False)


@pytest.fixture(autouse=True)
def in_tmp_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def asked(monkeypatch):
    """Gives the scan and the options with which a command line, or else a call, would run."""
    runs = []
    monkeypatch.setattr(api, "run", lambda source, options, *_: runs.append((source, options)))

    def ask(line=None, **keywords):
        if line:
            assert (result := invoke(f"recon {line}")).exit_code == 0, result.output
        else:
            nearhit.reconstruct(**keywords)
        source, options = runs.pop()
        return source, api._anchored(options)

    return ask


def test_every_option_of_recon_is_a_key():
    options = typer.main.get_command(app).commands["recon"].params
    flags = {each.opts[0] for each in options if each.opts[0][0] == "-" and not each.hidden}
    keys = {f"--{config.key_of(name)}" for name in config._kinds()}
    keys -= {f"--{config.key_of(name)}" for name in config.MOSAIC_KINDS}
    assert flags - {"--config", "--write-config"} == keys - {
        "--scan",
        "--scans",
        "--out-dir",
        "--at-once",
    }


@pytest.mark.parametrize(
    "text, words",
    [
        ("slices = 8\nrotation-axis = 15.5", "--slices 8 --rotation-axis 15.5"),
        ("slices = 'all'\nrotation_axis = 'auto'", "--slices all --rotation-axis auto"),
        ("tv-weight = [0.5, 1]\nno-cache = true", "--tv-weight 0.5,1 --no-cache"),
        ("tv-weight = '0.5,1'\nalign = false", "--tv-weight 0.5,1"),
        ("tv-weight = 0\nrotation-axis-roll = 0", "--tv-weight 0 --rotation-axis-roll 0"),
        ("memory = '1.5G'\nwork-dir = 'w'", "--memory 1.5G --work-dir w"),
        ("data-path = 'a/b'\nangles-file = '~/é \"'", "--data-path a/b --angles-file '~/é \"'"),
    ],
)  # fmt: skip
def test_a_file_means_what_the_command_line_does_and_is_written_so(asked, text, words):
    Path("c.toml").write_text(BASE + text)
    expected = asked(f"scan.h5 --lamino-angle 20 --out v.h5 {words} --write-config w.toml")
    assert asked(config="c.toml", write_config="p.toml") == expected
    assert Path("p.toml").read_text() == Path("w.toml").read_text()
    assert asked("--config c.toml") == asked("--config w.toml") == expected
    assert asked(config=Path("w.toml")) == expected


def test_the_command_line_wins(asked):
    Path("c.toml").write_text(BASE + "iterations = 5\nno-cache = true\nalign = true\nnodes = 3")
    expected = asked("b.h5 --lamino-angle 0 --out v.h5 --nodes 3")
    words = "b.h5 --iterations 80 --cache --config c.toml --no-align --lamino-angle 0"
    keywords = {"iterations": 80, "no_cache": False, "align": False, "lamino_angle": 0}
    assert asked(words) == asked(scan="b.h5", config="c.toml", **keywords) == expected
    assert invoke("recon --config c.toml --cache --no-cache").exit_code == 2


def test_cache_off_and_no_cache_are_one_request_and_give_way_to_each_other(asked):
    Path("c.toml").write_text(BASE)
    Path("on.toml").write_text(BASE + 'cache = "on"')
    Path("exact.toml").write_text(BASE + "no-cache = true")
    exact, cached = asked("--config exact.toml"), asked("--config on.toml")
    assert len({repr(each) for each in (exact, cached, asked("--config c.toml"))}) == 3
    assert asked("--config c.toml --cache off") == asked(config="on.toml", cache="off") == exact
    assert asked("--config on.toml --no-cache") == asked(config="on.toml", no_cache=True) == exact
    assert (
        asked("--config exact.toml --cache on") == asked(config="exact.toml", cache="on") == cached
    )


@pytest.mark.parametrize(
    "text, words",
    [
        ("memory = '1G'", "--cluster c"),
        ("angles-file = 'a.txt'\nangles-column = 2", "--angle-step 1"),
        ("retrieve-phase-method = 'paganin'\nenergy = 20", "--retrieve-phase-method none"),
        ("retrieve-phase-method = 'paganin'\nenergy = 20", "--normalised attenuation"),
        (
            "tv-weight = [2, 3]\ninitial = 'a.h5'\nray-weights = 'counts'",
            "--reconstruction-type fbp",
        ),
        ("reconstruction-type = 'fbp'", "--tv-weight 2"),
        ("save-format = 'tiff'", "--out v.h5"),
        ("compress = true", "--out v.tiff"),
        ("dark-path = 'none'", "--dark-file-name d.h5"),
        ("dark-file-name = 'd.h5'", "--dark-path none"),
        ("cluster = 'c'\nout-on-nodes = true", "--memory 1G"),
        ("flat-file-name = 'f.h5'\nbright-ratio = 2", "--normalised transmission"),
        ("normalised = 'transmission'", "--flat-file-name f.h5"),
        ("angle-units = 'radians'", "--angle-step 1"),
        ("flat-path = 'a/b'", "--flat-file-name f.tif"),
        ("angles-file = 'a.txt'\nangle-units = 'radians'", "--angle-step 1"),
        ("angles-file = 'a.txt'\nangle-units = 'radians'\nskip-angles = 3", "--angles-path a/b"),
    ],
)
def test_it_also_wins_over_options_that_cannot_go_with_it(asked, text, words):
    Path("c.toml").write_text(BASE + text)
    expected = asked(f"scan.h5 --lamino-angle 20 --out v.h5 {words}")
    name, value = words[2:].replace("-", "_").split()
    keyword = {name: int(value) if value.isdigit() else value}
    assert asked(f"--config c.toml {words}") == asked(config="c.toml", **keyword) == expected


def test_options_of_trials_and_batches_are_passed_over(asked):
    Path("c.toml").write_text(BASE + "nsino = 0.2\nout-dir = 'volumes'")
    assert asked("--config c.toml") == asked(config="c.toml")


def test_a_file_from_windows_reads_like_a_clean_one(asked):
    Path("clean.toml").write_text(BASE)
    Path("c.toml").write_text(f"# 1 µm\n\n{BASE}", encoding="utf-8-sig", newline="\r\n")
    assert asked("--config c.toml") == asked("--config clean.toml")


def test_paths_start_at_the_files_folder_and_move_with_it(asked, tmp_path):
    os.mkdir("a")
    asked("a/scan.h5 --lamino-angle 20 --out v.h5 --write-config a/c.toml")
    os.renames("a", "b/c")
    source, options = asked("--config b/c/c.toml --report r.json")
    assert source.path == str(tmp_path / "b/c/scan.h5")
    assert (options.out, options.report) == (str(tmp_path / "v.h5"), str(tmp_path / "r.json"))


@pytest.mark.parametrize(
    "content, message",
    [
        (b"iteration = 5", "no option `iteration`; the nearest is `iterations`"),
        (b"TV = 5", "the nearest is `tv-weight`"),
        (b"corrections = 5", "no option `corrections`"),
        (b"[recon]\nslices = 5", "remove the line [recon]"),
        (b"iterations = 5.5", '`iterations` takes a whole number or "auto", not 5.5'),
        (b"iterations = true", '`iterations` takes a whole number or "auto", not true'),
        (b"no-cache = 'false'", '`no-cache` takes true or false, not "false"'),
        (b"slices = 'most'", '`slices` takes a whole number or "all", not "most"'),
        (b"tv-weight = ['a']", "takes a number or a list of numbers"),
        (b"memory = 'much'", "is not a size"),
        (b"report = ''", "`report` names no file"),
        (b"no_cache = true\nno-cache = false", "`no-cache` is given twice"),
        (b"flip = both", "line 4"),
        ("slices = 5".encode("utf-16"), "save it as UTF-8"),
        pytest.param(b"#" * (1 << 20), "over 1 MiB", id="large"),
    ],
)
def test_mistakes_are_named(content, message):
    Path("c.toml").write_bytes(BASE.encode() + content)
    for command in ("recon", "plan"):
        with pytest.raises(NearhitError, match=rf"c\.toml.*{re.escape(message)}"):
            invoke(f"{command} --config c.toml")
    with pytest.raises(NearhitError, match=re.escape(message)):
        nearhit.reconstruct(config="c.toml")


def test_what_is_missing_is_named():
    with pytest.raises(NearhitError, match="No such file"):
        invoke("recon --config c.toml")
    Path("c.toml").write_text("out = 'v.h5'")
    assert invoke("recon scan.h5 --config c.toml").exit_code == 2
    with pytest.raises(NearhitError, match="give scan and lamino_angle"):
        nearhit.reconstruct(config="c.toml")


def test_a_written_file_holds_no_password_and_deletes_nothing(asked):
    Path("c.toml").write_text(BASE + "overwrite = true\nrestart = true")
    asked(config="c.toml", cluster="etcd://me:secret@localhost:1", write_config="w.toml")
    _, options = asked("--config w.toml")
    assert "secret" not in Path("w.toml").read_text() and options.cluster == "etcd://localhost:1"
    assert not (options.overwrite or options.restart)
    with pytest.raises(NearhitError, match="never replaced"):
        asked("--config c.toml --write-config c.toml")
    with pytest.raises(NearhitError, match="is also the `out`"):
        asked("--config c.toml --write-config v.h5")


def test_plan_reads_the_file_of_recon():
    Path("c.toml").write_text(BASE + "slices = 9\ntv-weight = [1, 2]\nsample-fits = true")
    plan = "plan --shape 90 64 128 --json"
    expected = invoke(f"{plan} --lamino-angle 20 --slices 9 --tv-weights 2 --sample-fits")
    result = invoke(f"{plan} --config c.toml")
    assert result.stdout == expected.stdout and "doesn't use c.toml's out" in result.stderr


def test_the_written_file_repeats_the_job_and_its_volume():
    simulate(Path("scan.h5"), size=32)
    words = "--lamino-angle 20 --slices 8 --iterations 9 --tv-weight 0.7 --nodes 2 --report r.json"
    invoke(f"recon scan.h5 --out v.h5 {words} --write-config c.toml")
    first, volume = msgspec.json.decode(Path("r.json").read_bytes(), type=RunReport), read("v.h5")
    assert nearhit.reconstruct(config="c.toml", overwrite=True).job == first.job
    np.testing.assert_array_equal(read("v.h5"), volume)


def test_it_repeats_a_trial_too():
    simulate(Path("scan.h5"), size=32)
    words = "--lamino-angle 20 --reconstruction-type try --center-search-width 1"
    first = invoke(f"recon scan.h5 --out v.h5 {words} --write-config c.toml").stdout
    assert "5 slices" in first and invoke("recon --config c.toml").stdout == first


def test_a_refused_run_leaves_the_file_that_describes_the_volume():
    simulate(Path("scan.h5"), size=32)
    given = {"lamino_angle": 20, "slices": 8, "iterations": 2, "write_config": "c.toml"}
    nearhit.reconstruct_batch(["scan.h5"], out_dir="out", nodes=2, **given)
    written, given["iterations"] = Path("c.toml").read_text(), 3
    assert not nearhit.reconstruct_batch(["scan.h5"], out_dir="out", **given)[0].ok
    with pytest.raises(NearhitError, match="already exists"):
        nearhit.reconstruct("scan.h5", out="out/scan.h5", nodes=2, **given)
    simulate(Path("larger.h5"))
    with pytest.raises(NearhitError, match="--lamino-angle"):
        nearhit.reconstruct("larger.h5", out="v.h5", **given | {"lamino_angle": -20, "slices": 16})
    assert Path("c.toml").read_text() == written


IN_PLACE_OF_ARRAYS = {
    "angle_step": 2.0, "angles_file": "a.txt", "flat_file_name": "f.h5", "dark_path": "none",
    "dark_file_name": "d.h5", "normalised": "transmission", "data_path": "a/b", "skip_angles": 1,
}  # fmt: skip
ARRAYS = {"scan": np.ones((4, 2, 8)), "flats": np.ones((2, 8)), "darks": 0.1 * np.eye(2, 8)}
ARRAYS |= {"angles": np.arange(4.0), "lamino_angle": 20, "out": "v.h5"}


@pytest.mark.parametrize("name, value", [*IN_PLACE_OF_ARRAYS.items(), ("angle_units", "radians")])
def test_a_calls_arrays_win_over_the_file(asked, name, value):
    Path("c.toml").write_text(f"{name} = {value!r}")
    source, _ = asked(config="c.toml", **ARRAYS)
    assert getattr(source, name) is None


@pytest.mark.parametrize("name", IN_PLACE_OF_ARRAYS)
def test_a_keyword_that_would_replace_a_given_array_is_refused(asked, name):
    with pytest.raises(NearhitError, match=f"leave out {name}"):
        asked(**ARRAYS, **{name: IN_PLACE_OF_ARRAYS[name]})
