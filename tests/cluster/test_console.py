"""The console, in Chromium."""

import csv
import shutil
from datetime import UTC, datetime, timedelta

import pytest
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.wait import WebDriverWait
from steps import publish, with_load_in_kilowatts
from test_named_models import TWO_STATIONS
from tiny import Bus, Line, Network, overloaded_with_a_spur

from harness.browser import chromium
from harness.case import REFERENCE
from harness.federation import now, split
from harness.replica import PATIENCE_S

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def federation(program, study, tmp_path):
    """Every outage's name starts with markup."""
    marked = shutil.copytree(study, tmp_path / "study")
    header, *rows = csv.reader((study / "contingencies.csv").read_text().splitlines())
    with (marked / "contingencies.csv").open("w", newline="") as file:
        csv.writer(file).writerows([header, *([MARKUP + name, *rest] for name, *rest in rows)])
    with split(program, marked, tmp_path / "federation").running() as started:
        yield started


@pytest.fixture
def browser():
    with chromium() as driver:
        yield driver
        assert [entry for entry in driver.get_log("browser") if entry["source"] != "network"] == []


def text(browser, selector):
    return browser.find_element(By.CSS_SELECTOR, selector).text


def until(browser, holds):
    WebDriverWait(browser, PATIENCE_S, 0.05, [StaleElementReferenceException]).until(lambda _: holds())


def see(browser, selector, wanted):
    until(browser, lambda: wanted in text(browser, selector))


def search(browser, section, words):
    box = browser.find_element(By.CSS_SELECTOR, f"{section} input")
    box.send_keys(Keys.CONTROL, "a")
    box.send_keys(words)


def identities(area):
    return {(found["contingency"], found["kind"], found["element"]) for found in area["violations"]}


def test_a_link_with_a_token_signs_in_a_tab_that_is_already_open(federation, browser):
    replica = federation.replicas[0]
    publish(federation, 1, 1)
    browser.get(replica.url)
    browser.get(f"{replica.url}/#token={replica.token}")
    see(browser, "#solution", "Solution 1,")
    assert replica.token not in browser.current_url


def test_an_operator_signs_in_follows_solutions_and_opens_an_outage_by_keyboard(federation, browser):
    before = publish(federation, 1, 1).areas
    index = max(range(len(before)), key=lambda each: len(before[each]["violations"]))
    replica = federation.one_per_center()[index]
    browser.get(replica.url)
    browser.switch_to.active_element.send_keys("guess", Keys.ENTER)
    see(browser, "#sign-in", "not one of this center's")
    browser.switch_to.active_element.send_keys(replica.token, Keys.ENTER)
    see(browser, "#solution", "Solution 1,")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#map .center")) == 3

    area = publish(federation, 2, 4).areas[index]
    see(browser, "#solution", "Solution 2,")
    assert f"of {len(area['violations'])}" in text(browser, "#violations .panel-head")
    fresh = [each for each in identities(area) - identities(before[index]) if each[0] is not None]
    assert f"{len(fresh)} new since solution 1" in text(browser, "#tiles")

    listed = identities(area)
    for view, rows in {
        "New": listed - identities(before[index]),
        "Per outage": {key for key, _, _ in listed},
        "Now": [key for key, _, _ in listed if key is None],
    }.items():
        browser.find_element(By.XPATH, f"//button[.='{view}']").send_keys(Keys.ENTER)
        see(browser, "#violations", f" of {len(rows)}\n" if rows else "None in this view.")
    browser.find_element(By.XPATH, "//button[.='Violations after an outage']").send_keys(Keys.ENTER)
    assert browser.switch_to.active_element == browser.find_element(By.CSS_SELECTOR, "#violations tbody button")

    names = {own["key"]: own["id"] for own in area["contingencies"]}
    found = next(each for each in area["violations"] if each["contingency"] in names and each["kind"] == "flow")
    search(browser, "#own", found["contingency"])
    assert text(browser, "#own tbody") == f"{names[found['contingency']]} {found['contingency']}"
    search(browser, "#violations", f"{found['contingency']} branch {found['element']}")
    browser.find_element(By.CSS_SELECTOR, "#violations tbody button").send_keys(Keys.ENTER)
    see(browser, "#outage-violations", f"{found['base_value']:.1f} MVA {found['value']:.1f} MVA")
    assert MARKUP in text(browser, "#outage-title")
    assert f"of {len(area['ties'])}" in text(browser, "#outage-ties")
    assert browser.find_elements(By.CSS_SELECTOR, "main img, dialog img") == []
    browser.switch_to.active_element.send_keys(Keys.ESCAPE)
    assert browser.switch_to.active_element.text == names[found["contingency"]]


def test_it_says_when_it_is_not_to_be_trusted(federation, browser):
    replica = federation.replicas[0]
    browser.get(f"{replica.url}/#token={replica.token}")
    see(browser, "#alarms", "NO SOLUTION")
    assert replica.token not in browser.current_url

    files, old = federation.snapshot_files(1), f"{datetime.now(UTC) - timedelta(minutes=10):%Y-%m-%dT%H:%M:%SZ}"
    for each in federation.one_per_center():
        each.submit(1, old, files[each.center])
    see(browser, "#alarms", "STALE: solution 1")
    for each in federation.one_per_center():
        each.submit(2, old if each.center == "area-2" else now(), files[each.center])
    see(browser, "#alarms", "SNAPSHOT 2 WAS REFUSED: the centers' measurement times")
    publish(federation, 3)
    until(browser, lambda: not browser.find_elements(By.CSS_SELECTOR, "#alarms .alarm"))

    for each in federation.centers["area-3"]:
        federation.kill(each)
    browser.find_element(By.ID, "open-system").click()
    see(browser, "#map .center.alarm", "area-3")
    for each in federation.centers[replica.center]:
        federation.kill(each)
    see(browser, "#alarms", "NOT UPDATING")
    see(browser, "#map .center.own", "unknown")
    assert "Solution 3," in text(browser, "#solution")


def test_ids_that_differ_beyond_double_precision_are_told_apart(federation, browser):
    replica = federation.replicas[0]
    browser.get(f"{replica.url}/#token={replica.token}&page=system")
    for snapshot in (2**53, 2**53 + 1, 2**63 - 1):
        publish(federation, snapshot)
        see(browser, "#solution", f"Solution {snapshot},")
        see(browser, "#snapshots tbody tr", str(snapshot))
    browser.find_element(By.ID, "open-system").click()
    see(browser, "#tiles", f"new since solution {2**53 + 1}")


def test_an_outages_dialog_marks_standing_violations(program, tmp_path, browser):
    with split(program, overloaded_with_a_spur().write(tmp_path / "study"), tmp_path / "federation").running() as run:
        publish(run, 1)
        replica = run.centers["area-2"][0]
        browser.get(f"{replica.url}/#token={replica.token}")
        see(browser, "#own", "branch-3")
        browser.find_element(By.CSS_SELECTOR, "#own tbody button").send_keys(Keys.ENTER)
        see(browser, "#outage-violations", "branch 1 (standing)")


@pytest.mark.parametrize(
    ("load_mw", "lost", "tile"),
    [(74, "74.0 MW of load.", "Load"), (-10, "0.0 MW of load and 10.0 MW of generation.", "Generation")],
)
def test_a_dark_island_without_a_tie_has_a_banner(start, browser, load_mw, lost, tile):
    buses = [Bus(1, REFERENCE), Bus(2, pd=100), Bus(1, pd=load_mw)]
    run = start(Network(buses, lines=[Line(), Line(1, 3, status=0)]))
    run.publish(1, run.snapshot_files(1))
    browser.get(f"{run.replicas[0].url}/#token={run.replicas[0].token}")
    see(browser, "#solution", "Solution 1,")
    assert f"DE-ENERGISED HERE: buses with {lost}" in text(browser, "#alarms .alarm")
    assert f"{tile} lost now" in text(browser, "#tiles .alarm")
    assert browser.title.startswith("⚠")


def test_eight_tabs_of_one_replica_all_update(federation, browser):
    replica = federation.replicas[0]
    publish(federation, 1)
    browser.set_page_load_timeout(PATIENCE_S)
    for _ in range(8):
        browser.switch_to.new_window("tab")
        browser.get(f"{replica.url}/#token={replica.token}")
        see(browser, "#solution", "Solution 1,")
    publish(federation, 2)
    for tab in browser.window_handles[1:]:
        browser.switch_to.window(tab)
        see(browser, "#solution", "Solution 2,")


def test_a_replica_without_its_siblings_shows_its_solution_as_unsure(federation, browser):
    replica, *siblings = federation.centers["area-1"]
    publish(federation, 1)
    replica.get("/v1/solutions/1/area")
    for sibling in siblings:
        federation.kill(sibling)
    browser.get(f"{replica.url}/#token={replica.token}")
    see(browser, "#solution", "Solution 1,")
    see(browser, "#alarms", "NOT UPDATING: no majority")
    assert replica.metric("ready") == 0


def test_only_the_suspects_console_says_where_to_look(federation, browser):
    files = federation.snapshot_files(1)
    files["area-2"], bus = with_load_in_kilowatts(files["area-2"])
    federation.publish(1, files)
    for center in ("area-2", "area-1"):
        replica = federation.centers[center][0]
        browser.get(f"{replica.url}/#token={replica.token}")
        see(browser, "#alarms", "SNAPSHOT 1 WAS REFUSED")
        assert (f"bus {bus}: pd is" in text(browser, "#alarms")) == (center == "area-2")


def test_a_violation_shows_its_names_its_ends_and_its_limit(program, browser, tmp_path):
    model = TWO_STATIONS.replace("South line,400", "T3 low,400").replace("North line", MARKUP)
    (tmp_path / "case.csv").write_text(model)
    with split(program, tmp_path / "case.csv", tmp_path / "federation", "--replicas", 1).running() as run:
        publish(run, 1)
        browser.get(f"{run.replicas[0].url}/#token={run.replicas[0].token}")
        see(browser, "#violations", f"branch 1 {MARKUP}")
        assert "300.0 A (North 20 min, from end; 60 s allowed)" in text(browser, "#violations")
        assert "Hill A to the border" in text(browser, "#violations")
