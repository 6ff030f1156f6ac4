"""What a job remembers of its GPUs' errors. A worker that meets one ends, and can't tell of it."""

from contextlib import suppress

from nearhit.backends.errors import DeviceFailed
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.recon.job.findings import DeviceError, Findings
from nearhit.state.records import JobRecord

_FUTILE = 3
"""After two errors a node is left out if others can do the job, so a third has no such remedy."""


def note(findings: Findings, record: JobRecord, node: str, error: DeviceFailed) -> NearhitError:
    """Returns the error itself, or one that stops the job if such errors keep it from saving."""
    saved, text = record.saved.iteration if record.saved else None, f"on node {node}, {error}"
    with suppress(RegistryUnavailable):
        last = findings.device_error.get()
        if last and last.epoch == record.epoch:
            return error
        count = last.count + 1 if last and last.saved == saved else 1
        findings.device_error.renew(DeviceError(record.epoch, saved, count, text))
        if count % _FUTILE == 0:
            return NearhitError(
                f"GPUs failed {count} times without a new save, last {text}. Run the command "
                "again, or resume the job with --device cpu"
            )
    return error


def notice(findings: Findings, record: JobRecord) -> str:
    with suppress(RegistryUnavailable):
        if record.epoch > 1 and (last := findings.device_error.get()):
            return f"a worker was started again because {last.text}"
    return ""
