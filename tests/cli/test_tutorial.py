"""The tutorial's commands work, and print what it shows."""

import os
import re
import shutil
import subprocess
from pathlib import Path

DOCS = Path(__file__).parents[2] / "docs"


def lasting_words(text):
    """Without the combiner, the latency and the mismatch, which differ from run to run."""
    return " ".join(re.sub(r"area-\d/\d|[\d.]+ s\b|\S+ pu\b", "", text).split())


def test_each_step_prints_what_the_page_shows(program, tmp_path):
    steps = re.findall(r"```sh\n([^`]*)```(?:\n\n```text\n([^`]*)```)?", (DOCS / "tutorial.md").read_text())
    assert any(shown for _, shown in steps)
    shutil.copy(DOCS / "coast.raw", tmp_path)
    environment = os.environ | {"PATH": f"{program.path.parent}:{os.environ['PATH']}"}
    try:
        for commands, shown in steps:
            ran = subprocess.run(
                ["bash", "-ec", commands], cwd=tmp_path, env=environment, capture_output=True, text=True
            )
            assert ran.returncode == 0, (commands, ran.stdout, ran.stderr)
            for line in shown.splitlines():
                assert lasting_words(line) in lasting_words(ran.stdout), ran.stdout
    finally:
        subprocess.run([program.path, "down", tmp_path / "FED"], check=False)
