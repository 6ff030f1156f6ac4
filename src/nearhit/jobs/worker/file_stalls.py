"""Bringing any worker's wait for the scan or the volume to the leader, and so to the user."""

from collections.abc import Callable

from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.jobs import file_waits
from nearhit.jobs.file_waits import Stalled
from nearhit.team.mesh import Mesh

_STALLED = "stalled"


class FileStalls:
    """Watches this worker's use of the job's files while the mesh lasts. `fail` stops the job."""

    def __init__(
        self,
        scan: str,
        volume: str | None,
        team: list[Member],
        mesh: Mesh,
        fail: Callable[[Exception], None],
    ) -> None:
        """The `volume` is None if each node keeps its own part."""
        self._scan, self._volume, self._team, self._mesh = scan, volume, team, mesh
        self._stalled = [Stalled.NOTHING] * mesh.size

        def give_up(which: Stalled) -> None:
            fail(NearhitError(file_waits.failure(*self._describe(mesh.rank, which))))

        mesh.on(_STALLED, lambda peer, tag: self._stalled.__setitem__(peer, Stalled(tag[1])))
        file_waits.watch_files(mesh.ended, self._tell, give_up)

    @property
    def notice(self) -> str:
        """The leader's: what the user should know, if anything."""
        for rank, which in enumerate(self._stalled):
            if which:
                return file_waits.notice(*self._describe(rank, which))
        return ""

    def _tell(self, which: Stalled) -> None:
        self._stalled[self._mesh.rank] = which
        if self._mesh.rank:
            self._mesh.post(0, (_STALLED, int(which), 0))

    def _describe(self, rank: int, which: Stalled) -> tuple[str, str]:
        node = self._team[rank]
        volume = self._volume or f"{node.data_dir}/volumes"
        return self._scan if which is Stalled.SCAN else volume, f"node {node.name}"
