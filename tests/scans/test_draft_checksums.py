"""Rows that were left in a draft are kept only if no byte of it has changed."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from nearhit import NearhitError
from nearhit.recon.command.serving import Relay
from nearhit.recon.job import relay_messages as asked
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.formats import levels_of, slice_place
from nearhit.scans.volumes.spec import VolumeSpec
from tests.scans.making import write_rows

ROWS = np.random.default_rng(0).random((130, 4, 6), "f4")


@pytest.fixture(params=["h5", "tiff", "zarr"])
def draft(request, tmp_path):
    """It has its first 64 rows, and slices on both sides of its slab. A Zarr has two levels."""
    spec = VolumeSpec(str(tmp_path / "v"), request.param, (10, 130, 6), slab=(3, 7))
    staging.prepare(spec, "run")
    staging.begin(draft := staging.Draft(spec, "run", 1), spec, solve="exact")
    write_rows(draft, 0, ROWS[:64])
    return draft


def flip(draft, what):
    level = len(levels_of(draft.spec)) - 1 if what.startswith("coarse") else 0
    z = (9 if what.endswith("zero") else 5) >> level
    path, at = slice_place(draft.spec, draft.volume, draft.layout().offset, level, z)
    if what == "header":
        path, at = draft.volume / "0/.zarray" if draft.spec.format == "zarr" else path, 20
    if what == "marker":
        path, at = draft.written / "0-64", 8
    content = bytearray(path.read_bytes())
    content[at + 2] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("epoch", [1, 2])
@pytest.mark.parametrize("what", ["", "voxel", "coarse", "zero", "coarse zero", "header", "marker"])
def test_one_changed_bit_has_the_draft_made_anew(draft, what, epoch):
    if what:
        flip(draft, what)
    staging.begin(draft := replace(draft, epoch=epoch), draft.spec, solve="exact")
    assert draft.committed() == ([] if what else [(0, 64)])
    write_rows(draft, first := 0 if what else 64, ROWS[first:])
    with writing.open_volume(writing.finish(draft)) as volume:
        assert np.array_equal(volume.read(), np.pad(ROWS.swapaxes(0, 1), [(3, 3), (0, 0), (0, 0)]))


def test_a_marker_that_a_power_loss_has_emptied_costs_only_its_rows(draft):
    write_rows(draft, 64, ROWS[64:])
    (draft.written / "64-130").write_bytes(b"")
    staging.begin(draft := replace(draft, epoch=2), draft.spec, solve="exact")
    assert draft.committed() == [(0, 64)]


def test_a_command_that_comes_only_to_name_the_volume_checks_it(draft):
    write_rows(draft, 64, ROWS[64:])
    relay = Relay("job", Mock(volumes=[draft.spec]))
    flip(draft, "voxel")
    with pytest.raises(NearhitError, match="was damaged"):
        relay._serve(asked.Finish(draft, False), bytearray())
    flip(draft, "voxel")
    assert relay._serve(asked.Finish(draft, False), bytearray()).decode() == draft.spec.path


def test_a_compressed_copy_that_was_left_is_made_again(tmp_path):
    spec = VolumeSpec(str(tmp_path / "v"), "h5", (4, 130, 6), parameters={"compress": True})
    staging.prepare(spec, "run")
    staging.begin(draft := staging.Draft(spec, "run", 1), spec, solve="exact")
    write_rows(draft, 0, ROWS)
    writing.Writer(draft).complete()
    draft.finished.write_bytes(draft.finished.read_bytes()[:-100] + bytes(100))
    staging.begin(draft := replace(draft, epoch=2), spec, solve="exact")
    with writing.open_volume(writing.finish(draft)) as volume:
        assert np.array_equal(volume.read(), ROWS.swapaxes(0, 1))
