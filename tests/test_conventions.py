"""Rules for the tests and the native sources themselves."""

import re
from pathlib import Path

from tests import tiers


def test_every_pattern_of_a_tier_names_a_file():
    patterns = " ".join(tiers.PATTERNS.values()).split()
    assert not [pattern for pattern in patterns if not tiers.files(pattern)]


def test_no_test_module_is_imported():
    imports = re.compile(r"^\s*(from|import) tests\b.*\btest_", re.M)
    assert not [path for path in tiers.files("**/*") if imports.search(path.read_text())]


def test_every_expected_failure_names_its_exception(request):
    marks = [(i.nodeid, mark) for i in request.session.items for mark in i.iter_markers("xfail")]
    assert not [test for test, mark in marks if "raises" not in mark.kwargs]


def test_native_code_counts_the_references_that_it_returns():
    """Python 3.12's `Py_RETURN_` macros count none, and one wheel also serves Python 3.11."""
    sources = list((Path(__file__).parents[1] / "src").rglob("*.[ch]"))
    assert sources
    assert not [path for path in sources if "Py_RETURN_" in path.read_text()]
