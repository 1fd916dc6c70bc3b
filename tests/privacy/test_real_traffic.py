"""The privacy audit on nine real processes, over mutual TLS."""

import shutil
from pathlib import Path

from studying import done

from harness.federation import Program, now, split

BIN = Path(__file__).resolve().parents[2] / "build/bin"
MARKED_STUDY = Program(BIN / "marked_study")


def state(federation, snapshot, number, turn=0):
    files = federation.snapshot_files(number)
    return federation.publish(snapshot, files, federation.one_per_center(turn)).outcome["state"]


def solve_through_faults(federation):
    assert state(federation, 1, 1) == "published"
    assert state(federation, 2, 3) == "published"  # The last center is an island.

    lost = federation.one_per_center(2)
    for replica in lost:
        federation.kill(replica)
        shutil.rmtree(replica.data_dir)
    assert state(federation, 3, 2) == "published"
    federation.restart(lost)

    *present, absent = federation.centers.values()
    for replica in absent:
        federation.kill(replica)
    for first, *_ in present:
        first.submit(4, now(), federation.snapshot_files(1)[first.center])
    assert present[0][0].outcome(4)["state"] == "incomplete"
    federation.restart(absent)
    assert state(federation, 5, 1, turn=2) == "published"
    assert state(federation, 6, 4) == "incomplete"  # The island has no solution, and a survey finds it the heavier.


def test_nothing_marked_crosses_between_real_centers(tmp_path, monkeypatch):
    recording = tmp_path / "recording"
    monkeypatch.setenv("TIELINE_RECORDING", str(recording))
    MARKED_STUDY.succeed("write", tmp_path / "study")
    program = Program(BIN / "recording_tieline")
    with split(program, tmp_path / "study", tmp_path / "federation", "--deadline", 10).running() as federation:
        solve_through_faults(federation)

    audit = MARKED_STUDY.run("audit", recording)
    assert audit.returncode == 0, audit.stderr
    seen = {line.split()[0] for line in audit.stdout.splitlines()}
    assert seen >= {
        "Announcement.submission",
        "BatchAnswer.corrections",
        "Entries.records",
        "Equivalent.jacobian",
        "Incomplete.missing_centers",
        "PathQuestion.outage",
        "Published.areas",
        "SurveyAnswer.highs",
    }


def test_nothing_marked_crosses_in_shared_reliefs(tmp_path, monkeypatch):
    recording = tmp_path / "recording"
    monkeypatch.setenv("TIELINE_RECORDING", str(recording))
    MARKED_STUDY.succeed("write", tmp_path / "study")
    with split(Program(BIN / "recording_tieline"), tmp_path / "study", tmp_path / "federation").running() as federation:
        assert state(federation, 1, 1) == "published"
        beneath = None
        for asker in federation.one_per_center(0)[:2]:
            outages = asker.get("/v1/solutions/1/contingencies?status=solved")["contingencies"]
            key = next(each["key"] for each in outages if each["center"] != asker.center and not each["islanding"])
            branch = max(asker.get("/v1/solutions/1/area")["branches"], key=lambda each: abs(each["p_from_mw"]))
            order = {
                "changes": federation.snapshot_files(2)[asker.center].decode(),
                "relieve": {"kind": "flow", "element": branch["element"], "contingency": key},
                "with": beneath,
            }
            beneath = done(asker, snapshot=1, share="Please help", **order)["study"]

    audit = MARKED_STUDY.run("audit", recording)
    assert audit.returncode == 0, audit.stderr
    seen = {line.split()[0] for line in audit.stdout.splitlines()}
    assert seen >= {"SharedStudy.title", "SharedStudy.multipliers", "JoinStudy.layers", "JoinedStudy.outages"}
