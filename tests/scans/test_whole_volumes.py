"""A volume that has lost a file, or the end of one, does not pass for whole."""

import os
from contextlib import suppress

import pytest

from nearhit.errors import NearhitError
from nearhit.scans.volumes.formats import create_empty
from nearhit.scans.volumes.reading import open_volume
from nearhit.scans.volumes.spec import VolumeSpec

FILES = [
    ("h5", "."),
    *(("tiff", f"recon_0000{z}.tiff") for z in (0, 2, 3)),
    *(("zarr", name) for name in ("0/0/0/0", "0/3/0/0", "1/1/0/0")),
]


def is_whole(path):
    with suppress(NearhitError), open_volume(path) as volume:
        return volume.is_whole()
    return False


def cut_short(path):
    os.truncate(path, path.stat().st_size - 4)


@pytest.mark.parametrize(
    ("kind", "file", "harm"),
    [(*each, harm) for each in FILES for harm in (os.remove, cut_short)]
    + [("zarr", "1/.zarray", os.remove)],
)
def test_a_loss_is_noticed(tmp_path, kind, file, harm):
    path = tmp_path / f"volume.{kind}"
    create_empty(VolumeSpec(str(path), kind, (4, 131, 140), parameters={"slices": 4}), path)
    assert is_whole(path)
    harm(path / file)
    assert not is_whole(path)
