"""The journal and the experiments are indexed whole."""

import re
from pathlib import Path

ROOT = Path(__file__).parent.parent


def files(folder, *suffixes):
    return [path for path in (ROOT / folder).rglob("*") if path.suffix in suffixes]


def indexed(folder):
    """What the first cells of the index's tables link to."""
    text = (ROOT / folder / "README.md").read_text()
    return {ROOT / folder / link for link in re.findall(r"^\| \[[^]]+\]\(([^)]+)\)", text, re.M)}


def test_every_journal_entry_is_in_the_index():
    assert indexed("journal") == set(files("journal", ".md")) - {ROOT / "journal/README.md"}


def test_every_experiment_or_its_folder_is_in_the_index():
    listed = indexed("experiments")
    assert not [path for path in files("experiments", ".py") if not listed & {path, *path.parents}]
