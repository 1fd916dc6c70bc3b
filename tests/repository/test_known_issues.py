"""The README's known issues are exactly the bugs that have a test marked as open."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
NAME = r"[a-z0-9]+(?:-[a-z0-9]+)+"


def marked_as_open():
    sources = "".join(path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    return set(re.findall(rf'\bopen_bug\(\s*"({NAME})"', sources))


def listed():
    """A bug's name stands in backticks, or is the name of a test file that is linked."""
    section = "".join(re.findall(r"^## Known issues\n(.*?)(?=^## |\Z)", (ROOT / "README.md").read_text(), re.M | re.S))
    linked = {name.replace("_", "-") for name in re.findall(r"tests/bugs/test_(\w+)\.py", section)}
    return set(re.findall(rf"`({NAME})`", section)) | linked


def test_every_open_bug_is_a_known_issue():
    assert sorted(marked_as_open() - listed()) == []


def test_every_known_issue_has_a_test_marked_as_open():
    assert sorted(listed() - marked_as_open()) == []
