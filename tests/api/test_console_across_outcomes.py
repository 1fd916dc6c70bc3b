"""A console stays open through refusals, losses and restores."""

from datetime import UTC, datetime, timedelta

import pytest
from console_page import comes_to_show
from deployment import Deployment
from open_bugs import promised, within
from selenium.webdriver.common.by import By
from tiny import Network

from harness.browser import chromium
from harness.replica import PATIENCE_S, at_once

# While a snapshot that is newer than the latest solution stands refused, the console and `status` say so.

LATEST = 1000
BANNER = f"SNAPSHOT {LATEST + 2} WAS REFUSED"


@pytest.fixture
def federation(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--deadline", 600).running() as federation:
        federation.must_publish(LATEST)
        yield federation


@pytest.fixture
def browser(federation):
    with chromium() as browser:
        browser.get(f"{federation.replicas[0].url}/#token={federation.replicas[0].token}")
        yield browser
        assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


def shows(browser, section, words):
    return within(PATIENCE_S, lambda: words in browser.find_element(By.ID, section).text)


def alarms(browser):
    return browser.find_element(By.ID, "alarms").text


def ago(seconds):
    return f"{datetime.now(UTC) - timedelta(seconds=seconds):%Y-%m-%dT%H:%M:%S.%fZ}"


def refuse(federation, browser, measured_at=None):
    for replica, stated in zip(federation.one_per_center(), (measured_at, ago(3600)), strict=True):
        federation.submit(LATEST + 2, [replica], stated)
    assert shows(browser, "alarms", BANNER)


def test_it_stays_behind_many_superseded_snapshots(program, federation, browser):
    refuse(federation, browser)
    for first in range(1, 300, 20):
        at_once(range(first, first + 20), federation.decide)
    federation.decide(999)
    browser.find_element(By.ID, "open-system").click()
    assert shows(browser, "snapshots", "999")
    assert BANNER in alarms(browser)

    unasked = federation.centers["area-2"][1].get("/v1/status")
    assert unasked["refusal"]["snapshot"] == LATEST + 2
    assert unasked["refusal"]["where_to_look"]
    assert f"REFUSED   snapshot {LATEST + 2}" in program.succeed("status", federation.folder)


@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_it_stays_when_an_earlier_id_is_published_and_goes_with_newer_readings(federation, browser, is_simultaneous):
    earlier = ago(1)
    refuse(federation, browser, earlier if is_simultaneous else None)
    federation.submit(LATEST + 1, federation.one_per_center(), earlier)
    assert shows(browser, "solution", f"Solution {LATEST + 1},")
    assert BANNER in alarms(browser)

    federation.must_publish(LATEST + 3)
    assert shows(browser, "solution", f"Solution {LATEST + 3},")
    assert "REFUSED" not in alarms(browser)


def test_the_refusal_of_a_mistyped_id_goes_with_newer_readings(federation, browser):
    refuse(federation, browser)
    federation.submit(LATEST + 1, federation.one_per_center(), ago(0))
    assert within(PATIENCE_S, lambda: "REFUSED" not in alarms(browser))


def test_it_stays_while_the_replica_has_lost_its_siblings(federation, browser):
    refuse(federation, browser)
    federation.kill(*federation.centers["area-1"][1:])
    assert shows(browser, "alarms", "NOT UPDATING: no majority")
    assert BANNER in alarms(browser)
    browser.find_element(By.ID, "open-system").click()
    assert "refused" in browser.find_element(By.ID, "snapshots").text


SHOWN = 5


@pytest.mark.parametrize("published", [SHOWN, SHOWN - 1, None])
def test_after_every_center_has_gone_back(program, tmp_path, published):
    """A console that stays open shows the history that its replica has now."""
    deployment = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
    with deployment.running() as federation, chromium() as browser:
        replica = federation.replicas[0]
        federation.must_publish(SHOWN)
        browser.get(f"{replica.url}/#token={replica.token}")
        assert comes_to_show(browser, "#tiles .figure", lambda text: text == "0")

        browser.set_network_conditions(offline=True, latency=0, throughput=0)
        federation.wipe(*federation.replicas)
        (replica.folder / "model.m").write_text(replica.model().replace("\t1.1\t0.9", "\t0.95\t0.9"))
        federation.up()
        if published:
            federation.must_publish(published)
        browser.delete_network_conditions()

        if published:
            promised(comes_to_show(browser, "#tiles .figure", lambda text: text == "1"), "the violation is not shown")
            assert comes_to_show(browser, "#solution", lambda text: f"Solution {published}," in text)
        else:
            promised(comes_to_show(browser, "#violations", lambda text: "No solution" in text), "the old one is shown")


@pytest.fixture
def unreplicated(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as unreplicated:
        unreplicated.must_publish(1)
        yield unreplicated


def test_a_solution_that_a_restore_has_lost_does_not_hide_the_next(program, unreplicated, tmp_path):
    """The console shows the latest solution, whatever has become of the one before."""
    replica, backup = unreplicated.replicas[0], tmp_path / "backup"
    program.succeed("backup", "--config", replica.settings, backup)
    unreplicated.must_publish(2)
    unreplicated.wipe(replica)
    program.succeed("restore", "--config", replica.settings, backup)
    unreplicated.restart([replica])
    unreplicated.must_publish(3)
    with chromium() as browser:
        browser.get(f"{replica.url}/#token={replica.token}")
        promised(comes_to_show(browser, "#solution", lambda text: "Solution 3," in text), "it is not shown")
