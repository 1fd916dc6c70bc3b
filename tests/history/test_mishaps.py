"""Wrong disks, failed reads, lost archives, backups and damaged logs lose nothing, under load."""

import subprocess
import sys
from pathlib import Path

import pytest

from history.record import Record
from history.schedule import DATABASE_MISHAPS, MISHAPS


@pytest.mark.parametrize("mishaps", [MISHAPS, DATABASE_MISHAPS], ids=["operator", "database"])
def test_everything_reads_back_after_each_mishap(program, tmp_path, mishaps):
    command = [sys.executable, "-m", "history", "run", tmp_path / "run", "--tieline", program.path, "--period", "0.4"]
    result = subprocess.run(
        [*command, "--faults", *mishaps], cwd=Path(__file__).parents[2], capture_output=True, text=True, timeout=1200
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert {fault.name for fault in Record(tmp_path / "run/record").faults} == set(mishaps)
