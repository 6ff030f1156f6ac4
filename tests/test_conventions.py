"""Rules for the tests and the native sources themselves."""

import re
from pathlib import Path

from tests import known_issues, tiers

ROOT = Path(__file__).parents[1]


def test_every_pattern_of_a_tier_names_a_file():
    patterns = " ".join(tiers.PATTERNS.values()).split()
    assert not [pattern for pattern in patterns if not tiers.files(pattern)]


def test_no_test_module_is_imported():
    imports = re.compile(r"^\s*(from|import) tests\b.*\btest_", re.M)
    assert not [path for path in tiers.files("**/*") if imports.search(path.read_text())]


def test_every_expected_failure_names_its_exception(request):
    marks = [(i.nodeid, mark) for i in request.session.items for mark in i.iter_markers("xfail")]
    assert not [test for test, mark in marks if "raises" not in mark.kwargs]


def test_every_file_of_expected_failures_shows_a_known_issue():
    """If this fails, mend `tests/known_issues.py`, and the issue's line in the manual."""
    issues = known_issues.IN_THE_README | known_issues.IN_THE_LIMITS
    listed = {tiers.TESTS / f"{name}.py" for names in issues.values() for name in names.split()}
    marks = re.compile(r"mark\.xfail\(|^from tests\.lamino\.open_cases ", re.M)
    assert listed == {path for path in tiers.files("**/test_*") if marks.search(path.read_text())}


def test_every_known_issue_has_expected_failures():
    section = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    lines = re.findall(r"^- \**(.*?),?(?:\*\*|$)", section, re.M)
    assert lines == [name for name, files in known_issues.IN_THE_README.items() if files.split()]
    headings = re.findall(r"^## (.*)", (ROOT / "docs/limits.md").read_text(), re.M)
    assert known_issues.IN_THE_LIMITS.keys() <= set(headings)


def test_only_one_module_looks_at_other_threads_frames():
    """Elsewhere a garbage collection could deadlock the look."""
    lookers = [p.name for p in (ROOT / "src").rglob("*.py") if "_current_frames" in p.read_text()]
    assert lookers == ["waits.py"]


def test_native_code_counts_the_references_that_it_returns():
    """Python 3.12's `Py_RETURN_` macros count none, and one wheel also serves Python 3.11."""
    sources = list((ROOT / "src").rglob("*.[ch]"))
    assert sources
    assert not [path for path in sources if "Py_RETURN_" in path.read_text()]
