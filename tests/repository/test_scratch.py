"""A run of the tests leaves on the disk only what helps to explain a failure."""

import os
import subprocess
import sys
from pathlib import Path

TESTS = """
import pytest

@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    (tmp_path_factory.mktemp("module") / "shared").touch()

def test_passes(shared, tmp_path, tmp_path_factory):
    (tmp_path / "passed").touch()
    (tmp_path_factory.mktemp("probe") / "passed").touch()

@pytest.mark.xfail
def test_is_expected_to_fail(tmp_path):
    (tmp_path / "expected").touch()
    assert False

def test_fails(tmp_path):
    (tmp_path / "failed").touch()
    assert False
"""


def test_only_shared_files_and_those_of_a_failed_test_stay(tmp_path):
    (tmp_path / "test_three.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", "-p", "scratch", "--basetemp=base"]
    plugins = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[1])}
    run = subprocess.run(command, cwd=tmp_path, env=plugins, capture_output=True, text=True, check=False)
    assert "1 failed, 1 passed, 1 xfailed" in run.stdout
    assert sorted(path.name for path in (tmp_path / "base").rglob("*") if path.is_file()) == ["failed", "shared"]
