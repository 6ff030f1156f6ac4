"""An earlier release's job goes on only by its command, and is doubted if it may be wrong.

The archive holds scans, and for each of `CASES` a standing cluster that was stopped after its job
had saved iteration 100. Commit a86eac3 made `guessed`, and 0.2.0 the others. Never remake it with
a later version.
"""

import json
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

import nearhit
from nearhit.cli.cluster import _name_held_jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.recon.command import new_job
from nearhit.recon.command.make_job import make_job
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon.jobs import distance, read, wait_for
from tests.recon.upgrade.archives import run, unpacked

ARCHIVE = Path(__file__).with_name("begun-by-earlier-releases.tar.xz")
FOLDER = Path("/tmp/nearhit-spoilt")
CASES = {
    "plate": "plate.h5 --lamino-angle 8 --slices 6 --rotation-axis 16",
    "speck": "speck.h5 --lamino-angle 20 --slices 8 --rotation-axis 24",
    "step": "step.h5 --lamino-angle 20 --slices 8 --rotation-axis 16",
    "body": "body.h5 --lamino-angle 20 --rotation-axis 16",
    "bead": "bead.h5 --lamino-angle 20 --slices 8 --rotation-axis 20",
    "guessed": "plate.h5 --lamino-angle 8 --rotation-axis 16",
}


def recon(case):
    return f"recon {CASES[case]} --iterations 400 --no-cache"


def again(case):
    line = f"{recon(case)} --cluster {case} --out {case}-out.h5 --report run.json"
    return line.replace("--no-cache", "") if case == "bead" else line


def fresh(case, **options):
    """Today's exact solve, but without the levels, which only a new job's volume gets."""
    scan, *words = CASES[case].split()
    given = {
        flag[2:].replace("-", "_"): int(value)
        for flag, value in zip(words[::2], words[1::2], strict=True)
    }

    def without_levels(*arguments):
        job, spec = make_job(*arguments)
        return job, replace(spec, fits_levels=False)

    with mock.patch.object(new_job, "make_job", without_levels):
        options |= {"out": FOLDER / "fresh.h5", "iterations": 400, "no_cache": True, "nodes": 2}
        options["dark_path"] = "exchange/data_dark"  # the zeros of a photon counter
        return read(nearhit.reconstruct(FOLDER / scan, **given | options).volumes[0])


def report():
    return json.loads((FOLDER / "run.json").read_text())


@contextmanager
def upgraded(case):
    """The job and its ledger, once today's nodes have done what they do with it by themselves."""
    with unpacked(ARCHIVE, FOLDER):
        try:
            registry = local.up(FOLDER / case, 2).registry
            [job] = list_jobs(registry)
            ledger = Ledger(registry, job)
            wait_for(lambda: ledger.read().status != "running", "the nodes to look at the job")
            assert (ledger.read().status, ledger.read().saves) == ("interrupted", [100])
            yield job, ledger
        finally:
            local.down(FOLDER / case)


@pytest.mark.parametrize(
    ("case", "why"),
    [("plate", "false layers"), ("guessed", "false layers"), ("speck", "turned TV off")],
)
def test_a_job_that_would_give_another_volume_is_doubted(case, why):
    with upgraded(case) as (job, _):
        run(FOLDER, again(case), status=1)
        assert (report()["job"], report()["resumed_from"]) == (job, [100])
        assert why in report()["doubts"][str(FOLDER / f"{case}-out.doubtful.h5")]


def test_a_job_that_is_now_corrected_a_little_otherwise_goes_on_without_a_word():
    with upgraded("step") as (job, _):
        run(FOLDER, again("step"))
        assert (report()["job"], report()["resumed_from"]) == (job, [100])
        assert not report()["discarded"]
        assert not any("began this job" in each for each in report()["notices"])
        assert distance(read(FOLDER / "step-out.h5"), fresh("step")) < 0.01


@pytest.mark.parametrize("more", ["", "--slices all"])
def test_a_job_of_the_whole_depth_resumes_with_or_without_saying_so(more):
    with upgraded("body") as (job, _):
        assert job in run(FOLDER, "cluster up body --nodes 2")
        run(FOLDER, f"{again('body')} {more}")
        assert (report()["job"], report()["resumed_from"]) == (job, [100])
        assert any("earlier release chose" in each for each in report()["notices"]) == (not more)
        assert distance(read(FOLDER / "body-out.h5"), fresh("body", slices="all")) < 1e-5


def test_iterations_that_were_cached_beside_a_dense_bead_are_done_again():
    with upgraded("bead") as (job, _):
        run(FOLDER, again("bead"))
        assert distance(read(FOLDER / "bead-out.h5"), fresh("bead")) < 1e-4
        assert (report()["job"], report()["discarded"]) == (job, 100)
        assert any("done again" in notice for notice in report()["notices"])


def test_naming_held_jobs_changes_no_record(capsys):
    """The earlier release's nodes may still be running."""
    with unpacked(ARCHIVE, FOLDER):
        cluster = Cluster.open(FOLDER / "body")
        [job] = before = list_jobs(cluster.registry)
        _name_held_jobs(cluster)
        assert job in capsys.readouterr().out and list_jobs(cluster.registry) == before
