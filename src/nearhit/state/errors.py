"""The ways in which saving and resuming can fail."""

from nearhit.errors import NearhitError


class Fenced(NearhitError):
    """The job has moved on to a later epoch, or has ended. The caller must stop acting for it."""


class UnknownJob(NearhitError):
    """The registry has no such job. Another command may have deleted it since it was listed."""


class SaveDelayed(NearhitError):
    """This save did not reach two disks. The last save stands, and a later one may succeed."""


class RecordChanged(SaveDelayed):
    """The job's record has changed since a save's copies were counted. A holder may have left."""


class FewerCopies(SaveDelayed):
    """A save is on two disks, which is enough to commit it, but not on all that it should be."""


class DiskFailed(NearhitError):
    """This node's own disk can't hold what the solve needs there. Other nodes' disks may."""


class TransferFailed(DiskFailed):
    """One read or write of offloaded state failed, or gave other bytes. The next may succeed."""


class StateLost(NearhitError):
    """No intact copy of something in the last save can be reached."""
