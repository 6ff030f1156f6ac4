"""Volumes whose voxels all have one value."""

import numpy as np

from nearhit.scans.volumes.writing import VolumeSpec, open_volume

ROWS = np.ones((6, 4, 6), "f4")
FORMATS = ["h5", "tiff", "zarr"]


def spec_at(path, kind, overwrite=False):
    return VolumeSpec(str(path), kind, (4, 6, 6), overwrite=overwrite)


def value(path):
    with open_volume(path) as volume:
        [only] = np.unique(volume.read())
    return only


class Killed(BaseException):
    pass
