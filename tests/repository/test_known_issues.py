"""The README's known issues are the bugs that have a test marked as open, and those that the journal excuses."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
NAME = r"[a-z0-9]+(?:-[a-z0-9]+)+"
UNTESTED = "### Without a test yet\n"


def marked_as_open():
    files = [*ROOT.glob("tests/**/test_*.py"), *ROOT.glob("tests/**/*_test.cpp")]
    return set(re.findall(rf'\bopen_bug\(\s*"({NAME})"', "".join(path.read_text() for path in files)))


def known_issues():
    """The entries that claim a test, and the others. An entry is a paragraph or an item, below the first heading."""
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    tested, _, untested = section[section.index("\n### ") :].partition(UNTESTED)
    return [re.findall(r"^[^#\s].*", part, re.M) for part in (tested, untested)]


def names(entries):
    return {found[1] for entry in entries if (found := re.match(rf"- `({NAME})`: ", entry))}


def test_every_known_issue_has_a_name_of_its_own():
    tested, untested = known_issues()
    assert [entry for entry in tested + untested if not names([entry])] == []
    assert len(names(tested + untested)) == len(tested + untested)


def test_every_open_bug_is_a_known_issue():
    assert sorted(marked_as_open() - names(known_issues()[0])) == []


def test_every_known_issue_has_a_test_marked_as_open():
    assert sorted(names(known_issues()[0]) - marked_as_open()) == []


def test_the_journal_says_why_a_known_issue_has_no_test():
    reasons = ROOT / "journal/decisions/testing/open-bugs-without-a-test.md"
    assert [name for name in names(known_issues()[1]) if f"`{name}`" not in reasons.read_text()] == []
