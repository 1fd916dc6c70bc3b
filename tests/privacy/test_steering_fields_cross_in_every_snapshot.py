"""P5. Fields that are neither an equivalent nor a tie quantity, and that an ordinary snapshot does not need."""

from pathlib import Path

import pytest
from open_bugs import promised

from harness.federation import Program, split

BIN = Path(__file__).resolve().parents[2] / "build/bin"


@pytest.fixture
def fields_seen(tmp_path, monkeypatch):
    marked_study, recording = Program(BIN / "marked_study"), tmp_path / "recording"
    monkeypatch.setenv("TIELINE_RECORDING", str(recording))
    marked_study.succeed("write", tmp_path / "study")
    program = Program(BIN / "recording_tieline")
    with split(program, tmp_path / "study", tmp_path / "federation", "--replicas", 1).running() as federation:
        assert federation.publish(1, federation.snapshot_files(1)).outcome["state"] == "published"
    lines = marked_study.run("audit", recording).stdout.splitlines()
    seen = {line.split()[0].rpartition(".")[2] for line in lines}
    assert "halves" in seen
    return seen


def test_the_start_of_a_hard_base_case_stays_home_in_an_easy_one(fields_seen):
    assert "no_load_angles" not in fields_seen


def test_an_area_tells_nothing_of_its_size_or_its_capacitors(fields_seen):
    crossed = fields_seen & {"is_small", "is_modest", "has_series_capacitor"}
    promised(not crossed, f"{sorted(crossed)} crossed")
