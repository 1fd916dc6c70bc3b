"""P5. A unit's size is neither an equivalent nor a tie quantity."""

import struct
from pathlib import Path

from open_bugs import promised
from steps import publish
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import Program, split

RECORDING_PROGRAM = Path(__file__).resolve().parents[2] / "build/bin/recording_tieline"
PMAX_MW = 1234.567


def test_two_equal_units_keep_their_size_at_home_when_the_reference_is_lost(tmp_path, monkeypatch):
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
