"""The known issues are exactly the bugs that have a test marked as open."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
NAME = r"[a-z0-9]+(?:-[a-z0-9]+)+"


def marked_as_open():
    sources = "".join(path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    return set(re.findall(rf'\bopen_bug\(\s*"({NAME})"', sources))


def listed():
    return set(re.findall(rf"`({NAME})`", (ROOT / "docs/known-issues.md").read_text()))


def test_every_open_bug_is_a_known_issue():
    assert sorted(marked_as_open() - listed()) == []


def test_every_known_issue_has_a_test_marked_as_open():
    assert sorted(listed() - marked_as_open()) == []
