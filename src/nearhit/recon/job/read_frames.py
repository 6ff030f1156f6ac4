"""What a run knows of all of a large scan's projections, of which its identity has only a few."""

from typing import Self

import msgspec
from msgspec.structs import replace

from nearhit.recon.job.findings import Findings
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.content import content, left_out_content
from nearhit.scans.corrections import Corrections, LeftOut
from nearhit.scans.scan import Scan
from nearhit.scans.volumes.spec import VolumeSpec

LABEL = "projections"
"""Among a volume's parameters."""


class ReadFrames(msgspec.Struct, frozen=True, omit_defaults=True):
    used: str
    """The digest that the nodes took."""
    left_out: tuple[int, ...]
    unused: str
    """The digest that the command took of the projections that are left out."""
    change_times: str
    """While the files have these, nothing needs to be read."""
    reach: int = 0
    """By how many rows its shifts had the nodes read beyond the chosen ones."""

    @classmethod
    def of(cls, spec: JobSpec, findings: Findings) -> Self | None:
        """None until the nodes have read the scan, and for a small one."""
        if not (spec.identity.files and (used := findings.content.get())):
            return None
        corrections = spec.source.corrections or Corrections()
        left_out = tuple(corrections.dropped("projection"))
        reach = corrections.spare_rows
        return cls(used.hex(), left_out, spec.left_out_content, spec.change_times, reach)

    def are_in(self, scan: Scan) -> bool:
        """Reads the scan through."""
        left_out = tuple(LeftOut("projection", number, "") for number in self.left_out)
        scan = scan.with_corrections(Corrections(left_out, followed=(self.reach,)))
        return self.unused in ("", left_out_content(scan)) and self.used == content(scan).hex()


def labelled_volumes(
    volumes: list[VolumeSpec], spec: JobSpec, findings: Findings
) -> list[VolumeSpec]:
    """A large scan's say what was read, since they outlast the job's records."""
    read = ReadFrames.of(spec, findings)
    label = {LABEL: msgspec.to_builtins(read)} if read else {}
    return [replace(each, parameters=each.parameters | label) for each in volumes]
