"""The journal and the experiments are indexed whole, and the files that our text names exist."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parent.parent
FOLDERS = "src", "tests", "docs", "journal", "experiments", "benchmarks"


def files(folder, *suffixes):
    return [path for path in (ROOT / folder).rglob("*") if path.suffix in suffixes]


def pages():
    return [*ROOT.glob("*.md"), *(page for folder in FOLDERS for page in files(folder, ".md"))]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def indexed(folder):
    """What the first cells of the index's tables link to."""
    text = (ROOT / folder / "README.md").read_text()
    return {ROOT / folder / link for link in re.findall(r"^\| \[[^]]+\]\(([^)]+)\)", text, re.M)}


def test_every_journal_entry_is_in_an_index():
    listed = indexed("journal")
    for index in [page for page in listed if page.name == "README.md"]:
        listed |= indexed(index.parent)
    assert listed == set(files("journal", ".md")) - {ROOT / "journal/README.md"}


def test_the_journals_indexes_are_current():
    command = [sys.executable, ROOT / "scripts/index-journal", "--check"]
    checked = subprocess.run(command, capture_output=True, text=True)
    assert checked.returncode == 0, checked.stderr


def test_every_experiment_or_its_folder_is_in_the_index():
    listed = indexed("experiments")
    assert not [path for path in files("experiments", ".py") if not listed & {path, *path.parents}]


def test_links_lead_to_files():
    links = [
        page.parent / link
        for page in pages()
        for link in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())
    ]
    assert links and not [link for link in links if not link.exists()]


def test_links_lead_to_headings():
    links = [
        (page.parent / link if link else page, anchor)
        for page in pages()
        for link, anchor in re.findall(r"\]\(([\w./-]*)#([^)]+)\)", page.read_text())
    ]
    assert links and not [(page, anchor) for page, anchor in links if anchor not in anchors(page)]


def test_named_journal_entries_exist():
    named = {
        name
        for folder in FOLDERS
        for path in files(folder, ".md", ".py", ".c", ".h")
        for name in re.findall(r"journal/[\w/-]+\.md", path.read_text())
    }
    assert named and not [name for name in named if not (ROOT / name).exists()]
