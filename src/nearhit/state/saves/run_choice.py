"""Which run is the job, when the disks hold runs that the registry has lost.

A run is whole if all of its save is in reach. One that is known to have ended is never chosen.
"""

from collections.abc import Callable

from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall

Test = Callable[[JobRecord], bool]


def choose_run(
    disks: Recall,
    record: JobRecord | None,
    is_foreign: Test = lambda _: False,
    is_sound: Test = lambda _: True,
) -> tuple[JobRecord | None, JobRecord | None]:
    """The lost run that is to replace the recorded one, if any, and the record as it now is.

    A run that `is_foreign` solves something else than the caller does. Only one that `is_sound`
    may replace a whole save.
    """
    later = disks.later_runs(record)
    now = record and disks.catch_up(record)
    has_a_save = bool(now and now.needs_state and now.saved and not disks.is_followed(now.run))
    if now and has_a_save and is_foreign(now):
        others = disks.unended_runs(now)
        return next((r for r in others if disks.is_whole(r) and not is_foreign(r)), None), now
    ours = [run for run in later if not is_foreign(run)]
    whole = [run for run in ours if disks.is_whole(run)]
    if not (now and has_a_save):
        # Rather than begin again in silence, the job names the missing nodes or the other save.
        return next(iter(whole or ours or later), None), now
    if whole and disks.is_whole(now):  # a lost registry's epochs prove no order
        whole = [run for run in whole if is_sound(run) and _iteration(run) > _iteration(now)]
    return next(iter(whole), None), now


def _iteration(record: JobRecord) -> int:
    return record.saved.iteration if record.saved else -1
