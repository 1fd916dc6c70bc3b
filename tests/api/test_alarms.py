"""Alarms, past solutions and trends, over a day on which one load rises to a collapse and falls again."""

import json
import re
from dataclasses import replace
from datetime import datetime
from itertools import islice

import pytest
from pytest import approx
from ring import RATED, RING, folder_of, publish_load
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from steps import publish
from test_console import browser, identities, see, text, until  # noqa: F401
from test_named_models import TWO_STATIONS
from tiny import Bus, Line, Network

import tieline
from harness.case import REFERENCE
from harness.federation import split
from harness.replica import wait_until

LOADS_MW = {10: 80, 20: 150, 30: 160, 40: 220, 50: 300, 60: 150, 70: 80}
STATES = ("new", "standing", "cleared", "unknown")
COUNTS = {
    10: ((0, 0, 0, 0), (0, 0, 0, 0)),
    20: ((0, 0, 0, 0), (1, 0, 0, 0)),
    30: ((0, 0, 0, 0), (0, 1, 0, 0)),
    40: ((1, 0, 0, 0), (1, 1, 0, 0)),
    50: ((0, 1, 0, 0), (0, 0, 0, 2)),
    60: ((0, 0, 1, 0), (1, 0, 0, 0)),
    70: ((0, 0, 0, 0), (0, 0, 1, 0)),
}
"""At area-2, in the base case and after outages."""


@pytest.fixture(scope="module")
def federation(program, tmp_path_factory):
    """A refusal lies between the solutions, and every replica has restarted since."""
    folder = tmp_path_factory.mktemp("alarms")
    with split(program, RING.write(folder / "study"), folder / "federation").running() as started:
        for snapshot, load_mw in LOADS_MW.items():
            publish_load(started, snapshot, load_mw)
            if snapshot == 20:
                files = {name: file.replace(b"pd,100", b"pd,9000") for name, file in started.snapshot_files(1).items()}
                assert started.publish(25, files).outcome["state"] == "incomplete"
        started.down()
        started.up()
        yield started


@pytest.fixture
def replica(federation):
    return federation.centers["area-2"][0]


@pytest.fixture
def client(federation):
    with tieline.Client.from_folder(folder_of(federation), "read") as opened:
        yield opened


def counts(summary):
    return tuple(tuple(summary[part][state] for state in STATES) for part in ("base_case", "after_outages"))


def fates(replica, snapshot, query=""):
    found = replica.get(f"/v1/solutions/{snapshot}/alarms?{query}")["violations"]
    return {(each["kind"], each["center"]): (each["alarm"], each.get("why")) for each in found}


def test_every_replica_finds_the_same_alarms(federation):
    for replica in federation.centers["area-2"]:
        assert {each: counts(replica.get(f"/v1/solutions/{each}/alarms")["alarms"]) for each in LOADS_MW} == COUNTS


def test_a_violation_whose_outage_now_collapses_is_not_cleared(federation, replica):
    assert fates(replica, 50)["flow", "area-1"] == ("unknown", "no_solution")
    owner, affected = (each.get("/v1/solutions/50/alarms")["alarms"] for each in federation.one_per_center())
    assert (owner["no_solution"], affected["no_solution"]) == (1, 0)
    margin = replica.get("/v1/solutions/50")["solution"]["smallest_margin"]
    assert 0 < owner["smallest_margin"] == affected["smallest_margin"] == margin


def test_nor_is_one_whose_bus_is_dark_or_whose_outage_has_left_the_list(start, tmp_path):
    run = start(RING, "--replicas", 1)
    replica = run.centers["area-2"][0]
    publish_load(run, 1, 220)
    publish_load(run, 2, 220, "branch,2,status,0\nbranch,4,status,0\n")
    assert fates(replica, 2)["voltage", "area-1"] == ("unknown", "not_solved_here")
    assert fates(replica, 2)["flow", None] == ("unknown", "not_solved_here")

    (tmp_path / "list.csv").write_text("id,kind,element\nend,,\n")
    (tmp_path / "list.csv").replace(folder_of(run, "area-1") / "contingencies.csv")
    run.load_another_model("area-1")
    publish_load(run, 3, 220)
    assert fates(replica, 3, "since=1")["flow", "area-1"] == ("unknown", "outage_removed")


def test_nor_is_one_that_the_base_case_has_taken_over(start):
    run = start(replace(RING, outages=["branch-2"]), "--replicas", 1)
    publish_load(run, 1, 150)
    publish_load(run, 2, 150, "branch,2,status,0\n")
    assert fates(run.centers["area-2"][0], 2) == {
        ("flow", None): ("new", None),
        ("flow", "area-1"): ("unknown", "in_base_case"),
    }


@pytest.mark.parametrize("town_area", [2, 3])
def test_nor_is_one_whose_outage_now_blacks_the_load_out(program, start, town_area):
    """Two lines feed a town, here or at a neighbour. Once the weak one is open, the other's outage darkens the town."""
    buses = [Bus(1, REFERENCE), Bus(2, pd=20), Bus(town_area, pd=80, qd=30, vmin=0.95)]
    lines = [Line(x=0.01, rate_c=110), Line(2, 3, x=0.05), Line(2, 3, x=0.2)]
    run = start(Network(buses, lines=lines, outages=["branch-2"]), "--replicas", 1)
    files = run.snapshot_files(1)
    run.publish(1, files)
    files["area-2"] = files["area-2"].replace(b"end,", b"branch,3,status,0\nend,")
    run.publish(2, files)
    run.publish(3, files)
    feeder, town = run.centers["area-2"][0], run.centers[f"area-{town_area}"][0]
    assert fates(town, 2)["voltage", "area-2"] == fates(feeder, 2)["flow", "area-2"] == ("unknown", "darkens_buses")
    assert [town.get(f"/v1/solutions/{each}/alarms")["alarms"]["new_losses"] for each in (1, 2, 3)] == [0, 1, 0]
    assert "NEWLY LOSE LOAD: 1" in program.succeed("alarms", folder_of(run, town.center), 2)


def test_alarms_are_the_differences_of_the_areas_lists(program, study, tmp_path):
    with split(program, study, tmp_path, "--replicas", 1).running() as run:
        earlier, later = publish(run, 1, 1).areas, publish(run, 2, 4).areas
        seen = set()
        for replica, before, after in zip(run.replicas, earlier, later, strict=True):
            old, new = identities(before), identities(after)
            for states, expected in {"new": new - old, "standing": new & old, "cleared,unknown": old - new}.items():
                assert identities(replica.get(f"/v1/solutions/2/alarms?alarm={states}")) == expected
                seen |= {states} if expected else set()
            everything = replica.get("/v1/solutions/2/alarms")["violations"]
            first = {(each["alarm"], each["contingency"] is None): each for each in reversed(everything)}
            worst = replica.get("/v1/solutions/2/alarms?limit=1")["violations"]
            assert worst == [each for each in everything if each in first.values()]
        assert len(seen) == 3


def test_events_carry_them_when_asked(client):
    outcomes = {each.snapshot: each.alarms for each in islice(client.events(0, alarms=True), len(LOADS_MW) + 1)}
    assert outcomes.pop(25) is None
    assert {each: alarms.after_outages.new for each, alarms in outcomes.items()} == {
        each: after[0] for each, (_, after) in COUNTS.items()
    }
    assert (outcomes[10].compared_with, outcomes[30].compared_with) == (None, 20)
    assert next(client.events(0)).alarms is None


def test_metrics_carry_them(replica):
    wait_until(lambda: b"tieline_alarms_snapshot 70" in replica.succeed("GET", "/metrics").body, "they are made")
    metrics = replica.succeed("GET", "/metrics").body.decode()
    assert re.findall(r"^tieline_violations(.*) [1-9]", metrics, re.M) == ['{alarm="cleared",case="after_outages"}']


@pytest.mark.parametrize("before", [1, 10, 11, 25, 30, 69, 70, 71, 2**63 - 1])
def test_solutions_are_listed_from_any_id(replica, before):
    expected = [each for each in reversed(LOADS_MW) if each < before]
    page = replica.get(f"/v1/solutions?before={before}&limit=2")
    assert [each["snapshot"] for each in page["solutions"]] == expected[:2]
    assert page["next"] == (expected[1] if len(expected) > 2 else None)


def test_solutions_are_listed_from_any_time(client):
    listed = client.solutions(alarms=True)
    assert list(listed.index) == list(reversed(LOADS_MW))
    assert listed.loc[50, "after_outages_unknown"] == 2
    for snapshot in LOADS_MW:
        solution = client.solution(snapshot)
        assert list(client.solutions(1, until=solution.measured_at)["digest"]) == [solution.digest]
    assert client.solutions(until=datetime.fromisoformat("2001-01-01T00:00:00+02:00"), alarms=True).empty


def test_a_trend_has_each_solutions_own_values(client):
    loading, voltage = client.trend(branch=RATED), client.trend(bus=3)
    for snapshot in LOADS_MW:
        area = client.area(snapshot)
        assert loading.loc[snapshot, "value"] == area.branches.loc[RATED, "loading_percent"]
        assert voltage.loc[snapshot, "value"] == area.buses.loc[3, "vm_pu"]
        worst = area.violations.query("kind == 'flow' and center == 'area-1'")["value"].max()
        assert loading.loc[snapshot, "after_outage"] == approx(worst, nan_ok=True)
    assert list(client.alarms(70, since=40).violations["alarm"]) == ["cleared"] * 3


@pytest.mark.parametrize(
    ("path", "status", "cause"),
    [
        ("trend", 400, "either branch or bus"),
        ("trend?branch=1", 404, "no branch"),
        ("solutions?limit=0", 400, "limit"),
        ("solutions?until=noon", 400, "until"),
        ("solutions/70/alarms?alarm=old", 400, "standing"),
        ("solutions/70/alarms?since=25", 404, "incomplete"),
        ("solutions/70/alarms?stage=settled", 409, "settle"),
    ],
)
def test_a_mistake_is_named(replica, path, status, cause):
    answer = replica.call("GET", f"/v1/{path}")
    assert (answer.status, cause in answer.json()["message"]) == (status, True)


def test_the_commands(program, federation):
    center = folder_of(federation)
    said = program.succeed("alarms", center, 50)
    assert re.search(r"NOT KNOWN TO BE GONE: 2\n.*\n  branch 4 .* of area-1 .* no_solution", said)
    assert "Cleared: none" in said
    assert "Cleared: 3 (the first 1;" in program.succeed("alarms", center, "--since", 40, "--rows", 1)
    assert re.search(r"\n +40  \S+Z +\w+ +1 +2 +2 +0 +0 +-  unchecked\n", program.succeed("history", center))
    lines = program.succeed("history", center, "--branch", RATED, "--before", 40, "--count", 2, "--json").splitlines()
    assert [json.loads(line)["snapshot"] for line in lines] == [30, 20]
    assert "of area-1" in program.succeed("history", center, "--bus", 3)
    watched = program.succeed("watch", center, "--from-start", "--count", 2)
    assert "At area-2, violations now: none; after outages: 1 new" in watched


def test_the_console_opens_a_past_solution_and_a_trend(replica, browser):  # noqa: F811
    browser.get(f"{replica.url}/#token={replica.token}")
    see(browser, "#tiles", "0 new since solution 60, 1 cleared")
    browser.find_element(By.ID, "open-history").send_keys(Keys.ENTER)
    see(browser, "#history-list", "of 7")
    browser.find_element(By.CSS_SELECTOR, "#history a[href='#solution=50']").send_keys(Keys.ENTER)
    see(browser, "#alarms", "NOT LIVE: this page is held at solution 50. The latest is 70")
    browser.find_element(By.XPATH, "//button[.='Gone']").send_keys(Keys.ENTER)
    see(browser, "#violations", "branch 4 (not known: the outage has no solution)")

    browser.find_element(By.LINK_TEXT, "branch 4").send_keys(Keys.ENTER)
    see(browser, "#trend-state", "Loading in 5 solutions")
    marks = [
        len(browser.find_elements(By.CSS_SELECTOR, f"#trend .{each} circle")) for each in ("value", "after_outage")
    ]
    assert marks == [5, 3]
    browser.switch_to.active_element.send_keys("7", Keys.ENTER)
    see(browser, "#trend-state", "No value in 5 solutions")
    browser.switch_to.active_element.send_keys(Keys.ESCAPE)
    browser.find_element(By.LINK_TEXT, "Back to live").send_keys(Keys.ENTER)
    see(browser, "#solution", "Solution 70,")
    assert "NOT LIVE" not in text(browser, "#alarms")
    browser.get(f"{replica.url}/#solution=25")
    see(browser, "#history-problem", "it is incomplete")


def test_an_open_trend_follows_new_solutions_of_named_equipment(program, browser, tmp_path):  # noqa: F811
    (tmp_path / "case.csv").write_text(TWO_STATIONS.replace("South line,400", "T3 low,400"))
    with split(program, tmp_path / "case.csv", tmp_path / "federation", "--replicas", 1).running() as run:
        tie, replica = publish(run, 1).areas[0]["ties"][0], run.replicas[0]
        browser.get(f"{replica.url}/#token={replica.token}&branch={tie['name']}")
        see(browser, "#trend-list", f"{tie['loading_percent']:.1f}%")
        publish(run, 2)
        see(browser, "#trend-state", "Loading in 2 solutions")


def test_a_large_federation_is_shown_around_one_center(start, browser):  # noqa: F811
    size = 24
    buses = [Bus(1, REFERENCE), *(Bus(area, pd=1) for area in range(2, size + 1))]
    run = start(Network(buses, lines=[Line(bus, bus + 1, x=0.01) for bus in range(1, size)]), "--replicas", 1)
    publish(run, 1)
    replica = run.centers["area-5"][0]
    browser.get(f"{replica.url}/#token={replica.token}&page=system")

    def on_the_map():
        return {each.text for each in browser.find_elements(By.CSS_SELECTOR, "#map .name")}

    until(browser, lambda: on_the_map() == {"area-4", "area-5", "area-6"})
    until(browser, lambda: not browser.find_element(By.CSS_SELECTOR, "#map [data-focus='area-6']").click())
    until(browser, lambda: on_the_map() == {"area-5", "area-6", "area-7"})
    for area in range(16, size + 1):
        run.kill(run.centers[f"area-{area}"][0])
    see(browser, "#centers tbody tr", "area-16 CUT OFF")
    see(browser, "#warnings", "too few to publish; and 3 more")
