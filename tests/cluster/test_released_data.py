"""What a released program stored opens whole, and gives the answers that it gave."""

import fcntl
import json
import shutil

import pytest
from released_copies import COPIES, federation_on, unpack
from released_data import FOLDER, PUBLISHED
from released_named import NAMED

STORED_PU = 1e-7
"""The rounding of the recorded answers."""
SOLVED_AGAIN_PU = 1e-4
"""A read solves the state after an outage anew, to the tolerance of the ties."""
PER_PU = {"vm_pu": 0.1, "va_deg": 57.3}
"""Voltages are held ten times closer than that. All else is in MW, MVAr or MVA."""


@pytest.fixture(scope="module", params=sorted(FOLDER.glob("*.tar.xz")), ids=lambda path: path.name)
def release(request):
    return request.param


@pytest.fixture(scope="module")
def released(release, tmp_path_factory):
    return unpack(release, tmp_path_factory.mktemp("released"))


@pytest.fixture
def stopped(program, released, tmp_path):
    return federation_on(program, released, tmp_path / "fed")


def differences(then, today, tolerance_pu, where):
    """Fields that are new today are none."""
    if isinstance(then, dict) and isinstance(today, dict):
        for name in then.keys() - {"age_s"}:
            yield from differences(then[name], today.get(name, "absent"), tolerance_pu, (*where, name))
    elif isinstance(then, list) and isinstance(today, list) and len(then) == len(today):
        for index, pair in enumerate(zip(then, today, strict=True)):
            yield from differences(*pair, tolerance_pu, (*where, index))
    elif {type(then), type(today)} in ({float}, {int, float}):
        if abs(then - today) > max(STORED_PU, tolerance_pu * PER_PU.get(where[-1], 100)):
            yield where, then, today
    elif then != today:
        yield where, then, today


def without_standing_violations(answer):
    """Since 0.3.0 an outage's view has come to list those of the base case too, each marked as such."""
    if "violations" in answer:
        answer["violations"] = [entry for entry in answer["violations"] if not entry.get("standing")]
    return answer


def with_every_collapses_buses(answers, path, then):
    """An outage's view in 0.4.0 named the buses that gave way in that outage alone. The base view named them all."""
    if "contingency=" in path and "no_solution" in then:
        return then | {"no_solution": answers[path.partition("?")[0]][1]["no_solution"]}
    return then


def changed_answers(released, replicas, leave_out=()):
    text = (released / "answers.json").read_text()
    answers, lists_standing = json.loads(text), '"standing"' in text
    found = []
    for replica in replicas:
        for path, (status, then) in answers[replica.center].items():
            if path in leave_out:
                continue
            answer = replica.call("GET", path)
            then = with_every_collapses_buses(answers[replica.center], path, then)
            # A refusal's message is for people, and may be reworded.
            expected = [status, then if status == 200 else {"error": then["error"]}]
            today = [answer.status, answer.json() if lists_standing else without_standing_violations(answer.json())]
            tolerance_pu = SOLVED_AGAIN_PU if "contingency=" in path else 0
            found += differences(expected, today, tolerance_pu, (replica.center, path))
    return found


def test_the_recorded_answers_cover_the_rare_cases(released):
    answers = json.loads((released / "answers.json").read_text())
    solution = answers["area-1"]["/v1/solutions/2"][1]["solution"]
    assert all(solution["contingencies"][kind] for kind in ("solved", "no_solution", "islanding", "overloading"))
    assert any(tie["from_closed"] != tie["to_closed"] for tie in solution["ties"])
    if "islands" in solution:
        assert [island["status"] for island in solution["islands"]] == ["solved", "solved"]
    else:  # 0.3.0 left the second island dark.
        assert answers["area-3"]["/v1/solutions/2/area"][1]["lost_load_mw"] > 0
    assert all("dc_terminal" in (released / f"fed/centers/area-{area}/model.m").read_text() for area in (1, 2))


def test_verify_passes_before_any_replica_has_started(program, stopped):
    for settings in stopped.folder.glob("centers/*/replica-[01].toml"):
        for snapshot in PUBLISHED:
            said = program.succeed("verify", "--config", settings, snapshot, "--outages", 0)
            assert "solved outages meet them" in said


def test_every_answer_is_the_same_before_and_after_a_new_solution(program, released, stopped):
    with stopped.running() as federation:
        assert changed_answers(released, federation.one_per_center(0))[:10] == []
        unconnected = federation.replicas[0].get("/v1/solutions/1")["solution"]["contingencies"]["unconnected"]
        assert (unconnected is not None) == ('"unconnected"' in (released / "answers.json").read_text())
        assert all(len(replica.get("/v1/status")["model_versions"]) == 1 for replica in federation.replicas)

        publication = federation.publish(5, federation.snapshot_files(1))
        assert publication.outcome["state"] == "published", publication.outcome
        assert changed_answers(released, federation.one_per_center(1), {"/v1/solutions/latest"})[:10] == []
        program.succeed("verify", "--config", federation.folder / "centers/area-2/replica-0.toml", 5, "--outages", 0)


@pytest.mark.parametrize("file", sorted(NAMED.glob("*.tar.xz")), ids=lambda path: path.name)
def test_so_is_every_answer_on_a_named_model_with_devices(program, file, tmp_path):
    named = unpack(file, tmp_path / "released")
    with federation_on(program, named, tmp_path / "fed", "--settle").running() as federation:
        assert changed_answers(named, federation.one_per_center(0))[:10] == []
        assert all(len(replica.get("/v1/status")["model_versions"]) == 1 for replica in federation.replicas)
        assert federation.publish(3, federation.snapshot_files(1)).outcome["state"] == "published"
        assert changed_answers(named, federation.one_per_center(1))[:10] == []


def test_a_backup_and_an_archive_of_the_release_give_every_answer(program, release, released, stopped, tmp_path):
    copies = unpack(COPIES / release.name, tmp_path / "copies")
    center = stopped.folder / "centers/area-1"
    settings = "--config", center / "replica-0.toml"
    assert "of all 3 solutions" in program.succeed("verify", *settings, "--data", copies / "backup")
    shutil.rmtree(center / "data")
    if release.name != "0.3.0.tar.xz":  # It had no archives.
        assert "solved outages meet them" in program.succeed("verify", *settings, 1, "--data", copies / "archive")
        (center / "replica-0.archive").symlink_to(copies / "archive")
    restored = program.run("restore", *settings, copies / "backup")
    assert (restored.returncode, restored.stderr) == (0, "")
    with stopped.running() as federation:
        program.succeed("archive", *settings, copies / "archive", "--keep", 1)
        assert changed_answers(released, federation.centers["area-1"][:1])[:10] == []


def test_a_submission_of_the_release_may_be_sent_again(stopped):
    with stopped.running() as federation:
        replica = federation.replicas[0]
        (area,) = (a for a in replica.get("/v1/solutions/1")["solution"]["areas"] if a["center"] == replica.center)
        path = f"/v1/snapshots/1?measured_at={area['measured_at']}"
        assert replica.call("PUT", path, federation.snapshot_files(1)[replica.center]).status // 100 == 2
        assert replica.call("PUT", path, federation.snapshot_files(4)[replica.center]).status == 409


def test_a_neighbours_folder_is_refused_although_it_names_no_owner(program, stopped):
    own, neighbours = (stopped.folder / f"centers/area-{area}" for area in (1, 2))
    shutil.rmtree(own / "data")
    shutil.copytree(neighbours / "data", own / "data")
    result = program.run("node", "--config", own / "replica-0.toml")
    assert result.returncode == 2 and "another center's key" in result.stderr


def test_archive_refuses_a_folder_that_an_earlier_version_is_using(program, stopped, tmp_path):
    """Version 0.3.0 looks in no archive, and a package upgrade leaves it running."""
    center = stopped.folder / "centers/area-1"
    words = "archive", "--config", center / "replica-0.toml", tmp_path / "archive", "--keep", 1
    is_earlier = (center / "data/replica-0/format").read_text() == "tieline-store 1\n"
    with (center / "data/replica-0/lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        result = program.run(*words)
    assert (result.returncode, (tmp_path / "archive").exists()) == ((2, False) if is_earlier else (0, True))
    program.succeed(*words)


def test_the_live_list_has_an_alarm_for_each_element_that_the_releases_last_solution_violates(release, stopped):
    has_warnings = release.name == "0.9.0.tar.xz"  # No earlier release has stored any.
    with stopped.running() as federation:
        for replica in federation.one_per_center():
            live, area = replica.get("/v1/constraints"), replica.get("/v1/solutions/latest/area")
            alarmed = {(row["kind"], row["element"]) for row in live["constraints"] if row["level"] != "warning"}
            assert alarmed == {(found["kind"], found["element"]) for found in area["violations"]}
            assert (live["alarms"]["unacknowledged"] >= len(alarmed), live["warns_after_outages"]) == (
                True,
                has_warnings,
            )
