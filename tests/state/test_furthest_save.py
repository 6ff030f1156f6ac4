"""The furthest whole save wins, and stays until a further one is whole."""

import pytest

from nearhit.state.ledger import finding_key
from tests.state.rig import back_up, caught_up

HOLDERS, SPARES = ("n0", "n1"), ("n2", "n3")


def only(rig, names):
    for name in rig.nodes:
        rig.stop(name)
    for name in names:
        rig.start(name)


def begin_twice(rig, epochs, reached, geometries=(b"same", b"same")):
    """The holders save iteration 60. After a restore, the spares begin again without them."""
    restore, key = back_up(rig), finding_key(rig.ledger.read().run, "settled")
    for names, count, iteration, geometry in zip(
        (HOLDERS, SPARES), epochs, (60, reached), geometries, strict=True
    ):
        if names == SPARES:
            restore()
        only(rig, names)
        rig.registry.swap(key, 0, geometry)
        savers = [rig.new_epoch() for _ in range(count)][-1]
        rig.save(savers, iteration)
    return savers


@pytest.mark.parametrize("epochs", [(1, 2), (2, 2), (4, 1)])
@pytest.mark.parametrize("reached", [4, 70])
def test_the_furthest_wins_whatever_the_epochs(make_rig, epochs, reached):
    begin_twice(rig := make_rig("abcd"), epochs, reached)
    for name in HOLDERS:
        rig.start(name)
    for _ in range(2):
        assert caught_up(rig) == caught_up(rig)
        savers, manifest = rig.resume()
        assert manifest.iteration == max(60, reached)
    rig.save(savers, 80)
    assert {pack.split("-")[1] for name in rig.nodes for pack in rig.store(name).packs()} == {"80"}


def test_a_team_that_has_not_heard_of_a_further_save_does_not_delete_it(make_rig):
    savers = begin_twice(rig := make_rig("abcd"), (1, 2), 4)
    for name in HOLDERS:
        rig.start(name)
    rig.save(savers, 5), rig.save(savers, 6)
    assert caught_up(rig).saves == [60]
    assert rig.resume()[1].iteration == 60


def test_a_further_save_of_another_geometry_is_not_taken(make_rig):
    begin_twice(rig := make_rig("abcd"), (1, 2), 4, (b"one axis", b"another"))
    for name in HOLDERS:
        rig.start(name)
    assert caught_up(rig).saves == [4]


def test_a_receipt_whose_save_is_not_whole_does_not_displace_one_that_is(make_rig):
    rig = make_rig("abcd")
    only(rig, HOLDERS)
    rig.save(rig.new_epoch(), 10)
    restore = back_up(rig)
    only(rig, SPARES)
    rig.new_epoch()
    lost = rig.save(rig.new_epoch(), 20).tiles[0].pack
    restore()
    only(rig, [*HOLDERS, "n2"])
    (rig.store("n2").folder / lost).unlink()
    assert caught_up(rig).saves == [10]
    rig.save(rig.resume()[0], 11)
    rig.start("n3")
    assert caught_up(rig).saves == [10, 20]
    assert rig.resume()[1].iteration == 20
