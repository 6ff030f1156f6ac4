"""Checks add their questions to one stop."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import pytest

from nearhit import NearhitError, OpenQuestions
from nearhit.questions import Answer, ask, held_back, together


def seen_in(stop):
    return [question.seen for question in stop.value.questions]


def test_a_lone_question_raises_with_the_options_to_paste():
    answers = Answer({"dark_path": "a b", "align": True}, "if so"), Answer({"slices": 4})
    with pytest.raises(OpenQuestions) as stop:
        ask("it is odd", *answers, advice="Look")
    assert str(stop.value) == "it is odd. Pass --dark-path 'a b' --align if so, or --slices 4. Look"
    assert pickle.loads(pickle.dumps(stop.value)).questions == stop.value.questions


def test_the_outermost_block_raises_each_question_once():
    with pytest.raises(OpenQuestions, match=r"(?s)2 questions.*1\. a.*2\. b") as stop, together():
        with together():
            ask("a")
        ask("b")
        ask("a")
    assert seen_in(stop) == ["a", "b"]


def test_an_error_after_a_question_hides_neither():
    with pytest.raises(OpenQuestions, match=r"(?s)first.*broken"), together():
        ask("first")
        raise NearhitError("broken")


def test_an_error_without_questions_stays_as_it_is():
    with pytest.raises(NearhitError) as stop, together():
        raise NearhitError("broken")
    assert type(stop.value) is NearhitError


def test_a_question_from_another_thread_is_not_lost():
    with pytest.raises(OpenQuestions) as stop, together(), ThreadPoolExecutor(1) as pool:
        ask("here")
        pool.submit(ask, "there").result()
    assert seen_in(stop) == ["here", "there"]


def test_the_questions_of_a_discarded_attempt_stop_nothing():
    with together() as asked, held_back() as held:
        ask("perhaps")
    assert (len(asked), len(held)) == (0, 1)
