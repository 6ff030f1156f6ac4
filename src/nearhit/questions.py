"""What a scan's data can't settle, and so is asked of the user: all of it in one stop.

A check calls `ask`, and then goes on with the likeliest answer, so that later checks can ask too.
The `together` block around the checks raises `OpenQuestions` as it ends.
"""

import shlex
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import msgspec

from nearhit.errors import NearhitError

_KEEPING = "A parameter file (--config) keeps the answers that hold for a whole beamtime."


class Answer(msgspec.Struct, frozen=True):
    """One way to settle a question."""

    options: dict[str, str | int | float | bool]
    """As keywords of `reconstruct`. Capitals, such as `FILE`, stand for the user's own value."""
    meaning: str = ""
    """What follows the options in a sentence, such as "if the beam was steady"."""

    @property
    def flags(self) -> str:
        """The options as they are typed."""
        words = []
        for name, value in self.options.items():
            words += ["--" + name.replace("_", "-"), *([] if value is True else [str(value)])]
        return shlex.join(words)


class Question(msgspec.Struct, frozen=True):
    seen: str
    """What the check saw, and why that leaves something open."""
    answers: tuple[Answer, ...] = ()
    advice: str = ""
    """What helps to choose, or a remedy that is no option."""

    def __str__(self) -> str:
        choices = ", or ".join(f"{each.flags} {each.meaning}".strip() for each in self.answers)
        return ". ".join(filter(None, (self.seen, choices and f"Pass {choices}", self.advice)))


class OpenQuestions(NearhitError):
    """The run needs answers to its `questions`."""

    def __init__(self, questions: Iterable[Question]) -> None:
        self.questions = tuple(questions)
        super().__init__(_listed(self.questions))

    def __reduce__(self) -> tuple[type, tuple[tuple[Question, ...]]]:
        return type(self), (self.questions,)


_asked: ContextVar[list[Question] | None] = ContextVar("asked", default=None)


def ask(seen: str, *answers: Answer, advice: str = "") -> None:
    """Add a question to the coming stop. Outside `together`, or in another thread, it raises."""
    ask_all([Question(seen, answers, advice)])


def ask_all(questions: Iterable[Question]) -> None:
    with together() as asked:
        asked += [question for question in questions if question not in asked]


@contextmanager
def together() -> Iterator[list[Question]]:
    """The outermost such block raises all that was asked in it. It yields the list so far.

    An error that follows a question may come from the answer that was assumed, so both are shown.
    """
    if (outer := _asked.get()) is not None:
        yield outer
        return
    try:
        with held_back() as asked:
            yield asked
    except OpenQuestions as stop:
        asked += [question for question in stop.questions if question not in asked]
    except NearhitError as error:
        if not asked:
            raise
        asked.append(Question(f"with that left open, the checks could not go on: {error}"))
    if asked:
        raise OpenQuestions(asked)


@contextmanager
def held_back() -> Iterator[list[Question]]:
    """For an attempt that may be discarded: its questions only go into the yielded list."""
    asked: list[Question] = []
    token = _asked.set(asked)
    try:
        yield asked
    finally:
        _asked.reset(token)


def _listed(questions: tuple[Question, ...]) -> str:
    if len(questions) == 1:
        return str(questions[0])
    items = (f"{number}. {question}" for number, question in enumerate(questions, 1))
    return "\n\n".join([f"the scan leaves {len(questions)} questions open.", *items, _KEEPING])
