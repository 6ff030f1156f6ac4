"""When a client does its chores."""

import time
import zlib


def until_beat(period: float, job: str) -> float:
    """Seconds to the next of the moments, `period` apart, that all clients of a job share.

    In lockstep everyone waits for any client's chores, so they are best done at the same time.
    """
    return period - (time.time() + zlib.crc32(job.encode()) % 1000 / 1000) % period
