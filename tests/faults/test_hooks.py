"""The rig finds the product's code by name, so a name that has gone stale must not pass unseen."""

import re
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.faults.recorder import existing, on_import


def test_every_module_that_the_rig_names_exists():
    text = "".join(path.read_text() for path in Path(__file__).parent.glob("*.py"))
    names = set(re.findall(r'"(nearhit(?:\.\w+)+)\.?"', text))
    assert len(names) > 15
    assert [name for name in names if not find_spec(name)] == []


@pytest.mark.parametrize("use", [existing, on_import])
def test_a_stale_name_is_refused(use):
    with pytest.raises(ModuleNotFoundError, match="moved_away"):
        use(".".join(["nearhit", "state", "moved_away"]))
