"""pytest imports each test file under its bare name. A clash shows only when both folders are collected together."""

from collections import Counter
from pathlib import Path


def test_no_two_test_files_share_a_name():
    names = Counter(path.name for path in Path(__file__).parents[1].glob("*/test_*.py"))
    assert [name for name, count in names.items() if count > 1] == []
