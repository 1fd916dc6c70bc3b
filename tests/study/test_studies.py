"""What-if studies among real processes."""

import json
import os
import shutil
import signal
from datetime import UTC, datetime, timedelta

import pytest
from steps import publish
from studying import HEADER, ask, counted, done, expect_same_state, outcome, put_forecast, stress, violations, with_rows

from harness.federation import split
from harness.replica import at_once


@pytest.fixture
def federation(program, study, tmp_path):
    with split(program, study, tmp_path / "federation").running() as running:
        publish(running, 1)
        yield running


def publish_changed(federation, snapshot, changes):
    files = federation.snapshot_files(1)
    files |= {center: with_rows(files[center], rows) for center, rows in changes.items()}
    assert federation.publish(snapshot, files).outcome["state"] == "published"


def expect_same_results(replica, study, snapshot):
    paths = f"/v1/studies/{study}", f"/v1/solutions/{snapshot}"
    actual, expected = (replica.get(f"{path}/area") for path in paths)
    expect_same_state(actual, expected)
    assert violations(actual) == pytest.approx(violations(expected), rel=1e-3)
    outages, published = (replica.get(f"{path}/contingencies")["contingencies"] for path in paths)
    fields = "key", "center", "status", "reason", "islanding", "overloaded_ties"
    assert [[each[name] for name in fields] for each in outages] == [
        [each[name] for name in fields] for each in published
    ]
    for outage in [each for each in outages if each["status"] == "solved"][::7]:
        stage = "settled" if outage.get("settled", {}).get("status") == "solved" else "instant"
        expect_same_state(*(replica.get(f"{path}/area?contingency={outage['key']}&stage={stage}") for path in paths))


def test_a_study_equals_the_same_change_published(federation):
    replica = federation.centers["area-2"][0]
    changes = stress(replica)
    publish(federation, 2, number=2)
    state = done(replica, snapshot=1, changes=changes, outages="all")
    assert (state["advisory"], state["absent"], state["contingencies"]["total"]) == (False, [], 60)
    area = replica.get(f"/v1/studies/{state['study']}/area")
    assert violations(area).keys() != violations(replica.get("/v1/solutions/1/area")).keys()
    publish_changed(federation, 3, {"area-2": changes})
    expect_same_results(replica, state["study"], 3)


def test_the_differences_are_those_between_the_two_areas(federation):
    replica = federation.centers["area-1"][0]
    before = replica.get("/v1/solutions/1/area")
    relieved = next(each for each in before["violations"] if each["kind"] == "flow")
    changes = f"{stress(replica)}branch,{relieved['element']},rate_c,9000"
    path = f"/v1/studies/{done(replica, snapshot=1, changes=changes)['study']}"
    publish(federation, 2, number=2)
    now, differences = replica.get(f"{path}/area"), replica.get(f"{path}/differences")
    studied, published = violations(now), violations(before)
    kinds = {
        "new": studied.keys() - published,
        "cleared": published.keys() - studied,
        "standing": studied.keys() & published,
    }
    for change, expected in kinds.items():
        rows = [row | {"value": row["published_value"]} for row in differences["violations"] if row["change"] == change]
        assert violations({"violations": rows}) == {each: published.get(each) for each in expected} != {}
        assert differences["violation_counts"][change] == len(expected)
    opened = next(row for row in before["branches"] if f"branch,{row['element']},status" in changes)
    assert [differences["branches"][0][name] for name in ("element", "p_mw", "published_p_mw")] == [
        opened["element"],
        0,
        opened["p_from_mw"],
    ]
    moves = {
        new["bus"]: abs(new["vm_pu"] - old["vm_pu"]) for new, old in zip(now["buses"], before["buses"], strict=True)
    }
    assert [row["bus"] for row in differences["buses"][:3]] == sorted(moves, key=moves.get, reverse=True)[:3]
    assert (differences["compared_with"], replica.get(f"{path}/differences?solution=2")["compared_with"]) == (1, 2)

    unchanged = replica.get(f"/v1/studies/{done(replica, snapshot=1, outages=[])['study']}/differences")
    after_outages = sum(outage is not None for outage, *_ in published)
    assert (unchanged["branches"], unchanged["buses"], unchanged["outages"]) == ([], [], [])
    assert [unchanged["violation_counts"][name] for name in ("cleared", "not_studied")] == [0, after_outages]


def test_chosen_outages_are_the_only_ones_shown(federation):
    replica = federation.centers["area-1"][1]
    first, second, other, *_ = replica.get("/v1/solutions/1/area")["contingencies"]
    path = f"/v1/studies/{done(replica, snapshot=1, outages=[second['id'], first['id'], first['id']])['study']}"
    assert replica.get(f"{path}/area")["contingencies"] == [each | {"status": "solved"} for each in (first, second)]
    query = f"area?contingency={first['key']}"
    expect_same_state(replica.get(f"{path}/{query}"), replica.get(f"/v1/solutions/1/{query}"))
    assert replica.call("GET", f"{path}/area?contingency={other['key']}").status == 404
    assert done(replica, snapshot=1, outages=[])["contingencies"]["total"] == 0


def test_a_study_leaves_no_trace_in_what_is_published(federation):
    def traces(replica):
        metrics = replica.succeed("GET", "/metrics").body.decode().splitlines()
        kinds = "tieline_snapshots", "tieline_snapshot_phase", "tieline_outages", "tieline_latest_snapshot"
        recent = [each["snapshot"] for each in replica.get("/v1/status")["recent"]]
        return (
            replica.get("/v1/solutions/latest")["solution"],
            recent,
            [row for row in metrics if row.startswith(kinds)],
        )

    for replica in federation.replicas:
        replica.outcome(1)
    before = list(map(traces, federation.replicas))
    assert all(before[0])
    replica = federation.replicas[0]
    state = done(replica, snapshot=1, changes=stress(replica))
    assert not {"solution", "digest"} & state.keys()
    assert list(map(traces, federation.replicas)) == before


def test_fifty_studies_at_once_all_end_beside_live_snapshots(federation):
    askers = [federation.replicas[turn % 9] for turn in range(50)]
    studies = at_once(askers, lambda replica: ask(replica, snapshot=1))
    for snapshot in (2, 3):
        publish(federation, snapshot, number=snapshot)
    assert len(set(studies)) == 50
    assert {outcome(*each)["state"] for each in zip(askers, studies, strict=True)} == {"done"}


def test_a_look_ahead_uses_every_centers_forecast(program, federation, tmp_path):
    time = (datetime.now(UTC) + timedelta(hours=2)).strftime("%Y-%m-%dT%H:00:00Z")
    forecasts = federation.snapshot_files(2)
    del forecasts["area-3"]
    for center, file in forecasts.items():
        put_forecast(federation.centers[center][0], time, federation.snapshot_files(1)[center])
        put_forecast(federation.centers[center][2], time, file)
    program.succeed("backup", "--config", federation.centers["area-2"][0].command[-1], tmp_path / "backup")
    for replica in federation.centers["area-2"]:
        federation.kill(replica)
    federation.restart(federation.centers["area-2"])
    replica = federation.centers["area-1"][1]
    state = done(replica, snapshot=1, forecast_for=time)
    assert (state["forecast_for"], state["without_forecast"]) == (time, ["area-3"])
    assert list(state["forecast_given_at"]) == ["area-1", "area-2"]
    publish_changed(federation, 2, {name: file.decode().removesuffix("end,,,\n") for name, file in forecasts.items()})
    expect_same_results(replica, state["study"], 2)
    past = replica.call("PUT", "/v1/forecast?for=2020-01-01T00:00:00Z", forecasts["area-1"])
    foreign = replica.call("PUT", f"/v1/forecast?for={time}", forecasts["area-2"])
    far = replica.call("PUT", "/v1/forecast?for=9999-01-01T00:00:00Z", forecasts["area-1"])
    empty = replica.call("PUT", f"/v1/forecast?for={time}", b"")
    assert {past.status, foreign.status, far.status, empty.status} == {400}


def test_a_forecast_and_the_advisory_setting_outlast_the_replacement_of_every_disk_in_turn(federation):
    time = (datetime.now(UTC) + timedelta(hours=2)).strftime("%Y-%m-%dT%H:00:00Z")
    replicas = federation.centers["area-2"]
    put_forecast(replicas[0], time, federation.snapshot_files(2)["area-2"])
    replicas[0].succeed("PUT", "/v1/advisory", b'{"every_cycle": true}')
    for replica in replicas:
        federation.kill(replica)
        shutil.rmtree(replica.data_dir)
        federation.restart([replica])
    state = done(federation.centers["area-1"][0], snapshot=1, forecast_for=time, outages=[])
    assert list(state["forecast_given_at"]) == ["area-2"]
    assert replicas[1].get("/v1/advisory")["every_cycle"]


def test_bad_requests_name_their_cause_and_start_nothing(federation):
    replica, neighbour = federation.centers["area-1"][0], federation.centers["area-2"][0]
    foreign = neighbour.get("/v1/solutions/1/area")
    for body, status, cause in [
        ({}, 400, "snapshot is required"),
        ([1], 400, "JSON object"),
        ({"snapshot": 0}, 400, "positive"),
        ({"snapshot": 9}, 404, "no readings for snapshot 9"),
        ({"snapshot": 1, "outage": []}, 400, '"outage" is unknown'),
        ({"snapshot": 1, "outages": "some"}, 400, '"all"'),
        ({"snapshot": 1, "outages": [foreign["contingencies"][0]["id"]]}, 400, foreign["contingencies"][0]["id"]),
        ({"snapshot": 1, "changes": f"{HEADER}bus,{foreign['buses'][0]['bus']},pd,1\n"}, 400, "changes, line 2"),
        ({"snapshot": 1, "changes": "branch,1,status,0\n"}, 400, "table"),
        ({"snapshot": 1, "absent": ["area-9"]}, 400, "area-9"),
        ({"snapshot": 1, "absent": ["area-1"]}, 400, "this center"),
        ({"snapshot": 1, "deadline_s": 0}, 400, "deadline_s"),
        ({"snapshot": 1, "forecast_for": "tonight"}, 400, "RFC 3339"),
    ]:
        answer = replica.call("POST", "/v1/studies", json.dumps(body).encode())
        assert (answer.status, cause in answer.json()["message"]) == (status, True), (body, answer)
    assert replica.get("/v1/studies") == {"studies": []}
    assert replica.call("GET", "/v1/studies/0123456789abcdef").status == 404


def test_a_change_with_no_solution_fails_and_has_no_results(federation):
    replica = federation.replicas[0]
    bus = replica.get("/v1/solutions/1/area")["buses"][0]["bus"]
    state = outcome(replica, ask(replica, snapshot=1, changes=f"{HEADER}bus,{bus},qd,90000"))
    assert (state["state"], state["reason"]) == ("failed", "diverged"), state
    answer = replica.call("GET", f"/v1/studies/{state['study']}/area")
    assert (answer.status, state["message"] in answer.json()["message"]) == (409, True)


def test_a_sibling_finishes_the_study_of_a_replica_that_died(federation):
    asked, *siblings = federation.centers["area-1"]
    for replica in federation.centers["area-3"]:
        os.kill(replica.pid, signal.SIGSTOP)
    try:
        study = ask(asked, snapshot=1)
        assert siblings[0].get(f"/v1/studies/{study}")["state"] == "pending"
        federation.kill(asked)
    finally:
        for replica in federation.centers["area-3"]:
            os.kill(replica.pid, signal.SIGCONT)
    assert [outcome(sibling, study)["state"] for sibling in siblings] == ["done", "done"]
    federation.restart([asked])
    expect_same_results(asked, study, 1)
    assert counted(asked, "study_conducted") == 0 < sum(counted(each, "study_conducted") for each in siblings)


def test_a_center_limits_the_rate_of_the_others_studies(program, study, tmp_path):
    federation = split(program, study, tmp_path / "federation", "--replicas", 1)
    (settings,) = (federation.folder / "centers/area-3").glob("replica*.toml")
    settings.write_text("studies_per_minute = 2\n" + settings.read_text())
    with federation.running():
        publish(federation, 1)
        first, second, limiter = federation.replicas
        states = [outcome(first, ask(first, snapshot=1, outages=[])) for _ in range(3)]
        assert [state["state"] for state in states] == ["done", "done", "failed"]
        assert (states[2]["reason"], states[2]["failed_at"]) == ("rate_limited", ["area-3"])
        for replica in (second, limiter, limiter, limiter):
            done(replica, snapshot=1, outages=[])


def test_a_study_of_named_models_settles_as_a_snapshot_does(program, tmp_path):
    sizes = "--areas 3 --buses 450 --ties 14 --contingencies 60 --snapshots 2 --controls --steps --schemes"
    program.succeed("synth", tmp_path / "study", *sizes.split())
    with split(program, tmp_path / "study", tmp_path / "federation", "--settle", "--replicas", 1).running() as running:
        publish(running, 1)
        replica = running.replicas[0]
        changes = stress(replica)
        state = done(replica, snapshot=1, changes=changes)
        assert state["settled"]["moving"] > 0
        publish_changed(running, 2, {"area-1": changes})
        expect_same_results(replica, state["study"], 2)
