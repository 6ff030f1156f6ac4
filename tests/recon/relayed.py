"""The parts of a volume that is kept on the nodes."""

import h5py

from tests.scans.making import Made


def parts_of(scan):
    with h5py.File(scan) as file:
        names = ("data", "data_white", "data_dark", "theta")
        return Made(*(file[f"exchange/{name}"][()] for name in names), None)
