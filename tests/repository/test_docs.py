"""The pages link to what exists, and the journal's index is complete."""

import re
from pathlib import Path

import pytest

from journal.index import JOURNAL, KINDS, index

ROOT = Path(__file__).parents[2]
MANUAL = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
OTHER_FOLDERS = "bench", "experiments", "history", "journal", "proto", "src", "tests"
PAGES = [*MANUAL, ROOT / "CHANGELOG.md", *(page for each in OTHER_FOLDERS for page in ROOT.glob(f"{each}/**/*.md"))]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def links(page):
    """The file and the anchor of each link within the repository."""
    found = re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose(page))
    return [((page.parent / file).resolve() if file else page, anchor) for file, anchor in found]


def anchors(page):
    headings = re.findall(r"^#+ (.*)$", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_resolves():
    broken = [
        (page.name, file.name, anchor)
        for page in PAGES
        for file, anchor in links(page)
        if not file.exists() or (anchor and anchor not in anchors(file))
    ]
    assert broken == []


def test_the_files_and_functions_that_the_manual_names_exist():
    mention = r"(?:`([\w:]+)`\s+in\s+)?`((?:src|tests|proto|python|spec)/[\w./-]+)`"
    gone = [
        (page.name, name, path)
        for page in MANUAL
        for name, path in re.findall(mention, prose(page))
        if not (ROOT / path).exists() or (name and name not in (ROOT / path).read_text())
    ]
    assert gone == []


def test_every_journal_entry_is_filed_under_a_subject():
    subjects = re.findall(r"^\| `([a-z-]+)` \|", (JOURNAL / "README.md").read_text(), re.M)
    folders = {JOURNAL / kind / subject for kind in KINDS for subject in subjects}
    entries = [page for page in JOURNAL.glob("**/*.md") if page.name != "README.md"]
    assert [entry.name for entry in entries if entry.parent not in folders] == [], "see journal/README.md"


@pytest.mark.parametrize("kind", KINDS)
def test_the_index_lists_every_journal_entry(kind):
    """In any order, since a merge keeps the new lines of both sides as they come."""
    kept = (JOURNAL / kind / "README.md").read_text()
    assert set(kept.splitlines()) == set(index(kind).splitlines()), "run journal/index.py"
