"""Studies of a neighbour's outage, shared studies, and studies with another, among real processes."""

import json

import pytest
from steps import publish
from studying import HEADER, ask, done, expect_same_state, outcome, put_forecast, tomorrow, violations, with_rows

from harness.federation import split


@pytest.fixture
def federation(program, study, tmp_path):
    with split(program, study, tmp_path / "federation").running() as running:
        publish(running, 1)
        yield running


def own_keys(replica):
    solved = {each["key"] for each in replica.get("/v1/solutions/1/contingencies?status=solved")["contingencies"]}
    return [each["key"] for each in replica.get("/v1/solutions/1/area")["contingencies"] if each["key"] in solved]


def more_load(replica, mw):
    bus = replica.get("/v1/solutions/1/area")["buses"][3]["bus"]
    return f"{HEADER}bus,{bus},pd,{mw}\n"


def refusal(replica, **body):
    answer = replica.call("POST", "/v1/studies", json.dumps({"snapshot": 1} | body).encode())
    return answer.status, answer.json().get("message")


def test_only_the_named_outages_are_solved_whoever_owns_them(federation):
    first, second, third = federation.one_per_center(0)
    keys = [own_keys(second)[0], own_keys(third)[1], own_keys(first)[2]]
    for named in (keys[:1], keys):
        path = f"/v1/studies/{done(first, snapshot=1, outages=named)['study']}"
        assert {each["key"] for each in first.get(f"{path}/contingencies")["contingencies"]} == set(named)
        for key in named:
            expect_same_state(*(first.get(f"{each}/area?contingency={key}") for each in (path, "/v1/solutions/1")))
    assert second.get("/v1/studies")["studies"] == []


def test_a_key_that_no_center_has_fails_the_study(federation):
    first, _, third = federation.one_per_center(0)
    for order in ({"outages": ["0123456789abcdef"]}, {"outages": own_keys(third)[:1], "absent": [third.center]}):
        end = outcome(first, ask(first, snapshot=1, **order))
        assert end["reason"] == "unknown_outage"
        assert order["outages"][0] in end["message"]


def test_each_center_reads_what_the_changes_of_all_would_publish(federation):
    askers, changes, beneath = federation.one_per_center(0), {}, None
    turns = [(askers[0], 40), (askers[1], 55), (askers[0], 30)]
    for step, (asker, mw) in enumerate(turns):
        changes[asker.center] = more_load(asker, mw)
        state = done(asker, snapshot=1, changes=changes[asker.center], share=f"Step {step}", **{"with": beneath})
        files = federation.snapshot_files(1)
        files |= {center: with_rows(files[center], rows) for center, rows in changes.items()}
        assert federation.publish(step + 2, files).outcome["state"] == "published"
        for reader in federation.replicas:
            theirs, path = outcome(reader, state["study"]), f"/v1/studies/{state['study']}"
            told = [theirs[name] for name in ("state", "asker", "title", "with", "changed_by", "has_changes")]
            assert told == ["done", asker.center, f"Step {step}", beneath, sorted(changes), True]
            assert theirs["changes"] == (changes[asker.center] if reader.center == asker.center else "")
            assert reader.center not in theirs["not_assessed"]
            assert reader.get("/v1/studies?shared=true")["studies"][0]["study"] == state["study"]
            actual, expected = reader.get(f"{path}/area"), reader.get(f"/v1/solutions/{step + 2}/area")
            expect_same_state(actual, expected)
            assert violations(actual) == pytest.approx(violations(expected), rel=1e-3)
            assert reader.get(f"{path}/differences")["center"] == reader.center
        beneath = state["study"]


def test_a_study_with_another_keeps_its_time_and_does_without_the_same_centers(federation):
    first, second, third = federation.one_per_center(0)
    put_forecast(first, tomorrow(), more_load(first, 40).encode())
    shared = done(first, snapshot=1, forecast_for=tomorrow(), absent=[third.center], outages=[], share="Evening")
    for state in (outcome(second, shared["study"]), done(second, snapshot=1, outages=[], **{"with": shared["study"]})):
        assert (state["forecast_for"], state["absent"]) == (shared["forecast_for"], [third.center])
        assert [tie["p_from_mw"] for tie in state["ties"]] == pytest.approx([t["p_from_mw"] for t in shared["ties"]])
    assert third.get("/v1/studies")["studies"] == []


def test_malformed_requests_are_refused_and_start_nothing(federation):
    first, second, _ = federation.one_per_center(0)
    publish(federation, 2)
    private = done(first, snapshot=1, outages=[])["study"]
    shared = done(first, snapshot=1, outages=[], changes=more_load(first, 40), share="é" * 100)["study"]
    failed = outcome(first, ask(first, snapshot=1, outages=["0" * 16], share="Failed"))["study"]
    for replica, body, status, words in [
        (first, {"share": ""}, 400, "1 to 200 bytes"),
        (first, {"share": "é" * 100 + "!"}, 400, "not 201"),
        (first, {"share": True}, 400, "share must be a title"),
        (first, {"with": 7}, 400, "with must be the ID"),
        (first, {"with": "latest"}, 400, "16 hexadecimal digits"),
        (first, {"with": private}, 400, "is not shared"),
        (first, {"with": failed}, 400, "has failed"),
        (first, {"outages": ["0123456789abcde"]}, 400, "by its key"),
        (second, {"with": private}, 404, "has no study"),
        (second, {"with": failed}, 404, "has no study"),
        (second, {"with": shared, "snapshot": 2}, 400, "is of snapshot 1, not 2"),
        (second, {"with": shared, "forecast_for": tomorrow()}, 400, "does not look ahead"),
        (second, {"with": shared, "absent": [first.center]}, 400, "named as absent"),
    ]:
        answer = refusal(replica, **body)
        assert answer[0] == status and words in answer[1], (body, answer)
    assert [len(replica.get("/v1/studies")["studies"]) for replica in (first, second)] == [3, 1]


def test_a_chain_of_studies_has_a_bound(federation):
    first, beneath = federation.replicas[0], None
    for mw in range(32):
        beneath = done(first, snapshot=1, outages=[], changes=more_load(first, mw), share="Step", **{"with": beneath})
        beneath = beneath["study"]
    assert refusal(first, **{"with": beneath})[1].endswith("which is the most; begin again")
