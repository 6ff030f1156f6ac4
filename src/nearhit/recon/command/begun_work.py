"""How `recon` and a batch find each other's saves under `--work-dir`."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from nearhit.cluster.cluster_folder import holds_cluster
from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.etcd_url import is_url
from nearhit.errors import NearhitError
from nearhit.recon.command.choose_cluster import work_folder
from nearhit.recon.job.options import Options


def batch_work_folder(work_dir: str, out: str) -> str:
    """A batch gives each scan a folder within `--work-dir`, whereas `recon` takes that itself."""
    return str(Path(work_dir, f"{Path(out).name}.work"))


def with_begun_work(options: Options) -> Options:
    """With the work folder in which `recon` or a batch has begun these outputs, if either has."""
    if not options.work_dir:
        return options
    above = str(Path(options.work_dir).parent)
    is_of_batch = options.work_dir == batch_work_folder(above, options.out)
    other = above if is_of_batch else batch_work_folder(options.work_dir, options.out)
    if _has_begun(other, options) and not _has_begun(options.work_dir, options):
        return replace(options, work_dir=other)
    return options


def may_resume(options: Options) -> bool:
    """Whether the command's cluster or work folder has an unfinished job for these outputs."""
    return not options.restart and _has_begun(options.cluster or str(work_folder(options)), options)


def _has_begun(folder: str, options: Options) -> bool:
    with suppress(OSError, NearhitError):  # its command may be removing it
        if is_url(folder) or holds_cluster(Path(folder).expanduser()):
            from nearhit.recon.command.conflicts import jobs_making  # it imports NumPy

            return bool(jobs_making(Cluster.open(folder, as_it_is=True), options))
    return False
