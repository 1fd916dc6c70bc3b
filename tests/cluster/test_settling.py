"""A study with every kind of device, under the setting `settle`."""

import copy
import csv
import json
from collections import Counter

import pytest
from jsonschema import Draft202012Validator
from selenium.webdriver.common.by import By
from steps import publish
from test_console import see
from test_openapi import closed

from harness.browser import chromium
from harness.case import read_outages
from harness.checker import Assessment
from harness.devices import read_named_case
from harness.federation import split
from harness.physics import Rules, WrongAnswer
from harness.settling import check_with_devices
from tieline import Client

RULES = Rules(settles=True)


@pytest.fixture(scope="module")
def equipped(program, tmp_path_factory):
    study = tmp_path_factory.mktemp("settling") / "study"
    size = "--areas", 3, "--buses", 600, "--ties", 20, "--contingencies", 500, "--snapshots", 1
    program.succeed("synth", study, *size, "--controls", "--steps", "--schemes")
    return study


@pytest.fixture(scope="module")
def federation(program, equipped):
    with split(program, equipped, equipped.with_name("federation"), "--settle").running() as started:
        publish(started, 1)
        yield started


@pytest.fixture(scope="module")
def assessment(federation):
    return Assessment(federation.one_per_center(), 1)


@pytest.fixture(scope="module")
def named(equipped):
    return read_named_case(equipped).with_snapshot((equipped / "snapshots/1.csv").read_text())


@pytest.fixture(scope="module")
def move(federation):
    """Of one of the first center's taps."""
    moves = federation.replicas[0].get("/v1/solutions/1/area?stage=settled&lists=moves")["moves"]
    return next(each for each in moves if each["kind"] == "tap" and each["position"] != each["base_position"])


def test_both_stages_obey_the_equations_and_the_rules(equipped, assessment, named):
    outages = read_outages(equipped, named.network)
    with_schemes = [name for name in assessment.solved() if {"scheme", "load"} & {kind for kind, _ in outages[name]}]
    check_with_devices(assessment, named, outages, RULES, assessment.moving() + with_schemes)
    settled = Assessment(assessment.replicas, 1, "settled")
    assert Counter(move["kind"] for area in settled.areas for move in area["moves"]).keys() == {
        "tap",
        "shunt",
        "scheme",
    }
    assert with_schemes and assessment.solution["settled"]["moving"] == len(assessment.moving())


@pytest.mark.parametrize(("change", "complaint"), [(0.006, "did not move|have not settled"), (-0.2, "no cause")])
def test_the_check_notices_devices_that_keep_other_bands(equipped, assessment, named, change, complaint):
    other = copy.deepcopy(named)
    for row in other.rows.values():
        for edge in row.keys() & {"low", "low_pu", "high", "high_pu"}:
            row[edge] += change if edge.startswith("low") else -change
    with pytest.raises(WrongAnswer, match=complaint):
        check_with_devices(assessment, other, read_outages(equipped, named.network), RULES, assessment.moving())


def test_the_answers_fit_the_document(federation, move):
    replica = federation.replicas[0]
    document = closed(replica.get("/v1/openapi.json"))
    for tail in (
        "",
        "/contingencies",
        "/contingencies?stage=settled",
        f"/area?stage=settled&contingency={move['contingency']}",
    ):
        response = document["paths"]["/v1/solutions/{id}" + tail.partition("?")[0]]["get"]["responses"]["200"]
        schema = response["content"]["application/json"]["schema"] | {"components": document["components"]}
        Draft202012Validator(schema).validate(replica.get(f"/v1/solutions/1{tail}"))


def test_the_commands_and_the_client_show_the_moves(program, equipped, move, tmp_path):
    center, outage = equipped.with_name("federation") / "centers/area-1", ("--contingency", move["contingency"])
    assert f"tap {move['element']} " in program.succeed("show", center, *outage, "--settled").partition("that move")[2]
    assert "that move" not in program.succeed("show", center, *outage)
    assert json.loads(program.succeed("show", center, *outage, "--settled", "--json"))["stage"] == "settled"
    program.succeed("export", center, *outage, "--settled", "--csv", tmp_path)
    rows = csv.DictReader((tmp_path / "moves.csv").read_text("utf-8-sig").splitlines())
    assert ("tap", move["element"], move["position"]) in [
        (row["kind"], int(row["element"]), int(row["position"] or 0)) for row in rows
    ]
    with Client.from_folder(center) as client:
        for settled, position in ((False, move["base_position"]), (True, move["position"])):
            devices = client.area(1, move["contingency"], settled=settled).devices.set_index(["kind", "element"])
            assert devices.position["tap", move["element"]] == position
        assert client.solution().settled_counts["moving"] > 0


def test_verify_checks_the_settled_states(program, equipped, federation):
    assert "solved outages meet them" in program.succeed(
        "verify", "--config", equipped.with_name("federation") / "centers/area-1/replica-0.toml", "--outages", 0
    )


def test_the_console_shows_the_moves(federation, move):
    replica = federation.replicas[0]
    with chromium() as browser:
        browser.get(f"{replica.url}/#token={replica.token}")
        see(browser, "#tiles", "outages move a device")
        see(browser, "#devices", "pu")
        browser.find_element(By.CSS_SELECTOR, "#moves tbody button").click()
        see(browser, "#outage-title", "settled")
        see(browser, "#outage-moves", "Devices here that move")
        assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


def test_without_the_setting_that_stage_is_refused(program, equipped, tmp_path):
    with split(program, equipped, tmp_path, "--replicas", 1).running() as plain:
        assert "settled" not in publish(plain, 1).solution
        for part in ("area", "contingencies"):
            answer = plain.replicas[0].call("GET", f"/v1/solutions/1/{part}?stage=settled")
            assert answer.status == 409 and "settle" in answer.json()["message"]
            assert plain.replicas[0].call("GET", f"/v1/solutions/1/{part}?stage=later").status == 400
