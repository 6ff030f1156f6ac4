"""Commands that are compared with stored jobs, for small and large scans."""

from contextlib import ExitStack

import h5py
import msgspec
import numpy as np
import pytest

from nearhit.checks.screening.screen import screen
from nearhit.cluster.handle import Cluster
from nearhit.recon.command.make_job import make_job
from nearhit.recon.command.same_request import Asked
from nearhit.recon.job import identity
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.initial import given_initial
from nearhit.recon.job.options import Options
from nearhit.scans import open_scan
from nearhit.scans import scan as scans
from nearhit.scans.content import content
from nearhit.scans.source import ScanSource
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon.jobs import TILT, simulate

TURN = 48


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    """Two turns that differ only in their noise, and a second choice for every option."""
    folder = tmp_path_factory.mktemp("files")
    simulate(folder / "turn.h5", size=32, angles=TURN)
    with h5py.File(folder / "turn.h5") as file:
        found = {name: file["exchange"][name][...] for name in file["exchange"]}
    flat, dark, theta = found["data_white"], found["data_dark"], np.tile(found["theta"], 2)
    data = np.concatenate([found["data"], found["data"] + 1])
    keys = [[1] * len(flat) + [2] * len(dark) + [0] * len(data) for _ in range(2)]
    keys[1][0] = 3
    usual = {"data": data, "data_white": flat, "data_dark": dark, "theta": theta}
    more = {name: values + 1 for name, values in usual.items()}
    extras = {"level": data / flat.mean(), "keyed": np.concatenate([flat, dark, data])}
    extras |= {"key1": keys[0], "key2": keys[1]}
    for name, groups in {
        "scan.h5": {"exchange": usual, "more": more | extras},
        "other.h5": {"exchange": usual | {"data": data + 1}},
        "references.h5": {"exchange": more},
    }.items():
        with h5py.File(folder / name, "w") as file:
            for group, datasets in groups.items():
                for key, values in datasets.items():
                    file[f"{group}/{key}"] = values
                file[f"{group}/theta"].attrs["units"] = "degrees"
    for name, level in {"zeros.h5": 0, "ones.h5": 1, "more ones.h5": 1}.items():
        with h5py.File(folder / name, "w") as file:
            file["exchange/data"] = np.full((8, 32, 32), level, np.float32)
    np.savetxt(folder / "angles.txt", np.stack([theta, theta + 1], 1))
    np.savetxt(folder / "long.txt", 7.5 * np.arange(len(theta) + 1))
    for name, shift in {"left.txt": -1, "copy.txt": -1, "right.txt": 1}.items():
        np.savetxt(folder / name, [[shift, 0]] * len(theta))
    for name, column in {"left.npy": 3, "right.npy": 28}.items():
        np.save(folder / name, np.broadcast_to(np.arange(32) == column, data.shape[1:]))
    return folder


@pytest.fixture(params=["small", "large"])
def cluster(request, files, tmp_path, monkeypatch):
    if request.param == "large":
        monkeypatch.setattr(scans, "LARGE_SCAN", 0)
    monkeypatch.chdir(files)
    return Cluster.open(tmp_path / "cluster", create=True)


class Command:
    """One with these options. Its scan stays open."""

    def __init__(self, cluster, files, given):
        given = {"path": "scan.h5", "lamino_angle": TILT, "out": "v", "slices": 8} | given
        names = given.keys() & ScanSource.__struct_fields__
        source = ScanSource(**{name: given.pop(name) for name in names})
        self.opened = files.enter_context(open_scan(source))
        self.cluster, self.options = cluster, Options(**given)
        self.scan = screen(self.opened, checks=False)
        start = files.enter_context(given_initial(self.opened, self.options))
        self.initial = start and start[0]
        asked = identity.identity_of(self.scan, self.options, self.initial)
        self.job, self.spec = make_job(self.scan.source, self.scan, self.options, asked)

    @property
    def asked(self):
        return Asked(self.cluster, self.opened, self.options, self.spec.identity, self.initial)

    def store(self, read=True):
        """As if the nodes had begun."""
        job, spec = self.job, self.spec
        record = Ledger(self.cluster.registry, job).create(msgspec.json.encode(spec))
        if read and spec.identity.files:
            Findings(self.cluster.registry, record.run).content.keep(content(self.scan))
        return job

    def find(self):
        return self.asked.find(list_jobs(self.cluster.registry))


@pytest.fixture
def command(cluster):
    with ExitStack() as files:
        yield lambda **given: Command(cluster, files, given)
