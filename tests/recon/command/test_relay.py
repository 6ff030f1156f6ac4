"""What travels between a command and the nodes that can't see its files."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis.extra import numpy as arrays
from hypothesis.strategies import sampled_from

from benchmarks.reuse.trials import local_change
from nearhit import NearhitError
from nearhit.jobs.worker.commands import Reply
from nearhit.recon.job.fetched_frames import FetchedFrames
from nearhit.scans import open_scan
from nearhit.scans.packing import pack, pack_voxels, rounding_step, unpack, unpack_voxels
from nearhit.scans.source import ScanSource
from tests.recon.jobs import wait_for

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


@given(arrays.arrays("f4", arrays.array_shapes(min_dims=3, max_dims=3)), sampled_from([0, 1, 1e-9]))
def test_no_voxel_moves_by_more_than_three_millionths_of_the_high_density(values, density):
    found = unpack_voxels(pack_voxels(values, rounding_step(density)))
    np.testing.assert_allclose(found, values, rtol=0, atol=3e-6 * density, strict=True)
    assert not found[values == 0].any()


def test_rounding_saves_bytes_and_changes_no_spot_of_a_noisy_volume():
    values = np.random.default_rng(1).normal(1, 0.02, (32, 32, 256)).astype("f4")
    packed = pack_voxels(values, rounding_step(np.quantile(values, 0.99)))
    assert 0 < local_change(unpack_voxels(packed), values) < 2e-6
    assert len(packed) < 0.8 * len(pack([values]))


class Serving:
    """Stands in for the commands of a job, and notes each frame that it sends."""

    def __init__(self, frames, broken=()):
        self.frames, self.broken, self.sent = frames, broken, []

    def ask(self, request):
        self.sent += (wanted := range(request.start, request.stop))
        if set(wanted) & set(self.broken):
            raise NearhitError("cut short")
        return Reply(pack([self.frames[wanted]]), ("", 0))


FRAMES = np.arange(40 * 6, dtype="u2").reshape(40, 2, 3)
BATCHES = [range(10, 14), range(14, 18), range(18, 21)]


@pytest.mark.parametrize("room", [0, 50, 1000])
def test_any_frames_can_be_read_and_kept_ones_are_sent_once(room):
    fetched = FetchedFrames(command := Serving(FRAMES), "", BATCHES, room, 2)
    for start, stop in [(12, 13), (10, 21), (13, 19), (20, 21)]:
        np.testing.assert_array_equal(fetched.read_raw(start, stop), FRAMES[start:stop])
    assert room < 1000 or sorted(command.sent) == list(range(10, 21))
    for start, stop in [(0, 1), (8, 12), (19, 25)]:
        np.testing.assert_array_equal(fetched.read_raw(start, stop), FRAMES[start:stop])


def test_a_later_epoch_fetches_only_the_frames_that_are_not_held():
    FetchedFrames(Serving(FRAMES), "", BATCHES[:2], 1000, 0, held := {}).read_raw(10, 18)
    later = FetchedFrames(command := Serving(FRAMES), "", [range(12, 21)], 1000, 0, held)
    np.testing.assert_array_equal(later.read_raw(12, 21), FRAMES[12:21])
    assert command.sent == [18, 19, 20]


def test_a_frame_that_failed_ahead_of_time_fails_when_it_is_read():
    fetched = FetchedFrames(command := Serving(FRAMES, broken=[15]), "", BATCHES, 1000, 1)
    wait_for(lambda: 15 in command.sent, "the frame")
    with pytest.raises(NearhitError, match="cut short"):
        fetched.read_raw(15, 16)
