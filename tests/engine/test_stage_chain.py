"""A chain of stages that work side by side."""

import threading

import pytest

from nearhit.parallel import Stages


def doubled(items):
    return (2 * item for item in items)


def one_behind(items):
    last = next(items)
    for item in items:
        yield last
        last = item
    yield last


@pytest.mark.parametrize("count", [1, 3, 50])
def test_no_more_items_are_under_way_than_it_is_told(count):
    def source():
        for item in range(count):
            assert item - len(done) < 3
            yield item

    done = []
    with Stages("test").chain(source(), [one_behind, doubled, one_behind], 3) as results:
        for result in results:
            done.append(result)
    assert done == [*range(0, 2 * count, 2)]


@pytest.mark.parametrize("failing", ["source", "stage", "caller"])
def test_an_error_ends_every_stage_before_it_is_raised(failing):
    def checked(item, name):
        if (name, item) == (failing, 7):
            raise KeyError(name)
        return item

    def stage(items):
        running.add(threading.current_thread())
        try:
            yield from (checked(item, "stage") for item in items)
        finally:
            running.remove(threading.current_thread())

    running, source = set(), (checked(item, "source") for item in range(99))
    chain = Stages("test").chain(source, [stage] * 2, 4)
    with pytest.raises(KeyError, match=failing), chain as results:
        for item in results:
            checked(item, "caller")
    assert not running
