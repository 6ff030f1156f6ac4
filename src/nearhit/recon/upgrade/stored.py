"""An earlier release's job, as the table of faults sees it."""

from typing import Any, NamedTuple

import msgspec

from nearhit.cluster.registry.base import Registry
from nearhit.lamino.geometry import Geometry
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec
from nearhit.state.ledger import finding_key


class StoredJob(NamedTuple):
    prepared: PreparedJob
    """With the geometry that its nodes settled, if they got that far."""
    fields: dict[str, Any]
    """The specification's JSON, with all that today's structures no longer have."""
    registry: Registry
    run: str

    @property
    def spec(self) -> JobSpec:
        return self.prepared.spec

    @property
    def release(self) -> tuple[int, ...]:
        """The major and minor version that began the job."""
        return tuple(map(int, self.spec.release.split(".")[:2]))

    @property
    def geometry(self) -> Geometry:
        return self.prepared.geometry

    def field(self, path: str) -> Any:
        """By its stored name, such as `source.mends.beam`. None if the job has none."""
        found: Any = self.fields
        for name in path.split("."):
            found = (found or {}).get(name)
        return found

    def finding(self, name: str) -> Any:
        """What the run's nodes or commands noted under this name, or None."""
        stored = self.registry.get(finding_key(self.run, name))
        return msgspec.msgpack.decode(stored.value) if stored else None
