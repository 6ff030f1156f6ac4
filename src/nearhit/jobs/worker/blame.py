"""Saying why an epoch ended, from what its workers report and what became of them.

Most workers saw only a healthy peer close its connection, after that peer had noticed the failure.
"""

from collections import Counter
from collections.abc import Collection, Sequence, Set

from nearhit.team.ending import Ending, Evidence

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


def at_fault(endings: Sequence[Ending], lost: Set[str], team_size: int) -> Set[str]:
    """The nodes against which the end of an epoch counts, if that is clear.

    The `lost` have a new worker or none, or are cut off. What strikes most of a team is no fault of
    its nodes. If none is lost, the surest evidence must point to a single node.
    """
    if lost:
        return lost if 2 * len(lost) <= team_size else set()
    for evidence in (Evidence.OWN, Evidence.SILENCE):
        if accused := Counter(e.blamed for e in endings if e.evidence is evidence):
            name, votes = accused.most_common(1)[0]
            return {name} if name and 2 * votes > accused.total() else set()
    return set()
