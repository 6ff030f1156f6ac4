"""What travels between a command and the nodes that can't see its files."""

from hypothesis import given
from hypothesis.extra import numpy as arrays
from hypothesis.strategies import sampled_from

from nearhit.recon.job.packing import pack, unpack
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource

DTYPES = sampled_from(["u1", "i1", "u2", "i2", "u4", "i4", "i8", "f2", "f4", "f8"])


@given(arrays.arrays(DTYPES, arrays.array_shapes(min_dims=2, max_dims=3)))
def test_packing_keeps_every_bit(values):
    views = [values, values[..., ::-1], values.swapaxes(0, 1)]
    for found, view in zip(unpack(pack(views)), views, strict=True):
        assert (found.dtype, found.shape, found.tobytes()) == (
            view.dtype,
            view.shape,
            view.tobytes(),
        )


def test_frames_travel_in_fewer_bytes(scan):
    with open_scan(ScanSource(str(scan))) as opened:
        frames = opened.read_raw(0, 64)
    assert len(pack([frames])) < 0.85 * frames.nbytes
