from nearhit.recon.team import fully_connected


def test_one_end_of_a_broken_link_is_left_out():
    assert len(fully_connected({"a": {"c"}, "b": set(), "c": {"a"}}) & {"a", "c"}) == 1


def test_a_node_that_nobody_reaches_goes_alone():
    assert fully_connected({"a": {"d"}, "b": {"d"}, "c": set(), "d": {"c"}}) == {"a", "b", "c"}


def test_a_link_to_a_dead_node_costs_nothing():
    assert fully_connected({"a": {"dead"}, "b": {"dead"}}) == {"a", "b"}
