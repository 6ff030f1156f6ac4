"""A command that checks its output while a job's workers are at work on it."""

import pytest

from nearhit.errors import NearhitError
from nearhit.scans.volumes import staging, writing


def test_a_draft_file_that_goes_while_it_is_counted_is_left_out(tmp_path):
    spec = writing.VolumeSpec(str(tmp_path / "v.zarr"), "zarr", (1000, 1000, 100_000_000))
    staging.prepare(spec, "run")
    (next(tmp_path.glob(".*.partial")) / "run" / "listed").symlink_to("gone")
    with pytest.raises(NearhitError, match="but its disk has"):
        staging.check(spec)
