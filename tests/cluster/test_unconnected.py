"""An outage whose curve turns back, with a legal state beyond the nose, is marked in every interface."""

import csv
from pathlib import Path

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from steps import publish
from test_console import browser, see, text  # noqa: F401

import tieline
from harness.federation import split

CASE = Path(__file__).parents[1] / "solver/cases/legal-state-behind-a-nose/5241476.m"
OUTAGE = "branch-12"


@pytest.fixture(scope="module")
def federation(program, tmp_path_factory):
    """Restarted after it has published, so that all that it says comes from what it stored."""
    with split(program, CASE, tmp_path_factory.mktemp("unconnected") / "federation").running() as started:
        publish(started, 1)
        started.down()
        started.up()
        yield started


@pytest.fixture(scope="module")
def outage(federation):
    areas = [replica.get("/v1/solutions/1/area") for replica in federation.one_per_center()]
    (found,) = (
        {"contingency": own["key"], "center": area["center"]}
        for area in areas
        for own in area["contingencies"]
        if own["id"] == OUTAGE
    )
    return found


def test_the_api(federation, outage):
    for replica in federation.one_per_center():
        counts = replica.get("/v1/solutions/1")["solution"]["contingencies"]
        assert counts["unconnected"] == replica.metric("outages_unconnected") == 1
        (entry,) = replica.get("/v1/solutions/1/contingencies?connected=false")["contingencies"]
        assert (entry["key"], entry["status"]) == (outage["contingency"], "solved")
        others = replica.get("/v1/solutions/1/contingencies?connected=true")["contingencies"]
        assert len(others) == counts["solved"] - 1
        assert replica.get("/v1/solutions/1/area")["unconnected"] == [outage]
        for key, connected in (entry["key"], False), (others[0]["key"], True):
            assert replica.get(f"/v1/solutions/1/area?contingency={key}")["connected"] is connected


def test_the_commands(program, federation, outage, tmp_path):
    folder = federation.folder / "centers" / outage["center"]
    shown = program.succeed("show", folder)
    assert "1 solved, but NOT CONNECTED" in shown
    assert OUTAGE in shown.partition("may end in another legal state")[2].splitlines()[2]
    assert "This state is NOT CONNECTED" in program.succeed("show", folder, "--contingency", OUTAGE)
    assert "1 solved, but NOT CONNECTED" in program.succeed("study", folder)
    assert "This state is NOT CONNECTED" in program.succeed("study", folder, "--contingency", OUTAGE)
    (row,) = (
        line
        for line in program.succeed("show", folder, "--contingencies", "--rows", 0).splitlines()
        if ", NOT CONNECTED" in line
    )
    assert OUTAGE in row
    program.succeed("export", folder, "--csv", tmp_path)
    with (tmp_path / "unconnected.csv").open(encoding="utf-8-sig") as file:
        assert [row["name"] for row in csv.DictReader(file)] == [OUTAGE]


def test_the_python_client(federation, outage):
    with tieline.Client.from_folder(federation.folder / "centers" / outage["center"]) as client:
        outages = client.contingencies()
        assert list(outages.index[outages["connected"].eq(False)]) == [outage["contingency"]]
        assert list(client.area().unconnected["name"]) == [OUTAGE]
        assert client.area(1, OUTAGE).connected is False


def test_the_console(federation, outage, browser):  # noqa: F811
    replica = federation.centers[outage["center"]][0]
    browser.get(f"{replica.url}/#token={replica.token}")
    see(browser, "#unconnected", OUTAGE)
    assert "other legal states may exist" in text(browser, "#unconnected")
    browser.find_element(By.CSS_SELECTOR, "#unconnected tbody button").send_keys(Keys.ENTER)
    see(browser, "#outage-summary", "NOT CONNECTED to the base case")
