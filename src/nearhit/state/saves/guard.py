"""Keeping the last save on two disks until the next one replaces it."""

from contextlib import suppress
from typing import TYPE_CHECKING

from nearhit.clock import awake
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.state.errors import FewerCopies, SaveDelayed, StateLost
from nearhit.state.records import LEAST_COPIES, Manifest

if TYPE_CHECKING:  # it would bring NumPy, and 13 MB, into every agent
    from nearhit.state.saves.saver import Saver

LOOK_SECONDS = 0.25
_RETRY_SECONDS = 2.0
_RECOUNT_SECONDS = 30.0
"""Files can also vanish from a node that stays up, which only asking the disks shows."""
SCRUB_SECONDS = 5.0
_SCRUBBING_SHARE = 0.02
"""The copies are read through after a pause of `SCRUB_SECONDS`, or for this share of the time."""


def pause_after_scrub(seconds: float) -> float:
    return max(SCRUB_SECONDS, seconds / _SCRUBBING_SHARE)


class CopyGuard:
    """Restores the last save's second copies when any node that may hold one is lost.

    A holder need not be solving, so its loss need not end the epoch. The leader calls `follow`
    with each save, and `look` every `LOOK_SECONDS` from one thread. Another calls `scrub`.
    """

    def __init__(self, saver: "Saver") -> None:
        self.problem = ""
        """Why the last save is not on two disks, in words for the user."""
        self.lost = False
        """Whether some of it is on no disk that answers, so that only a new save can help."""
        self._saver = saver
        self._manifest: Manifest | None = None
        self._disks: set[tuple[str, str, bool]] | None = None
        self._copies, self._due = 0, 0.0

    @property
    def has_save(self) -> bool:
        return self._manifest is not None

    def follow(self, manifest: Manifest) -> None:
        self._manifest, self.problem, self.lost = manifest, "", False

    def look(self, now: float) -> None:
        manifest, problem, lost = self._manifest, "", False
        assert manifest
        try:
            disks = self._saver.disks_up()
            if (disks, self._saver.copies) == (self._disks, self._copies) and now < self._due:
                return
            self._disks, self._copies = disks, self._saver.copies
            self._saver.restore(manifest)
        except RegistryUnavailable:
            return
        except FewerCopies as error:
            problem = str(error)
        except (OSError, SaveDelayed, StateLost) as error:
            count = "two" if self._saver.copies == LEAST_COPIES else self._saver.copies
            problem = f"the last save is not on {count} disks: {error}"
            lost = isinstance(error, StateLost)
        self._due = now + (_RETRY_SECONDS if problem else _RECOUNT_SECONDS)
        if manifest is self._manifest:
            self.problem, self.lost = problem, lost

    def scrub(self) -> float:
        """Mend a copy that has rotted, while the other is sound. Returns how long to pause."""
        assert self._manifest
        began = awake()
        with suppress(RegistryUnavailable, OSError, SaveDelayed, StateLost):  # `look` reports it
            self._saver.scrub(self._manifest)
        return pause_after_scrub(awake() - began)
