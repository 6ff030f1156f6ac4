"""Saying why an epoch ended, from what its workers report and what became of them.

Most workers saw only a healthy peer close its connection, after that peer had noticed the failure.
"""

from collections import Counter
from collections.abc import Collection, Sequence

from nearhit.recon.comm.ending import Ending, Evidence

_MOST_NAMED = 3


def explain(
    endings: Sequence[Ending], restarted: Collection[str], missing: Collection[str]
) -> str | None:
    """None if nobody is left who saw the epoch end.

    The `restarted` nodes of its team have a new worker, and the `missing` have none that answers.
    """
    if not endings:
        return None
    lost = [*missing, *restarted]
    accused = Counter(e.blamed for e in endings if e.evidence is Evidence.SILENCE)
    ranked = sorted(endings, key=lambda e: (list(Evidence).index(e.evidence), -accused[e.blamed]))
    if not lost:
        return ranked[0].reason
    # What a worker met itself may only be a result of the loss, such as a disk out of reach.
    known: dict[str, str] = {}
    for ending in ranked:
        relevant = ending.blamed in lost or ending.leave_out or not ending.blamed
        if relevant and ending.evidence is not Evidence.CLOSED:
            known.setdefault(ending.blamed, ending.reason)
    causes = list(known.values())
    causes += [
        f"node {name} was lost: it no longer answers" for name in missing if name not in known
    ]
    causes += [
        f"the worker of node {name} ended, and was started again"
        for name in restarted
        if name not in known
    ]
    more = f"; and {len(causes) - _MOST_NAMED} more" if len(causes) > _MOST_NAMED else ""
    return "; ".join(causes[:_MOST_NAMED]) + more
