"""Deleting a run's unfinished volumes, wherever its cluster's folder has been moved."""

import os
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from nearhit.cluster.handle import Cluster
from nearhit.jobs.home import taken_over
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.spec import VolumeSpec


def moved_along(cluster: Cluster, spec: JobSpec) -> list[VolumeSpec]:
    """The gathered volumes, where they lie if they were moved or copied with the folder."""
    if not (spec.home and cluster.folder) or Path(spec.home) == cluster.folder:
        return []
    ways = (os.path.relpath(volume.path, spec.home) for volume in spec.gathered)
    paths = (os.path.normpath(cluster.folder / way) for way in ways)
    return [replace(volume, path=path) for volume, path in zip(spec.gathered, paths, strict=True)]


def abandon_drafts(cluster: Cluster, volumes: Iterable[VolumeSpec], run: str) -> None:
    """But for those that another copy of the cluster's folder used last, and still needs."""
    for volume in volumes:
        if not taken_over(cluster, staging.folder_of(volume, run), run):
            staging.abandon(volume, run)
