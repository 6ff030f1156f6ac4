"""The checker must name each planted bug. Without the bug, the same faults are in test_faults."""

import pytest

from tests.faults.check import summary
from tests.faults.plants import PLANTS
from tests.faults.scenarios import Scenario

_SAVING = {"faults": (("saves",),), "clients": 0}
_LOAD = {"faults": (("lookups",),)}
_PLANES = {"faults": (("flip_arenas",),), "cached": True}
_EXCHANGE = {"faults": (("kill_in_exchange",),), "sockets": True, "groups": True, "clients": 0}
_COLLECTING = {"faults": (("flip_wire", "unneeded"),), "clients": 0}
CASES = [
    ("deaf_to_the_end", "no hang", _EXCHANGE),
    ("early_acknowledgement", "two disks", _SAVING),
    ("unsynced_folder", "two disks", _SAVING),
    ("early_collection", "safe collection", _SAVING),
    ("skipped_message_checksum", "safe collection", _COLLECTING),
    ("old_epoch_commit", "fenced commit", {"faults": (("late_commit",),), "clients": 0}),
    ("older_save_resumed", "no rollback", {"faults": (("saves",), ("kill", "worker", "member"))}),
    ("skipped_tile_checksum", "intact resume", {"faults": (("flip_tiles", "leader"),)}),
    ("skipped_entry_checksum", "intact hit", {"faults": (("flip_arenas",),)}),
    ("skipped_plane_checksum", "intact hit", _PLANES),
    ("skipped_plane_checksum", "intact hit", _PLANES | {"wide_planes": True, "clients": 0}),
    ("skipped_plane_checksum", "intact hit", _PLANES | {"sockets": True, "clients": 0}),
    ("unmended_total", "intact hit", _PLANES | {"memory": "1G", "offload": "planes", "clients": 0}),
    ("scope_without_job", "isolation", _LOAD),
    ("scope_without_geometry", "isolation", _LOAD),
    ("loose_tolerance", "near hit", _LOAD),
    ("no_deadline", "deadline", {"faults": (("fail_cache", "pause"),), "nodes": 2}),
]


@pytest.mark.parametrize(("plant", "rule", "setting"), CASES, ids=[case[0] for case in CASES])
def test_a_planted_bug_is_caught(play, plant, rule, setting):
    violations = play(Scenario(plant=plant, until=rule, **setting)).violations
    assert rule in {violation.rule for violation in violations}, summary(violations)


def test_every_bug_is_planted():
    assert {case[0] for case in CASES} == PLANTS.keys()
