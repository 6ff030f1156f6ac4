"""A job keeps within the memory and the disk that were planned for it."""

import json
import subprocess

import h5py
import hdf5plugin
import numpy as np
import psutil
import pytest

import nearhit
from nearhit.backends.host.arrays import Form
from nearhit.cache.store import EntryStore
from nearhit.cluster.launch import local
from nearhit.jobs.queue import endings
from nearhit.lamino.geometry import make_geometry
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.state.ledger import list_jobs
from tests.cache.storage_rig import eventually, scrape
from tests.recon import hooks
from tests.recon.jobs import TILT, command, distance, read, simulate
from tests.recon.known_geometries import balls, write
from tests.recon.memory_rig import peak_of_a_node

MB = 1 << 20


def test_the_first_saves_state_does_not_stay_on_disk_with_the_data_term(tmp_path):
    simulator = simulate(tmp_path / "scan.h5", size=96)
    shape = simulator.angles, TILT, simulator.height, simulator.width
    needs = MemoryNeeds.of(make_geometry(*shape, slices=simulator.slices), 2, 1, form=Form.EXACT)

    def stop_after_some_saves(progress):
        if (progress.saved_iteration or 0) >= 20:
            raise KeyboardInterrupt

    options = {"slices": simulator.slices, "nodes": 2, "no_cache": True, "save_every": 1}
    with pytest.raises(KeyboardInterrupt):
        nearhit.reconstruct(
            tmp_path / "scan.h5", lamino_angle=TILT, out=tmp_path / "v.h5", iterations=10_000,
            progress=stop_after_some_saves, **options,
        )  # fmt: skip
    packs = list(tmp_path.glob("v.h5.work/nodes/node0/state/*/*.pack"))
    first = min(int(pack.name.split("-")[1]) for pack in packs)
    kept = sum(pack.stat().st_size for pack in packs if int(pack.name.split("-")[1]) == first)
    padding_and_parity = kept - 2 * needs.volume  # a state would add twice `needs.solver`
    assert first == 1 and 0 <= padding_and_parity < needs.solver / 2


@pytest.mark.parametrize(
    "figure, wide", [("least_memory", False), ("iterating_memory", False), ("least_memory", True)]
)
def test_filling_gaps_keeps_within_the_memory_that_plan_gives(figure, wide, tmp_path):
    sample = {"slices": 64, "angles": 96, "height": 200, "sample_width": 2.0}
    sample = sample if wide else {"slices": 32, "angles": 512}
    simulate(scan := tmp_path / "scan.h5", size=256, **sample)
    with h5py.File(scan, "a") as file:
        frames = file["exchange/data"][...].astype(np.float32)
        frames[:, :, 40:60] = np.nan
        del file["exchange/data"]
        file["exchange/data"] = frames
    words = "--lamino-angle", TILT, "--slices", sample["slices"], "--rotation-axis", 128
    words += () if wide else ("--sample-fits",)
    planning = command("plan", scan, *words, "--nodes", 2, "--cores", 1, "--json")
    limit = json.loads(subprocess.check_output(planning))[figure]
    assert peak_of_a_node(scan, limit, tmp_path, slices=sample["slices"], axis=128) <= limit


def test_so_does_binning_a_large_detector(tmp_path):
    simulate(small := tmp_path / "small.h5", size=128, slices=16, height=128, angles=24)
    with h5py.File(small) as given, h5py.File(scan := tmp_path / "scan.h5", "w") as file:
        given.copy("exchange/theta", file.create_group("exchange"))
        for name in ("exchange/data", "exchange/data_white", "exchange/data_dark"):
            frames = given[name][: None if name == "exchange/data" else 3]
            file[name] = frames.repeat(16, axis=1).repeat(16, axis=2)
    words = "--lamino-angle", TILT, "--slices", 16, "--binning", 4, "--rotation-axis", 1024
    words += "--rotation-axis-roll", 0, "--nodes", 2, "--cores", 1, "--json"
    limit = json.loads(subprocess.check_output(command("plan", scan, *words)))["least_memory"]
    more = {"binning": 4, "rotation_axis_roll": 0}
    assert peak_of_a_node(scan, limit, tmp_path, slices=16, axis=1024, **more) <= limit


def test_gaps_are_filled_alike_in_memory_and_on_disk(tmp_path, monkeypatch):
    sample = balls(70, count=90)
    scan = write(tmp_path / "scan.h5", sample, 25, 80, 160, 80, degrees=np.arange(160) * 2.25)
    with h5py.File(scan, "a") as file:
        file["exchange/data"][:, :, 50:62] = np.nan
    job = {"lamino_angle": 25, "rotation_axis": 80, "slices": 20, "iterations": 6, "nodes": 2}
    job |= {"normalised": "attenuation"}
    roomy = nearhit.reconstruct(scan, out=tmp_path / "roomy.h5", no_cache=True, **job)
    hooks.use(monkeypatch, tmp_path, "offloaded")
    tight = nearhit.reconstruct(scan, out=tmp_path / "tight.h5", no_cache=True, **job)
    assert distance(read(tight.volumes[0]), read(roomy.volumes[0])) < 1e-5


def test_a_nodes_cache_gives_way_to_a_job_and_comes_back(tmp_path, request):
    simulate(scan := tmp_path / "scan.h5", size=64)
    job = {"lamino_angle": TILT, "slices": 16, "iterations": 10_000, "out": tmp_path / "v.h5"}
    with local.private(tmp_path / "cluster", 1, 200 * MB, 160 * MB) as cluster:
        store = EntryStore(cluster, "job", "node0")
        request.addfinalizer(store.close)

        def is_pressed():
            return store.capacity <= (200 - 150) * MB  # a job's processes alone take 150

        def watch(progress):
            if progress.iteration:
                eventually(is_pressed)
                psutil.Process(first := cluster.members()[0].pids.cache).kill()
                eventually(lambda: cluster.members()[0].pids.cache not in (None, first), 60)
                eventually(lambda: scrape(cluster.members()[0]).get("limit_bytes") == 0)
                raise KeyboardInterrupt

        assert not is_pressed()
        with pytest.raises(KeyboardInterrupt):
            nearhit.reconstruct(scan, cluster=cluster.spec, progress=watch, **job)
        endings.cancel(cluster, *list_jobs(cluster.registry))
        eventually(lambda: not is_pressed())


def test_decoding_large_chunks_keeps_within_the_memory_that_plan_gives(tmp_path):
    simulate(scan := tmp_path / "scan.h5", size=64, slices=16, angles=12)
    with h5py.File(scan, "a") as file:
        frames = file["exchange/data"][...]
        del file["exchange/data"]
        chunks = 128 * MB // frames[0].nbytes, *frames.shape[1:]
        storage = {"chunks": chunks, "maxshape": (None, *chunks[1:]), **hdf5plugin.Zstd(1)}
        file.create_dataset("exchange/data", data=frames, **storage)
    words = "--lamino-angle", TILT, "--slices", 16, "--rotation-axis", 32, "--sample-fits"
    planning = command("plan", scan, *words, "--nodes", 2, "--cores", 1, "--json")
    limit = json.loads(subprocess.check_output(planning))["least_memory"]
    assert peak_of_a_node(scan, limit, tmp_path, slices=16, axis=32) <= limit
