"""The owner's end of a near miss: a location travels as a few bits of difference from its entry.

The operator is linear, and both ends remember what has been sent:

1. Each node sends a rounded change `d` of its rows of the entry, `held`, and adds `d` to that.
2. The owner computes `r = N d + owed`, answers `a = round(r + share debt)`, and keeps
   `owed = r - a`.
3. Each node adds `a` to its rows of the result.

So the result is always `N held - owed`. Rounding errors don't add up, since each end carries its
own into the next message. A solver's momentum still keeps each error of the result as a velocity.
The *debt* adds up what was owed in each iteration, and slowly fades.
"""

from collections.abc import Callable

import numpy as np

from nearhit.cache.local.codes import (
    OWED,
    PIECE,
    Codes,
    Port,
    Repayment,
    Table,
    pass_rows,
)

Operate = Callable[[Port, Port], None]
"""Applies the operator to the values that one port gives, and hands the result to the other."""


def notes_shape(rows: int) -> tuple[int]:
    """Of a location's float64 notes: its version, a sum of squares, and its result's sketch."""
    return (2 + rows,)


def answer(
    operate: Operate,
    difference: Codes,
    reply: Codes,
    owed: np.ndarray | None,
    notes: np.ndarray,
    fresh: bool,
    repayment: Repayment,
) -> tuple[float, float]:
    """Answer one location. Returns the squared norms of the answer and, roughly, of its result.

    `owed`, an `OWED` table's bytes, and `notes` start as zeros. A whole reply needs no `owed`.
    `fresh` says that the nodes start again from zero.
    Raises `Damaged`.
    """
    notes[1 : None if fresh else 2] = 0
    update = Table(1, reply.width, OWED, notes.view(np.uint32)[:1]).update(fresh=fresh)
    figures = np.zeros((len(notes) - 2, 2))  # for each row, its squares and its sketch
    kept = None if owed is None else owed[None]
    operate(difference.reader(), update.answerer(kept, reply, figures, repayment))
    notes[1] += figures[:, 0].sum()
    notes[2:] += figures[:, 1]
    update.check("what an owner had still to answer")
    return float(notes[1]), PIECE * float(notes[2:] @ notes[2:])


def on_array(operate: Callable[[np.ndarray], None], whole: np.ndarray) -> Operate:
    """For an operator that replaces an array by its result. `whole` is its working memory."""

    def through_array(source: Port, target: Port) -> None:
        pass_rows(whole[None], source, write=True)
        operate(whole)
        pass_rows(whole[None], target, write=False)

    return through_array
