"""Who must act: one center's outage overloads its neighbour's line, and only the neighbour can see that."""

import re
from collections import Counter

import pytest
from ring import RING, folder_of, publish_load
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from steps import publish
from test_console import browser, see, until  # noqa: F401

import tieline
from harness.federation import split


@pytest.fixture(scope="module")
def federation(program, tmp_path_factory):
    folder = tmp_path_factory.mktemp("causes")
    with split(program, RING.write(folder / "study"), folder / "federation", "--replicas", 1).running() as started:
        for snapshot, load_mw in enumerate((80, 300, 150), 1):
            publish_load(started, snapshot, load_mw)
        yield started


def test_the_owner_opens_its_outage_by_the_command_in_the_notice(program, federation):
    affected, owner = folder_of(federation), folder_of(federation, "area-1")
    assert "No other center's outage" in program.succeed("causes", owner)
    assert re.search(r"Outages of area-1: 1\n.*\n  \w{16} of area-1 +1  branch 4 ", program.succeed("causes", affected))
    notice = program.succeed("causes", affected, "--notice", "area-1")
    (found,) = federation.centers["area-2"][0].get("/v1/solutions/3/area")["violations"]
    assert f"{found['contingency']}  a branch at {found['value']:.1f}% of its limit" in notice
    assert "after outage branch-1" in program.succeed("show", owner, *notice.split("tieline show CENTER")[1].split())


def test_a_notice_names_equipment_only_when_asked(federation):
    with tieline.Client.from_folder(folder_of(federation), "read") as client:
        assert "branch 4" not in client.causes().notices["area-1"]
        assert "branch 4 at" in client.causes(names=True).notices["area-1"]
        assert list(client.causes().outages["element"]) == [4]
        assert "our voltages collapse at" in client.causes(2).notices["area-1"]
        assert client.causes(1).owners.empty


@pytest.mark.parametrize(
    ("words", "code", "cause"),
    [
        ("1 --notice area-1", 1, "no outage of"),
        ("--notice area-2", 2, "is this center"),
        ("--notice x", 2, "no center"),
    ],
)
def test_there_is_no_notice_without_a_cause(program, federation, words, code, cause):
    result = program.run("causes", folder_of(federation), *words.split())
    assert (result.returncode, result.stdout, cause in result.stderr) == (code, "", True)


def test_every_violation_and_loss_is_under_its_outages_owner(program, study, tmp_path):
    with split(program, study, tmp_path, "--replicas", 1).running() as run:
        areas = publish(run, 1, 4).areas
        assert any(area["violations"] and area["losses"] for area in areas)
        for replica, area in zip(run.replicas, areas, strict=True):
            answer = replica.get("/v1/solutions/1/causes")
            effects = {(c["center"], each["contingency"]): each for c in answer["causes"] for each in c["effects"]}
            counted = Counter({key: each["violations"] for key, each in effects.items()})
            counted[None, None] = answer["base_violations"]
            assert counted == Counter((each["center"], each["contingency"]) for each in area["violations"])
            assert {key: each["lost_load_mw"] for (_, key), each in effects.items() if each["lost_load_mw"]} == {
                each["contingency"]: each["lost_load_mw"] for each in area["losses"] if each["lost_load_mw"]
            }
            assert all((each["notice"] is None) == (each["center"] == replica.center) for each in answer["causes"])


def test_a_notice_goes_from_one_console_to_the_other_by_hand(federation, browser):  # noqa: F811
    owner, affected = federation.replicas
    browser.get(f"{affected.url}/#token={affected.token}")
    see(browser, "#causes", "% at branch 4")
    browser.find_element(By.XPATH, "//button[.='Write a notice']").send_keys(Keys.ENTER)
    notice = browser.find_element(By.ID, "notice-text")
    until(browser, lambda: "a branch at" in notice.get_property("value"))
    browser.find_element(By.ID, "notice-names").send_keys(Keys.SPACE)
    until(browser, lambda: "branch 4 at" in notice.get_property("value"))
    browser.find_element(By.ID, "notice-copy").click()
    see(browser, "#notice-state", "Copied")
    key = re.search(r"\b[0-9a-f]{16}\b", notice.get_property("value"))[0]

    browser.get(f"{owner.url}/#token={owner.token}")
    see(browser, "#causes", "No outage is known")
    browser.find_element(By.NAME, "outage").send_keys(key.upper(), Keys.ENTER)
    see(browser, "#outage-title", "Outage branch-1")
    see(browser, "#outage-violations", "only they can see")
