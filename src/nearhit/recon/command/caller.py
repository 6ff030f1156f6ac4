"""What a batch may add to a command. Light to import."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from nearhit.cluster.handle import Cluster
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.volumes.spec import Present

if TYPE_CHECKING:
    from nearhit.recon.command.finding import Found


@dataclass(frozen=True)
class Caller:
    """The program or the batch that runs a command."""

    began: float
    """On the monotonic clock."""
    await_turn: Callable[[Cluster, "Found"], bool] = lambda *_: False
    """Holds a screened job back until its batch has room for it. True if it may have waited."""
    report_place: Callable[[RunReport], Path] | None = None
    present: dict[str, Present] = field(default_factory=dict)
    """What `--overwrite` was given for, by output. The command notes it, unless a batch has."""
