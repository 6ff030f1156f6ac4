"""An earlier release's job, as the table of faults sees it."""

from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from nearhit.cluster.registry.base import Registry
from nearhit.engine.coverage import HALF_FLOATS, first_outside, values_of
from nearhit.jobs.records import JobRecords
from nearhit.lamino.geometry import Geometry
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec
from nearhit.state.ledger import finding_key, job_of
from nearhit.state.records import JobRecord


def release_of(spec: JobSpec) -> tuple[int, ...]:
    """The major and minor version that began the job."""
    return tuple(map(int, spec.release.split(".")[:2]))


class StoredJob(NamedTuple):
    prepared: PreparedJob
    """With the geometry that its nodes settled, if they got that far."""
    fields: dict[str, Any]
    """The specification's JSON, with all that today's structures no longer have."""
    registry: Registry
    record: JobRecord
    is_measured_anew: bool
    """Whether its survey has today's shades."""

    @property
    def spec(self) -> JobSpec:
        return self.prepared.spec

    @property
    def release(self) -> tuple[int, ...]:
        return release_of(self.spec)

    @property
    def geometry(self) -> Geometry:
        return self.prepared.geometry

    @property
    def length(self) -> int:
        """The iterations that were last asked of it."""
        asked = JobRecords(self.registry, job_of(self.record.run)).length(self.record)
        return asked.peek() or self.spec.problem.iterations

    @property
    def suits_any_cache(self) -> bool:
        """Whether this release would allow it every form of the cache."""
        problem = replace(self.prepared.problem, iterations=self.length)
        values = values_of(problem, self.spec.survey, bool(self.spec.request.region))
        return self.is_measured_anew and not first_outside(HALF_FLOATS, values)

    def field(self, path: str) -> Any:
        """By its stored name, such as `source.mends.beam`. None if the job has none."""
        found: Any = self.fields
        for name in path.split("."):
            found = (found or {}).get(name)
        return found

    def finding(self, name: str) -> Any:
        """What the run's nodes or commands noted under this name, or None."""
        stored = self.registry.get(finding_key(self.record.run, name))
        return msgspec.msgpack.decode(stored.value) if stored else None
