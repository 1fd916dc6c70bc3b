"""P5. Fields that are neither an equivalent nor a tie quantity, and that an ordinary snapshot does not need."""

from pathlib import Path

from open_bugs import open_bug, promised

from harness.federation import Program, split

BIN = Path(__file__).resolve().parents[2] / "build/bin"
FOR_RARE_STARTS = {"Outline.no_load_angles", "Outline.stored_voltages"}


@open_bug("steering-fields-cross-in-every-snapshot")
def test_the_starts_of_a_hard_base_case_stay_home_in_an_easy_one(tmp_path, monkeypatch):
    marked_study, recording = Program(BIN / "marked_study"), tmp_path / "recording"
    monkeypatch.setenv("TIELINE_RECORDING", str(recording))
    marked_study.succeed("write", tmp_path / "study")
    program = Program(BIN / "recording_tieline")
    with split(program, tmp_path / "study", tmp_path / "federation", "--replicas", 1).running() as federation:
        assert federation.publish(1, federation.snapshot_files(1)).outcome["state"] == "published"
    seen = {line.split()[0] for line in marked_study.run("audit", recording).stdout.splitlines()}
    assert "Outline.halves" in seen
    promised(not seen & FOR_RARE_STARTS, f"{sorted(seen & FOR_RARE_STARTS)} crossed")
