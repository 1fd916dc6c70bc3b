"""Reliefs among real processes. tests/solver/relief_test.cpp checks their mathematics."""

import json

import pytest
from steps import publish
from studying import HEADER, done

from harness.federation import split


@pytest.fixture
def federation(program, study, tmp_path):
    with split(program, study, tmp_path / "federation").running() as running:
        publish(running, 1)
        yield running


def relieve(replica, kind, element, contingency=None, **body):
    wanted = {"kind": kind, "element": element, "contingency": contingency} | body.pop("more", {})
    return replica.get(f"/v1/studies/{done(replica, snapshot=1, relieve=wanted, **body)['study']}/relief")


def flow(replica, study, element, key):
    (row,) = (
        each
        for each in replica.get(f"/v1/studies/{study}/area?contingency={key}")["branches"]
        if each["element"] == element
    )
    return max(abs(complex(row[f"p_{end}_mw"], row[f"q_{end}_mvar"])) for end in ("from", "to"))


def a_neighbours_outage(replica):
    outages = replica.get("/v1/solutions/1/contingencies?status=solved")["contingencies"]
    return next(each["key"] for each in outages if each["center"] != replica.center and not each["islanding"])


def busiest_meshed_branch(replica):
    branches = replica.get("/v1/solutions/1/area")["branches"]
    ends = [bus for branch in branches for bus in (branch["from_bus"], branch["to_bus"])]
    meshed = [each for each in branches if min(ends.count(each["from_bus"]), ends.count(each["to_bus"])) > 2]
    return max(meshed, key=lambda branch: abs(branch["p_from_mw"]))["element"]


def test_a_plan_gives_what_it_says_when_it_is_studied(federation):
    replica = federation.replicas[0]
    key, branch = a_neighbours_outage(replica), busiest_meshed_branch(replica)
    plain = relieve(replica, "flow", branch, key, more={"plan": False})
    assert (plain["plan"], plain["cured"], plain["not_assessed"]) == (None, None, ["area-2", "area-3"])
    assert plain["value"] == pytest.approx(flow(replica, plain["study"], branch, key))
    rating = f"branch,{branch},rate_c,{round(0.97 * plain['value'])}\n"
    answer = relieve(replica, "flow", branch, key, changes=HEADER + rating)
    assert (answer["cured"], answer["new_violations"]) == (True, [])
    assert 0.98 * answer["limit"] <= answer["after"] <= answer["limit"] < answer["value"]
    assert rating in answer["plan"]["changes"]
    moves = [move["to"] - move["from"] for move in answer["plan"]["moves"]]
    assert (sum(moves), sum(map(abs, moves))) == pytest.approx((0, 2 * answer["plan"]["mw"]), abs=0.05)
    tried = done(replica, snapshot=1, changes=answer["plan"]["changes"], outages=[key])["study"]
    assert flow(replica, tried, branch, key) == pytest.approx(answer["after"], abs=0.02)
    assert federation.replicas[1].get(f"/v1/studies/{answer['study']}/relief")["plan"] == answer["plan"]


def test_a_neighbours_factor_is_what_its_change_does(federation):
    asker, *others = federation.one_per_center(0)
    key, branch = a_neighbours_outage(asker), busiest_meshed_branch(asker)
    answer = relieve(asker, "flow", branch, key, share="Help")
    for helper in others:
        theirs = helper.get(f"/v1/studies/{answer['study']}/relief")
        assert {theirs[name] for name in ("kind", "element", "value", "limit", "plan", "after", "cured")} == {None}
        load = next(each for each in theirs["factors"] if each["field"] == "pd")
        changes = f"{HEADER}bus,{load['element']},pd,{load['value'] + 5}\n"
        helped = done(helper, snapshot=1, changes=changes, outages=[key], share="Try", **{"with": answer["study"]})
        rise = flow(asker, helped["study"], branch, key) - answer["value"]
        assert rise / 5 == pytest.approx(load["factor"], abs=0.003)


def test_what_cannot_be_relieved_is_refused(federation):
    replica, neighbour, _ = federation.one_per_center(0)
    own, foreign = busiest_meshed_branch(replica), busiest_meshed_branch(neighbour)
    flow_of = {"kind": "flow", "element": own}
    for body, cause in (
        ({"relieve": "flow"}, "relieve must be a JSON object"),
        ({"relieve": {"element": own}}, "kind must be"),
        ({"relieve": {"kind": "flow", "element": 1.5}}, "element must be"),
        ({"relieve": {"kind": "flow", "element": foreign}}, "only its own elements"),
        ({"relieve": {"kind": "voltage", "element": 10**15}}, "only its own elements"),
        ({"relieve": flow_of | {"outage": "x"}}, '"outage" is unknown'),
        ({"relieve": flow_of | {"contingency": "nothing"}}, 'no outage "nothing"'),
        ({"relieve": flow_of | {"contingency": 7}}, "contingency must be text"),
        ({"relieve": flow_of | {"stage": "settled"}}, "does not solve the settled stage"),
        ({"relieve": flow_of, "absent": [neighbour.center]}, "cannot do without"),
    ):
        answer = replica.call("POST", "/v1/studies", json.dumps({"snapshot": 1} | body).encode())
        assert (answer.status, cause in answer.json()["message"]) == (400, True), answer
    opened = done(replica, snapshot=1, relieve=flow_of, changes=f"{HEADER}branch,{own},status,0\n")["study"]
    plain = done(replica, snapshot=1, outages=[])["study"]
    for study, status, cause in ((opened, 409, "out of service or dark"), (plain, 404, "is no relief")):
        answer = replica.call("GET", f"/v1/studies/{study}/relief")
        assert (answer.status, cause in answer.json()["message"]) == (status, True), answer
