"""Fields of peer messages that could give away a center's own figures."""

import struct
from pathlib import Path

import pytest
from open_bugs import promised
from steps import publish
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import Program, split

# P5. Fields that are neither an equivalent nor a tie quantity, and that an ordinary snapshot does not need.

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


RECORDING_PROGRAM = Path(__file__).resolve().parents[2] / "build/bin/recording_tieline"
PMAX_MW = 1234.567


def test_two_equal_units_keep_their_size_at_home_when_the_reference_is_lost(tmp_path, monkeypatch):
    """P5. A unit's size is neither an equivalent nor a tie quantity."""
    network = Network(
        [Bus(1, REFERENCE), Bus(1, PV, pd=100), Bus(2, PV, pd=100)],
        [Unit(1, 20), Unit(2, 90, PMAX_MW), Unit(3, 90, PMAX_MW)],
        [Line(1, 2), Line(2, 3)],
        ["branch-1"],
    )
    study, recording = network.write(tmp_path / "study"), tmp_path / "recording"
    monkeypatch.setenv("TIELINE_RECORDING", str(recording))
    with split(Program(RECORDING_PROGRAM), study, tmp_path / "federation", "--replicas", 1).running() as federation:
        assert publish(federation, 1).outages["branch-1"]["status"] == "solved"
    promised(struct.pack("<d", PMAX_MW) not in recording.read_bytes(), "the exact PMAX crossed")
